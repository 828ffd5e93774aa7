# Liars choose among the hubs' sets

**Found by** the tester of coverage, as a bound: on 10 hospitals the worst of three hubs' sets covered 94.45% and 95.4%. No liar had been shown to force a retry. **Not fixed.**

**Liars can.** A hub that lacks one honest node refuses if a whole budget of liars decline, and the client goes on to the next hub. Each hub's set covers 95%, but they miss
on different questions. Muting looks only at answered questions, so nobody is blamed.

These are real clusters with defaults and the real client: 10 hospitals of 2,500 notes, 3 hubs, and 2,000 questions a row. The two largest hospitals hid the right answer,
and each hub was cut off from another honest node. The liars declined at every hub but the one that they had picked, for which they were told the honest scores.

| Coverage | Seed 1 | Seed 2 |
|---|---|---|
| Each hub alone | 96.55 to 97.05% | 96.05 to 96.35% |
| Liars pick a hub whose set misses | 95.8% | 95.65% |
| Liars pick the hub that lacks the best-informed of the three nodes | 95.9% | 95.7% |

In all four steered runs, all 2,000 answers came from the picked hub, and nobody was muted. So liars can reach the tester's bound, though these two seeds stayed above 95%.
With no honest node cut off, they steered nothing: 10 and 8 of 30 answers came from their hub, as by turns.

**Test.** tests/known_issues/test_forced_retries.py runs the real client, wait and rule on made-up scores. Coverage is 96.8%, and 93.4% when the liars choose.

## What was tried

**No retry after a refusal that liars could have tipped**, which is one with at most the budget and the spare places missing. With that in the client, the same liars caused
1.2% misses and 3.3% refusals. But with two nodes down and a third cut off from one hub, 100 of 300 questions were refused, where today none is. It also leaves the
web page, other HTTP callers, and a clinician who simply asks again, each of whom gives the liars the same choice.

**The second hub keeps the first hub's roll.** It leaves out the first hub's absent nodes, and gives its own a whole vote, so that one honest group stands behind both tries.
I had a hub recompute 155 real answers so. 154 held the first hub's set, and I did not trace the other. Mean size rose from 5.4 to 6.7, with a useful bound. This is the better lead, and
was not built. It needs a new field in the refusal and in the request, which hubs of 0.3.0 reject, and every caller must pass it on.
