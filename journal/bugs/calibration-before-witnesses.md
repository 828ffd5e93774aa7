# A first calibration could end before the nodes were witnesses

**Found by** CI, in two tests of `tests/simulation/test_two_replicas.py`, which are also its tests.

**How it showed.** A replica was killed just after the first calibration. Once the other two had restarted, they could not save until it came back.

**Cause.** `calibrate` waits for the view that makes the members witnesses. But members are wanted as witnesses only while they say that all is on their disks,
and six of seven were still writing the new pin. So nothing was wanted, and the wait ended at once. I first suspected the day's changes to views, but this race is older.

**Fix.** The wait goes by the members that are linked, whether or not they are writing.

**Cost.** If more than the budget can't write, a first calibration waits out its limit for the view.
