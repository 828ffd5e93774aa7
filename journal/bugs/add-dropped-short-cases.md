# `calibrate --add` deleted other patients' short cases

Found by the tester of the core: after 51 weekly files, 277 of 405 short cases were left. A wording that the file and the
store each had once was taken as one patient's, however short it was, so the stored case was dropped.

The overlap of two sets of cases is now read from their detailed wordings. A short wording is matched only if at least half
of either set is shared. Where one set has no detailed wording, its short ones have to show the overlap.

The tests are the last two of `tests/files/test_copies.py`. The cost is that a short case may count twice, if it comes again in
a file of mostly new patients. To relabel a short case, add it by itself.
