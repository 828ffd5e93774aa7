# A power cut lost ten seconds of a node's record

**Found by** a reader of the manual, where it stood as a limit. Lines were written before their scores left, but flushed
only every 10 s.

**Fix.** Replies wait for a thread's flush, and one flush serves all that waited as it began. A flush on the event loop
was rejected: a plug-in's replies come singly, and 300 a second would outrun a slow disk. If a flush fails, its replies are
declined and the file takes no more, since it may have a hole. A line says `sent` even if its reply was then withheld, so
the record can overstate what left, but never understate it.

**What failed.** A node that replied twice sent the second's decline ahead of the first, which was still held.
`tests/faults/test_bad_nodes.py` caught that. A pause also had to wait for held replies.

**Tests.** `tests/node/test_record.py` hangs and fails the flush. No real power was cut.

**Cost.** Each reply waits for one flush, or two if another is under way. One took 0.16 ms here. These are a node's
processor times for a batch in µs, from three runs of `benchmarks/node_wakes.py`, side by side on two busy cores.

| Questions | Before | After |
|---|---|---|
| 1 | 573, 589, 593 | 874, 940, 962 |
| 60 | 1,608, 1,542, 1,564 | 2,067, 2,066, 2,154 |
