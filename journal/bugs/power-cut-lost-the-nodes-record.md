# A power cut loses ten seconds of a node's record

**Found by** a reader of the manual, where it stood as a limit. Lines were written before their scores left, but flushed
only every 10 s. The two fixes below were built and undone. [A third](../one-lost-disk.md) flushes every 0.2 s, and has hubs refill
the lines that answers used. `tests/known_issues/test_node_record.py` shows what is left.

## A flush in a thread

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
node enlarges sets and spends the budget, and hospitals' disks may be far slower than this one.

**Its cost.** Each reply waited for one flush, or two if another was under way. One took 0.16 ms here. These are a node's
processor times for a batch in µs, from three runs of `benchmarks/node_wakes.py`, side by side on two busy cores.

| Questions | Before | After |
|---|---|---|
| 1 | 573, 589, 593 | 874, 940, 962 |
| 60 | 1,608, 1,542, 1,564 | 2,067, 2,066, 2,154 |

## A flush as the link writes

**Fix.** The event loop flushes just before a link writes any scores. The reason for rejecting that was wrong: a link already
gathers a turn's messages into one write, and replies that come ready during a flush share the next. Nothing is held or
reordered, and no thread is woken. If a flush fails, the node closes every link, which drops the scores that were queued.
A link used to write after each frame that it had read. It now writes once a turn, or a backlog would take a flush for each frame.

**Not built.** Writing into a file of zeros with `O_DSYNC` took 0.25 and 0.31 ms here, against 0.33 and 0.51 for appending and
`fsync`, but it needs a new format. A flush during the scoring can't hold the scores. Filling the gap from hubs' summaries
would make the hospital's record depend on the hubs' word.

**Tests.** `tests/node/test_record.py`. With a flush that hangs or fails, the node's scores were in the answer, and now are not.
That stands in for a power cut, which was not made. The unit test of a required record's hung flush went with its thread.

**Cost.** A flush that hangs now stops the node at once, where it went on for a minute.
A node's processor time was not measured, nor was a slow disk tried. These are all the runs of the fault test above, made in turn on eight
cores of a busy machine. Each gives the share of answers that lacked a sound node.

| | Other tests shared the cores at times | No other tests of mine ran |
|---|---|---|
| With the flush | 0.8%, 1.0%, **a failure** | 0.04%, 0.25% |
| Without | 0.9%, 0.1%, 1.2% | 0% |

In the failure, some of the questions that had to be refused got `overloaded` in place of `too_many_missing`. Four workers' tests ran on half
of its cores throughout. That may be the cause, but it is not proved.

**Why it was undone.** `test_p1_coverage_holds_under_attack[garbage-8-0]` runs 43 processes on eight cores with the whole budget spent, so one late node
refuses a question. Up to four ran at once, each on its own cores, and some beside other tests. The failures that I counted refused 22 to 86 of 1,500 questions.

| When replies left | Runs that failed with the flush | Without it |
|---|---|---|
| Once a turn | 4 of 4, one of them on a disk in memory | 1 of 1 |
| After each batch | 4 of 7 | 0 of 6 |

So each half of the fix made sound nodes late on busy cores. Its tests went with it. Hubs should shed load before that happens, and a third
attempt must first find out why they don't.
