# Naming a whole stratum

With 20,000 conditions, an answer that could rule nothing out took 1.8 MB. If the long tail was a stratum with too few cases, every answer took 1.3 MB.

| Option | Verdict |
|---|---|
| Always name a whole stratum, in a new field | A program that predates the field would read 19,000 conditions as ruled out. That is a wrong answer, with no sign of it. |
| Name it only past some size | The same, but only for the users who have most to lose, and never in their small tests. |
| One entry in `not_excluded` that stands for the stratum | An old page would show it well, but code that looks a condition up would still miss it. |
| Compression | Not tried. The caller must still parse 20,000 entries, and the hub pays more. |
| **The caller asks, with `brief`** | Old programs get what they got. |

A condition that nobody named is kept only if all the others are, since more votes never drop one. So a long list is nearly always a whole one, and no
form for "all but these" is needed. Conditions with real support are still listed, since a clinician wants those first.

On 7 nodes, those two answers now take 1,785 and 641 bytes, and 24 and 10 ms of the hub's time, against 4 for an ordinary one.

The page and `concordance ask` don't ask for brief answers yet. The hub still goes through every place of a whole stratum, and its audit summary lists them.
