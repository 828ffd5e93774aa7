# Reasons that liars can't write

**The problem.** A clinician could not see why a condition was in a set. Any text or number from a node could be a liar's, and one node's support may show its patients.

| Way | Why not, or why |
|---|---|
| Nodes send their heaviest features | A liar writes them, plug-ins have none, and they are a new thing that leaves a hospital. Not built. |
| The client asks again without each finding, and compares `assured_support` | Liars who hide the condition only in the shorter question lower that figure, and so make any finding a reason. Not built. |
| The hub compares each node's two levels, and counts nodes | Chosen. A liar has one voice, however wild its levels. |

A finding is a reason if the nodes for it outnumber those against by the budget and two more. Then honest nodes lead by two, so no reason rests on one hospital. Counts and strengths are not shown, and the order is the
question's, so liars can't rank reasons either. They can hide one, by voting against it. Where fewer hospitals know a disease than the budget, it gets no reasons, since those could all be liars.

Leaving out "no fever" from "no fever, cough or rash" would affirm the other two. So a denial stays with the rest of its sentence. The hub does not use the nodes' reader for that, since nodes may run another release or a plug-in.

Each shorter question goes through the ordinary path, so it is checked for identifiers, waits its turn and is on the audit record. That costs up to 17 entries, but nothing can be learnt from the nodes off the record.

With 40 general hospitals of 50,000 notes (seed 78, 200 questions, `benchmarks/reading_a_set.py`), the right answer had 1.2 findings for it and 0.3 against. The set's other conditions had 1.1 and 1.0.
So it is what speaks against a condition that tells them apart. The median wait was 147 ms, with all 40 nodes on one core. Chances add up to 1, so a finding that speaks strongly for one condition speaks against its rivals.

Nobody with clinical training has judged the reasons.
