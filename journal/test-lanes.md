# Running the tests in lanes

## The problem

CI took 53 minutes on 32 cores, and `make test` took 26 on two. The suite ran `make test`, then 270 long tests on three workers, and then two tests by themselves.
Three workers was the most that could hold 40-node clusters at once, but few of those tests had one.

A plug-in recorded each test's wall time, its own and its children's processor time, and how many processes it started. On 0.4.0:

| Tests | How many | Processor time, s | Wall time, s, summed |
|---|---|---|---|
| Not long, with no cluster | 4,473 | 850 | 1,250 |
| Not long, with a cluster | 164 | 940 | 990 |
| Long, of the rule and the explorers | 107 | 1,400 | 1,310 |
| The other long ones, as far as they were run | 238 of 279 | 15,400 | 10,400 |

So the whole suite is about 20,000 core-seconds, or 11 minutes of 32 cores. Half of that is in about 30 tests with 40 nodes. In `make test`, 4% of the tests took half of the time.

## What was tried

| Arrangement | Result |
|---|---|
| All the other long tests in one pool: 9 workers on 18 cores | The 40-node tests met, and the load passed 160. One took 447 s where it takes 158 on 8 cores of its own. Four failed, and the run was stopped after 23 minutes. |
| Three lanes, pinned: 16 cores for two large tests at a time, 10 for five small clusters, and 6 for the rest | 22 minutes with the install and lint. The lanes took 16.8, 20.4 and 9.4. |
| The same, with 16, 12 and 4 cores | Chosen: 21 minutes. The lanes took 18.1, 19.7 and 15.4, with long tests started first. |

- **A test's lane follows from what it uses**, a cluster fixture or a folder, so a new test needs no list to be kept. Only a large test must say so itself.
- **Tests are handed out one at a time.** By file, `test_slow_nodes.py` alone takes 18 minutes on one worker, and `test_chaos.py` 12. Tests that share a module's fixture still go together, in order.
- **Each large test has 8 cores of its own**, which is what the two tests that ran alone needed. So nothing runs alone any more.
- **With under 8 cores, large tests are skipped, and say why.** They need that many to carry their load, and could only fail.
- Lint runs first, and not in a lane, so that a slip fails at once.

On a fresh clone with two cores, `make test` now takes 7.4 minutes with its install.

No seed, duration or assertion changed for this.

## What is left

One run of the API fuzzer takes 400 s, mostly idle, and ends its lane. It took over 3 minutes on 0.4.0 too, and [the cause](bugs/loosened-tests.md#unsteady-tests) was found only later.

The large lane keeps 16 cores about two-thirds busy, so it is the floor. It will get shorter only when a question costs less.

## A second look, at 7,900 tests

CI had grown to 40 minutes, and `make test` to 11 on two cores. Each figure below is one run, on a machine that other work shared.

- **Every process compiled the source again**, since the machine sets `PYTHONDONTWRITEBYTECODE`. Importing a node took 2.3 s of processor time. The lanes
  now compile it once, and that import takes 0.5 s with one BLAS thread. I had expected starts to be slow for indexing, and had meant to copy clusters from templates. That is not built.
- **The longest tests start first**, by the durations in `tests/durations.json`. Before, "long" was one class, and the fuzzer's 9 minutes could start last.
- **Those durations also keep tests of over 0.6 s out of `make test`.** It runs 5,986 tests in 4.9 minutes on two cores, which misses the aim of 4.
- **Small clusters get 2 cores each**, and not 2.5. They passed with 1.5, in 13 minutes on 20 cores.

| Lane | Tests | Processor time, s |
|---|---|---|
| Large | 50 | About 11,000 |
| Small | 692 | 12,300 |
| The rest | 7,139 | About 7,500 |

So perfect packing would take 16 minutes on 32 cores, and the aim of 15 needs less work. The large lane, at two tests of 14 cores each, takes over half of
the time. On 0.6.0, 48 of its 50 tests ended as expected on 8 crowded cores, but a slower host has failed them there, so they keep 14.

No test has moved to the simulator. The overrun test passes there unchanged, but costs 480 core-seconds, against about 600 with real processes. It would free
13 cores, and so is still worth moving once both versions have been seen to fail on one planted bug.

`test_a_burst_of_orders_costs_no_answer_and_no_node` went from 45 s to 400 s, part of that on crowded cores. Nodes now store each order, which is the likely cause.

## A third look: one queue, and tests that leave the host's speed out

A slower host took 53 minutes, and failed six tests. The tests with no cluster had 4 cores, and ran for 50 minutes while the other 28 stood idle for the last ten.

**One run now hands out every lane** (`tests/scheduling.py`). A test starts once its cores are free: 14 of its own for a large one, 2 of the shared ones for a small
cluster, and 1 for any other. So a real process has the room that it had. When the large tests are done, their cores join the shared ones.

| Option | Verdict |
|---|---|
| Separate runs of pytest, with better shares of the cores | Any fixed share is wrong on another host. |
| Locks on cores, taken by xdist's own workers | Each worker holds two more tests while it waits, so the longest don't start first. |
| Computing at idle priority, on the cores that clusters reserve and leave unused | It would save about a fifth. Not built: with all 32 cores busy, the overrun test's simulation took 618 s in place of 483, and clusters would be slowed alike. |
| A scheduler for xdist | Chosen |

### The tests that moved

A test marked `speed_bound` runs in the simulation in CI, and on real processes under `make test-load`. It is one function, so the load, limits and assertions are the same.
Each names a plant. This runs either version on a copy of the source that has the plant, and must fail:

    .venv/bin/python -m tests.simulation.plants PLANT tests/faults/FILE -k WORDS [--for-real]

| File | `-k` | Plant | How the simulated version fails | Its processor time, s |
|---|---|---|---|---|
| `test_slow_nodes.py` | `six_fast` | `hub-awaits-only-the-quickest` | Answers lack more nodes than the slack | 443 |
| | `five_liars` | `silence-counts-as-no-support` | No answer lists the late nodes | 410 |
| | `overrun_on` | `plug-in-makes-one-call-at-a-time` | Questions are refused as `overloaded` | 234 |
| | `cannot_keep` | `only-the-quickest-count` | The checker finds scores that a node never gave | 326 |
| | `p6_eight` | `silence-counts-as-no-support` | P2: a silent node is not listed | 648 |
| | `begin_to_fail` | `silence-counts-as-no-support` | No answer lists the failing nodes | 482 |
| | `only_vary` | `hub-gives-up-at-half-the-deadline` | `too_many_missing` | 653 |
| | `paused_again` | `late-node-is-muted` | The node is muted, and so is no longer listed as missing | 776 |
| `test_stalling_hub.py` | `paused` | `hub-overlooks-its-own-stall` | Answers lack sound nodes | 161 |
| `test_chaos.py` | `forty_nodes` | `silence-counts-as-no-support` | P2: a silent node is not listed | 1,423 |

Each figure is one case of the test, on a machine whose every core was busy. On real processes, one case each of `five_liars`, `only_vary`, `paused_again`, `paused` and
`forty_nodes` failed in the same way.

- **The stalling hub's test is about a pause between two writes**, which the simulation could not make, since a thread ran until it waited. In these tests, a pause now falls on
  one of its process's next 16 writes, or after 5 ms.
- **Its first plant passed on real processes**, since a native thread now writes, and few pauses fall between two writes. The plant now also drops the replies that a stalled hub reads
  late, and both versions fail.
- **The first plant for `paused_again` muted nobody**, since a node that is passed over is charged only the answer's own wait.
- **The simulation has no native pump** (`tests/wire/no_pump.py`), so only `make test-load` tries these tests with it.
- **`cannot_keep` only just failed** on a hub that awaits only the quickest: its sets grew by 1.262, and the limit is 1.25. So it has a plainer plant.
- **The burst of orders stays real.** It passes in the simulation, in 261 s, but it is there to show that orders take no processor time from answers.
  The floods and the starved hub stay for the same reason.
- **Real runs of 40 nodes stay in CI**: `test_full_cluster.py` with its liars, kills and restarts, and cases of `test_recalibration.py`, `test_stale_hubs.py` and `test_changed_nodes.py` under load.

### The simulation's cost

A turn costs about 0.2 ms, and a node's part in one question about 1.5 ms. The scheduler and the sockets are 30% of that with 40 nodes, and no function of the product is over 6%.
Huge pages with the C library's allocator made it 9% slower. Whole collections were 11% of a late stretch of the chaos run, whose heap reaches 6 GB, so nine in ten now walk only
new objects. No gain has shown: that run took 1,336 s before, and 1,423 after, with a plant.
Filling tables is 11% of that run, the liars 11% and scoring 8%. Remembering their results was not tried, since the simulation would then not run the product as it is.

### Cheaper tests

| Change | Gain |
|---|---|
| A command collects garbage after 50,000 objects, and not 700 | A node's imports took 0.48 to 0.65 s, against 0.57 to 0.78, in five runs of each in turn. |
| The same in pytest, and no plug-in of schemathesis | Collecting took 11 s of processor time, against 19. |
| A hub looks at its disk only if a bridge is due to end, and not at every change | That was about a third of one run of the orders' simulation, by its profile. Such runs cost 3,900 s in all. |
| `tests/epoch/` no longer syncs SQLite | None that showed on busy cores |
| Copying indexed clusters from templates | Not built. A small cluster's start and calibration take 18 s of processor time, and 13 of those are needed to start it again. Indexing takes 0.15 s a node, and writing the workload 0.3 s. |
| Sharding the API fuzzer | Not built. It starts early and ends long before the rest, and shards would not meet each other's tokens and epochs. |

`make test`'s tests took 5.0 minutes on two cores that simulations shared, with every core of the machine busy. They were not timed on a quiet one.

By the recorded durations, the tests reserve about 46,000 core-seconds: 14,000 for the large, 18,000 for the small and 14,000 for the rest. That is 24 minutes of 32 cores, and
the chaos run's simulation takes 22 beside them. So the aim of 15 is missed, and no order of the tests can meet it. Real clusters use about half of what they reserve.
