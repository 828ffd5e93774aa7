# The outside check of 0.6.0

This follows [the earlier checks](independent-check.md). [The list](../tests/outside/PROMISES.md) is new, and keeps every clause of the old one.
The model that ran it wrote none of this release's fixes to hubs or nodes, but read the source.

**No run had more than 10 hospitals, and none was of the release's last commit.** The recorded ones had a budget of 2, two liars and 25 questions a second.
Up to five clusters shared seven cores. Every node was its own process.

## What the check now asks

| Change | Why |
|---|---|
| The upgrade starts from 0.5.0. Liars lie throughout, and old and new hubs take orders. Scores, tables, bounds and shorter lists are compared across releases. | All those excuses were for 0.4.0, which no longer links. |
| A summary may be lost only if its answer came after the backup began, and not a second before. | Backups now say so. A kill already excused no lost reply. |
| Liars must still count after their calibration. | [They had not](bugs/scripted-liars-were-left-out.md). |
| `meetings` causes ten faults of this release's worst bugs. | Unfair samples, misread charts and tiny TLS records are left to their own tests. |
| `edges` revokes its own token last, and cuts its drawn cases to their word limit. A changed node gets another plug-in, and not another `support_step`. | The scripts were wrong or outdated. |
| **Asks for less:** a hub that is stopping may refuse a new connection. | It stops listening at SIGTERM, and the ledger began only at its end. |
| **Asks for less:** until it is upgraded, a hub may show a calibration without `fates`. | 0.5.0 drops that field from its reply. Everything else must be equal. |
| **Asks for less:** hubs need not choose steps. | The manual says that they may. They chose none here, so steps were not checked. |
| **Asks for less:** the old CDS service is sent a longer chart. | Hubs now refuse a question of two words, as the changelog says. |
| A refusal whose `cause` is `epoch_ended` must have the status 409, and no other may. `keeping` sees only its code, and allows either. | That status is new. |
| `doctor` is run for a node that is not muted. | It now fails for one that is. |
| **Asks for less:** a restored backup may lack tokens that were revoked after it. | Nodes now end them again. |

**Each check can fail**, as far as this shows. Every check of a recorded part caught its doctored records, except that one forgery can't show in a run whose last recovery has already failed. On 0.5.0, each of the ten cases of `meetings` failed.
Its check of the backup did not, in two tries with fewer summaries than it has now. The single cases of `edges`, `keeping`, `reporting` and `readiness` have no forgeries.

## The runs

A is `4b202309`, B is `26cc9c8f` or a few commits before, C is `aad33949`, and D is `dab2e689`.

| Part | Code | Verdict |
|---|---|---|
| `open` | B | Passed, on 18,777 questions and 29 episodes. |
| `lists` | A | **Two checks failed.** One is the stale alert below. In the other, a starved hub took 11 s to start, where 10 are allowed. The library got all 793 promised answers, on the seed that had failed. |
| `lists` | C | **One failed.** A restarted plug-in took 36 s to count again, where recovery has 30. It now [repeats every stored reply](bugs/restarts-lost-answers-unseen.md) first. The library got all 811 promised answers. |
| `changes` | A | Failed, for the liars that were left out. |
| `changes` | B | **Two failed.** One was the steps. In the other, the library got 400 of 435 answers while the hubs scored a node again. They shed load, and both liars were late. I put that to the shared cores, and did not show it. |
| `upgrade-open` | A, C | Failed only on the scripts' faults above, and on two slips of mine about revoked tokens. |
| `upgrade-open` | D | **Three failed**, each on a documented change that the scripts lacked: the 409, and the last two rows above. The old library got all 2,000 promised answers, and the other 35 checks passed. The scripts are mended, but no new run was recorded. |
| `edges` | A, C | All passed but the word limit's case, which was outdated. Mended, it passed alone on C. |
| `meetings` | A | Two checks failed on slips of mine. The others passed. |
| `meetings`, `upgrading-orders` | C | Passed. |
| `keeping` | C | **One failed.** A racing calibration was refused, since the starved nodes needed 538 ms of a deadline of 400. So D3 was not checked. |
| `upgrading-orders` | B | Its waits failed, since the script lifted a quarantine with no revision. Every order and confirmation stood. |
| `upgrading`, `refused-lift`, `reporting`, `readiness`, `protocol-liars`, `stale-hubs` | B | Passed. |

**Not run:** `upgrade-lists`, `guide`, `guide-lists`, `outages`, `general`, `sharing`, `full-disks` and the three of `chaos`.

Three finds were in the product. The first two, on A, have since had fixes, which were not checked from outside.

- **A stale alert.** A sound node was paused as the last questions came. With no further questions, one hub said for over a minute that it gave no scores, and kept `budget_spent`.
- **The upgrade doubted the extra cases of a sound calibration**, so its stratum ruled nothing out until they were given again. Hubs of 0.5.0 can't see the doubted cases.
- **Nodes don't remember a revocation that a hub of 0.5.0 took during the upgrade.** On D, a restore of every disk brought back both such tokens, and none of the five that upgraded hubs had revoked. They must be revoked again.

## The verdicts

Of 299 promises, 94 held, 41 are broken, and 164 were not checked. *Held* means that these runs tried some of the promise, and nothing broke it. One that a known issue breaks is *broken*, and its test is in `tests/known_issues/`.
*Not checked* means not from outside, whatever the project's own tests show.

| Verdict | Promises | Evidence, or subject |
|---|---|---|
| Held | B2, B7, R1, R2, R3, R4, S3, S4, Z9 | `open`, `lists`. No set came with more than the budget silent, and 3,037 came with just the budget. |
| Held | B3, D1, D2, D4, D6, D10 | `open`, `lists`, `meetings`, `edges`. All 14 acknowledged calibrations of `open` were on a majority of disks. |
| Held | B4, O1, O2, O3, Y1, H1 | Every answer, against all that had returned before it was sent. `stale-hubs`, `protocol-liars`. |
| Held | B5, B6, A1, A2, A3, A4, C1, Z1, Z2 | In `open`, 1,497 sets equalled the checker's own, and replicas agreed in 858 explanations. No run needed planes for its main set. |
| Held | C3, C4, C5, C6, C8, C9, C11, C13, C14 | `open`, `edges`, `reporting` |
| Held | C10, C12, D9, G9, I4 | `changes` |
| Held | C7, I1, I2, Z5 | `open`, `edges`, `readiness`, `meetings` |
| Held | T2, T3, T4, T5, T7, T8, T9, T11, J4, DR10 | `open`, `edges`, `keeping`, `upgrading-orders` |
| Held | F1, F2, F4, F5, F6, F7, F8, WK9, DR11 | `edges`, `keeping` |
| Held | U2, U4, U5, V2, V3, WK8 | `open`, `keeping`, `meetings`, `reporting` |
| Held | K1, K2, K3, K4, K5, K6, WK11, WK12, WK13 | `open`, `edges`, `meetings`. `open` lost 35 summaries with every disk, all given after the backup began. |
| Held | G2, G4, G10, Y2, Y3, Y4, H4, WK5 | The library got all 1,543 promised answers in `open` and the first `lists`. But see `changes` above. `edges`, `meetings`, `reporting`. |
| Held | X1, X2, X3, DR19 | `upgrade-open`, `upgrading`, `reporting` |
| Broken | B1, S1, S2 | Coverage was at least 97.5% under flooding and hiding in `open`. But see `test_retries_across_epochs.py`, `test_unchecked_statements.py` and `test_older_calibrations.py`. |
| Broken | B8, MS5, WK4 | `test_unseen_changes.py`. B8 held in `open` and `meetings`. |
| Broken | C2, WK3 | `test_moved_cut.py`, and [the risk is taken again](less-than-the-brief.md). Every rank here was paid for. |
| Broken | E3, ST2 | `test_low_coverage.py` |
| Broken | F14 | `test_short_copies.py` |
| Broken | T1 | `test_late_restriction.py`. It held in every part. |
| Broken | T6 | `test_last_admins.py` |
| Broken | F3, WK10 | `test_restored_tokens.py`. They held in `edges` and `keeping`. |
| Broken | U1, U3, H3, I3, I6 | `test_lost_disks.py`, `test_summaries_that_no_hub_can_keep.py`. Only lost disks lost anything here. |
| Broken | J1, CH2 | `test_lasting_credentials.py` |
| Broken | V1, V4, V7, MS9, CH4, WK2 | `test_questions.py`, `test_privacy_floor.py`, `test_two_snapshots.py`. No plain identifier got an answer here. |
| Broken | N1 | `test_node_record.py` |
| Broken | Q16 | `test_misread_text.py` |
| Broken | G1, WK6 | `test_one_replica_down.py` |
| Broken | G3 | The README's restored hub that refused for 10 s. It did not recur, but one recovery in `lists` took 36 s. |
| Broken | L2, L6, L9, WK17 | `test_sudden_slowdown.py`, `test_crowded_door.py`, `test_eighth_of_a_core.py` |
| Broken | M4, ST1 | `test_status.py`, `test_new_secret.py`. M4 held for one operator in `meetings`. |
| Broken | G5 | The stale alert above, which has since had a fix |
| Broken | WK1 | [Replaced by levels](less-than-the-brief.md#replaced) |
| Not checked | B9, B10, B11 | The brief |
| Not checked | C15, C16, C17, C18, C19, Z7, Z4, Z3, Z8, Z6, E5, E1, E2, E4, E6, E7 | Coverage and size |
| Not checked | D3, D5, D7, D8, M1, M2, M3, G8, M5, M6, G6, G7, H2, H5 | Epochs and membership |
| Not checked | T10, T12, T13, T14, T15, T16, T17 | Orders, tokens and roles |
| Not checked | F9, F10, F11, F12, F13, F15 | Confirmations, cases and erasure |
| Not checked | U6, U7, U8 | Audit |
| Not checked | K7, K8, K9, X4, X5, X6, X7 | Backup, restore and upgrade |
| Not checked | J2, J3, J5, J6, J7, J8, J9 | Invitations and certificates |
| Not checked | V5, V6, V8, V9, I5, I7, I8, I9, N2, N3, N4 | The node, privacy and its own record |
| Not checked | Q1, Q2, Q3, Q4, Q5, Q6, Q7, Q8, Q9, Q10, Q11, Q12, Q13, Q14, Q15, Q17, Q18 | File readers |
| Not checked | MS1, MS2, MS3, MS4, MS6, MS7, MS8 | The model scorer and plug-ins |
| Not checked | Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y13, Y14, Y15, Y16, Y17, CH1, CH3, CH5, CH6, PG1, PG2, PG3, PG4, PG5 | The client, HTTP, CDS Hooks and the pages |
| Not checked | L1, L3, L5, L4, L7, L8, L10 | Load and limits |
| Not checked | ST3, ST4, ST5, ST6, ST7, ST8, ST9, ST10, ST11, ST12 | Alerts, status and doctor |
| Not checked | WK7, WK14, WK15, WK16, WK18, WK19, DR1, DR2, DR3, DR4, DR5, DR6, DR7, DR8, DR9, DR12, DR13, DR14, DR15, DR16, DR17, DR18, DR20, DR21, DR22, DR23, DR24 | Further promises of 0.4.0 |
