# `doctor` passed a plug-in that leaked only in a large hospital

**Found by** a second reader of the arguments that faults have no fix. Every trial had under 1,000 patients, short notes
and no codes, so a plug-in that dropped the floor at any of those passed.

**Fix.** Two more trials put the planted patients among 2,500 others, with notes of 1,500 characters and ICD codes. In one,
each planted patient is alone with their diagnosis. Comparing two large hospitals was not tried, since a fit's lots differ
between them. The built-in scorer gave 40 to 42 of 200 at floors from 2 to 20, where chance gives 40 and the limit is 66.

**Test.** `tests/provision/test_large_trials.py`. **Cost.** About 1.5 s with the built-in scorer, and up to 800 more calls.
A plug-in is any code, so one can still leak only past every trial.

# A raised `support_step` did nothing

**Found by** a tester of the hospital's tools. Levels are coarser than any step, so there is nothing to honour. A node now
refuses to start with a step over the default, and `doctor` fails. Both point to `min_patients`.
Test: `tests/provision/test_doctor_of_running_nodes.py`.
