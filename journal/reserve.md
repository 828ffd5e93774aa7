# A reserve for restarted nodes

**This was removed in 0.8.0.** [Its fault](bugs/reserve-let-changed-nodes-count.md) says why.

**The problem.** A restarted plug-in is missing until it has repeated every stored reply, which is 1,000 to 2,000 cases. At 40 ms
each, a patch night stopped the answers for 47 s to over 205 s. The target was 15 s, which is 375 cases, with no changed node counting.

A node can't be cleared of a change on one case of 1,000 without being asked that case. So the only room is in what "counting" means.

| Option | What became of it |
|---|---|
| Batches | Already there. A sweep asks up to 64 at once while that takes no longer. It does nothing for a scorer that takes one at a time. |
| Count a node early within the liars' budget | The budget has no spare place when it matters, and a patch night needs 32. |
| Count it toward the quorum, with a whole vote | Sound, and every set is the catalogue. |
| Suspend those that are proving | Needs 25 that are not. |
| Always calibrate at 4%, and repeat 688 cases | [Measured earlier](no-fix-arguments.md#a-reserve-for-scorers-that-may-change): attacked sets double, every day, for 28 s. |
| Cutoffs from only the repeated cases | Exact, with no second risk. But 300 cases give a rank of 1.7%, and 10,000 cases at half the miss rate give 1.9%. It would also need a second kind of table. |
| A second rule in each epoch, chosen for each question | Liars could choose the rule by going silent, and every epoch would build two tables. |
| **An epoch with a reserve, only during the outage** | Chosen. P4, P5 and `explain` come with being an epoch, and no other day pays. |

## The bound

Half the miss rate is set aside. 273 unchanged cases show that under 2.5% of questions have changed, but for once in 1,000.

**My first argument was wrong.** I let each node pass or fail the sample by itself. Take 32 nodes that each change on another 0.5% of
questions. A quarter of them pass, and together those have changed on 4%. The bound is for the union over a set of nodes that is fixed
beforehand, so one failure must spoil the sample for all. That would let one node with a swapped model spoil every patch night, so twelve
cases come first. What those drop is independent of the sample.

That was first kept only in the memory of hubs that saw it, [which was a bug](bugs/spoilt-sample-was-forgotten.md).

A liar can still fail the sample on purpose, and the outage is then as it was. Paying for d failures by a union bound takes ln C(40, d) / 0.025
more cases: 147 for one, and nearly a whole sweep for eight. It was not built.

The sample is of the main cohort, since a change could sit wholly in a small cohort or a stratum. Those prove nothing meanwhile.

## What each step gained

These are in the simulator, with 1,000 cases, three hubs, and every process restarted.

| Step | Seconds to the first answer |
|---|---|
| The whole sweep | At least 40 |
| The reserve, with each hub in its own random order | 15.5 |
| Each replica first asks its own third of the sample | 13.6, on two seeds |

The floor is 285 cases, or 11.4 s. The table is built from the third second on, so it adds nothing.

**The price** is a rank of 191 for 416, at 10,000 cases. Calm sets go from 12 to 28, and an attack or three missing nodes can fill them. The best other
ramp gave 57 with three missing, and choosing it takes too long. I first bridged out of the reserve, which would have kept those sets for another minute, to save 30 s
of outage. The reserve's sets contain the ordinary ones unless a node has changed, so no bridge is kept, and the manual states that limit.
For the same reason no reserve is taken if the sweeps end within 5 s, or if the sample is over half of a sweep. With 250 nodes a sweep is about 256 cases anyway.

## Why it is off by default

It was first on for everyone. A second reading found that it does not meet the target, which was 15 s *with no changed node counting*.
A node that has changed only outside the sample counts until its sweep gets there. The rank pays for that on a first question, but
a retry across the start or end gets 92.5%, and the other cohorts and the strata prove nothing. Nobody had asked for those weaker promises.

So `reserve_for_restarts` must be set. Without it no replica proposes a reserve, and a starting hub waits for the sweeps as it did before.
Every replica still ends one, so that turning the setting off can't leave a reserve in place. A hub without the setting does count early in
an epoch that another has saved, as P5 demands. Having it propose the end at once would make two replicas undo each other's epochs for the whole night.

On real processes, with ten hospitals and 2,000 cases, the outage was 99.5 s without the setting and 31.1 s with it. That is one run of each, on two cores
that other tests shared. With the cores to itself, the reserve had taken 17 s.
