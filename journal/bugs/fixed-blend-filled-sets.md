# The fixed blend tripled the sets of wordy hospitals

**Found by** running `benchmarks/first_cases.py` on both releases. It was a regression from
[the fix of a leak](fit-reads-one-patient.md).

**How it showed.** On 10 general hospitals of 40,000 notes from the shared generator, `932df4e` covered 96.2% with sets of 35. The fixed blend
left the right answer out of every node's 50 names on 4.4% of questions, and not 1.5%. So the cutoff was zero, and `calibrate` would refuse.

**Cause.** The blend had been fitted on this project's own generators alone. It raised rare conditions steeply with the question's length.
On the other generator's long, vague questions, one hospital gave them 44% of its belief, where they were 13% of the answers.

**Fix.** The blend was fitted again, with three hospitals of that generator (seed 1) in the pool at twice the weight. That hospital now gives them 16%.
Weights of 1, 2 and 4 were compared on the first two rows below, so those are not held out from that choice.
A blend fitted to each hospital would suit it better, but that was the leak.

These are mean sets at 94% to 96%, by the plain average of the hospitals, on up to 4,000 questions of seed 5. Each is one draw.

| Workload | `932df4e` | First fixed blend | Now |
|---|---|---|---|
| Shared generator, 6 hospitals of 40,000 notes | 26.7 | 87.9 | 32.0 |
| ... of 5,000 | 122.8 | 109.7 | 113.3 |
| General hospitals of 4,000 notes | 3.25 | 2.89 | 3.24 |
| ... of 30,000 | 1.33 | 1.29 | 1.29 |
| `findings` | 2.37 | 2.91 | 3.02 |
| `uncoded` | 2.92 | 3.37 | 3.46 |
| `templates` | 3.13 | 2.76 | 2.88 |
| `comorbid` | 6.31 | 4.67 | 3.28 |
| `shorthand` | 4.33 | 4.53 | 4.67 |
| `letters` | 0.99 | 1.02 | 1.01 |
| `prose` | 6.98 | 6.32 | 8.20 |

**Test.** `tests/search/test_blend.py`. With the first blend, replies held the answer 54% of the time, and now 89%.

**A wrong guess.** My first test used long questions with clear findings. Both blends gave rare conditions too little there: 4.5% and 2.7%, against
13.8%. So one blend does not suit all notes. Calibration keeps the coverage, and the price is in size.

**Cost.** Sets are from 48% smaller to 27% larger than the release's. Fitted hospitals get a new fingerprint.
