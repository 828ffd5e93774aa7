# The outside check of 0.6.0

This follows [the earlier checks](independent-check.md), and gives a verdict on each promise in [the list](../tests/outside/PROMISES.md).
The models that ran it wrote none of the product's fixes, but read the source. Every hub and node was its own process.

**No run was of the release's last commit.** The parts had 10 hospitals, a budget of 2, the seed 11 and at most 30 questions a second, except that
`chaos-five` and `chaos-answering` have 20 hospitals and single cases set their own load. Six clusters shared seven cores, which were saturated.

## The runs

A is `c06a7856`, C is `d3b17543` and D is `623c251f`. B is `e158f842`, with the native modules of `eb6a6b75`.

| Part | Code | Verdict |
|---|---|---|
| `upgrade-open` | B | Passed, on 12,607 questions. The library got all 2,756 promised answers. |
| `full-disks`, `meetings`, `readiness` | C | Passed. |
| `edges`, `reporting`, `chaos-five`, `chaos-answering`, `upgrading-orders`, `refused-lift` | D | Passed. |
| `open` | C | **Three checks failed.** 61 errors had no excuse, and the four that were read were failed connections. Three recoveries took over 30 s. A lone hub gave 7 of 11 answers after the node restarts. A calibration outlasted its caller's 60 s. |
| `lists` | D | **Two failed.** The library got 53 of 63 answers while one hub was cut off. No retry was answered while plug-ins were down. A run on B had ended when another cluster took a hub's port. |
| `changes` | C | **Two failed.** The library got 3,710 of 3,789 answers, as hubs shed load. One calibration outlasted 60 s, and one was refused since nodes needed 1,600 ms. Two questions that came 3 ms before a pause have their lines after it. The script took that for scores during the pause, and now compares times, but was not run again. |
| `protocol-liars`, `stale-hubs` | D | **Failed, twice each.** Two nodes died each time, as `rogue.py` lacked two of the node's newer insides. With those, both parts passed on e901b6f2. One window also had 2 refusals in 194. |
| `upgrading` | D | **One case failed.** After the old backup was restored, the tokens were right, but `status` did not show the expected epoch's digest after 10 s. Not traced. One more run, on e901b6f2 and with fewer clusters beside it, passed. |
| `guide`, `guide-lists`, `outages`, `keeping`, `chaos-slack` | A | Passed. |
| `upgrade-lists` | A | Its checker crashed. With that mended, the record had no failure. |
| `sharing` | A | **`new` failed.** 8% of the light token's answers lacked a node, where 5% may. |
| A second recorder | A | 36,700 questions and 61 faults, on 15 and 40 nodes, and scripted cases. It showed five faults with wrong clocks, and seven known ones. |

`general` was not run. Starved cores may explain the refusals and delays in `open`, `lists` and `changes`, but no quiet run has shown that.
Their checks of sets, order and saved data found nothing, and caught their doctored records. Most single cases have no forgeries, nor do the new checks of a node's record in `full-disks`.

## A later run, on cores that were not saturated

Eight parts ran again on e4eb7f4e, with the same sizes and seed, and six cores to a cluster. Only the drawing of cases changed after that commit.

| Part | Verdict |
|---|---|
| `open`, `lists`, `changes`, `edges`, `meetings`, `readiness`, `upgrading` | Passed. `changes` had 0.5.0's strict check of a pause again. |
| `sharing` | **`new` failed again.** 43 of the light token's 450 answers lacked a node, where 5% may. All 450 were answered. It was not traced. |

So starved cores probably explain the earlier failures of `open`, `lists` and `changes`. The verdicts below are from the earlier runs, but where they say "since".

A tester with a checker of its own also recorded six runs of 2f9aa23b, with about 33,000 questions and 235 faults on 10 hospitals. They broke no promise, but for one answer that was
overtaken by 80 ms, which was left as a lead. Coverage was 98.2 to 99.7%, and 5,828 traced sets matched a search of every group. Its scripts broke T1 and D10, which were then fixed.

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
| `full-disks` expects refusals while no node can write its record, and answers with `record.required = false`. | The default has changed. |

## The verdicts

Of 299 promises, 103 held, 56 are broken, and 140 were not checked. *Held* means that these runs tried some of the promise, and nothing in them broke it.
Testers broke several of those on A in other ways, and [the bugs' entries](bugs/) have the fixes. One that a known issue breaks is *broken*, and its test is in `tests/known_issues/`.
*Not checked* means not from outside, whatever the project's own tests show.

| Verdict | Promises | Evidence, or subject |
|---|---|---|
| Held | B2, B3, B5, B6, B7, R1, R2, R3, S3, S4, Z1, Z2, Z9, A1, A2, A3, C1, C11, C14, D1, O2, O3, V2, V3, K1, WK11 | `open` on C, `lists` on D |
| Held | C10, D4, D10, K2, U4, Y11 | `changes`, `meetings` on C |
| Held | G9 | `changes` on C, by the times in the node's record |
| Held | R4, D5, G5, I1, N4, Z6, K8, DR9 | `full-disks`, `readiness` on C. N4's old wording now needs `record.required = false`. |
| Held | C13, C5, C6, C8, D2, D6, F1, F2, F4, F6, F7, F8, G4, H1, H4, I2, I4, K4, K5, K6, L4, T2, T5, T9, U2, Y2, Y3, Z5 | `edges` on D |
| Held | C4, C9, U5, X3, Y4, DR19 | `reporting` on D |
| Held | X1 | `upgrade-open` on B. But see `upgrading` above. |
| Held | G6, G8, E1, E2, E4 | Only on A: `outages`, `guide`, `guide-lists` |
| Held | Z3, E5, D7, D8, M1, M2, H2, H5, T4, T11, T12, T13, F9, F12, K7, J4, N2, N3, Y1, L3, ST4, ST5 | Only on A, by the second recorder. It tried just one clause each of L3, T12 and ST4. |
| Broken | B1, S1, S2, E3, ST2 | `test_low_coverage.py`, `test_retries_across_epochs.py`, `test_unchecked_statements.py`, `test_older_calibrations.py`. No run's check of coverage failed. |
| Broken | B4, O1 | On A, after every disk was lost and every node restarted, a caller that had seen epoch 3 got epoch 2. `test_restored_tokens.py` |
| Broken | B8, C7, MS5, WK4 | `test_unseen_changes.py` |
| Broken | C2, WK3 | `test_moved_cut.py`, and [the risk is taken again](less-than-the-brief.md). |
| Broken, and fixed since | C3 | [Long typed extra cases](bugs/long-typed-extra-cases.md) |
| Broken, and fixed since | M6 | [Names that changed their meaning](bugs/names-that-changed-their-meaning.md) |
| Broken, and fixed since | F11 | [A hub's fast clock](bugs/fast-clock-dates-cases.md) |
| Broken | T1, T3, T7, K3, DR7 | `test_late_restriction.py`, `test_restored_tokens.py`, `test_every_replica_down.py` |
| Broken | T6 | `test_last_admins.py` |
| Broken | F3, F5, WK9, WK10 | `test_restored_tokens.py`, `test_wrong_clocks.py` |
| Broken | U1, U3, A4, H3, I3, I6 | `test_lost_disks.py`, `test_summaries_that_no_hub_can_keep.py` |
| Broken | J1, CH2 | `test_lasting_credentials.py` |
| Broken | V1, V4, V7, MS9, CH4, WK2, WK8 | `test_questions.py`, `test_privacy_floor.py`, `test_two_snapshots.py` |
| Broken | N1 | `test_node_record.py` |
| Broken | Q16 | `test_misread_text.py` |
| Broken | G1, WK6 | `test_one_replica_down.py` |
| Broken | G2, X2 | `test_busy_cores.py`, `test_retries_across_epochs.py`, and the refusals in `changes`. X2 held in `upgrade-open`. |
| Broken | G3, G7 | `test_slow_restarts.py`, `test_one_replica_down.py`. G7 held in `outages`, with the built-in scorer. |
| Broken | G10 | The lone hub of `open`, on starved cores. It held on A with no node restarts. |
| Broken | L2, L6, L9, WK17 | `test_sudden_slowdown.py`, `test_crowded_door.py`, `test_eighth_of_a_core.py`, and `sharing` on A |
| Broken then, and [fixed since](bugs/may-stop-kept-no-place.md) | M4 | `tests/faults/test_readiness.py` |
| Broken | WK1 | [Replaced by levels](less-than-the-brief.md#replaced) |
| Not checked | T10, DR18 | `protocol-liars` passed once it was mended, but its record was not read for these. |
| Not checked | B9, B10, B11 | The brief |
| Not checked | C15, C16, C17, C18, C19, Z7, Z4, Z8, E6, E7 | Coverage and size |
| Not checked | D3, C12, D9, M3, M5 | Epochs and membership |
| Not checked | T8, T14, T15, T16, T17 | Orders, tokens and roles |
| Not checked | F10, F13, F14, F15 | Confirmations, cases and erasure |
| Not checked | U6, U7, U8 | Audit |
| Not checked | K9, X4, X5, X6, X7 | Backup, restore and upgrade |
| Not checked | J2, J3, J5, J6, J7, J8, J9 | Invitations and certificates |
| Not checked | V5, V6, V8, V9, I5, I7, I8, I9 | The node, privacy and its own record |
| Not checked | Q1, Q2, Q3, Q4, Q5, Q6, Q7, Q8, Q9, Q10, Q11, Q12, Q13, Q14, Q15, Q17, Q18 | File readers |
| Not checked | MS1, MS2, MS3, MS4, MS6, MS7, MS8 | The model scorer and plug-ins |
| Not checked | Y5, Y6, Y7, Y8, Y9, Y10, Y12, Y13, Y14, Y15, Y16, Y17, CH1, CH3, CH5, CH6, PG1, PG2, PG3, PG4, PG5 | The client, HTTP, CDS Hooks and the pages |
| Not checked | L1, L5, L7, L8, L10 | Load and limits |
| Not checked | ST1, ST3, ST6, ST7, ST8, ST9, ST10, ST11, ST12 | Alerts, status and doctor |
| Not checked | WK5, WK7, WK12, WK13, WK14, WK15, WK16, WK18, WK19, DR1, DR2, DR3, DR4, DR5, DR6, DR8, DR10, DR11, DR12, DR13, DR14, DR15, DR16, DR17, DR20, DR21, DR22, DR23, DR24 | Further promises of 0.4.0 |
