# A second reading of changed tests

A model that wrote none of these changes read each one that altered an existing test, or CI, from `94c1516` to `d8e83bc`. It asked whether the test is as strict as before, with the
same limits, timing, workload and seed, and whether the old one was wrong. Two had become weaker.

| Change | Verdict | Why |
|---|---|---|
| `11e1c45`: the overrun test runs alone | Same test, on a quieter machine | CI's four selections collected 4,576, 266, 107 and 1 tests: each of the 4,950 once. With a stand-in for pytest, `make test-long` failed when any of its three parts did. The lone test is not run if an earlier part fails. It no longer shows that its limits hold beside other clusters. |
| `d98a633`: `faults/test_changed_nodes.py` | **Weaker; partly mended** | The old test was wrong: with a spare place, a hub may go on without a late node. Its assertion stays whole with no spare places. But the default case would have passed with an honest node unfinished in every answer. Three quarters of its answers must now lack only the changed node, where the worst run on record had 97.7%. The closing epoch is checked only with no spare places. |
| `cf8ea66`: `hub/muting/test_slower_plug_in.py` | **Weaker; mended** | The old test was right, and the fix gave up what it checked. It was moved to an epoch with a useful bound. With none, as before, 6 of its 8 cases fail. Those are now a known issue, and the other two run again. |
| `720f199`: `hub/test_nodes_being_checked.py` | As strict, of a rule that changed | A node's time for checks now comes back, so the old case, an hour later, is excused. A new case blames a node whose time is spent. The tests fail with an endless excuse, with one of 19 deadlines, and with none after a hub loses its links. |
| `a007829`: `hub/test_door.py` | As strict | No old assertion or figure changed. The stand-in caller gained a cost, which is 0 in the old tests. |
| `6a156a1`: `known_issues/test_record_numbers.py` | Stricter | The expected failure became a case of an ordinary test, with the same data and assertion. Two exact lists of remembered ids gained the new one, and are still exact. |
| `494900e`: `hub/test_confirmed_names.py` | As strict | A helper was split in two. |
| `7c42287`: the same file | As strict, of a rule that changed | Two cases asked for a miss under a name that outlives a merge, which a hub can't tell from a hit. They now expect a hit, in a test of their own, and the old test merges the other way round. It was only read. |
| `493846e`, `58696d1`, `79c4df5`: the page's confirmations, changes of hubs, the scripted hub | As strict | One more case, a helper that moved, and one more field. They were only read. |
| `3d82466`: `faults/test_checker.py`, `faults/test_recalibration.py` | Stricter | The checker is again, byte for byte, what it was before `513d878`. The old race was wrong to repeat its scores, as an unreported first try then looks like a return to them. Its workload differs only in the order of the same questions. In one run each with 3 and 5 hubs, all 10 and 16 epochs that were seen had distinct scores. It no longer sends one file twice. |

## Four tests that were strengthened

Each passed 10 of 10 runs, two at a time on one core, and failed with the fault in the last column.

| Test | What was wrong | Fails if |
|---|---|---|
| `hub/test_answering.py`, a blocked node | Three questions had three deadlines between them, so two could wait theirs out. Each must now end before its own. The deadline went from 2 s to 8 s, which only a failure waits for. | The hub sets no timers for receipts |
| `search/test_what_leaves.py` | It compared a node's mark with its own first 16 bytes, and passed a mark that was mostly fixed. | Half of the mark is fixed |
| `hub/test_standstills.py` | No test showed that live batches use the watch for standstills. | Either of the two lines that join them is removed |
| `epoch/test_whole_backups.py` | The fix for a garbled `behind` had no test. | The note is decoded strictly |

## Whole votes, the ledger and the pushed journal

A model that wrote none of these changes read every changed or deleted test from `d181029` to `b745c3c`, and the chaos checker. The commonest weakening was silent: an assertion stayed,
and its subject became a constant. `liars_tolerated` is now always the budget, hubs ask only plug-ins for load reports, and a set that holds everything covers.

| Files | Verdict | Why |
|---|---|---|
| `lab/chaos/tricks.py` | **Weakened; mended** | The liars run no plug-in, so no hub asked them for a report, and `busy` had become a plain refusal. They now claim one, and `lab/test_tricks.py` fails without that. The run's coverage is not trivial: 98.9% past the budget, with sets of 5.4. |
| The rest of `lab/chaos`, `faults/test_checker.py`, `faults/histories.py` | Stricter | P6 is judged however many are missing, and a quarantined node is no longer excused as a liar. The test of failures taken for absence became one of whole votes. |
| `faults/trials.py`, and so the default cap in `test_recalibration.py` and the roll-over | **Weakened; mended** | `lost_no_node` passed with an honest node failing every question. No node may now be missing from over a tenth of the answers. The worst in six runs, two on 40 nodes, was 6 of 3,381. |
| `faults/test_changed_nodes.py` | **Weakened; mended** | Its check of the budget had become constant. Under any cap, only the changed node may now be missing. |
| `faults/test_follow_ups.py` | **Weakened; mended** | It ran only with no cap. It now runs with the default too, and each set is recomputed. The block lasts 3.5 deadlines and not 1, as the first question may now wait one out. |
| `hub/test_cut_off.py` | **Weakened; mended** | In five of six cases every set held all 20 candidates, so any large vote passed. A new case has sets of one, and covers 97% where the plain rule covers 52%. The test of the bound needs cutoffs two votes higher, as the promise now does. |
| `hub/test_wait.py` | **Weakened; mended** | The refusal rule was checked on 4,500 schedules, where it had 308,500. It has 307,500 again. The honest group's check went with its mechanism, and `merge/test_silence.py` has the promise. |
| `hub/test_answering.py` | **Weakened; mended** | No test lost a distant node's packet any more, and any node could score a resent batch twice. |
| `hub/muting/test_abuse.py`, `test_policy.py` | **Weakened; mended** | Seven tests switch off the saving that a muting must bring. `test_withholding.py` plays those faults with the real one. Liars that withhold a fifth of their replies kept sets 37% over muting's. That failed my first limit, the docs' "about a third", so the docs and that limit now say two fifths. The deleted flood beside an absent node is back. With no cap it is not found in one review, as it was, and the test allows ten. |
| `hub/muting/test_large_hospitals.py` | **Weakened; mended** | A small flood went unmuted only with a raised constant. One now does so at the default. |
| `end_to_end/test_demo.py` | Stricter | It now asserts coverage and size with the best-informed node cut off. |
| `lab/test_simulation.py` | **Weakened; not mended** | Late liars stopped setting the wait within 20 s at any hospital. Now that holds only with a useful bound, and the limit went from 20 to 25 ms. The product gave this up, as `docs/operator.md` says. |
| `lab/test_live_liars.py` | **Weakened; not mended** | Two tests fix the cap at 1, since the default may pass over a late liar. They test the lab's liars, and no promise. |
| `hub/test_nodes_being_checked.py` | **Weakened; not mended** | A plug-in that was being checked was safe from muting for 16 deadlines. By the code, it now counts as down after 5 s, and may be set aside for a term. No test plays a long check with muting on. |
| `hub/test_first_checks.py`, `test_slow_plug_ins.py` | Changed with the promise | A plug-in that is being checked has a whole vote, and a returning hub no longer waits a deadline for it. |
| `hub/test_timing_liars.py`, `test_standstills.py`, `test_shedding.py`, `test_batch.py`, `test_revoked_nodes.py`, `test_peers.py`, `end_to_end/test_spare_places.py`, `test_restoring.py`, `merge/`, the rest of `hub/muting/` and `lab/` | Changed with the promise | Their faults are caused in `test_wait.py`, `test_whole_votes.py`, `test_stalling_hub.py` and the chaos run. A node that is slow but in time is no longer muted, and one that stays down is. Framed nodes no longer get their places back early. |
| `faults/test_slow_nodes.py`, `test_stalling_hub.py`, `test_bad_nodes.py` | As strict | No figure changed. With no cap, a pause now counts as having struck if it delayed the answer, since hubs wait it out. The overrun tests have their own cores, and no longer the whole machine. |
| `faults/test_audit_record.py`, `test_answering_hubs.py`, `test_confirmations.py`, `test_recalibration.py`, `hub/test_audit_*.py` | Changed with the promise | A cut-off hub now refuses. Each old fault is still caused, with the other hubs cut off too. |
| `epoch/test_orders.py`, `hub/test_confirmation_store.py`, `test_removals.py`, `test_removed_cases.py`, `test_splits.py`, `client/test_revisions.py`, `node/test_stored_names.py` | Stricter | The same faults, and more. |
| `node/test_spare_exclusions.py`, `test_excluded_patients.py`, `files/`, `wire/`, `hub/test_stored_answers.py`, the tests of editions | Changed with the promise | What was guessed or recovered is now refused until the operator says. |
| `known_issues/` | As strict | Each deleted one is a passing test of its fault, or expects the refusal that replaced it. Bare names and the last two admin tokens are limits in the README. Each one left has its line there. |
| `epoch/ledger_*.py`, `test_ledger.py`, `hub/test_reply_timers.py`, in their later changes | Changed with the promise | The simulation gained a check of disks at every step, and judges a removal by the revision that it named. Catching up moved from the timers to the wait, and `test_answering.py` still tests it. A queueing plug-in's test has longer times, as any plug-in now gets a third of the deadline. |
| `faults/test_hung_disks.py`, the redirect in `test_answering_hubs.py` | Stricter | A start on a hung disk, and an escaped query. |
| The tests of hubs before 0.4.0 | Deleted with the promise | Those hubs can no longer link. |
| The other changed files in `epoch/`, `hub/`, `node/`, `client/`, `search/`, `provision/`, `cli/`, `end_to_end/` and `faults/`, and `hub/test_receipt_timers.py` and `test_suspects.py`, which moved | As strict | Names, imports and marks. `epoch/test_replication.py` waits up to a simulated second for new links. |

Not read: `examples/test_integrations.py`, the samples, `outside/` but for its last three changes, and most new files as first written, such as the ledger's explorer and simulation. Of `page/`, only the deleted lines were read.

## A confirmation beside endless draws

`test_it_is_acknowledged_while_the_draws_go_on` failed once in CI. It checks that a confirmation does not wait for the draws to stop, and its 300 draws lasted 90 simulated ms. A confirmation took 20 to 40 ms there
in 0.4.0. With the ledger's extra rounds it takes 74 to 97, also when the draws never stop, so nothing starves. The draws use the system's randomness, so the seed does not fix the result.
The draws now never stop, and the limit is a stated 150 ms. **That is stricter on starving, and looser on time:** the slowdown is real, and is not mended. A second reader agreed on both.

## Levels, the new wait, one queue and the compacted ledger

A reader who wrote none of these changes read their differences.

| Tests | Verdict | Why |
|---|---|---|
| `faults/test_slow_nodes.py` | Stricter | The share of answers that lack a sound plug-in is asserted again. No figure changed. |
| `faults/test_bad_nodes.py`, `test_checker.py`, `histories.py`, `older_hub.py`, the chaos checker, `end_to_end/` | As strict | The same faults, in levels. |
| `faults/conftest.py` | As strict | Rigs turn automatic rescoring off, as they do muting. So most fault tests don't run with that default. |
| The known issues of skipped nodes, slow hospitals and the lone replica | As strict | Each is now a passing test. That of slow hospitals was rewritten, since the list of stallers is gone. |
| `hub/test_wait.py`, `hub/muting/test_abuse.py`, `test_outages.py`, `lab/test_simulation.py` | Changed with the promise | No policy names stallers now. Late liars are played against the wait itself. |
| `hub/muting/test_ramps.py` | Changed with the promise | The limits are the same. The liars' doses and one stratum's ease were changed to suit ramps. |
| `hub/test_confirmation_store.py` | Changed with the promise | The fault now strikes as an entry is written. A confirmation must be on two disks when it is acknowledged, and on the third within the same 150 ms. |
| `hub/test_door.py` | **Looser** | A starved hub may now let in a little of a flood, where it let in none. One case allows a wait of 3 s, where turns had to be under 0.35 s. The test on a real process, `faults/test_starved_hub.py`, is unchanged. |

## Every changed fault test of 0.5.0

A model that wrote none of them read the changes from `b745c3c` to `688256d` in the fault tests, the simulations, the known issues and both checkers. It read those of `faults/`, `known_issues/` and `lab/chaos`
back to `d181029`, and relied on the reading above for the other earlier ones. Where an assertion had gone or changed its subject, it put the old one back and ran it. Two then failed.

| Tests | Verdict | Why |
|---|---|---|
| `hub/muting/test_slower_plug_in.py` | **Weakened; mended; one case fails** | It looked for nodes that hold answers up, and came to look only for silent ones. With early relief switched off, a case on three hubs still passed, though its median wait went from 60 to 205 ms. Fewer than 8 answers may now be held up, the old number. The former known issue has 31 of about 300, so it was never fixed, though the reading above took it to be. It is a known issue again. |
| `hub/test_door.py` | **Weakened; fails when put back** | The deleted test of short turns gave 0.96 s at `688256d`, against its 0.35. The queue refuses all that are due in one turn. The product gave this up: turns that short refuse only 266 of that flood's 500 a second, so callers would wait too long. |
| `hub/muting/test_live_muting.py` | **Weakened; mended** | The discount came to stop its flood under a chosen ramp, and that case was dropped. It is back with the same lie and limits, on two lengths of list, which rule out a discount. Muting took sets from 27.5 to 4.3. |
| `epoch/test_orders.py` | **Weakened; partly mended** | The doctored hubs got a workload of their own, which no sound hub had to pass. Sound hubs passed all 20 seeds, and the first stays as a control. Nothing now shows that the general workload would notice those steps left out. |
| `merge/test_certified.py` | **Weakened; partly mended** | Some proof must again stop short, but for one kind of input where none does. It keeps 15 draws and two amounts of work, where it had 25 and four, which now take too long. |
| `hub/test_cold_calibration.py`, `test_pace.py` | Changed with the promise | A stalled node is asked again, so the test's node had been made to return. One that stays away is played again, and is down. A liar that feigns a queue is left behind, within the old time. |
| `hub/test_drift.py` | Stricter, but **looser for older nodes** | Two levels apart is drift. For a node of 0.4.0, the test shows only that a rise by half is caught, where it showed 32 of 1,024. |
| `epoch/ledger_*.py`, `test_ledger.py` | Changed with the promise | A confirmation may be refused after it was saved, once another has replaced it. The explorer's least count of states went from 1,000 to 900. Every doctored ledger must still be caught, and three new ones. |
| `hub/muting/stage.py` | As strict | It turns the discount off, so that muting is still tested. So those simulations don't run with that default. |
| The hub with an eighth of a core | Stricter, with a thin margin | It moved to the known issues unchanged. Its later replacement has a lighter sender, and the same load and limit. Waits count from when a question was due, and a broken connection is an endless one. A machine that is half as fast would fail it. |
| `hub/test_masked_drift.py`, `faults/test_floods.py`, `epoch/test_late_grants.py`, `node/test_restored_nodes.py` | Stricter | Each is a known issue's fault, with more cases. `test_two_snapshots.py` is a strict expected failure. |
| `epoch/test_new_members.py`, `test_membership.py` | Changed with the promise | A lone replica answers only if every replica had heard of the change. A new test shows that it must wait otherwise. |
| `lab/chaos`, the rest of `faults/`, `epoch/`, `hub/` and `lab/` | As strict | The same faults, in levels. `test_turns.py`'s floods are in `test_queue.py`. The chaos checker takes each epoch's rank on trust, as it did. The outside check works it out. |
| `outside/upgrade.py` | **Weakened; not mended** | Nobody lies while the nodes are upgraded, since neither release's scripted liars work then. They lie before and after, now with honest nodes missing too. |
| `outside/checks.py` | **Looser in two places**, with the format | A node's scores are not compared across its change to levels. An old epoch's table and bound are compared only within a release. |
| `outside/recorders/upgrading_orders.py` | Changed with the promise | The last old hub may refuse a correction, but only once a newer epoch is on another's disk. A revocation there must still act everywhere. |
| Later changes to `outside/ranks.py` and `faults/test_changing_hospitals.py` | Stricter | On the same cases, only an operator's calibration starts the count of tries afresh. A forged rank could fall on an epoch that left a node behind, and fail a sound run. That is mended. |
| A later change to the outside check of audit files | **Looser**, and rightly | A hub that is killed in a pause may lose the entries of the second before that pause. |
| The rest of `outside/` | Stricter | It has new episodes and checks. Each check must see something and catch its forgeries. Short runs get grosser forgeries of coverage. It was read, and not run. |

### Tests that fail on starved cores

On a share of one core, `test_changed_nodes.py`'s hidden change and roll-over failed in one way: hubs shed 4,913 of 8,247 and 1,847 of 10,673 questions as `overloaded`. No answer lacked an honest node,
and the checker found nothing. So neither is a race. On eight cores their four cases used 160 s of processor time in 58 s, and no answer took over 37 ms. The small lane gives a test two cores, so they moved to the large one.
No limit, rate or seed changed. The cost is that a machine with under eight cores skips them. A longer deadline or a lower rate would have loosened them.

One race was found by reading. `test_outages.py` read an alert that names a restarted hub until that has linked, and now waits for it.
The 48 quick tests of backlogs, liveness, workers, load reports and first checks passed twice on a quarter of a core. Seven cluster tests, among them the thin line and the noisy nodes, passed on one core.

## The last changes of 0.5.0

Two muting tests had been changed so that their liars aim at a cap of 1/8, and no longer at the ramp that they forecast. The reader judged that less strict. With forecasting liars, three of their cases fail,
because the attack gains too little to be muted. Those liars are back, in tests that require either the muting or small sets.

`test_latecomers.py` stays partly weaker: a fit that fails is played with 400 cases, and no longer with 200. The changes to the page's tests, `test_driver.py` and `test_confirming.py` were accepted.

## Every changed test of 0.6.0

A second reader, a model that wrote none of the changes, read each change to a test, rig or checker that 0.5.0 had. It ran only the tests that it changed.

| Test | Verdict | Why |
|---|---|---|
| `node/test_record.py`, the bad disk | **Weakened; mended** | Only the flush still hung. Writes now hang in a real node too: no score leaves, and the node returns. With `record.required = false` that showed a regression: the node fell silent, where 0.5.0's answers under the same fault. It is [fixed](bugs/node-record-froze-or-repeated.md). |
| The rest of `node/test_record.py` | As strict | A record is now required by default. A paused node may be muted as well as missing, but must still send nothing. |
| `client/test_failover.py` | Changed with the promise; one check restored | The limit on failovers was the bug, so a question that all refuse costs three requests. The test took any refusal, and again requires the right one. |
| `cds/test_charts.py`, `test_cards.py`, `charts.py` | Outdated; two inputs restored | Findings with no value or date are no longer asked, as `test_chart_senses.py` checks. A page of undated findings, and a finding dated only by an old `issued`, are back. |
| `hub/test_editions.py`, `test_fewest_words.py` | Outdated; two inputs restored | An extra case that may copy an ordinary one, and a file of new patients beside extra cases, had been dropped. They are back, with their new results. |
| `cli/test_client_commands.py` | Outdated, with an **easier workload** | A stray copy now costs a rank, so its muting has 400 cases and not 300. |
| `end_to_end/test_restoring.py`, `test_exports_after_restoring.py` | As strict | A removed case is added again without its id. `test_readded_cases.py` checks the refusal with it. |
| `hub/test_sign_on.py`, `test_failing.py`, `muting/test_tuning.py`, `files/test_diagnoses.py` | As strict | Each expected the bug. The old inputs are still tried, with the right results. |
| `hub/test_drift.py`, `test_orders.py`, `test_read_role.py` | As strict | Settled catches and withdrawn keys are now stored, so the tests check that those have no effect or no value. |
| `outside/checks.py`, `known_issues/` | Stricter | A kill excuses no lost reply. A failed set-up is no longer an expected failure. |
| `faults/test_recalibration.py`, the slow calibration | As strict | It races again, more slowly, only if the slow one did not end last. A lost change fails any try, and the old order must hold once. |
| `faults/test_orders.py`, the burst | As strict where it runs | Its body is unchanged. It now has eight cores of its own, so **a smaller machine skips it**. |
| `hub/test_confirmation_store.py`, the restarted replica | **Looser in its set-up**; accepted | It waits up to 10 s more for the first writes, whose back-off is random. The replica must still vote within 1 s. |
| Known issues that were fixed: a tiny rate, a birth date, `100.234` | As strict | Each is an ordinary test with more inputs. The last expects a refusal, since that id may be another patient's. |
| The rest | As strict | Names, wording, mocks' fields, formats and added cases. |

## The later changes of 0.6.0

Another second reader, a model that wrote none of the changes, read each change to an existing test after `4b202309`. It ran the tests that it changed, and the old forms of four tests of cases.
It only read the outside check.

| Test | Verdict | Why |
|---|---|---|
| `faults/test_new_rule.py` | Outdated, and **weakened; mended** | No hub of the older rule can link now, so there is no rolling upgrade. But nothing asked a new hub between its majority's return and the new epoch. Its first answer must again be in a new epoch. |
| `faults/test_changing_hospitals.py`, the liar's tries | Outdated; one check restored | No node may take all four tries. The last change is again by a node that had spent its share, so an operator's calibration must renew that. |
| `files/test_code_lists.py`, a first condition | **Weakened; mended** | With `header=False` it showed little. Each list must now also be refused without it. |
| `hub/test_mending.py`, `test_editions.py`, `test_alike_cases.py` | Outdated, with **easier inputs**; one restored | Rows were numbered, or terse ones left out, as each repeat now costs rank. The old inputs do fail for that cause: a guide falls out of use, and a file of 1,001 pays 37 ranks for 1. The unnumbered sound file is back, and must not be doubted. |
| `hub/test_later_editions.py`, a split | Outdated | `flu A` is now refused with `no_splits`, as `test_splits.py` requires of such names. The charge is the same. |
| `hub/test_first_checks.py` | As strict, of a **longer limit** | A plug-in's excuse is now 120 s, and was 24 here. It is still tested on both sides. |
| `hub/test_answering.py`, a switch of epochs | As strict | One decliner was the liar's choice. `test_ending_epochs.py` has that input, with the right result. |
| Short questions in about 20 files | As strict | They are repeated to pass the word limit, or 2% of the cases are terse. The costly ones cost no less. |
| `hub/test_audit_summaries.py`, `test_audit_catching_up.py` | As strict | Lifting the pace keeps the new guard from hiding the older ones. A new test jumps the clocks with it. |
| Tests of running beside 0.4.0, `Probe`, and the refusal of `--switched-off` | Gone with their mechanisms | Such a link must be refused. Retirement is now played through a restart of every hub, in simulation. |
| `--force` for `hub remove`; headers on lists; an offset on a date; `cds/test_trust.py` | As strict | Each old input's refusal has its own test. |
| `known_issues/`: short copies in a file, another export, the lag, a UTC day, a title, token limits, a large trial, a dead hub's callers, kept text, a renewal, a node's second copy, a held-up quarantine, a jump of every clock | Fixed, and as strict | Each has its input in an ordinary test. Some now expect a refusal. The quarantine is tried over HTTP, where the check is, and a later allowance for it has an expected failure. |
| `known_issues/`: a dead scorer with no questions | Fixed, with a **longer wait** | It allows 60 s for 35, which was no promise. Before, the death never showed. |
| `known_issues/`: short questions, retold cases, the alert, two epochs, lost answers, restored tokens | Partly fixed | Each keeps an expected failure for what is left. `coverage_low` itself is still silent, and a new alert rises. A noisy node's test assumes a second scoring, which rows from 0.5.0 lack. |
| `known_issues/`: negations, short copies, clocks, noisy nodes, `doctor`, erasures | **Left too soon; mended** | The input was fixed, but not its whole kind. Each got an expected failure again: an unlisted word, an `--add`, clocks that stay wrong, small falls, an untried kind of note, and a backup. The `--add` was then fixed. |
| `outside/`, without 0.4.0 | Stricter, but for three allowances | A stopping hub may refuse a connection, an old hub's copy may lack `fates`, and the upgrade may keep the epoch or follow it. Each is narrow. |
| `epoch/test_ledger.py`, `test_orders.py`, `merge/test_certified.py`, `hub/test_door.py`, `test_latecomers.py`, `lab/test_simulation.py`, `faults/trials.py` | Stricter | Earlier limits and workloads are back, or nearly so. |
| `outside/changes.py`, scorers that are too sure | **Weakened; mended** | It no longer required steps, after runs with 10 nodes or fewer. It again does with 40. That was not run. |
| `client/test_revisions.py`, `files/test_other_languages.py`, `cds/test_chart_senses.py` | Outdated | The first expected a way round for 0.4.0, and now a refusal. The others expected a fix's own faults. |
| `outside/upgrade.py`, `checks.py`, `keeping.py` | Outdated, and **asks for less**; accepted | A restore may lack tokens that were revoked later, and an ended epoch's refusal is 409. `keeping.py` takes any `too_many_missing` with that status. |
| `provision/test_invitations.py`, `epoch/test_rolled_back_backups.py` | Unsteady; mended by the reader | A file vanished from a paused hub's folder while the first copied it, since a pause returns before the threads stop. Both now wait for the stop. No assertion changed. |
| `faults/test_orders.py`, the cut-off hub | Stricter, with **other timing** | Its 4 s now begin at the hub's first reply, which must be a refusal too. Before, silence passed, and a slow start failed. |
| `epoch/test_operations.py`, `faults/test_readiness.py` | Stricter | Each has one more case. |
| `node/test_record.py`, `known_issues/test_node_record.py` | As they were | The flush before each reply was undone. Its tests went with it, and the power cut is an expected failure again. |

## Four edits to fault tests since 0.5.0

Judged by reading, by one who had written none of them.

| Test | Verdict | Why |
|---|---|---|
| `outside/changes.py` | **Looser; mended** | [The pause's check](bugs/scores-after-the-line-of-a-pause.md) is back as it was. Steps are now required only at 40 nodes, so a smaller run may not check them, and says so. |
| `outside/recorders/full_disks.py` | Its new checks can fail | Any answer, or no call at all, fails the first. No answer fails the second. The third compares counts and not ids, so lines of retried or refused questions could hide a few missing ones. No node restarts on a full disk with `record.required` on. |
| `faults/test_new_rule.py` | As strict for what is left | It lost the rolling upgrade, as no hub of that rule can link. It still requires a refusal in the old epoch, and a new epoch for the first answer. |
| `epoch/test_rolled_back_backups.py` | As strict, with one more test | `freeze` only waits until the pause has taken hold. No assertion changed. |

## Services, views, suspension and the reserve

A model that wrote none of them read each change to an existing test or checker after `dcbdeccc`. It ran the tests that it changed,
and the old forms of the tests of chosen victims and of a wrong clock.

| Test | Verdict | Why |
|---|---|---|
| The checker's P6, with a reserve | **Too wide; mended** | Any change of reserve excused every missing bridge, even a calibration's. Now the answer must still serve the same rule but for its reserve and rank. Nothing tested either excuse, and both sides of each now are. |
| The checker's P6 and P2, with suspension | As narrow as the promise; one check added | It took any number of suspended members on trust. 3A + 1 must now be left. |
| The checker's P3 by service, and `last_change` | As strict | One number still has one record, and that field bears on no set. |
| `known_issues/test_slow_restarts.py` | **Left too soon; restored** | `hub/test_restarts.py` times a weaker verdict, which counts only with a reserve. `known_issues/test_reserve.py` has what is left: a changed node counts, and a liar keeps the outage. |
| `hub/test_audit_journal.py`, `test_audit_summaries.py` | **Weaker; mended** | Their power cuts now run a Python stand-in. Nothing showed that the native thread syncs after it writes and before it reports. A test under a preloaded library now does, and fails if it syncs first. |
| `hub/test_http_api.py`, a long list | **Dropped; restored** | It is now `not_proven`, and only the outside check sent one over HTTP. |
| `hub/test_http_api.py`, `use_after_free` | Narrow; mended | It is off for one operation, whose erased confirmation is rightly a 200. The first form misspelt the path, and excused nothing. |
| `search/test_tables.py` | **Weaker; partly mended** | A mean of eight bounded no single table. Each must be within 0.15, where one was within 0.1 or 0.12. Cells are rounded by lot, and the worst of 32 was 0.14 off. |
| `outside/PROMISES.md`, C4 | **Reworded; restored** | A promise stays on that list. Part 2 now has this and six other things that the manual promises less of. |
| `epoch/test_reused_numbers.py`, a wrong clock | **Easier input**; the old test was wrong | Wiped nodes got their memory back from messages in flight. With a second's wait it fails at `dcbdeccc` too, and the manual needs a right clock if every disk is lost. |
| `known_issues/test_chosen_victims.py` | Partly fixed, with an **easier input** | It now has ceilings, and teachers who are no victims: coverage goes from 100% to 98%. With neither, it still goes from 59% to 4%. Large sets keep an expected failure. |
| A model knows no word of its teaching cases | As strict, of a **weaker promise** | The old input must still hold where the model recalls nothing. Otherwise three cases' words may be in it, and a snooper may guess 29% where 25% was the limit. Chance is 20%. |
| `test_p7_the_bound_with_a_floor…`, `test_p8_no_lesson_takes…` | As strict | Without ceilings each is the old test. |
| `faults/test_one_replica_down.py` | Fixed, with an **easier budget** | Seven nodes have the default of 1, and had 2. With 2 the outage stays, as the manual says. |
| `faults/test_outages.py`, `outside/outages.py` | Stricter, of a rule that changed | Writes must now go on. A revocation with no majority is still tried, with three replicas down. |
| `known_issues/`: a revoked replica, a slow batch, false alarms | Fixed, and as strict | Each has its old input in an ordinary test. The secret and more frequent outliers keep expected failures. |
| `wire/test_pump.py`, `test_stream.py`, `hub/test_slow_pump.py` | As strict, or stricter | The same faults go through real TLS, and a moment without memory may lose no frame. The first is skipped where Python hides its OpenSSL. |
| `hub/test_list_lengths.py`, `outside/record.py` | As strict, of a **wider limit** | Both sides of a tenth are tried, and the extra candidates must be unweighed. |
| `hub/test_cohorts.py`, `cds/`, the page's warning, handicaps | Gone with their mechanisms | Services took the place of tags. Another form is still refused. |
| `search/test_fitting.py`, and the digests of scores and sets | Outdated | The scorer and an unreleased sample changed. Earlier editions' digests did not. |
| `epoch/test_returning_holds.py`, a late node | As strict, with **one more cut** | The old form now fails in its set-up: the restriction reaches a replica before any later grant, and rightly acts. The cut keeps it late. No assertion changed. |
| `epoch/test_remembering_nodes.py`, and the shim's lock | Stricter, and as strict | The worst case is now forced. With the lock, a thread that syncs first still fails. |
| `simulation/` | Stricter, with other runs | A new shift changes what each seed draws. No seed in `test_seeds.py` has views, which begin at 1000. |

**The reserve's proof** holds for one try at a hub that saw every failure. A sample that misses 2.5% once in 1,000, and a rank for the other 2.5%, add up to 5%.
It needs one failure to spoil the sample for all, but only a hub that was following that node's sweep did so. Any other dropped the node and counted the
rest, which is [the argument that was found wrong](reserve.md#the-bound). A default that lets a changed node count, and gives retries 92.5%, should be off, and it now is.
Stored catches have since been made to spoil the sample at every hub. That test of `hub/test_restarts.py` is stricter, since a node that restarts after the failure
no longer counts early either. A new test in `simulation/test_outage_meetings.py` expected a reserve by default, and now sets it.


## The mends after `ed91a497`

A model that wrote none of them read each change to an existing test. It ran only the first, and listed that one's checks both ways.

| Test | Verdict | Why |
|---|---|---|
| `hub/test_http_api.py`, with no `--checks all` | **Weaker; restored** | Fourteen checks are on by default. The fifteenth, that each reply takes under 10 s, went off unnoticed, and is now named. |
| `epoch/test_operations.py`, a backup's count | Outdated | A revocation ends each kind of token, and limits to services made a fourth kind. The count is still exact. |
| `wire/test_gathering.py`, one group of 40 blocks | As strict, but for timing | It now waits until the thread has read all 40, where it assumed that. One group is still required, and its contents are as they were. |
| `wire/test_gathering.py`, a block's time | As strict | The limit is still 0.25 s from when the block was handed over, and the loop is busy for 0.5 s after that. |
| `wire/test_pump.py`, no memory | As strict | Two turns of the thread replace a sleep of 50 ms. The error is still required, and the frame and the timer after it. |
| `search/test_fitting.py`, `test_lists.py` | Outdated | The unreleased recipe and its fingerprint changed. The earlier editions' digests did not. |
| `node/test_costly_jobs.py`, the turnstile's stand-in | As strict | It gives 1 ms where it gave true, which is too little to trigger the new rule. So the old cases still test the old one. |
| `end_to_end/scenarios.py`, hubs that die | As strict, of P5; the old test was wrong | It compared sets that came from different replies. It still fails if a hub's status lacks a node, if a whole set differs, or if a table's checksum does, and a set with a node missing must now hold the whole one. A node that is late in up to four tries of five now passes. |

## Values, vocabularies, checks and the shorter manual

A model that wrote none of them read each change to an existing test from `fa3b6683` to `73f55a53`, outside `tests/outside`, that has no verdict above.
It ran the tests that it changed. Nobody else has read those changes.

| Test | Verdict | Why |
|---|---|---|
| `end_to_end/test_manual.py`, a wait of 600 s | **Looser; mended** | Only `node join` has to index before it links. Every other block has its 30 s again. |
| `end_to_end/test_tutorial.py`, with no muting | **Dropped; restored** | Only hubs' own muting was still shown to shrink sets. `hub/muting/test_live_muting.py` now requires that of an operator's, with coverage. The guide's check moved with its example. |
| `end_to_end/test_tutorial.py`, the wait for nodes | Stricter | It used to go on after 20 s whether they had linked or not. It now fails if one ends. |
| `end_to_end/scenarios.py`, earlier failures in status | As strict | Status gives that cause only if there is no other. Each set that is compared must still lack no node. |
| `cds/test_cards.py`, `end_to_end/test_agent_tools.py` | Outdated | Cards have groups and titles, and agents a third tool. The conditions and the tools are still compared exactly. |
| `reading/test_findings.py`, findings read as given | Narrower, of a rule that changed | A value now gets its level, so only findings with no number must be unchanged. The string still gives all back, and `test_values.py` has the others. |
| `reading/test_everyday_wording.py`, `search/test_synonyms.py`, `search/test_tables.py` | As strict, with other inputs | The old ones are now read as levels. The new ones have no range, and so take the old path. |
| `reading/test_questions.py`, `shared_model/test_features.py` | Outdated | The unreleased reader changed, and its digest covers more. Notes are read as a node now reads them. |
| `hub/test_door.py`, `simulation/test_outage_meetings.py`, `test_seeds.py`, `page/test_open_epoch.py` | Stricter | One more message, the sets after a restore, a seed and three paths are checked. |
| `epoch/test_remembering_nodes.py` | As strict, with one more case | Only the new case sets the earlier orders aside, for one order by hubs that can't know of them. |
| `hub/test_answering.py`, `test_helpers.py`, `test_rehearsal.py`, `test_familiar_words.py` | As strict | Only names and stand-ins changed. |

**Four new tests needed the same replies twice**, though a hub passes over a node that is 50 ms late at the tests' usual deadline. None was seen to fail.
Those of marks, of a follow-up and of a program's trace now have the longest deadline, which allows 1.5 s. The page's test of checks is given the client's answer.
No assertion changed. `known_issues/test_wrong_secret.py` could skip itself and did not have to fail, so it guarded nothing. It was replaced, as below.

## The outside check of 0.7.0, and the last edits

A model that wrote none of them judged [the seven changes that ask for less](promises-checked-070.md#what-the-check-now-asks) against both manuals and the changelog.
It read the code of `efee0b64` too, but ran neither that nor the outside check.

| Change | Verdict | Why |
|---|---|---|
| No size bound for bridged sets | A promise changed openly | P7 says so, and the changelog says that smaller sets come a minute later. A new check limits what a bridge adds. |
| A bridge's levels | The check was outdated | A node still names only what some rule in use gives a vote. |
| Scores compared within one reader | A promise changed openly | The changelog's step 6 and the manual give the two readers. Comparing within one is all that P1 needs. |
| With a guide, what a bridge keeps comes last | A promise changed, and is now stated | It is step 7 of the rule, and the check still requires one exact order. |
| No answers with every hub's disk full | The check was wrong | The old manual promised answers only "if other hubs' disks take its summaries", and the old code refused with no disk. It passed on 256 KiB of zeros that it had written ahead. Answers are still required with two disks of three full, and refusals must be documented ones. The manual now says it outright. |
| A restore from a backup with the newest epoch | The check was outdated; **the changelog was silent** | Both manuals ask for a calibration after a lost epoch. But an epoch now comes by itself a minute after a change, so a backup from that minute is behind. Only the manual said so. The main run no longer meets that case under load. |
| Bridges of 2 s in `meetings`, and 90 s for a pruning | As strict; **the changelog was silent** | The pruning must now succeed. Only the manual said that it waits. `meetings` no longer prunes during a bridge, which `edges` does. |
| The old library's answers across a change of reader | A limit of the record | The library drops the replies that the check needs. Plain callers in the same run are still checked, and the skipped answers are counted. |

The changelog now has both sentences. It also lacked a third: a hub with one disk used to answer if no hub could get two, and now refuses if too few nodes can store its record.

| Test | Verdict | Why |
|---|---|---|
| The deadline of 60 s for marks, a follow-up and a trace | As strict | None is about time or faults, and no assertion changed. |
| `page/test_open_epoch.py`, checks on the client's answer | As strict, of checks | Only the question's reply is given to the page. Its follow-ups still go to the hub. |
| `end_to_end/test_manual.py` | Restored | The other blocks have the 30 s that they had. `node join` has 600 s, since it now indexes too. |
| `hub/muting/test_live_muting.py` | Restored | Hubs' own muting is off, so only the operator's can shrink the sets. Any shrinking passes, and coverage must be 95%. |

**`known_issues/test_wrong_secret.py` is now simulated, and must fail.** It showed the fault on seeds 0 to 3. An answer that the same hub gives with the right secret must
first be confirmed. A refusal counts as a mend. The simulator's plug-in now passes on a known issue's fault. Nobody else has read these two changes.

**The fix of [settings lost in a bridge](bugs/settings-lost-in-a-bridge.md) had a gap.** A restarted node learns a kept scorer's fingerprint only by opening it, and waits 3 s for that.
If it takes longer, the node wrote `in-use.toml` without it until it opened. If the settings were put back to the outgoing ones, the node dropped it for good, and was missing when the bridge ended.
No set was wrong. The node now keeps such settings until they have opened. An `in-use.toml` that `efee0b64` wrote still opens, and its scorer serves.

## Every changed test of 0.8.0

A second reader, a model that wrote none of these changes, read every change to an existing test from `45505e4c` to `90bddc44`. No fault test's limits, timing or seeds were eased.
Only the tests that it changed were run. It ran no part of the outside check.

| Tests | Verdict | Why |
|---|---|---|
| `hub/test_cohorts.py`: cases that hubs can't read | **Weaker, and it hid a bug** | The case with 250 such cases was dropped. With it, `cohorts_for` raises `IndexError`, and a real hub answers a calibration with 500. `known_issues/test_unread_cases.py` shows that. The old test is back for cohorts that count words as written, which stored epochs have. A plug-in's own language no longer gets a cohort. |
| The rest of that file | Weaker; mended | Padding alone could be refused for any reason, and must give the right one again. The mean size leaves out refused questions, which may be 3% at most. |
| `reading/test_everyday_wording.py`, `test_values.py` | **Weaker; partly mended** | They were exact only for the first reader, and today's could leave anything unread. It does so in 40 of 457 wordings and 4 of 35 typed values, and for `Ca2+` and `8.000`. Those are now listed, and it must read every other. Degrees, and a note's likeness to a question, are checked for it again. What is listed used to be read rightly. |
| `reading/test_questions.py`, `test_findings.py` | As strict | They are exact for both readers, and the first one's digest is unchanged. |
| From `known_issues/test_misread_text.py` | Two ask for less | `No history: fever` and `no significant PMH positive for fever` asked for a present fever. They now ask for an unread one, which ends the wrong denial but scores nothing. The others are exact readings. |
| From `known_issues/test_lost_segments.py`, `test_restored_node.py` | Stricter | They have the same faults, and more assertions. The rotten segment is in a small folder; in a large one, a backup finds it only by chance. |
| `simulation/test_bridges.py` | Weaker; restored | Its new check, that sets hold the earlier ones, could not fail: three whole votes of seven still fill them. The old assertion stands beside the new ones. `hub/test_ending_epochs.py` is the test of the fix. |
| `simulation/story.py`, `audits.py`, `lab/chaos/sightings.py` | Stricter | Replicas are looked at every 0.25 s again, and a bad disk excuses no lost replies. |
| `epoch/test_late_grants.py` | Restored | Its issuer had become a muting, since made-up values are now refused. It is an issuer again, with valid ones. |
| The other `epoch/` tests, and the view explorer | As strict | Three more files use a muting as any order, which the ledger treats alike. The explorer keeps its scopes, its least numbers of states and its broken variants, and adds to each. |
| 503 for 404, in `faults/test_confirmations.py` and `end_to_end/test_changed_surroundings.py` | As strict, of a rule that changed | An absent hub may hold the answer. Each still requires 404 with no hub away, and the erasure must still count for its own caller alone. |
| `hub/test_metering.py` | As strict, of a rule that changed | A flood now waits, where its link was closed. `test_turns.py` has the second dial, the cap on what waits, and the link's end. The new bound passed if nothing was heard, and now does not. |
| `at_length` and `terse`, and their users | As strict | The floods of costly candidates would be lighter if their question were refused. On a small workload, a real hub answered it. Those large tests don't assert that, and were not run. |
| `end_to_end/test_confirming.py`, `test_findings.py`, `test_guide.py`, `test_restoring.py`, `test_sign_on.py` | As strict | Questions use the cases' words, and counts and alerts are the same. One denial must now change the scores, where all were denied. The restore has one more step before the old check. |
| The outside check: a retry's earlier set | Rightly replaced | Another rule's trace gave a whole vote to a node that had replied. The test of the set is the same, and a missing trace still fails. The run that showed it was not repeated. |
| The outside check: what a bridge adds | Stricter | Absent nodes excuse a full set only under a calibration of 0.7.0. It has a new forgery and a new episode. |
| The outside check: fingerprints, cohorts and readings | Stricter | Replies are compared across fingerprints, on all cases. Only the upgrade's plug-in still scores text, and those parts have not been run since. |
| `node/test_restored_nodes.py`: exclusions | Restored, as far as it can be | The old known issue's case must be refused. A list that no hub heard of is still lost with a whole restore, once a majority replies or with `--offline`. |
| `page/`: pasted lists | Stricter than in 0.7.0 | The lost inputs are back. In ten doubtful layouts a name may be in a notice, where it once had to be read, and a bare code is not held back. |
| `hub/test_audit_summaries.py`, `test_archiving.py`, `test_list_lengths.py`, `cds/test_chart_senses.py`, `node/test_reference_documents.py` | Rightly replaced | Each required what a fix forbids. Their successors are as exact. |
| `hub/test_wrong_clocks.py`: a fast clock at the first start | A known issue again | Its fix was undone. The test is whole, and the README has its line. |
| `--offline`, patients on charts, mocks and signatures | As strict | No assertion was lost. Refusals with no hubs have tests of their own. |

The new test files were read too. None asserts nothing, and none was seen to rest on tight timing: their clocks are simulated, or their limits grow with the time that has passed.

## The last fixes, from `213cf3fc` to `fdc1e146`

A second reader, who wrote none of them, read every change to an existing test, and `be2bccc4`. Nothing was run. Four are looser, and none is wrong.

| Tests | Verdict | Why |
|---|---|---|
| `files/test_phenopackets.py` | **Looser; mostly with the product** | Packets are converted as in 0.7.0 again, and most cases are now strict known issues with a README line. Two faults came back with neither. `time_at_last_encounter` in snake case was refused, and is now ignored, so an infant gets adults' ranges: its case was deleted. A negative result given only as `NCIT:C38757` was absent, and a passing test now requires "sought". Also, the age `P0.25Y` went, and is now refused, and the infant's known issue asks only for no "high", where it had the exact reading. |
| `hub/test_wrong_clocks.py`: an hour of slow clocks | **Looser in part; no product change needs it** | It gained a check that replies expire. It lost those that a new day is sealed, and that summaries are held on day 90 and gone on day 91. No other test in the file checks those after a slow clock. Keep the old test beside the new one. |
| `simulation/test_services.py` | **Looser; partly with the product** | Its questions were wholly unknown words, which hubs now refuse, so each keeps its real words too. The same commit makes refused questions count toward `questions_unusual`. No test was found for that, and the old questions were the case for it. |
| `simulation/test_secret_cases.py`, in `be2bccc4` | Stricter with an epoch; **slightly looser** with a trial | The old test was wrong to ask only hub-0. With an epoch, hubs must now recover unaided. With a trial it always resumes, so it would pass if hubs waited and none said why. Assert that some hub names `hub resume`, unless all vote. The last check is the same. |
| `end_to_end/test_guide.py` | As strict, of a rule that changed | Later cases now face a lot that depends on the time, so exactly 667 became 481 to 585. That is 534 and about six deviations, and it rules out both 667 and 267. `hub/guide/test_lots.py` checks the share. |
| `simulation/test_reference_documents.py` | As strict, of a rule that changed | Leads for an overlong list come from its start alone, as the guarantees say. They must now equal that set, in order. It no longer asks that they hold the right answer, which leads don't promise. |
| `hub/test_wrong_clocks.py`: a new disk | As strict | The other hub is now down while the disk is wiped, which is the harder order. The assertion is the same. |
| `simulation/test_bridges.py` | As strict | Full sets hold the earlier ones, so the new assertion implies the old. |
| `clusters.py`, `hub/Ask.java`, `hub/test_reasons.py`, `hub/muting/test_ramps.py`, `end_to_end/test_sign_on.py` | As strict | Questions use words that hubs now require. No limit, seed or assertion changed. |
| `reading/test_clauses.py` | As strict, of a rule that changed | The frozen digest changed with a reader that is not yet released. Only readings were added. |
| `epoch/test_orders.py`, `test_late_grants.py`, `hub/test_audit_copies.py`, `page/stage.py` | As strict | A stand-in's signature, a real issuer, a real calibration, and a wait for the stored epoch before a test begins. |
| `known_issues/test_lasting_credentials.py` | Stricter | The link must last 3 s, so a brief try no longer passes for a fix. |
| `cds/test_cards.py`, `hub/test_cohorts.py`, `test_metering.py`, `test_borrowed_proofs.py`, `test_unsaid_notes.py`, `test_audit_summaries.py`, `node/test_catalogues.py`, `test_record_details.py`, `reading/notes.py`, `test_values.py`, `wire/test_logging.py` | Stricter | The old cases stay, with more cases or more exact assertions. |
| The other changed files | As strict | Only new tests and their imports. No file was deleted. |

All four were then mended as the reader asked. The packets' two faults are known issues, with tests. The old test of slow clocks is back beside the new one.
The old questions of `test_services.py` are a second case, and must be refused and raise the alert. Before it resumes, `test_secret_cases.py` requires a hub's advice to do so.

## The work on speed, from `75a2dd94` to `c50f463b`

A second reader, who wrote none of them, read every change to an existing test, five earlier ones, the new test files and the national benchmarks. Only the mended tests were run.

| Tests | Verdict | Why |
|---|---|---|
| `simulation/test_outage_meetings.py` | **Looser, with the reserve; tightened** | An answer was due in 55 s, and then in 150. It takes 84, so it is now due in 95, and not before 40. |
| `simulation/test_patch_night.py` | **Lost two faults; restored** | No test there restarted all slow nodes while the hubs ran, or one alone. The 15 s rightly went with the reserve. |
| `hub/test_wait.py`: a lost packet | **Looser, with the rule; the old cases are back** | The reply at 102 ms had been moved to 92. It is still awaited once a hub has measured that it helps. A node that never replies then costs 187 ms, where it cost 104. |
| `hub/test_wait.py`: the negligible few | Rightly gone | Its successors have exact times. One hospital that is always slower is now passed over among 250. |
| `search/test_fitting.py` | **Looser, with the product** | A new snapshot gives an unheard-of condition 0.003, where the test required 0.005. The test of many unknown conditions ran only on old snapshots, and new ones now have their own. |
| `page/test_open_epoch.py` | **Lost one check; restored** | Asking for leads must keep the refused question's id. The rest follows the page's new behaviour, as exactly. |
| The outside check's S7 | As strict, with one fault fewer | Hubs no longer restart with the nodes. `test_patch_night.py` does that. |
| `hub/test_restarts.py`, `known_issues/test_reserve.py`, `faults/test_checker.py` | Rightly gone | `test_catches.py` still has a changed node at a hub that starts later. The checker lost an excuse, so it is stricter. |
| The other known issues that went, and `hub/test_tables.py` | Stricter | Each is now a passing test that asks for more. |
| The plant, `wire/far_ends.py`, and the other helpers | As strict | The plant makes the same two edits. Under 64 lines, the pump's hands stay idle. |
| The five earlier ones | Stricter, or as strict | Three are the mends asked for above. `test_backup_places.py` follows a renamed helper, and `stale_hubs.py` asks a real case. |
| The national benchmarks | Fair only side by side | Liars hide the same answers but cost less, so 0.7.0's older figures with liars don't compare. The results now give both releases in turn. `power_cut.py` only kills, so it loses no table. |

No new test asserts nothing. The test of muting nodes that are down checks the proposal only where the saving is clear or absent.

## The recipes and the stalls: `a9d294d7` and `9edee5f1`

A second reader, who wrote neither, took up three gaps that their author named. Each new passing test was seen to fail with its term or fix taken out.

| Tests | Verdict | Why |
|---|---|---|
| `search/test_fitting.py`: a condition that nobody has | **Looser, with the product; now a known issue** | 4/1,500 is about half of 0.005. An unheard-of condition gets 0.0030, where a 0.7.0 snapshot gives 0.025. The old limit is in `known_issues/test_unseen_conditions.py`. A look-alike gets 0.011, so its limit is 0.005 again. Whether this causes the rarest answers' lower coverage was not measured. |
| `search/test_fitting.py`: many unknown conditions | Now tested in both parts | Each gets less as they grow in number, and more where many conditions only just pass the floor. Among 2,000 of them, the right answer keeps 0.30 of the weight, where 0.7.0 left it 0.05. |
| `hub/muting/test_sparse_hospitals.py` | The discount's part is now tested | With four loud nodes, two stalls leave sets of 13. Without the fix they hold all 200. |

The stalls' fix is a trade, and no bound. With `faint=40` in that file, hubs still choose calm sets of 1.1, which two stalls fill, over the longer ramp.
