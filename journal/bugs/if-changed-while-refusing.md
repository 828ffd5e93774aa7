# `calibrate --if-changed` succeeded while every question was refused

It compared members, fingerprints and cases. A model that is swapped or dies behind a hospital's service changes none of those, so the nightly job said "unchanged" and exited with 0.

The first fix read the replay check's verdicts. That is not enough, since a node that has passed keeps its verdict when its scorer later fails. So the command also asks up to three stored cases again.
If a node has drifted, or fewer than all but the budget give scores, it calibrates. That mends a drift, and otherwise fails with the nodes' names.

The test is `faults/test_nightly_calibration.py`. An unchanged night costs each node one more question. A liar can force a calibration by drifting, as it could by a new fingerprint.
