# A second reading of what the other readings left

A model that wrote none of it read the other readers' own edits, the simulator's edits to the chaos checker, the lanes, and the
remaining changes to fault tests since 0.6.0. It asked whether each old fault is still caused, and whether each check can fail.
Unless a row says that something was run, its verdict comes from reading.

## The other readers' edits

| Test | Verdict |
|---|---|
| `Clinic.shortfalls`, `test_fewest_words` | Stricter. But its new assertions ran inside an expected failure of `test_low_coverage`, where they would have passed for the fault. **Mended.** |
| `test_older_calibrations` | Sound. That the cases fall short was part of the expected failure, and is now checked before it. |
| `test_unchecked_statements`, `test_restored_node` | Sound. Each checks its set-up outside the expected failure. The first was run. |
| `simulation/test_older_rule` | **Stays looser** than `faults/test_new_rule`: no callers ask around the change, and no hub is asked while the others are down. The hubs' own successor has gone by design. `test_stored_answers` explains an older rule's answers. |
| `search/test_lists` | As strict for older snapshots. **Stays looser** for new ones, at 2/3 from 0.7. |
| `test_cards`, `test_pasted_lists` | Sound. The card's list can't pass by being empty. |
| Refused backups | As strict: the earlier file is unchanged, and no new one appears. |
| A liar can't bring back an expired summary | Sound. With the collector's check of retention taken out, it failed at its last assertion. |

## The checker and the random story

| Change | Verdict |
|---|---|
| A quarantined node that is no member | Right, since it can't be among the missing. The checker looks at no bridged rule's replies for it, which only `test_bridge_meetings` does. |
| Each epoch's own edition | As strict. A catalogue that matches no edition is still reported. |
| The stale-hub episode deletes pins | As strict. A restart used to lose them. |
| The story excuses replaced scores | **Too wide, and narrowed.** It held in every story. It now takes a restore, or a revert that was not acknowledged. Seeds 1 to 4 pass. |
| The story excuses `progress` | **Stays.** It demands service and a calibration after the storms, but would miss needless refusals during one, or a run with too few answers to judge. |
| The story excuses P3 after a total loss | **Stays.** P3 is judged just before the loss, and P4 after it. Only lost epochs need the excuse, so a number that a restore used twice would go unreported. |

The story is new, and replaces no test. The chaos runs on real processes have none of its excuses.

## The rest

| Change | Verdict |
|---|---|
| The lanes | All 7,879 collected tests are in exactly one: 6,185 quick, 953 computing, 691 small and 50 large. CI runs all four. Durations only move a test from quick to computing, and set its turn. Small clusters get 2 cores, from 2.5, which is harder on them. |
| `terse` | Set-up only, and no assertion changed with it. It doubles the cases, since a few short ones no longer prove short questions. |
| `test_low_coverage` | Its workload changed because the old one passes. `test_cohorts` has that one as an ordinary test. |
| `test_late_restrictions`, `test_other_secret`, `test_open_epochs`, `test_demo`, `test_going_back` | As strict, or stricter. |
| Tests of restores and fresh starts that delete pins | As strict. They make the nodes forget what a restart used to lose. |
| A restore after members have left, in `test_restoring` | **Stays looser.** It now needs `hub resume`, which is the design, and is in the changelog. |
| `test_mixed_scorers`, deleted | **Stays looser.** No new epoch has steps, and `test_steps` checks a stored one's rule. But no test was found that rechecks a trace, or explains an answer, in an epoch with steps. |
| A calibration encoded in pieces, in `test_store` | **Stays looser**, though it causes no fault. It compares each field but the history, and no longer the whole. The digest and the round trip are still checked. |

## The latest changes

| Change | Verdict |
|---|---|
| No number is used again after a restore, in `test_recovery` | **Looser.** The nodes no longer forget in its second disaster. Run with the old fault, a number is used twice, which 0.6.0 avoided by the clock. It takes the loss of every hub's and node's disk after an earlier restore of that backup. `known_issues/test_reused_numbers` has it as an expected failure. The fix to try is the clock as a floor for an incarnation after a restore. |
| A lone replica's next number | As strict. It is still exact. |
| A cut-off hub in `test_recalibration` | Stricter. It must answer, and never in the old epoch after the change. Its calibration must still not be saved. |
| `test_audit_files` | The sizes and limits are those of 0.6.0 again. Two tests keep the journal on another disk, which 0.6.0's tests didn't write at all. A third has it on the same disk. |
