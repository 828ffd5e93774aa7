# Synonyms that pass the floor

**Decision:** two words become synonyms only if they are also alike, with a cosine of 0.5, by the company that at least the floor's number of each one's patients keep.

A [second reader](breaking-holds-and-synonyms.md) had made a surname mean one patient's finding. The cause was the noise correction. A word's length counts only what different
patients share, while its product with another word counts each patient, so one patient could give a cosine over 1.

`experiments/counted/families.py` plants 360 families of ten, and counts the surnames that take a finding's meaning. Sizes are the [proxies](counted-scorer.md),
as log loss / calm / attacked, for 8 general hospitals of 50,000 notes and seed 79, by `experiments/counted/refit.py`.

| | 1 ill, 4 visits | 2 ill, 1 visit | 2 ill, 4 visits | Sizes |
|---|---|---|---|---|
| Before | 2 | 99 | 7 | 2.14 / 24.1 / 111 |
| A patient counts once in any company | 4 | 100 | 5 | |
| ... and **the likeness must be vouched for** | 0 | 0 | 0 | 2.15 / 24.6 / 113 |
| Only company that passes the floor counts at all | | | | 2.46 / 35.5 / 195 |

With 4 or 7 ill, no surname was taken in any row that was tried. At 400,000 notes the fix moved nothing by over 2%. On five workloads of small hospitals it cost 0 to 4%, but for 13% on `templates` under attack.

The last row is the plainer rule, and was my first choice. It gave back most of what synonyms had gained, since the rare pairs that tell two wordings from two findings have
1 to 4 patients each. A tenth of its loss was a slip of mine that the third row no longer has: once patients are counted, a word that recurs in a note meets itself once, and not twice.

Counting a patient once did nothing by itself, though I had expected it to close the case of four visits. It stays, so that pasted text and long stays weigh no more than one note.

**What is left.** Rarer company can still veto a likeness, or choose between two that are both vouched for. So one patient can tip what a surname means, as one can tip any threshold, but only
among meanings that five of the family bear out. A condition's own counts keep their older rule: 5 patients in the hospital, and 3 with the condition.
