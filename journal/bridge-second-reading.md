# A second reading of the bridge and of readiness

A model that wrote neither read the changes to their tests since release 0.6.0, and then tried to break both.

## The tests

No limit, timing, workload or seed was loosened.

| Test | Verdict |
|---|---|
| `known_issues/test_retries_across_epochs` | Sound. The retry after every refusal is now an ordinary test, at the same 95%. The shorter deadline concerned only the handover. |
| `hub/test_ending_epochs` | As strict, but its two `coverage` tests can no longer fail by the answerer's doing, since the second set contains the first. The union is tested beside them, and its wiring in `simulation/test_bridges`. |
| `faults/test_recalibration` | Sound. With `bridge_s` 0 the overtaken answer's test fails, as it should. Its bridges never end, so no test showed that an ending fails no question. One in `simulation/test_bridge_meetings` now does. |
| `hub/test_handover`, and P6 in `client/test_failover` | Insides of deleted mechanisms. Their faults were a held-up answer, a lost hub and several quick changes. `faults/test_recalibration` and `epoch/test_bridges` still cause them. |
| The probes in `epoch/test_replication`, `epoch/test_answering_hubs` and `node/test_load_reports` | Likewise. They were there so that a change refused nothing, which is still tested with the budget in use. |
| `client/test_connection` | **Looser, and mended.** A stray reply behind a split one, or with no call's id, was no longer sent. Both are again. |
| `hub/test_drift`, `hub/test_answering` | Sound. The lost cases were messages that only nodes before 0.6.0 send. |
| `hub/test_readiness`, `cli/test_status` | Sound. Busy nodes still neither prove nor end an outage. The budget's case moved to `simulation/test_readiness`, on whole hubs. |
| `outside/checks.py` | **Looser, and mended.** Any answer that said `bridged` was excused its precautions and its exactness. Its epoch's record must now say so too. It still checks only the bridge's own rule, and not the earlier ones. |
| The chaos checker | Stricter. It recomputes each union, and looks for a hold that was cut short. |
| `bridge_s` 0 in most clusters | Acceptable. The tests of epochs' promises have bridges that outlast them, and simulated stories, chaos runs and the outside tests have ones that end. The racing calibrations and nearly all of `end_to_end` have none. |

One fault is no longer withstood. Release 0.6.0 kept a question that was out in its own epoch across *any* change. Now that holds only
where there is a bridge, so across a new catalogue a liar need only decline to get the question asked again. The README lists it.

## Attempts to break them

[Changed nodes counted for earlier rules](bugs/changed-nodes-counted-in-a-bridge.md), in four ways.

These held, and are in `tests/simulation/test_bridge_meetings.py`: a revert during a bridge, a wiped replica and a wiped answering-only
hub, a paused proposer, a quarantine beside a muting, a restored backup of a bridge, and a change of reader.
Cohorts, unproven epochs, new members, prunings and readiness were only read.

These follow from the code, and were not run:

- A backup that is made in the minute after a change lacks the epoch that ends its bridge. Its restore then needs a calibration.
- Once the earlier calibration is pruned, `explain` can't recompute a bridge's answers. The manual now says so.
- A restarted plug-in that changed on only a few cases may be scored again before its replays reach those. It then counts for the
  earlier rule for that minute.
- A rehearsal ends with the answerer. If every question raised after that, as in the audit record, the hub would alert but stay ready.
