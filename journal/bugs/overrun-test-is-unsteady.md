# The test in which half the scorers overrun is unsteady on eight cores

**Found by** a full run of the tests. **It is open.** `test_p1_p2_questions_that_half_the_scorers_overrun_on_are_refused` is unchanged. It fails in two ways.

**`overloaded` in place of `too_many_missing`.** That came from the hub's queue, and is [mended](one-question-a-turn.md) unless the hub is truly short of time.

**Over 5% of answers lack a sound node.** The test keeps about 7.4 of its 8 cores busy. Each of the 16 nodes that overrun has about 200 calls waiting in threads.
Now and then one is late for a moment, and hubs go on without it, as they should. In the two runs that were traced, those seen missing were all of those 16.
A profile of such a node in a like test showed nothing to cut but the waking of threads.

| Code | Busy loops on its cores | Runs that failed | How |
|---|---|---|---|
| c06a7856 | 0 | 1 of 8 | 6.5% lacked a node |
| e901b6f2 to 2f9aa23b | 0 | 3 of 12 | `overloaded` |
| With the queue's fix | 0 | 1 of 1 | 6.0% lacked a node |
| With the queue's fix | 2 | 1 of 1 | `overloaded` |
| With drafts of it | 0 | 0 of 1 | |
| With drafts of it | 2 | 2 of 2 | 6.8% and 34% lacked a node |
| With the fix and cheaper liars | 0 | 1 of 2 | 6.7% lacked a node |

Each run had eight cores, on a busy machine. The runs are too few to say whether the queue's fix makes late nodes likelier.

**Cheaper liars.** A liar with a plug-in worked out the whole band's replies, even to hide. With the short way that other liars use, whose
levels differ by at most one, the eight took 1.15 cores in place of 1.65. That was undone: the liars are the test's workload, and not the system under test.

**What failed.** One guess was that liars plan afresh when `status` calls 16 nodes missing for a moment. Having `status` ignore such a run for half a second
did not stop that, and the test still failed.

**On more cores.** With the queue's fix and the liars as they were, it passed 2 of 2 runs on 14 cores. It [now gets that many](tests-failed-on-a-slow-machine.md) in a full run.
