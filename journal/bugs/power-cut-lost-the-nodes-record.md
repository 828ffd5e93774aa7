# A power cut loses ten seconds of a node's record

**Found by** a reader of the manual, where it stood as a limit. Lines were written before their scores left, but flushed
only every 10 s. **It is still open: the fix below was built, and undone.**

**The attempt.** Replies wait for a thread's flush, and one flush serves all that waited as it began. A flush on the event loop
was rejected: a plug-in's replies come singly, and 300 a second would outrun a slow disk. If a flush fails, its replies are
declined and the file takes no more, since it may have a hole. A line says `sent` even if its reply was then withheld, so
the record can overstate what left, but never understate it.

**What failed.** A node that replied twice sent the second's decline ahead of the first, which was still held.
`tests/faults/test_bad_nodes.py` caught that. A pause also had to wait for held replies.

**Why it was undone.** With 40 nodes on eight cores and one disk, 5.7% and then 10.9% of answers lacked a sound node, where
`test_p1_p2_questions_that_half_the_scorers_overrun_on_are_refused` allows 5%. The machine was busy in both runs, and
on such cores the test failed without the flush too, with 7.1%. So I ran the two side by side, once, each on eight cores of its
own: 6.7% with the flush, and 1.2% without. A missing
node enlarges sets and spends the budget, and hospitals' disks may be far slower than this one. A flush with no hand-over
to a thread, or shorter gaps between flushes, was not tried.

**Test.** `tests/known_issues/test_node_record.py`.

**Its cost.** Each reply waited for one flush, or two if another was under way. One took 0.16 ms here. These are a node's
processor times for a batch in µs, from three runs of `benchmarks/node_wakes.py`, side by side on two busy cores.

| Questions | Before | After |
|---|---|---|
| 1 | 573, 589, 593 | 874, 940, 962 |
| 60 | 1,608, 1,542, 1,564 | 2,067, 2,066, 2,154 |
