# Ten tests failed when the machine was slow

**Found by** a full run of the tests, in which the lanes took 17% to 34% longer than they had an hour before.

| Tests | What happened | What was done |
|---|---|---|
| Seven of 40 nodes, and one of 7 | Hubs shed load, or nodes were late. In the chaos run that went on for two minutes, at up to half of the questions | Below, and [the overrun test](overrun-test-is-unsteady.md) |
| The client's backlog | A real bug | [Fixed](busy-caller-flooded-itself.md) |
| An answering-only hub from before a fresh start | The test was wrong | Below |

**The lanes.** Forty nodes, three hubs and their callers keep about 7 cores busy, and each such test had 8, while every other core of the
machine was busy too. A hub that lacks CPU is right to shed load. Now each such test has 14 cores, and the small clusters run afterwards, with 2.5
cores each where they had 2. No test's limits, timing, workload or seed changed, but this is more room than they had. It mends the test rig, not
the product, and a full run takes about ten minutes longer.

**My wrong guess** was that the fixes of 0.6.0 had used up the headroom. On 8 busy cores at 200 questions a second, 0.5.0 used 5.3 cores and 0.6.0
5.5, in two runs of each. On an idle machine [the gap is wider](../cost-of-the-fixes.md).

**The stale hub.** The test waited up to 30 s for that hub to show its old epoch, but took any refusal of `status` for a failure. The hub
rightly answers `epoch_not_ready` for a moment, while it compares its orders with the nodes'. That showed in 1 of 16 runs on busy cores. The wait now
outlasts that one refusal, with the same limit and condition. In 16 more runs, no refusal lasted.

**A second reader** judged that test as strict as before, and found no test that needs scarce cores for its fault: they pause, pin or delay processes.
Three tests of floods never assert that their flood overloads anything, so faster cores could weaken them. They are the first in each of
`test_floods.py`, `test_costly_callers.py` and `test_costly_candidates.py`.

**One more wrong test** showed in the next run. A test of withdrawn results took two of its times when it was collected, and one when it ran. After half an hour, the
correction was older than the result. It now takes all three when it runs, with the same values.
