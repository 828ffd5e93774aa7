# Background tasks that nothing watched

**Found by** the review that opened the round, by reading. Both of its suspicions were real, and are fixed: [the renewal of sign-on keys](sign-on-keys.md)
could end for good, and [muted nodes' old reports](quick-question-shuts-the-door.md#muted-nodes-old-reports) could shut the door.

It also asked for a check of every other background task. That was done last, at `b002c96`, by reading where hubs and nodes create asyncio tasks.
No fault was injected, nothing was changed, and threads and the client were not read.

| Task | If it raises |
|---|---|
| A hub's or node's standing duties | They are in task groups, so the error ends the process. A hub closes its audit record first. |
| An issuer's renewals, and a node's preparation for a catalogue | Any error of the fetch, or of the scorer, is logged, and it tries again. |
| A round of orders, a fence probe, a save of the suspects, and a node's download of a catalogue | Whoever needs the result awaits it, and gets the error. For a download that is the preparation, which would end without a retry. |
| The writer of pending summaries, and a node's preparer of candidates | The next piece of work starts another. They handle a disk's and a scorer's errors. Any other would leave the piece in hand unfinished. |
