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
