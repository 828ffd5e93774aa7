# The scorer on text that it was not tuned for

The profile scorer's weights were set on a few workloads, and it failed on others. So the fitted scorer was judged on nine kinds of text
from `benchmarks/text_kinds.py`. The first three, with seed 0, were available for tuning. The other six, and seed 1, were first run after
the scorer was written, and it was not tuned on them. The words are made up, and the labels are model-labelled.

    python benchmarks/text_kinds.py K --seed 1
    python benchmarks/set_sizes.py K/presentations --min-patients 1
    python benchmarks/set_sizes.py K/{prose,findings,uncoded,templates,comorbid,shorthand,letters,pilot}

Mean set size as no attack / flood, with 40 hospitals and the cap that a hub would choose. The floor is 5 unless it is given. *Before* is
057839a, and *after* is 0f529eb. Each is one draw, of 1,500 questions for calibration and 1,500 held out. Coverage was 97.7% to 99.5%.

| Kind | Text | Notes a hospital | Conditions | Lists of 50, before | After | No list, before | After |
|---|---|---|---|---|---|---|---|
| `presentations` | 12 presentations each, among 50,000 words; floor 1 | 1,000 | 104 | 7.5 / 37.3 | 2.8 / 19.6 | 33.5 / 72.3 | 5.5 / 36.6 |
| `prose` | Long prose, in notes and questions | 1,200 | 104 | 9.8 / 41.0 | 6.9 / 37.6 | 43.9 / 93.3 | 8.1 / 36.6 |
| `findings` | Short lists of findings | 8,000 | 800 | 1.9 / 3.1 | 1.8 / 2.9 | 8.5 / 41.3 | 3.7 / 18.0 |
| `uncoded` | No codes; the text names the diagnosis, a rival and an old illness | 3,000 | 200 | 4.6 / 11.0 | 5.3 / 12.0 | 10.5 / 42.8 | 4.6 / 20.1 |
| `templates` | A ward's template and checklist, copied forward | 4,000 | 104 | 6.2 / 23.0 | 6.9 / 26.7 | 10.3 / 40.2 | 5.3 / 46.6 |
| `comorbid` | Up to 12 diagnoses, with the main one first half of the time | 4,000 | 200 | 11.4 / 36.3 | 12.9 / 39.6 | 37.7 / 97.4 | 26.4 / 61.2 |
| `shorthand` | Local abbreviations and typos | 3,000 | 200 | 6.3 / 24.8 | 6.2 / 25.0 | 17.6 / 54.9 | 12.7 / 41.9 |
| `letters` | A few sentences buried in a long letter | 1,500 | 104 | 1.8 / 2.3 | 1.7 / 2.2 | 2.3 / 3.8 | 1.4 / 1.8 |
| `pilot` | Small hospitals, which fit no model | 300 | 56 | 11.7 / 22.7 | 11.6 / 22.5 | 14.8 / 26.2 | 14.5 / 25.7 |

## What it shows

- **With no list and no attack, every kind is better or level.** The gain is 2.3 to 6 times on the tuning kinds, and 1.4 to 2.3 times on five of the
  others. Hospitals that are too small to fit gain nothing.
- **Lists gained only on the tuning kinds.** Lists are still served by profiles, whose weights were changed for those three. On `uncoded`,
  `templates` and `comorbid` the sets grew by 11 to 17%. On `uncoded` and `templates`, a list of 50 now gives larger sets than no list does.
  [The cause was found later](refitting.md#why-lists-got-worse), by tuning on those three and on seed 1.
- **Heavy comorbidity coding is the worst case.** These notes never name their main condition, so the order of the codes is the only sign of it.
- **One draw is rough.** Between 6b38b9d and 0f529eb, which differ little, sizes with no list moved by
  up to 27%, in both directions, partly since the hub chose another cap.

## Wrong turns

The first workloads had codes in their notes and names in their lists, so no scorer could serve a list, and every set had about 50. I put that down to
flat support, wrongly. The notes now give the diagnosis's name.

The first three kinds imitate failures that were reported on other text, and are easier with lists than that text was: profiles gave 23.5,
21.9 and 13.7 there. The columns with no list are the harder test here.
