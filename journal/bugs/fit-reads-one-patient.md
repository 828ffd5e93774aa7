# A catalogue read one patient's diagnosis out of the fit

Found by the review that opened the round. An admin put a patient's name in the catalogue as a synonym of one diagnosis, and read
the node's trust in names from two made-up conditions. It found 22 of 180 patients, all with the right diagnosis.

## Every number that one patient could move

| Number | How a catalogue reached it | Now |
|---|---|---|
| The blend's 19 numbers | Held-out scraps were matched, unfiltered, against names and profiles | Fixed, and the same everywhere |
| Biases and slopes | A scrap's length counted the words of the catalogue's names | The descent knows only the cells' features |
| Who is in a group | A synonym that 5 people have made one person's second diagnosis a case, and so redrew the group's lots | The pair of names needs 5 patients, in the same manner |
| A case's text | Such a synonym cut one note short, or took words from it | The same rule |
| Whether a model is fitted | An exact count of held-out cases | Rounded counts |
| A sampled name's prevalence | Its exact number of cases | Rounded to an eighth or finer |

The third was not in the report, and was the worst: a club's name as a synonym read **320 of 320** second diagnoses.

The report proposed to apply the floor to the held-out scraps. I did not try that. A snooper can list many common words that only
one patient has all of, and that patient's scrap would still stand out in any loss that meets the catalogue's words.

## The fixed blend

The old starting blend made sets up to 85% larger (`comorbid`, 8.3 to 15.4). The mean of the fitted blends was better, but too sure
of the profiles where a condition has hundreds of patients, and failed the test of calibration. So a fourth trait was added, and
`experiments/fitted/pooled_blend.py` fitted one blend to the questions of twelve synthetic workloads of seed 0, two hospitals each.
It has not met real notes.

These are mean sets at 94% to 96%, by the plain average of 8 hospitals, on 3,000 or 4,000 questions. Each is one draw.

| Seed 5, run only after the choice | Fitted blend | Fixed blend |
|---|---|---|
| General hospitals of 4,000 notes | 3.25 | 2.89 |
| ... of 30,000 | 1.33 | 1.29 |
| `findings` | 2.37 | 2.91 |
| `uncoded` | 2.92 | 3.37 |
| `templates` | 3.13 | 2.76 |
| `comorbid` | 6.31 | 4.67 |
| `shorthand` | 4.33 | 4.53 |
| `letters` | 0.99 | 1.02 |
| `prose` | 6.98 | 6.32 |

A fit now runs once, where it ran twice.

## Tests

`test_the_words_of_a_catalogues_names_never_meet_a_note` and the three after it, in `tests/search/test_fitting.py`. The test of
main diagnoses now gives its note to five patients, since with one it asserted the leak. In
`benchmarks/snooping.py 4000 --only synonyms --hospitals 16`, the name went from 33% to 20%, and the club from 100% to 17%, where
chance is 20%. The review's script finds none of 60.

## Cost

A hospital of 1,000 patients or more has a new fingerprint, as has [any with a floor over 1](two-snapshots.md), and
is missing from its upgrade until the next calibration.

## What is left

A scrap's length counts the features of every name's cells, so a new group in the catalogue lengthens its members' scraps by a
feature or two. No attack on that was built.
