# Tests had been loosened, or ran without the defaults

**Found by** [second readers](../test-reviews.md), who recorded each one as it happened. None of the changes below touches the product, or has had a second reader yet.

## Limits and workloads

| Test | It had come to | Now |
|---|---|---|
| `hub/test_door.py`, waits | 3 s | 1 s for another address, and 1.2 s for the flood, which takes 1.15 on the simulated clock. |
| The same, turns under 0.35 s | Deleted | **Back, and fails** with 0.97 s, in `known_issues/test_long_turns.py`. Refusing that flood takes 0.8 of the hub's time, beside 0.2 s a turn, so keeping up needs turns of 1 s. Turns of 0.35 s would refuse 268 of its 500 a second, and waits would grow without end. At 250 a second they are 0.44 s, where 0.33 would do. No fix was built. |
| `hub/test_confirmation_store.py` | 150 ms for 90 | A first confirmation, which needs no revision, has 90 again. It took 43 to 66 simulated ms in 60 runs. The 150 stays for fetching a revision and then confirming. |
| `lab/test_simulation.py` | 25 ms for under 20 | **20.1**, since the simulation gives a late node just 20. It still needs a useful bound. With none, liars set the wait, which is [a stated limit](../no-fix-arguments.md#liars-choose-the-refusals-and-the-wait). |
| `hub/test_latecomers.py` | 400 cases for 200 | Both. With 200 the node can't be muted, but must hold nobody up, and be scored later. |
| `lab/test_live_liars.py` | A fixed cap | `test_repeating_liars.py` has every prompt liar under the chosen ramp. It may ask again. The hung scorer still has a fixed cap. |
| `hub/test_drift.py` | Only a rise by half, for a node of 0.4.0 | **Unchanged.** Such nodes no longer link, so it matters only in an epoch that was stored for them. |
| `merge/test_certified.py` | 15 draws, two amounts of work, and one kind excused | 25, four and none, as in 0.4.0. It is now a long test. |
| `epoch/test_ledger.py` | 900 states for 1,000 | 1,000. The one scope with only 970 has gained a restart, and has 25,301. |
| `epoch/test_orders.py` | One workload for sound hubs, and another for those with a step left out | Sound hubs must also pass all 20 seeds of the second. Each missing step showed by the second seed. |
| `lost_no_node` in `faults/trials.py` | A node may miss a tenth of the answers | As in 0.4.0, it may be passed over but may fail none, which its own record now shows. The tenth stays as a further limit. |
| `known_issues/test_eighth_of_a_core.py` | It could not fail on its limit | A 48th of a core is a strict expected failure. **An eighth still can't fail**, since its wait depends on the machine. A hard limit of 4 s was added and taken out again, unfailed, as the 5.2 s below is untraced. |

## Defaults

`faults/test_defaults.py` causes the faults of P1 to P5 on 10 nodes, with muting, rescoring, the deadline and the privacy floor as in production. It waits only for counted answers.
All five cases passed on cores that four other clusters shared. The older fault tests keep their settings, since they assert which epochs and missing nodes there are.
The muting simulations still turn the discount off. A run of all tests now ends with the name of each one that it skipped.

## Unsteady tests

| Test | Cause |
|---|---|
| The API fuzzer's idle 400 s | `POST /v1/prunings` waits 5 s for an epoch before it refuses, and that hub has none. Forty such calls took 201 of the first 237 s. That is slow but steady, and is not changed. |
| The overrun and the three stalled nodes, in `faults/test_slow_nodes.py` | [Too little processor time](../waiting-for-the-set.md#what-was-wrong): 43 processes need nearly all of 8 cores. Nothing new was learnt. A try on shared cores was stopped before its load began. |
| `faults/test_stalling_hub.py` | [Inferred](a-hubs-backlog-cost-nodes-their-votes.md), and too rare for its cure to be shown. It was not run again for that. |
| The one p99 of 5.2 s | [Probably the test's own sender](starved-hub-again.md#the-test-of-an-eighth-of-a-core-timed-its-own-sender). |
