# A node's own record lacked lines and callers

**Found by** a tester of the hospital's tools, but for the last, which had been a stated limit.

- With a model scorer and no fault, 38 of 301 lines had no caller. The hub's word was written before the line that it
  named, and the reader looked only backwards. Names now wait for their lines too. None of 301 lacks one.
- A node that started and stopped on a full disk answered 100 questions, and left no line and no sign of a gap. Such a
  node now takes no questions. With `record.required = false` it still answers, and `node log` warns of its empty file.
- A killed node lost its last second, since a thread wrote once a second. Each line is now written before its scores
  leave, and a reply whose line can't be written is declined.

**Tests.** `tests/node/test_record.py`. The case that showed the second can't run as it was, since it waits for answers.
With `required = false` it gives the warning.

**Cost.** A full disk takes the node out of answers, and a write that hangs stops it. Three runs of
`benchmarks/node_wakes.py` on six nodes, beside 0.5.0 on a busy machine, gave these times for a batch, in µs.

| Questions | 0.5.0 | Now |
|---|---|---|
| 1 | 373, 365, 403 | 510, 507, 532 |
| 60 | 1,490, 1,515, 1,717 | 1,621, 1,644, 1,785 |

**Left.** A power cut could lose 10 s, which [was fixed later](power-cut-lost-the-nodes-record.md). A
hub that dies takes its last callers' names with it, since it may name them only after the replies.

**A test that failed now and then.** The test of a pause expected the node in `missing`, but hubs mute one that is away
for 5 s. Waiting for that muting made it fail in the same way. It now accepts either list, and also checks that the
trace has no support from the node.
