# Confirmed patients whom hospitals have since indexed

It was later [fixed by dating the snapshots](../indexed-patients.md).

Found by the review that opened the round. The nightly calibration scores confirmed cases again, on snapshots that may hold those
very patients. `tests/end_to_end/test_indexed_cases.py` showed it: at a floor of 1 the cutoff went from 389 to 1,134.

Three remedies were tried offline, once each: 10 synthetic hospitals, 2,500 cases that were each indexed at one of them, the plain sum
of 8 nodes, and 4,000 new patients. A cell is the coverage, and the cutoff in units.

| Floor and cap | Not indexed | Indexed | Drop replies that rose | Drop replies that doubled | Cutoff less one vote |
|---|---|---|---|---|---|
| 1, none | 96.5%, 0.71 | 94.6%, 1.07 | 99.9%, 0.05 | 97.5%, 0.50 | 0.07 |
| 1, 0.0625 | 96.7%, 0.27 | 96.1%, 0.28 | 98.6%, 0.19 | 97.8%, 0.23 | 0.22 |
| 5, none | 96.7%, 0.24 | 96.3%, 0.28 | 99.5%, 0.005 | 97.9%, 0.11 | Below zero |
| 5, 0.0625 | 96.7%, 0.12 | 97.0%, 0.10 | 98.6%, 0.06 | 98.1%, 0.07 | 0.04 |

Only a floor of 1 with no cap fell under 95%. Each remedy would cut the cutoffs by 40% or more at the default floor, where
nothing was wrong. Dropping replies also needs scores from before the indexing, which a first calibration lacks. None was shipped.
A sound fix has to be at the hospital, which alone knows the patient.

Two more were thought through, and not built. Keeping a node's earlier reply where its support has doubled would pass the test. But a visit is usually
indexed before its diagnosis is confirmed, so there is no earlier reply, and replays would take the node for drifted. Clipping each case's highest
support to the second highest fails once a liar is the highest.
