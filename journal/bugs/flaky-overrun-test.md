# Two fault tests fail now and then

**Found by** the review that opened the round. The last two sections have what was done in the end. No limit, load or seed was changed.

**The overrun test** (`test_p1_p2_questions_that_half_the_scorers_overrun_on_are_refused`) runs out of processor time. The client takes
each refused question to the other hubs, so 150 questions a second become about 210, on 40 plug-in nodes with hundreds of threads.
Starved nodes miss their receipt timers, and are rightly passed over, which the test counts as a surprise.

These are single runs on 6 cores of a busy machine. All but the last row use a shortened copy of the scenario, with no liars.

| Code | Questions a second | Idle | Answers with a surprise |
|---|---|---|---|
| The last release | 150 | 3% | 50% |
| This round's, before its last changes | 150 | 2% | 40% |
| This round's | 50 | 5% | 0 |
| This round's, the test itself | 150 | Not measured | 47.5% |

Slower nodes that fall behind were suspected, but the test fails as before with that fixed. I had no larger share of quiet cores to run it on.

**A wrong guess.** When three tests of that file failed together, I blamed the new limit on plug-ins' threads. On 7 nodes, old and new
code gave the same outcomes side by side. The limit did cost nodes 10 to 20% more processor time, so I made its timing cheaper, and did
not measure that again. The other two tests then passed, on cores that were a little quieter.

**`test_stalling_hub.py`** passed all three cases in one run, side by side on 6 cores. I did not reproduce its failure, and so have no cause.
`test_costly_candidates.py` also passed its one run.

## More of the kind

In one CI run, other tests shared the machine, among them a whole `make test` pinned to 2 cores. Four tests failed that allow no
node to be late: `..._fingerprint_hides_a_change_...`, `..._rolls_over_..._under_load[40-None]` and both cases of `..._six_fast_liars_...`.
The first then failed 3 of 11 runs, all while that `make test` ran. In the one that was traced, an honest node stood still for 180 ms, and two hubs
rightly went on without it. Side by side, `fe13a63` and the new code each passed 4 of 4. Why the node stood still is not known, nor what the other three met.
No limit was changed.

Later, `..._fingerprint_hides_a_change_...` ran nine times on `932df4e` and on `513d878`, each pair side by side on 18 cores that
others were loading. One run failed on `932df4e`, at a load of 62,
and two on `513d878`, at 37 and 52. In all three, every question was answered, the checker found no violation, and one honest plug-in node at a time
was unfinished for a moment, as [the wait](../waiting.md) prescribes for a node that stalls. So the failure is older than the round's rules.
Nine pairs can't show whether it became likelier. The test is unchanged, and CI passed it on cores of its own.

## It failed in CI

**Found by** CI on `94c1516`: 6.2% of answers had a surprise, against a limit of 5%. That run took 18% longer than the same tests had taken before.

**Cause.** The test needs about 7.5 cores, and ran beside two other clusters. A recent change had also made it dearer. Its turnstile read the clocks of up
to 64 running calls before each new one, and took a nap under a lock if any had ever computed for 1 ms. Here 66 calls wait at each of 16 nodes. In a profile
of one such node, reading clocks was the largest single cost.

**Fix.** A scorer whose calls are cheap now costs a glance at its three latest calls. The test is `test_a_call_is_not_made_dearer_by_many_that_wait`.
CI also runs the fault test by itself, after the others. Its limits, timing, workload and seed are unchanged.

**Measured.** Processor time for each call, in µs, of one node's workers with a scorer that only waits on a fifth of 210 calls a second. The four ran side by
side, three times, on a host that was taking away a tenth or more of the machine's time.

| `932df4e` | `513d878` | `94c1516` | With the fix |
|---|---|---|---|
| 865, 924, 939 | 1,033, 1,109, 1,126 | 1,397, 1,593, 1,576 | 1,181, 1,224, 1,202 |

On 8 cores of that host the scenario fails with all of the last three. CI's own failure was not traced, so its cause is inferred.

**Cost.** A plug-in whose calls wait first and compute later is seen to compute only once one of them has ended, as in `513d878`.

## Why `..._fingerprint_hides_a_change_...` failed

**Cause.** The test was wrong. It let no honest node be missing from any of thousands of answers, in an epoch with a spare place. There a hub goes on without a node that
takes a question and then misses a later receipt, which at this deadline can be after 50 ms.

**Measured.** I ran its scenario while reading the kernel's scheduling counts for each node's main thread, on 8 cores at a load of 136 to 232. Two of three runs failed,
in 93 of 4,039 and 20 of 4,264 answers. In the ten answers that were sampled, the missing node had run for 17 to 46 ms around that question, and waited for a core for 281 to 1,482 ms.
Each time it was unfinished, and the set still bore 2 liars. With no spare places, three runs had no such answer in 9,367. The changed node counted in none of the six.

**Fix.** The test now has two cases, with its load, timing and seed unchanged. With no spare places it keeps its assertion, as hubs then wait for every node.
With the default, the changed node must be missing from every answer, and every set must bear 2 liars. The closing epoch has no spare places in both.
With a hub altered to count unchecked nodes, the changed node was seen to count in both cases. A node that gets no core for the whole 2 s deadline can still fail either.

**Cost.** One more case for CI, as long as the first.

## Its neighbour, with five liars

`test_p1_five_liars_and_the_three_best_informed_nodes_late_on_each_question` failed in a later CI run, with 5.03% of surprises against 5%. That run had 18 cores for three
clusters, with the outside check on the other 14. The test's nodes also hold many waiting calls. On 9 cores of its own it had no surprise in 3,000 answers, with this code and with `932df4e`, one run each.
So the cause is taken to be lack of processor time, though the failing run was not traced. It now runs by itself too. Its limits, timing, workload and seed are unchanged.
