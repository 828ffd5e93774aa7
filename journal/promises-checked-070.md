# The outside check of 0.7.0

This follows [the check of 0.6.0](promises-checked.md). A model that wrote none of the product brought [the list](../tests/outside/PROMISES.md) and the checks up to date.
It took each rule from the manual, and read the source only for layouts and to trace failures. It then wrote one fix. Every hub and node was its own process.

**No run had a wrong set, an older epoch or a lost order.** There were 11 cores, where the check wants 14, on a machine that others kept busy. So most parts had 10 hospitals, a
budget of 2 and 30 questions a second, with up to five clusters at once. The seed was always 11. A is `fa3b6683`, and B is A with the fix below.
C is `f961d8a3`, D is about `7cdc43ba`, E is `d42cc105`, and F is `2d7e54da`.

## The runs

| Part | Code | Verdict |
|---|---|---|
| `open` | E | Passed, all 46 checks and their forgeries, on 17,576 questions and 32 epochs. The library got all 973 promised answers. |
| `upgrade-open` | F | Passed, on 5,576 questions. The old library lost none. |
| `upgrade-open` from `efee0b64`, with 20 hospitals at 100 a second | E | Passed, all 41 checks. **The old library got all of its 15,671 answers.** Callers who never tried a second hub lost 246 of 19,773. The old manual's programs, commands, CDS service and backup worked. |
| `upgrade-lists`, `crossings`, `upgrading-orders` | E | Passed. |
| `open`, with 40 hospitals at 300 a second | C | **Failed, and crashed after the load.** A bridge ended while the last episode took its backup, so the restore lost an epoch. Hubs then refused, as the manual says, and the script never calibrated. On the 262,768 questions before that, 30 checks found nothing. They saw one trace in eight, and no forgeries. The audit record and the replicas' agreement have no verdict. The library got all 9,427 promised answers. The load's p99 lag was 0.8 s, where 1 s fails, and hubs shed 1% of the questions. |
| `open` | A | Four checks failed, which knew no bridges or readers. With those mended, all 44 of that time passed on the same record of 17,903 questions. |
| `upgrade-open` | A | Four checks failed, likewise or for an outdated script. The old library got all 1,478 promised answers. |
| `lists` | B | Passed. |
| `changes` | A, B | **Failed on A**, by [a bug](bugs/settings-lost-in-a-bridge.md). Passed on B with the same episodes. |
| `guide` | A | The first run asked for a suspension after 8 s, and the least is 10. In the second, one check failed and two forgeries changed nothing. With those mended, all 46 passed on its record. The guide missed 4 of 1,334 cases, at a rank of 30. |
| `suspension` | A | Its checker crashed, since no node was quarantined. Mended, all 43 passed on its 12,827 questions. A return waited 98 s for bridges, where the script allows 100. |
| `crossings` | A | Two checks failed at first. One could not tell a restore's epoch, and the stolen hub had not run, since its kit had been rewritten. The next run passed, on 7,803 answers and 573 retries across epochs. |
| `additions` | B, D | Two cases failed at first. A token in capitals is the same token, and the script had confirmed no whole run. It then passed on both. Two cases were added later, and passed alone on E. |
| `edges`, `reporting`, `upgrading` | A, B | Two, one and one outdated cases failed on A. Mended, all passed on B. |
| `meetings` | A, B | Two set-ups failed on A, for bridges. **On B, one confirmation got 422.** A further run, to trace that, passed. A script then showed the cause, which is open: a hub with the wrong secret answers, and those answers can't be confirmed. |
| `full-disks` | A, E | **One window failed:** with all three hubs' disks full, 442 of 443 questions got `not_saved`. See below. The changed script passed on E. |
| `sharing` | B | **`new` failed a third time.** 27 of the light token's 450 answers lacked a node, where 5% may. All were answered, and its sets were no larger. |
| `keeping` | D, E | **One check of 23 failed on D.** On two cores, nodes needed 563 ms, so one of two racing calibrations was refused. It passed on E, with three cores. |
| `outages` | D | Passed. |
| `refused-lift`, `readiness`, `protocol-liars`, `stale-hubs`, `upgrading-orders` | A | Passed. |

The parts `chaos-*` and `general` were not run.

## What the check now asks

| Change | Why |
|---|---|
| Each traced set must hold the honest set of every epoch that answered in the last minute. That goes by what callers saw, and not by what a record says it bridges. Its forgery takes away just what the bridge added. | Bridges are new. |
| A bridge may add only what its rules keep, and must end. | Otherwise full sets would pass. |
| The load has short, unread and structured questions, with and without `accept_unproven`. Every reading is compared between hubs, and with the question's denials. | Cohorts, leads and findings are new. |
| `guide` poisons counts, and holds each set to the advice and the floor. `guide-lists` is gone. | A guide now needs a catalogue. |
| `suspension`, `crossings` and `additions` are new. | They aim where the new mechanisms meet. |
| After an upgrade, a restore from the old backup must give the newest orders. | Nodes bring them back. It asks more. |

These ask for less. [A second reader](test-reviews.md#the-outside-check-of-070-and-the-last-edits) has judged each:

- The size bound is not held to bridged sets, and a node may name the levels that a bridge's earlier rule needs. The manual says the first.
- A node's scores are compared only within one reader, and apart for a plug-in. The manual says that both read questions otherwise.
- With a guide, what only a bridge keeps may follow the other precautions. The manual did not say so, and now does.
- With every hub's disk full, no answers are promised. Hubs answer only while a file that they had made has room. That held for the few seconds that the case took on 0.6.0, and on B when it came first.
- The main run restores only a backup that has the newest epoch. `crossings` and `edges` lose one, and calibrate.
- `meetings` has bridges of 2 s, and waits for each to end. `edges` waits up to 90 s for a pruning, and now requires its success.
- The old library drops a bridge's traces, so those answers are not checked across the change of reader.

The manual also lacked that a bridge can't serve an epoch that a restore lost. That follows from the design, and no run showed it.

`tests/samples` had no epoch with a suspension, a reserve, a reader or reference documents, and now has each.

## The verdicts

Of 326 promises, 166 held, 33 are broken, and 127 were not checked. The last check had 103, 56 and 140 of 299. It had a second recorder, which this had not, so
some that it tried are unchecked now. *Held* means that these runs tried some of the promise, and nothing in them broke it. *Broken* means that a known issue
breaks it, whose test is in `tests/known_issues/`. *Not checked* means not from outside, whatever the project's own tests show.

| Verdict | Promises | Evidence |
|---|---|---|
| Held | B2, B3, B4, B5, B6, B7, R1, R2, R3, S1, S2, S3, S4, S5, S6, Z1, Z2, Z9, A1, A2, A3, C1, C2, C3, C11, C14, C15, C21, D1, D8, O1, O2, O3, T4, T8, T11, T18, U2, U6, V2, V3, K1, WK11, Y1, Z3, U8, WK19, DR4, DR6 | `open`, `lists` |
| Held | B9 | `open` on 40 hospitals, whose notes are few |
| Held | C10, C12, D9, D10, G9, I4, V9 | `changes`, once its bug was fixed |
| Held | E1, E2, E3, E4, E5, E8 | `guide` |
| Held | SU1, SU2, SU3 | `suspension` |
| Held | SV1, SV2, SV3, SV4, RD1, G11, H6, H7, K7, Y17, DR7 | `crossings` |
| Held | E9, E10, RD2, C22, C24, Q19, S7, MS4, T14, Y18, Y19, T12, T13, L3, M2, D7 | `additions` |
| Held | G6, G8 | `outages` |
| Held | C5, C6, C8, D2, D6, F1, F3, F4, F5, F6, F7, F8, G4, H1, H4, I2, K3, K4, K5, K6, L4, T2, T3, T5, T6, T9, U4, Y2, Y3, Z5, WK5, WK9, WK10, WK12, WK13, DR3, DR10 | `edges` |
| Held | D4, G10, J4, M4, Y11, DR18, WK6 | `meetings` |
| Held | G1, G3, G5, D5, I1, N4, Z6, K8, DR9 | `full-disks`, `readiness` |
| Held | T10, M3 | `protocol-liars`, `stale-hubs` |
| Held | C4, C20, C9, U5, X3, Y4, DR19, DR17 | `reporting` |
| Held | U1, H3, T7, DR11 | `keeping` |
| Held | X1, X2, X7, X8 | `upgrade-open`, `upgrading`, `upgrading-orders` |
| Broken | B1, C13, ST2 | `test_low_coverage.py`, `test_older_calibrations.py`. No run's check of coverage failed. |
| Broken | B8, C7, MS5, WK4 | `test_unseen_changes.py` |
| Broken | C23, Q16 | `test_misread_text.py` |
| Broken | T1 | `test_late_restriction.py`, `test_rolled_back_tokens.py` |
| Broken | F2 | `test_wrong_secret.py` |
| Broken | U3, A4, U9, K2 | `test_lost_disks.py`, `test_lost_segments.py` |
| Broken | N1, I3, I6 | `test_node_record.py`, `test_restored_node.py` |
| Broken | V1, V4, V7, MS9, CH4, WK2, WK8 | `test_questions.py`, `test_privacy_floor.py`, `test_two_snapshots.py` |
| Broken | J1, CH2 | `test_lasting_credentials.py` |
| Broken | G2, G7 | `test_busy_cores.py`, `test_slow_restarts.py` |
| Broken | L2, L6, L9, WK17 | `sharing`, `test_sudden_slowdown.py`, `test_crowded_door.py`, `test_eighth_of_a_core.py` |
| Not checked | B10, B11, C16, C17, C18, C19, Z7, Z4, Z8, E6, E7, D3, M1, M5, M6, H2, H5, T15, T16, T17, F9, F10, F11, F12, F13, F14, F15, U7, K9, J2, J3, J5, J6, J7, J8, J9, V5, V6, V8, I5, I7, I8, I9, N2, N3, Q1, Q2, Q3, Q4, Q5, Q6, Q7, Q8, Q9, Q10, Q11, Q12, Q13, Q14, Q15, Q17, Q18, MS1, MS2, MS3, MS6, MS7, MS8, Y5, Y6, Y7, Y8, Y9, R4, Y10, Y12, Y13, Y14, Y15, Y16, Y20, CH1, CH3, CH5, CH6, PG1, PG2, PG3, PG4, PG5, L1, L5, L7, L8, L10, ST1, ST3, ST4, ST5, ST6, ST7, ST8, ST9, ST10, ST11, ST12, ST13, WK3, WK7, WK14, WK15, WK16, WK18, DR1, DR2, DR5, DR8, DR12, DR13, DR14, DR15, DR16, DR20, DR21, DR22, DR23, DR24 | |

## The repeat on 0eac3321

The scripts ran unchanged, side by side, on fresh seeds. **Three of the four parts failed one check each.** None was run again, and nothing was mended.

| Part | Seed, hospitals, rate | Checks that passed | The one that failed |
|---|---|---|---|
| `open`, with `LOAD_S=420` | 4101, 40, 100 | 45 | `retries_keep_the_earlier_set`, for 1 of 8,851 pairs |
| `open` | 4102, 10, 30 | 45 | `bridges_add_only_their_rules`, for 60 of 497 sets |
| `upgrade-open` | 4103, 10, 50 | 40 | `operators_get_the_documented_outcome`, for one `explain` |
| `guide` | 4103, 10, 50 | All | |

- **The retry.** A set of epoch 19 lacked one candidate of epoch 17's honest set. Epochs 17 and 18 have the same rule, 19 bridges 18, and the same set passed for 18.
  With no trace for 17, `in_epoch` takes the first one that has the same scorers, which may hold other replies. So the check is the likelier fault, but that is not shown.
- **The bridges.** Those sets were larger than their rules allow, by up to 371 candidates, in epochs from 16 to 23. Changes came faster there than bridges end, with up to five rules in use.
  That costs no coverage. The manual lets a sixth rule fill the sets, and the check has no such case. Whether that explains them is not shown.
- **`explain`.** Once all was upgraded, the old command asked a new hub about a new answer of epoch 4, with two nodes muted and one missing. The hub itself reported that
  the set that it computed again differed from the recorded one. That is a fault of the product, in the answer or in `explain`. The checks of other answers' sets found nothing. It has no test yet.

Thirty fresh seeds of the simulator passed: 701 to 712, and 1701 to 1718.
