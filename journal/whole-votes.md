# Whole votes: one rule for silence

**Decision:** a node that is missing from a live question, for any reason, casts a whole vote for every candidate. This replaces
spare places, and with them [receipts and probes](waiting.md), [doubts](absence.md), nodes that go together, and `--strict`.

## The problem

[Spare places](silence.md) left an absent node out, and let groups be one smaller. That is sound only if absence doesn't follow the question.
Five mechanisms were built to make that nearly true, and it still wasn't:

| Attack, within the budget | Coverage under 0.4.0 |
|---|---|
| On a running cluster with Phenopackets, 5 nodes hid the answer, and the 3 that knew each disease best were paused | 93.5% |
| The same with no cluster, and 8 hiding | 86%, and 89% on CLINC150 |
| Liars forced retries until they reached the hub whose set missed, on made-up scores | 93.4% |

Those figures, and the next table's, are from the studies that came before this change. A stall that an attacker causes looks exactly like one that
just happens, so no further mechanism could tell them apart.

## The rule

Fix 32 honest nodes. A whole vote is at least the true one, so every set contains the one that those 32 would give with all of them
replying. That is one set for each question, whoever is missing, at any hub and on any try. The table of cutoffs and the kernel didn't change.

| Option | What became of it |
|---|---|
| `--strict`, which also gave whole votes | It charged the missing to the groups' budget, so it bore only 8 less that many liars. |
| Dropping each group's 3 largest votes | Phenopackets' calm sets went from 3.8 to 33. |
| A missing node votes only for what it has declared that it knows | 4.8 for one group, and 66 for the union of groups |
| Spare places only for absence that began before the question | Unsound: liars force a refusal, and the cut is old by the retry. |
| Whole votes for silence at calibration too | 94.5%. Silence there stays zero. |
| Leaving a quarantined node out, as a known liar | Sound only if the operator is right, and a second rule. Muting does the same, and the rank pays for it. |
| **A whole vote for every missing node** | Chosen |

A precaution is what the served set adds to the plain rule's. The other reading, "what it adds to zero votes", would call a candidate
firm that only a group of 31 real replies supports.
