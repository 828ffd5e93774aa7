# Three fixes to the scorer that were built, measured and not kept

A second reader had listed them as [left to try](../no-fix-arguments.md). Sizes are one run each of `benchmarks/set_sizes.py`, as lists of 50 / no list.
Coverage was over 97% in every row.

| | 10 `synth` hospitals of 4,000 notes | 5 general hospitals of 50,000 |
|---|---|---|
| As it is | 4.8 / 9.4 | 10.1 / 22.8 |
| No synonyms are learnt | 4.9 / 7.1 | 11.9 / 37.9 |
| Only short forms are learnt from their company | | 11.7 / 36.5 |
| A word needs five of a condition's patients, and not three | 8.4 / 45.8 | 12.5 / 34.1 |
| A floor of 8 | 9.3 / 38.2 | |
| A floor of 9 | 9.7 / 50.8 | |

**A wrong synonym.** In the test, "shoulder" and "elbow" have just the statistics of "fever" and "pyrexia", so no threshold parts them. Deleting the learning fixes that,
and makes general hospitals' sets two thirds larger. A wrong synonym is calibrated on like any other weakness, so no coverage would be gained.

**Three relatives' surname.** The fourth row only moves the leak to five relatives, and makes sets 1.5 to 5 times as large.

**Two snapshots.** This is `experiments/counted/steps.py` with other designs, on 1,600 patients in hospitals of 4,000 notes. The standard error is 1.2 points.

| | The benchmark's attack | A trained one |
|---|---|---|
| As it is | 35.2% | 39.0% |
| A word needs five of a condition's patients | 32.5% | 35.8% |
| A floor of 8 | 28.7% | 29.6% |
| A floor of 9 | 27.6% | 30.9% |

So a floor of 8 meets the target of 33% at this size, and a word then needs five of a condition's patients. But its sets are four times as large. Hospitals of 12,000 notes,
where a floor of 7 missed, were not tried. The default stays, and so do the three expected failures.
