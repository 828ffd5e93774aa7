# Hubs deleted the last sound copies of a segment that had rotted in the archive

**Found by** a tester of the fixes to saved data.

**How it showed.** The archive's copy was zeroed, and kept its size. When its day fell due, all three hubs deleted theirs, and 20 of 20 answers were nowhere.

**Cause.** The look before expiry compared only names and sizes.

**Fix.** On the last day that a segment is kept, the archive's copy is read and checked against its name. A damaged one is replaced, and only then may hubs delete theirs.
It is read once, and not at each minute's look, which would fetch a whole day's segments 1,440 times.

**Tests.** Two in `tests/hub/test_archiving.py`. The reading of a bucket is tested on PyArrow's local file system, and not on a real store.

**Cost.** Each archiving hub reads each segment back once, and again if it restarts on that day. Damage after that reading goes unseen.
