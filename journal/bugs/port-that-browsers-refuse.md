# A local cluster could listen on a port that browsers refuse

**Found by** CI. 45 tests of the page failed with `net::ERR_UNSAFE_PORT`, on a commit that had just passed them.

**Cause.** `lab/cluster/ports.py` drew from 10,000 to 16,383. Browsers refuse 10,080, the last of the Fetch standard's bad
ports. So one hub in 6,384 served a page that no browser would open.

**Fix.** The range starts at 10,081. Telling the tests' browser to allow the port would have left users' clusters with the fault.

**Cost.** 81 fewer ports.

**Test.** `test_no_port_is_one_that_browsers_refuse` in `tests/lab/test_cluster_process.py`.
