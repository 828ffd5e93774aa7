# Leads on stored data, invitations and holds

Earlier testers had listed these as untried. Each ran once, on real processes: 3 replicas and 4 hospitals on three busy
cores. None showed a fault. A full disk was played by a limit of one byte on the hub's files.

| Lead | What was done | Result |
|---|---|---|
| The audit record, with a full disk and two wipes | Under load, one hub's disk was full for 6 s. Two hubs were then killed and wiped together. | Every hub listed all 1,144 answers. |
| With a hung disk and overload | 9,000 questions, up to 900 at a time. One hub's syncs hung partway, and it was then killed and wiped. | 7,340 were refused for load. Every hub listed the 1,625 answers, and no others. |
| Exclusions with an OMOP source | 5 of 50 patients were excluded by `person_id`. | `node index` reported 5 notes left out, and 45 kept. |
| Invitations with a moved or removed hub | One hub was moved, and one removed, after the invitations were written. | Both hospitals joined through the other replicas. A copy of a spent invitation was refused. |
| With full disks | All three replicas' disks were full. | Joining was refused, with that cause. The same invitation worked once there was room. |
| Holds in a real upgrade | The first upgraded hub took a quarantine and a revocation alone. Two of 0.5.0 then came back. | Both were in force on all three. A lift at an old hub held through the rest of the upgrade. |
| Invitations or holds beside 0.4.0 | Dismissed: it can no longer link. | |

**Not tried.** Cases' ids across a split of a condition, and a model of the ledger's rule for syncs. Cases' ids across real
restores are in `tests/end_to_end/test_restoring.py`, and `tests/faults/test_orders.py` presses a cut-off hub with questions.

## The restored hub that still refused after 10 s

After a restore, with no node up, one replica was started 12 s late. The restored hub refused until then, saying whom it
waited for, and trusted tokens 0.4 s after that one was live. So a slow or failed start of any replica gives the symptom,
and the wait is the one that [can't be dropped](bugs/one-replica-down.md). The first sighting's logs are gone, so it is
not proved to have been this.

## Slow calibrations under faults

No promise bounds them, and nothing was changed. With a replica paused, two took 1.9 and 1.8 s here, against 9.1 and 3.0 s
with none paused. So a missing replica adds no wait at this size. The earlier figures were of 45 hospitals on 8 cores.
