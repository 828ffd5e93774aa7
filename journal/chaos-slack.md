# Testing P6 under chaos

**Decision:** `chaos --slack` has its own episodes, and its checker tests the two facts that P6 rests on as well
as coverage. [fault-testing.md](fault-testing.md) has the rest of `chaos`, and [waiting.md](waiting.md) the design
under test.

## The problem

Ordinary episodes use 5 liars, so that 3 more faults stay within P1. They never need a spare place. P6 is about
8 liars and 3 more nodes, stalls too short for a heartbeat to notice, and liars that cheat with time and not with
scores. So in these episodes the liars fill the budget, and they read each batch before they decide on a receipt.
They play their trick only on the easier half of the questions, since refusing those leaves the most misses in
the rest. Each episode starts with the trick alone, when nothing may be refused.

## Coverage alone is a weak check

I wanted to know how much liars gain from each way of choosing the honest group. A question counts as missed if the
real rule misses it in any outcome that they can choose.

    python journal/experiments/chaos/openings.py WORKLOAD

| 8 hiding liars, and | Coverage, % |
|---|---|
| Nobody missing | 96.4 |
| 3 absent | 96.9 |
| Liars choose between 3 absent and none | 96.3 |
| Liars choose between two hubs, each with 3 absent | 96.4 |
| 6 of them quarantined, and the rest choose which of 3 late nodes is let in | 96.6 |
| The best-informed node hung, and unfinished | 97.3 |
| The best-informed node hung, and absent | 94.7 |
| The 3 best-informed hung, and absent | 92.2 |

That is plain synthetic data with 600 notes a hospital, the mean of 3 draws, at e71d01a. A choice between groups
breaks the proof but costs only half a point, which no run of minutes could see. Absence that follows the question
costs 3 to 5 points. So the checker looks at causes too: a traced set must contain the honest group's own, chosen
questions must not be refused more often than others, and a node that fails on a question must not be called absent.

Three openings were found and closed in 8c3e5f5. With nodes quarantined, liars could choose whose late reply was
let in. A node declined the retry of the very question that had hung its scorer, which is the seventh row above. And
a liar that held its scores drew a probe for every question that it held.

## Can it fail?

    python journal/experiments/chaos/sabotage.py FAULT SCRATCH --workload W --slack --seed 1 --budget 2 --duration 70 --rate 100

Each fault was put into a copy of e71d01a, and run on 7 nodes.

| Fault | Coverage in spare places | What the checker said |
|---|---|---|
| No spare places | 78.1% | Coverage is too low, and traced sets lack what the honest nodes would keep. |
| A failed node counts as absent | 97.3% | 1,115 of 1,115 nodes that failed on a question were called absent. |
| A slow question is refused | 97.6% | Three tricks got every chosen question refused, and no other. |

The last two pass on coverage, so only the checks of causes catch them. The last one's refusals came out as
`internal_error`, because the helper that it calls had been renamed. P2's check reported that too.

## Runs on 40 nodes

    concordance synth W --plain --documents 600 --heldout 6000
    concordance chaos DIR --workload W --slack --seed N --duration 120

| Seed | Commit | Stalls and cuts | Answered, library | Coverage within P1 | In spare places | Sets checked | Broken promises |
|---|---|---|---|---|---|---|---|
| 1 | e71d01a | 231 | 94% | 97.7% | 98.4% | 5,799 | None |
| 2 | 7f6c4c3 | 230 | 95% | 98.0% | 98.2% | 5,869 | None |
| 3 | e71d01a | 196 | 91% | 97.7% | 97.9% | 5,153 | None |

Each met all seven tricks. The checker found a fault or a withholding liar behind every refusal. The machine was a
32-core VM at a load of 30 to 75. An earlier run of seed 1 is left out, since I rebuilt the package under it and its
checker crashed.

## After whole votes

[Whole votes](whole-votes.md) made P6 stronger, so the checker judges more. It used to skip any answer with more honest nodes missing than there were spare places. It now judges
every answer while the liars are within the budget. Its exact check gives each missing honest node a whole vote, whatever the hub says of why it is missing. That replaced a statistical check, that at
most a fifth of failing nodes were called absent, which no longer has a meaning.

An older history still opens. Its sets came from another rule, so checking them against this one would raise false alarms. They are skipped, and the report says how many epochs that was.

**Cutting off by the question** is `lab/chaos/cutting_off.py`. Pausing processes can't follow 300 questions a second, so each honest node drops the questions that its script names. A hub now treats every kind of silence alike, so that is
the same attack. It would not have shown the old bug, since such a node still sent its receipt.
