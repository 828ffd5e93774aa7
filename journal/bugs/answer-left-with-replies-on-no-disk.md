# A lone hub whose journal failed gave answers whose replies were on no disk

**Found by** [the simulation](../simulation.md), whose story then excused it.

**Cause.** The store of summaries could stand in for a journal, and holds no replies.

**Fix.** Only a journal counts, so that mechanism is gone. It had also ended refusals within 0.2 s of a disk's mending, where the journal was tried once a second. An idle journal is now tried ten times a second.

**Tests.** `test_no_answer_leaves_while_only_the_store_takes_it_since_that_has_no_replies` replaces one that required the answer to leave. The story no longer excuses a bad disk.

**Cost.** A hub refuses while no hub's journal can be written, even if SQLite's file beside it can.
