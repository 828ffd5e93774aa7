# Every bug of the last round

This lists each item of issues 31 to 36, and each file of [bugs/](bugs). Small bugs of one cause share a row. A bug's words link to its entry, if it has one.

- **Verdicts** come from those entries, compared with the README's known issues and the tests. The bugs were not reproduced again for this list.
- **Tests** are under `tests/`. A script found that each exists. One in `known_issues/` shows what is still open, and is expected to fail.
- **Costs** are in speed, availability or set size, as the entry gives them. Most were not measured, and many of the rest only on busy cores.
- **†** marks a bug that one of the round's own fixes brought in.

No fix was timed alone on the main job. All of them together, [at `37c6a36`](bugs/second-copy.md#the-cost-on-the-main-job), took the median wait from 9–11 ms to 89–112 ms,
and p99 from 31–36 ms to 165–181 ms. Every question was answered, coverage went from 98.4% to 98.2%, and the mean set from 1.80 to 1.63.

## Saved (issue 31)

| Item | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| 31 A1 | [A refused write undid a later one](bugs/failed-and-late-writes.md) | Fixed | `epoch/test_orders.py::test_a_failed_order_undoes_no_later_one` | One more save on a majority for each write. Not timed |
| 31 A2 | [A late copy of a request did the same](bugs/failed-and-late-writes.md) | Partly fixed: a caller with no ballot, behind a proxy that hides its hang-up, is still exposed | `faults/test_confirmations.py::test_a_late_copy_of_a_write_undoes_no_later_one`, `known_issues/test_orders_at_once.py::test_a_write_with_no_ballot_whose_hang_up_is_hidden_undoes_no_later_one` | One more call for each write, and a possible 409. Not timed |
| 31 A3 | [The page saved a diagnosis for the wrong patient](bugs/page-wrong-patient.md) | Fixed | `page/test_confirming.py::test_a_form_never_stays_open_under_another_patients_set` | Not measured |
| 31 A3 | [A save that failed after "Next patient" was not reported](bugs/page-wrong-patient.md) | Fixed | `page/test_confirming.py::test_a_save_that_fails_after_the_next_patient_is_reported_and_can_be_repeated` | Not measured |
| 31 A4 | [A refused `hub move`, `add` or `remove` took effect later](bugs/changes-of-hubs.md) | Fixed | `provision/test_changing_hubs.py::test_a_refused_change_leaves_nothing_for_the_next_to_carry_out` | Not measured |
| 31 A4 | [A mistyped host broke `renew`](bugs/changes-of-hubs.md) | Fixed | `provision/test_changing_hubs.py::test_a_mistyped_address_is_refused_at_once` | Not measured |
| 31 A5 | [After a move, an emptied replica never voted](bugs/changes-of-hubs.md) | Fixed | `end_to_end/test_moving.py::test_a_replica_that_has_lost_word_of_a_move_is_dialled_by_the_others` | Not measured |
| 31 A6 | [A failing disk's backup gave no warning](bugs/backups-that-were-not-whole.md) | Fixed | `epoch/test_whole_backups.py::test_a_replica_that_can_leave_no_word_of_its_lag_is_warned_of` | A backup waits 1.5 s, and up to 10 s more |
| 31 A6 | [A backup that raced `prune` held no calibration](bugs/backups-that-were-not-whole.md) | Fixed | `epoch/test_whole_backups.py::test_a_backup_that_a_pruning_overtakes_holds_the_epoch_that_is_kept` | Not measured |
| 31 A6 | [A backup could be too large to restore](bugs/backups-that-were-not-whole.md) | Fixed | `epoch/test_whole_backups.py::test_maps_too_large_for_one_file_are_restored_whole` | Not measured |
| 31 A7 | [An answering-only hub brought lost orders back](bugs/lost-orders.md) | Fixed | `epoch/test_answering_hubs.py::test_after_a_restore_it_follows_the_new_orders_and_not_the_lost_ones` | Each new link carries all orders. Not timed |
| 31 A7 | [A stolen key worked again after a restore](bugs/restores-that-did-not-restore.md) | Fixed: `status` shows it, and `--again` revokes only that key, if the folder holds the new one | `end_to_end/test_restoring.py::test_a_lost_revocation_is_shown_and_given_again_for_the_old_key_alone` | Not measured |
| 31 A7 | [A restore used an epoch's number twice](bugs/restores-that-did-not-restore.md) | Fixed | `epoch/test_whole_backups.py::test_p4_a_restore_on_the_surviving_disk_uses_no_number_again` | Not measured |
| 31 A7 | [A removed case returned after a restore](bugs/removed-cases-returned.md) | Partly fixed: not a relabelled case of a shared wording, nor every replay, nor one that only a profile remembers | `end_to_end/test_restoring.py::test_a_removed_case_stays_out_after_a_restore_and_a_restart_of_every_node`, `known_issues/test_relabelled_removals.py`, `known_issues/test_forgotten_removals.py` | Not measured |
| 31 A8 | [Moved audit files spoilt the summaries](bugs/moved-entries.md) | Fixed | `hub/test_stored_answers.py::test_entries_on_a_new_disk_hide_no_summary_that_was_kept` | A second summary for each moved entry |
| 31 B1 | [`audit` listed stale diagnoses](bugs/reports-of-what-is-saved.md) | Fixed | `faults/test_confirmations.py::test_a_cut_off_hub_is_no_reason_for_a_404_or_a_stale_diagnosis` | A round between hubs for each page. Not timed |
| 31 B2 | [Confirming a cut-off hub's answer got 404](bugs/reports-of-what-is-saved.md) | Fixed | `faults/test_confirmations.py::test_a_cut_off_hub_is_no_reason_for_a_404_or_a_stale_diagnosis` | Not measured |
| 31 B3 | [`token revoke` wrongly said "nothing was changed"](bugs/reports-of-what-is-saved.md) | Fixed | `client/test_ballots.py::test_a_write_that_may_have_acted_is_never_said_to_have_changed_nothing` | Not measured |
| 31 B4 | [`status` said `voting` on a failing disk](bugs/reports-of-what-is-saved.md) | Fixed | `faults/test_confirmations.py::test_a_hub_that_cannot_write_an_order_says_that_it_does_not_vote` | Not measured |
| 31 B5 | [`hub move` overrode sites' addresses](bugs/changes-of-hubs.md) | Fixed | `provision/test_changing_hubs.py::test_a_move_leaves_a_sites_own_addresses_for_the_other_hubs` | Not measured |
| 31 B5 | [`--caller` changed a profile's mode and link](bugs/changes-of-hubs.md) | Fixed | `provision/test_changing_hubs.py::test_a_callers_profile_keeps_its_mode_and_its_link` | Not measured |
| 31 B6 | [Backups and reports overwrote any file](bugs/backups-that-were-not-whole.md) | Fixed | `epoch/test_whole_backups.py::test_a_backup_overwrites_only_a_backup`, `epoch/test_whole_backups.py::test_a_report_overwrites_only_a_report` | Not measured |
| 31 C1 | [A killed hub lost its last summaries](bugs/answer-before-record.md) | Fixed | `faults/test_audit_record.py::test_a_hub_that_is_killed_as_it_answers_loses_no_summary` | p50 from 8–10 to 23–28 ms, with all fixes until then. A hub with no working disk refuses |
| 31 C1 | [So did a hub that lost its disk](bugs/second-copy.md) | Fixed, while a replica keeps up | `hub/test_audit_copies.py::test_a_running_hub_that_loses_its_disk_loses_no_summary` | p50 from 9–16 to 63–141 ms, with all fixes until then |
| 31 C1 | [So does a lone hub that loses its disk](bugs/second-copy.md) | No fix possible | `known_issues/test_lost_disks.py::test_a_cut_off_hub_that_loses_its_disk_loses_no_summary` |  |
| 31 C2 | [`hub remove` lost draws](bugs/changes-of-hubs.md) | Fixed; not tried again under load | `hub/test_peers.py::test_a_removed_hub_may_hand_in_its_summaries_and_draws_and_nothing_else` | Not measured |
| 31 C3 | [Flipped bits hid answers](bugs/damaged-summaries.md) | Fixed | `hub/test_damaged_summaries.py::test_no_flipped_bit_hides_an_answer` | Not measured |
| 31 C4 | [A crashed task left the record open](bugs/answer-before-record.md) | Fixed | `hub/test_audit_journal.py::test_a_hub_whose_background_task_crashes_closes_its_record` | Not measured |
| 31 C4 | [Two slow clocks dropped summaries](bugs/damaged-summaries.md) | Fixed | `hub/test_audit_summaries.py::test_two_slow_clocks_cost_no_summary_once_they_are_corrected` | Not measured |
| 31 C4 | [A fast clock's draws filled the window](bugs/damaged-summaries.md) | Fixed | `hub/test_live_watch.py::test_draws_from_a_clock_that_ran_ahead_hide_no_miss` | Not measured |

## Covered (issue 32)

| Item | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| 32 A1 | [Changed scores passed the drift check](bugs/drift-tolerance.md) | Fixed | `hub/test_drift.py::test_p1_a_change_is_caught_however_narrow_the_scorers_range` | A noisy node answers up to 60 more replays, or counts as down |
| 32 A2 | [`--confirmed` dropped patients as repeats](bugs/cases-dropped-for-their-content.md) | Fixed | `hub/test_editions.py::test_confirmed_patients_who_read_alike_all_count` | Not measured |
| 32 A3 | [A wider catalogue had no cases for new conditions](bugs/cases-dropped-for-their-content.md) | Fixed | `hub/test_editions.py::test_cases_that_an_edition_lacks_wait_for_one_that_has_them` | Not measured |
| 32 A3 | [`node cases --catalogue` dropped such visits](bugs/drawn-cases.md) | Fixed | `node/test_first_cases.py::test_a_diagnosis_that_the_catalogue_lacks_still_gives_a_case` | Not measured |
| 32 A4 | [`--map` skipped confirmed cases](bugs/cases-dropped-for-their-content.md) | Fixed | `hub/test_editions.py::test_maps_apply_to_confirmed_cases_at_every_later_calibration` | Not measured |
| 32 A5 | [`--candidates NEW` scored on the old list](bugs/cases-dropped-for-their-content.md) | Fixed | `hub/test_editions.py::test_cases_on_the_default_list_follow_it_whether_stored_or_exported` | Not measured |
| 32 A6 | [Liars chose the sample by forcing refusals](bugs/cases-dropped-for-their-content.md) | Fixed | `end_to_end/test_confirming.py::test_refused_questions_are_sampled_too_and_lower_the_rank` | Each sampled refusal costs a rank. Set size not measured |
| 32 A2–6 | [Removed cases cost no rank](bugs/cases-dropped-for-their-content.md) | Fixed | `hub/test_editions.py::test_removed_cases_cost_a_rank_each_until_a_file_replaces_the_rest` | A rank each. Set size not measured |
| 32 A2–6 | [Splits, wider strata, replaced lists and identifiers changed cases for free](bugs/cases-dropped-for-their-content.md) | Fixed | `hub/test_editions.py` | Some changes need the file again |
| 32 A7 | [Labelled patients got back into the index](bugs/excluded-patients-return.md) | Fixed | `node/test_excluded_patients.py` | A barred snapshot's node is muted for one calibration |
| 32 A7 | [They return with a kit from before the first index](bugs/excluded-patients-return.md) | No fix possible | `known_issues/test_lost_disks.py::test_patients_stay_excluded_when_the_key_comes_from_an_older_backup` |  |
| 32 B1 | [Drawn cases covered short questions 83–91%](bugs/short-questions.md) | Fixed, by refusing those | `end_to_end/test_short_questions.py` | Half of one workload's typed questions are refused |
| 32 B2 | [Cutting off the best-informed nodes lowered coverage](bugs/absence-follows-the-question.md) | Partly fixed: for 3 nodes or fewer, tried and failed | `hub/test_cut_off.py`, `known_issues/test_absence.py` | For a second after 4 or more go, sets grow: Phenopackets from 3.2 to 50 in one draw |
| 32 B2 | [A restarted hub forgot crashed plug-ins](bugs/absence-follows-the-question.md) | Partly fixed: not up to 3 nodes before any hub knows | `faults/test_follow_ups.py::test_p6_a_node_that_a_question_crashed_is_unfinished_after_the_hub_restarts` | Not measured |
| 32 B3 | [Liars chose which questions were answered](bugs/liars-tip-the-fence.md) | Fixed | `hub/test_fence_check.py` | 10 ms and a round trip, in that state only |
| 32 B4 | [Indexed confirmed patients make cutoffs too bold](bugs/indexed-confirmed-patients.md) | Tried and failed | `known_issues/test_indexed_cases.py` | Each remedy cut cutoffs by 40% or more |
| 32 B | The README did not say that the liars stay the same | Fixed | None: a document |  |
| 32 C | [Refused spot checks raised no alert](bugs/spot-checks-all-refused.md) | Fixed | `hub/test_watching.py::test_spot_checks_that_are_all_refused_raise_their_alert` | The alert also rises in an outage |

## Private (issue 33)

| Item | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| 33 A1 | [A catalogue read one patient's diagnosis](bugs/fit-reads-one-patient.md) | Fixed | `search/test_fitting.py::test_the_words_of_a_catalogues_names_never_meet_a_note` | Sets from 48% smaller to 27% larger. Nodes are missing from their upgrade until a calibration |
| 33 A2 | [Erased questions stayed on disk](bugs/erased-text-stays.md) | Fixed | `hub/test_erasing.py::test_no_file_holds_a_question_once_its_erasure_is_on_disk` | An erasure takes 0.08 s at 20,000 entries, and 2.6 s at 500,000 |
| 33 A3 | [`prune` left old calibrations](bugs/pruning-left-calibrations.md) | Fixed | `epoch/test_pruning.py::test_a_calibration_that_no_record_names_is_pruned` | Not measured |
| 33 A4 | [Back undid "Sign out"](bugs/page-back-button.md) | Fixed | `page/test_sign_on.py::test_back_undoes_no_sign_out` | Not measured |
| 33 A5 | [A withdrawn sign-on key kept working](bugs/sign-on-keys.md) | Fixed | `hub/test_sign_on.py::test_an_odd_entry_in_the_key_set_keeps_no_withdrawn_key_alive` | Not measured |
| 33 B1 | [Pasted headers passed the identifier check](bugs/identifiers-in-pasted-headers.md) | Partly fixed: a name under `Name` beside an empty heading can pass | `wire/test_identifiers.py::test_no_layout_hides_an_identifier`, `known_issues/test_headings.py::test_a_name_is_found_though_no_heading_shows_a_table` | 5–19 µs a text. At worst 80 ms for 20,000 characters |
| 33 B2 | [Drawn cases held the patient's name](bugs/drawn-cases.md) | Fixed, for FHIR exports | `node/test_first_cases.py::test_what_a_fhir_export_says_of_who_a_patient_is_stays_out_of_their_case` | Not measured |
| 33 B3 | [`node score` wrote with mode 644](bugs/drawn-cases.md) | Fixed | `measure/test_score_files.py::test_only_its_owner_may_read_a_file_of_scores` | Not measured |
| 33 B4 | [An RSA key took other algorithms, and an accent gave a 500](bugs/sign-on-keys.md) | Fixed | `hub/test_sign_on.py` | Not measured |
| 33 B4 | [A revoked token was logged as a stranger's](bugs/hidden-losses.md) | Fixed | `epoch/test_operations.py::test_a_revoked_token_is_logged_by_name_after_a_restart` | Not measured |
| 33 B5 | [An answering-only hub could plant an admin token](bugs/lost-orders.md) | Fixed | `epoch/test_answering_hubs.py::test_replicas_take_no_order_and_no_mark_from_it` | Not measured |
| 33 B6 | [Two snapshots show one patient: 35.5%](bugs/two-snapshots.md) | Tried and failed | `known_issues/test_two_snapshots.py` | Noise leaked more over 16 nights |
| 33 Note | [Most bare names pass the identifier check](bugs/identifiers-in-pasted-headers.md) | Tried and failed | `known_issues/test_questions.py` | The best rule refused 1–2% of clean texts |

## Running (issue 34)

| Item | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| 34 A1 | [Junk tokens stalled a hub](bugs/costly-callers.md) | Fixed | `faults/test_costly_callers.py` | Not measured |
| 34 A2 | [Long lists and `/metrics` stalled a hub](bugs/costly-callers.md) | Fixed | `faults/test_costly_callers.py` | A costly token can be limited below its rate. Alone, it gets 90% of a hub |
| 34 A2 | [Erasures stalled a hub](bugs/erasure-flood.md) | Fixed | `faults/test_confirmations.py::test_a_flood_of_erasures_of_unknown_answers_is_refused_and_not_worked_through` | 429 past 288 calls in flight |
| 34 A2 | [Erasures passed the cap](bugs/erasure-flood.md) | Fixed | `hub/test_confirmation_store.py::test_a_full_store_erases_what_it_holds_and_gains_no_other_entry` | Not measured |
| 34 A3 | [Liars stopped a hub by redialling or saving up](bugs/liars-stop-a-hub.md) | Fixed | `hub/test_metering.py` | 40 nodes link 0.1 s later after a restart |
| 34 A4 | [Long questions pushed slower nodes out](bugs/slower-nodes-fall-behind.md) | Partly fixed: not a much slower plug-in flooded through several hubs, nor a slower one with no useful bound | `hub/test_shedding.py::test_long_questions_leave_no_slower_node_out_of_anyones_answers`, `known_issues/test_slower_plug_in.py` | A busy token lacked a slower node in 33% of answers, from 15%, in simulation |
| 34 A5 | [One quick question halved a hub's answers](bugs/quick-question-shuts-the-door.md) | Fixed | `hub/test_shedding.py::test_a_cached_question_does_not_make_the_others_look_queued` | Not measured |
| 34 B1 | [A starved hub kept callers waiting](bugs/starved-hub.md) | Partly fixed: p99 from 11–27 s to 2 s, where 1 s is wanted | `faults/test_starved_hub.py`, `known_issues/test_floods.py::test_a_hub_with_an_eighth_of_a_core_replies_within_a_second` | Of 10,800 calls it answered 392–1,076, against 1,044–3,126 |
| 34 B2 | [A plug-in that computes collapsed](bugs/plug-in-threads-collapse.md) | Partly fixed: threads still cost another token a tenth | `node/test_computing_scorers.py`, `known_issues/test_floods.py::test_a_flood_of_plug_ins_with_many_threads_leaves_another_token_its_answers` | A nap of 0.1 ms before overlapping calls |
| 34 B3 | [A node that was still fitting was muted](bugs/slow-nodes-at-calibration.md) | Fixed, for fits of up to 10 minutes. Longer ones are taken back | `hub/test_latecomers.py::test_a_calibration_waits_for_a_node_that_is_still_fitting` | A liar can delay a calibration by 10 minutes |
| 34 B3 | [A re-indexed plug-in was muted](bugs/slow-nodes-at-calibration.md) | Fixed | `hub/test_latecomers.py::test_a_scorer_whose_first_calls_are_slow_loses_no_replies` | A liar can add about 10 s |
| 34 B4 | [A slow liar stretched a calibration](bugs/slow-nodes-at-calibration.md) | Fixed | `hub/test_pace.py::test_liars_that_feign_a_queue_cannot_stretch_a_calibration_to_minutes` | An honest slow node is muted until it is taken back |
| 34 B4 | [An abandoned calibration took effect](bugs/slow-nodes-at-calibration.md) | Fixed | `hub/test_latecomers.py::test_a_calibration_whose_caller_leaves_after_the_scoring_is_not_saved` | Not measured |
| 34 C1 | [A killed builder wedged the hub](bugs/builder-killed-between-calls.md) | Fixed | `hub/test_tables.py::test_a_child_that_dies_between_two_calls_costs_one_try_and_is_reported` | None |
| 34 C2 | [A stuck fit blocked later ones](bugs/stuck-fits.md) | Fixed | `node/test_stuck_fits.py` | Not measured |
| 34 C3 | [A zeroed sector stopped a hub](bugs/damaged-summaries.md) | Fixed | `hub/test_damaged_summaries.py::test_no_zeroed_sector_crashes_a_hub_or_hides_an_answer` | Not measured |
| 34 C3 | A garbled `behind` crashed `hub backup` | Fixed | `epoch/test_whole_backups.py::test_a_garbled_note_of_the_lag_is_a_reason_to_warn` | Not measured |
| 34 C4 | [Two nodes ran on one folder](bugs/node-runs-twice.md) | Fixed | `node/test_running.py::test_a_second_node_on_one_folder_is_refused_and_a_killed_one_frees_it` | Not measured |
| 34 C5 | [The client crashed after a fork](bugs/client-hosts.md) | Fixed | `client/test_hosts.py::test_a_child_that_is_forked_after_a_call_exits_cleanly` | Not measured |
| 34 C5 | [The client broke on a second loop](bugs/client-hosts.md) | Fixed | `client/test_hosts.py::test_each_call_may_have_a_loop_of_its_own` | Not measured |
| 34 C5 | [A proxy's 200 got no failover, and nested JSON raised `RecursionError`](bugs/client-hosts.md) | Fixed | `client/test_hosts.py::test_a_success_that_is_not_a_hubs_gets_a_failover` | A reply is decoded twice. Not timed |
| 34 C6 | [An error ended the renewal of sign-on keys](bugs/sign-on-keys.md) | Fixed. [The other tasks](bugs/unwatched-tasks.md) were only read | `hub/test_sign_on.py::test_no_error_in_a_fetch_ends_the_renewal_of_keys` | Not measured |
| 34 C6 | [Muted nodes' old reports shut the door](bugs/quick-question-shuts-the-door.md) | Fixed | `hub/test_shedding.py::test_a_muted_nodes_last_report_does_not_shut_the_door` | Not measured |

## Misreads (issue 35)

| Item | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| 35 A1 | [No model was fitted with SNOMED first](bugs/misread-exports.md) | Fixed | `files/test_spellings.py::test_every_spelling_of_the_first_condition_is_the_main_diagnosis` | Not measured |
| 35 A2 | [A history or a "rule out" became the answer](bugs/misread-cases.md) | Fixed | `node/test_faithful_cases.py::test_only_an_assessments_subject_takes_the_first_diagnosis_place` | Sets of 5.1 against 4.3, in one draw |
| 35 A2 | [Wrapped lines garbled cases](bugs/misread-cases.md) | Fixed | `node/test_faithful_cases.py::test_a_notes_lines_neither_hide_a_name_nor_change_a_denial` | Not measured |
| 35 A2 | [Visits with SNOMED first were dropped](bugs/misread-cases.md) | Fixed | `node/test_faithful_cases.py::test_any_spelling_of_the_main_diagnosis_finds_the_answer` | Not measured |
| 35 A3 | [The draw and the index disagreed on patients](bugs/misread-cases.md) | Fixed | `node/test_faithful_cases.py::test_a_patient_in_two_spellings_is_drawn_and_excluded_as_one` | Not measured |
| 35 A4 | [Fingerprints differed between runs](bugs/misread-exports.md) | Fixed | `files/test_spellings.py::test_a_visit_number_that_two_encounters_share_stands_for_both` | Not measured |
| 35 A5 | [An OMOP source value took the wrong system](bugs/misread-exports.md) | Fixed | `files/test_spellings.py::test_a_source_value_is_not_put_in_the_vocabulary_of_another_code` | Not measured |
| 35 A5 | [Padded base64 was cut](bugs/misread-exports.md) | Fixed | `files/test_spellings.py::test_base64_is_read_whole_or_not_at_all` | Not measured |
| 35 A5 | [A list's title became a condition](bugs/misread-exports.md) | Partly fixed: for unusual titles, tried and failed | `files/test_code_lists.py::test_a_list_that_would_be_misread_is_refused`, `known_issues/test_reading.py` | Both rules refused 13% or more of sound lists |
| 35 A6 | [Damage in a node's folder gave tracebacks](bugs/node-folder-and-memory.md) | Fixed | `node/test_damaged_folder.py` | Not measured |
| 35 A6 | [The model in use was evicted](bugs/node-folder-and-memory.md) | Fixed | `search/test_upkeep.py::test_a_model_in_use_is_not_evicted_and_an_unreadable_one_is_fitted_again` | Not measured |
| 35 A7 | [The index stayed in memory](bugs/node-folder-and-memory.md) | Fixed; a whole node was not measured again | `search/test_upkeep.py::test_the_index_leaves_memory_once_a_list_is_profiled` | Not measured |
| 35 A8 | [`E8490` counted for two systems](bugs/misread-exports.md) | Fixed | `files/test_diagnoses.py::test_a_code_that_fits_both_icds_is_refused_among_codes_of_both` | Not measured |
| 35 A8 | [A name beside a coded diagnosis was ignored](bugs/misread-exports.md) | Fixed | `files/test_spellings.py::test_one_conditions_code_hides_only_its_own_name` | A copy of such a note's text |
| 35 A8 | [Forms were misread](bugs/misread-exports.md) | Fixed: all 67 | `files/test_markup.py` | 2.5 µs a note |
| 35 B1 | [The page dropped brackets and codes](bugs/page-misreads.md) | Fixed | `page/test_open_epoch.py::test_no_bracket_or_code_is_dropped_in_silence` | Not measured |
| 35 B2 | [A correction lost another name](bugs/page-misreads.md) | Fixed | `page/test_open_epoch.py::test_a_correction_keeps_the_other_name_in_a_quoted_cell` | Not measured |
| 35 B3 | [Hidden rare conditions were not counted](bugs/page-misreads.md) | Fixed | `page/test_open_epoch.py::test_what_a_list_hides_is_in_the_same_parts_as_the_set` | Not measured |
| 35 B4 | [The shown question lost its spaces](bugs/page-misreads.md) | Fixed | `page/test_open_epoch.py::test_the_question_is_shown_with_its_own_spaces` | Not measured |
| 35 B5 | [A slow token was refused](bugs/page-misreads.md) | Fixed | `page/test_open_epoch.py::test_a_token_with_a_low_rate_signs_in_and_asks` | Not measured |
| 35 B5 | [A barred clinician was misinformed](bugs/page-misreads.md) | Fixed | `page/test_open_epoch.py::test_a_barred_clinician_is_told_so` | Not measured |
| 35 B5 | [A blank diagnosis showed a raw error](bugs/page-misreads.md) | Fixed | `page/test_confirming.py::test_a_form_never_stays_open_under_another_patients_set` | Not measured |

## Truth (issue 36)

| Item | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| 36 A1 | [`bench` called right sets wrong](bugs/tools-that-misreport.md) | Fixed | `measure/test_load.py::test_the_check_of_sets_knows_the_floors_for_long_lists` | None |
| 36 A1 | [`bench` overstated its rate](bugs/tools-that-misreport.md) | Fixed | `measure/test_load.py::test_rates_are_over_the_time_that_sending_and_answering_took` | None |
| 36 A2 | [The HAProxy example blocked the page](bugs/tools-that-misreport.md) | Fixed | `examples/test_load_balancer.py::test_it_passes_the_page_and_confirmations_but_never_repeats_a_write` | None |
| 36 A3 | [The upgrade advice caused an outage](bugs/tools-that-misreport.md) | Fixed | `hub/test_upgrading.py::test_the_calibration_is_due_once_every_hub_is_upgraded_and_after_each_few_nodes` | None |
| 36 A4 | ["Holds" for a stratum that excludes nothing](bugs/tools-that-misreport.md) | Fixed | `measure/test_evaluation.py::test_a_stratum_that_excludes_nothing_is_not_said_to_hold` | None |
| 36 A4 | [A forecast was larger than the catalogue](bugs/tools-that-misreport.md) | Fixed | `hub/muting/test_tuning.py::test_no_outlook_has_more_candidates_than_a_question` | None |
| 36 A4 | [`mute` did not warn of full sets](bugs/tools-that-misreport.md) | Fixed | `hub/muting/test_driver.py::test_an_operator_is_told_if_absences_would_fill_the_sets_after_a_muting` | None |
| 36 A5 | [`cluster restart` ended in `KeyError`](bugs/changes-of-hubs.md) | Fixed | `end_to_end/test_cluster_commands.py::test_a_process_restarts_after_a_hub_is_removed` | Not measured |
| 36 A5 | [A failed founding blocked the retry](bugs/changes-of-hubs.md) | Fixed | `provision/test_changing_hubs.py::test_a_founding_that_fails_does_not_block_the_next` | Not measured |
| 36 A6 | [After a restore, orders seemed unheard](bugs/restores-that-did-not-restore.md) | Fixed | `end_to_end/test_restoring.py::test_after_a_restore_orders_are_acknowledged_and_a_removed_case_stays_out` | An order takes 1.5 s while the newest epoch is lost |
| 36 A6 | [Every later backup warned of the lost epoch](bugs/restores-that-did-not-restore.md) | Fixed | `epoch/test_whole_backups.py::test_a_lost_epoch_is_no_longer_a_gap_once_it_would_have_been_pruned` | Not measured |
| 36 A6 | [A down node was said to have a new snapshot](bugs/down-node-had-a-new-snapshot.md) | Fixed | `end_to_end/test_restoring.py::test_a_node_that_was_down_at_calibration_is_not_said_to_have_a_new_snapshot` | Not measured |
| 36 B1 | [The tutorial's figures were stale](bugs/outdated-documents.md) | Fixed; they still matched at `b002c96` | `end_to_end/test_tutorial.py` |  |
| 36 B2 | [recovery.md overstated what a restore serves](bugs/outdated-documents.md) | Fixed | None: a document |  |
| 36 B3 | [Old figures stood as current](bugs/outdated-documents.md) | Fixed: each section names its commits | None: a document |  |
| 36 B4 | [Caveat: one hub's `alpha` lowered coverage](bugs/one-hubs-alpha.md) | Fixed | `hub/test_alpha.py` | Not measured |
| 36 B4 | [Caveat: an older folder undid a hub's removal](bugs/older-folder-undoes-a-hubs-removal.md) | Fixed | `provision/test_changing_hubs.py::test_an_older_copy_of_the_folder_does_not_bring_back_a_removed_hub` | One more call |
| 36 B4 | [Caveat: `labels` had no floor](bugs/plug-in-labels-had-no-floor.md) | Fixed | `search/test_privacy.py::test_with_a_floor_a_plug_ins_labels_follow_one_name` | Not measured |
| 36 B4 | [Caveat: a reply's time showed a rare word](bugs/reply-time-shows-a-rare-word.md) | Partly fixed: for a phrase of common words, not reached | `search/test_privacy.py::test_the_work_on_a_new_candidate_does_not_show_a_rare_word`, `known_issues/test_reply_time.py` | Not measured |
| 36 B4 | [Caveat: a stale hub honoured a revoked token through new members](bugs/new-members-lacked-the-orders.md) | Fixed | `epoch/test_new_members.py::test_a_stale_hub_honours_no_revoked_token_after_a_change_of_members` | Two more round trips for a change of members. Not timed |
| 36 C1 | [The muting tests did not use the shipped settings](bugs/weakened-muting-tests.md) | Fixed | `hub/muting/test_policy.py`, `hub/muting/test_large_hospitals.py` |  |
| 36 C1 | [Two checks of floods were loosened](bugs/loosened-checks-of-floods-and-rounding.md) | Fixed | `lab/test_liars.py::test_the_flood_is_within_a_twentieth_of_the_best_that_exact_prices_allow`, `lab/test_live_liars.py` |  |
| 36 C1 | [Rounding was no longer checked](bugs/loosened-checks-of-floods-and-rounding.md) | Fixed | `search/test_what_leaves.py::test_by_default_support_leaves_in_each_of_the_promised_steps` |  |
| 36 C1 | [The client took the first of two replies](bugs/two-replies-to-one-request.md) | Fixed | `client/test_connection.py::test_a_broken_reply_is_a_failure_and_the_question_is_not_sent_again` | Not measured |
| 36 C1 | [A test allowed three whole deadlines](test-reviews.md#four-tests-that-were-strengthened) | Fixed | `hub/test_answering.py::test_p6_a_node_that_a_question_has_blocked_is_unfinished_until_it_scores_again` |  |
| 36 C2 | [The stalling hub's test failed now and then](bugs/a-hubs-backlog-cost-nodes-their-votes.md) | Partly fixed: a cause was removed, but the cure is not shown | `hub/test_standstills.py`, `faults/test_stalling_hub.py` | A node that stalls just then holds answers until the deadline. Not measured |
| 36 C2 | [The overrun test fails on busy cores](bugs/flaky-overrun-test.md#it-failed-in-ci) | Partly fixed: it needs about 7.5 cores, so CI runs it alone | `faults/test_slow_nodes.py::test_p1_p2_questions_that_half_the_scorers_overrun_on_are_refused` |  |
| 36 C2 | [So did the test of a hidden change](bugs/flaky-overrun-test.md) | Partly fixed: this test was wrong. Others that allow no missing node may still fail on busy cores | `faults/test_changed_nodes.py::test_p1_a_node_whose_fingerprint_hides_a_change_never_counts_after_a_restart` |  |
| 36 C2 | [A test read running hubs' files](bugs/restart-returns-too-soon.md) | Fixed | `end_to_end/test_confirming.py` |  |
| 36 C3 | [`cluster restart` returned too soon](bugs/restart-returns-too-soon.md) | Fixed | `lab/test_readiness.py::test_a_restart_waits_for_a_node_that_is_preparing_the_catalogue` | Not measured |

## Found during the round: what is saved

| Found by | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| Tester | [New orders hid a loss of orders](bugs/lost-orders.md) | Fixed | `epoch/test_orders.py::test_no_new_order_or_restart_hides_a_loss` | Not measured |
| Tester | [A second restore undid a revocation](bugs/lost-orders.md) | Fixed | `epoch/test_orders.py::test_a_backup_of_lost_orders_undoes_none_that_was_given_after_the_loss` | Not measured |
| Tester | [An early order hid a loss](bugs/hidden-losses.md) | Fixed | `epoch/test_lost_orders.py::test_an_early_order_hides_no_loss_after_every_disk_is_rolled_back` | One more key for each order |
| Tester | [An answering-only hub told nobody of a lost order](bugs/hidden-losses.md) | Fixed | `epoch/test_answering_hubs.py::test_it_tells_of_a_revocation_that_the_replicas_and_the_nodes_have_lost` | Not measured |
| Tester | [It kept an unsaved quarantine for good](bugs/hidden-losses.md) | Fixed | `epoch/test_answering_hubs.py::test_it_gives_up_an_unsaved_order_while_its_other_links_last` | Not measured |
| Tester † | [An early muting hid lost epochs](bugs/hidden-losses.md) | Fixed | `epoch/test_lost_orders.py::test_no_early_write_hides_a_lost_muting` | After a restore, a muting needs 2A + 1 linked members |
| Tester | [Two revocations at once left no admin token](bugs/reports-of-what-is-saved.md) | Partly fixed: no fix is possible with no majority | `epoch/test_orders.py::test_two_revocations_at_once_leave_an_admin_token`, `known_issues/test_orders_at_once.py::test_two_revocations_at_hubs_that_are_cut_off_leave_an_admin_token` | Revoking an admin token waits up to 1.5 s |
| Tester † | [A lift with no ballot undid a quarantine](bugs/lift-without-a-ballot.md) | Fixed | `client/test_ballots.py::test_a_quarantine_goes_without_a_ballot_and_its_lift_does_not` | None |
| Tester | [An unsaved quarantine exited with 0](bugs/unsaved-quarantine-exited-0.md) | Fixed | `faults/test_quarantine_and_audit.py::test_p2_a_quarantine_needs_no_majority_and_outlives_restarts_and_a_lost_disk` | Breaks a documented exit status |
| Reading | ["Nothing was saved" of an epoch that took effect](bugs/outbid-write-said-unsaved.md) | Fixed | `epoch/test_replication.py::test_a_write_that_was_outbid_is_not_said_to_have_saved_nothing` | None |
| Reading | [A refusal hid a copy that may have acted](bugs/refusal-hid-a-lost-copy.md) | Fixed | `client/test_ballots.py::test_one_hubs_refusal_does_not_hide_that_another_may_have_saved` | Not measured |
| Tester † | [Recovered summaries were lost to a slow clock or a full disk](bugs/answer-before-record.md) | Fixed | `hub/test_audit_journal.py::test_a_killed_hub_whose_clock_is_still_slow_loses_no_summary`, `hub/test_audit_journal.py::test_a_hub_that_restarts_on_a_full_disk_leaves_no_gap_anywhere` | Not measured |
| Reading | [A confirmation was saved while one disk had its answer](bugs/second-copy.md) | Fixed | `hub/test_audit_copies.py::test_no_confirmation_is_saved_while_one_disk_alone_has_its_answer` | It waits up to 3 s for a copy |
| Outside check | [Confirming got 500 on a full disk](bugs/confirming-got-500.md) | Fixed | `hub/test_audit_copies.py::test_a_hub_that_cannot_read_its_summaries_says_that_nothing_was_confirmed` | None |
| Tester | [`hub remove` gave up an unlinked hub's summaries](bugs/removed-hub-took-its-summaries.md) | Partly fixed: it says how to keep them | `end_to_end/test_adding_hubs.py::test_an_unlinked_hubs_last_summaries_outlast_its_removal` | One more call |
| Tester | [Two changes of hubs at once undid one](bugs/changes-of-hubs.md) | Fixed, in one folder | `provision/test_changing_hubs.py::test_a_change_of_hubs_is_refused_while_another_is_under_way` | Not measured |
| Reading | [So did changes from two copies of the folder](bugs/changes-of-hubs.md#two-copies-of-the-folder) | Partly fixed: not if two replicas each write one before hearing of the other | `provision/test_changing_hubs.py::test_a_change_from_one_copy_of_the_folder_does_not_undo_one_that_overtook_it`, `known_issues/test_orders_at_once.py::test_of_two_changes_of_hubs_that_two_replicas_write_together_one_is_refused` | A possible 409 |
| Reading | [The HAProxy example hid a caller's hang-up](bugs/failed-and-late-writes.md#writes-with-no-ballot) | Fixed | `examples/test_load_balancer.py::test_it_tells_the_hub_that_a_writes_caller_has_hung_up` | Not measured |
| Tester † | [A replica that woke during its backup gave no warning](bugs/backups-that-were-not-whole.md) | Fixed | `epoch/test_whole_backups.py::test_a_hub_that_sees_no_lag_clears_a_backups_note_only_after_catching_up` | Two rounds of orders for each backup |
| Tester | [A backup of files that were rolled back under a running hub gave no warning](bugs/backups-that-were-not-whole.md#a-disk-that-was-rolled-back-under-a-running-hub) | Partly fixed: not a rollback while the backup copies | `epoch/test_rolled_back_backups.py` | A backup of the only replica waits 1.5 s if it is stopped, and 10 s if it is paused |
| Tester | [`hub backup` refused a disk of 0.1.0](bugs/backup-of-a-first-release-disk.md) | Fixed | `epoch/test_whole_backups.py::test_a_disk_of_the_first_release_is_backed_up_with_its_orders` | Not measured |
| Tester | [A refused restore left epochs behind](bugs/restores-that-did-not-restore.md) | Fixed | `epoch/test_whole_backups.py::test_a_damaged_backup_leaves_none_of_its_epochs_on_the_disk` | A backup is unpacked twice |
| Tester | [The refusal of a rolled-back backup ended when the hub was stopped](bugs/backups-that-were-not-whole.md#a-disk-that-was-rolled-back-under-a-running-hub) | Fixed | `epoch/test_rolled_back_backups.py::test_the_refusal_outlasts_the_hub_until_a_restore` | Not measured |
| Tester | [A restore undid a fresh calibration](bugs/restores-that-did-not-restore.md) | Fixed | `epoch/test_whole_backups.py::test_p3_a_restore_on_a_replica_that_lacks_a_fresh_calibration_leaves_it`, `epoch/test_whole_backups.py::test_p3_a_late_node_does_not_let_a_restore_undo_a_fresh_calibration` | An empty replica waits for the others |
| Tester | [A restore made `data_dir` readable by all](bugs/restores-that-did-not-restore.md) | Fixed | `epoch/test_whole_backups.py::test_a_restore_makes_a_folder_that_only_its_owner_can_enter` | Not measured |
| Tester | [A removed hub came back with a backup](bugs/restores-that-did-not-restore.md) | Fixed: `status` shows it | `end_to_end/test_restoring.py::test_status_names_a_removed_hub_that_a_restore_lets_back_in` | Not measured |
| Tester | [So it did later, at a replica with an empty disk](bugs/copied-addresses-were-not-passed-on.md) | Fixed | `end_to_end/test_restoring.py::test_addresses_that_were_copied_to_a_restored_hub_reach_an_empty_disk` | One check of a signature for each calibration |
| Tester | [`cases list` showed an answering-only hub's old cases](bugs/restores-that-did-not-restore.md) | Fixed | `end_to_end/test_cases_at_a_stale_hub.py::test_an_answering_hub_from_before_a_fresh_start_lists_none_of_its_cases` | Not measured |
| Tester † | [A profile's list of removals missed one, and dropped another](bugs/restores-that-did-not-restore.md) | Fixed | `end_to_end/test_restoring.py::test_a_profile_keeps_a_removed_case_out_when_the_nodes_have_forgotten_it` | Not measured |
| Tester | [A removed case returned under another profile, or before a late witness](bugs/removed-cases-returned.md) | Fixed | `end_to_end/test_restoring.py::test_a_removed_case_stays_out_whoever_calibrates_after_a_restore`, `end_to_end/test_restoring.py::test_a_removed_case_goes_once_the_only_witness_returns` | Up to 32 KiB once on a link |
| Tester † | [A removal took other patients of its wording](bugs/removed-cases-returned.md) | Fixed | `hub/test_removals.py::test_a_removal_takes_no_other_patient_of_its_wording_out_of_a_backup` | Not measured |
| Tester | [An undecided removal was noted nowhere](bugs/removed-cases-returned.md) | Fixed | `hub/test_removals.py::test_a_profile_notes_a_removal_that_may_still_take_effect` | Not measured |
| Tester | [An export after a restore had removed cases](bugs/exports-after-a-restore.md) | Fixed | `end_to_end/test_exports_after_restoring.py`, `cli/test_export_hubs.py` | An export is refused while too few nodes are linked |
| Tester † | [A case that was put back was dropped again](bugs/readded-case-dropped.md) | Fixed | `end_to_end/test_readded_cases.py::test_a_case_that_returns_with_its_whole_file_stays` | Not measured |
| Tester | [A restored hub refused a file of cases](bugs/file-refused-after-a-restore.md) | Fixed | `end_to_end/test_files_after_restoring.py` | None |
| Tester † | [A lone replica refused questions during a change of members](bugs/new-members-lacked-the-orders.md) | Partly fixed: no fix is possible if previous members have restarted | `epoch/test_new_members.py::test_a_lone_replica_finishes_a_change_of_members`, `known_issues/test_lone_replica.py` | It waits 1.5 s first |
| Tester | [`member revoke` missed a renewed certificate](bugs/revoking-a-member.md) | Fixed | `end_to_end/test_restoring.py::test_a_revocation_reaches_certificates_that_the_folder_has_lost` | Not measured |
| Tester | [A revoked node took a spare place](bugs/revoking-a-member.md) | Fixed | `end_to_end/test_restoring.py::test_a_revoked_member_takes_no_spare_place_until_it_is_taken_back`, `hub/test_revoked_nodes.py` | `liars_tolerated` is one less meanwhile |
| Tester | [So did a readmitted one that was revoked by serial](bugs/serial-after-readmission.md) | Fixed | `hub/test_revoked_nodes.py::test_a_member_that_was_added_again_is_distrusted_only_for_its_new_key` | Not measured |
| Tester | [Two revocations said more than was true](bugs/revocations-that-said-too-much.md) | Fixed, in their words. A replica still can't be revoked | None: wording |  |
| Schemathesis | [A revocation took a negative time](bugs/unchecked-revocation-time.md) | Fixed | `hub/test_http_api.py::test_schemathesis_finds_no_mismatch_with_the_document` | Not measured |
| Tester | [A calibration undid an operator's muting](bugs/calibration-dropped-a-muting.md) | Fixed | `hub/muting/test_tuning.py::test_a_calibration_that_cannot_keep_the_operators_mutings_is_refused` | Larger sets under attack with no cap. Not measured |
| Tester | [The page wiped a failed save](bugs/page-wiped-a-failed-save.md) | Fixed | `page/test_confirming.py::test_a_save_that_fails_while_the_next_question_is_typed_is_still_reported` | Not measured |

## Found during the round: coverage

| Found by | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| Tester | [A node that was wrong on some calls was let back in](bugs/flapping-drift.md) | Fixed | `hub/test_drift.py::test_p1_a_node_that_was_caught_stays_out_while_one_call_in_five_is_wrong`, `hub/test_slow_plug_ins.py::test_p1_a_slow_plug_in_that_is_wrong_on_one_call_in_forty_never_counts` | A plug-in is missing for 16 calls' time after its start |
| Tester | [Replays with no scores passed](bugs/flapping-drift.md) | Fixed | `hub/test_slow_plug_ins.py::test_p1_replays_that_get_no_scores_are_soon_tried_again` | Not measured |
| Tester | [Nodes that were being checked used the budget](bugs/flapping-drift.md) | Partly fixed: restarts beyond the spare places still do | `hub/test_slow_plug_ins.py::test_p1_nodes_that_the_hub_is_still_checking_use_no_budget` | Sets can be full during the check |
| Tester † | [Nodes that were being checked were muted](bugs/flapping-drift.md) | Fixed, for checks of up to 16 deadlines | `hub/test_nodes_being_checked.py::test_a_restart_fills_no_set_and_only_a_check_that_drags_on_is_blamed` | Liars can fill sets for 16 deadlines |
| Fixer † | [So were slow plug-ins that linked again](bugs/flapping-drift.md#slow-plug-ins-that-link-again) | Partly fixed: the break itself still counts | `hub/test_nodes_being_checked.py::test_a_node_in_doubt_keeps_its_whole_vote_and_is_not_blamed_for_its_check`, `known_issues/test_cut_plug_ins.py` | Liars gain a hundredth of the time. With no useful bound, sets were full for 20 s, from 13 |
| Tester | [With no spare places, a check used the budget](bugs/flapping-drift.md) | Partly fixed: not at a hub that joins an epoch in use | `hub/test_first_checks.py`, `known_issues/test_first_checks_at_new_hubs.py` | A liar can delay a new epoch by 6.4 s |
| Tester † | [Restarts that a hub missed used the budget](bugs/flapping-drift.md) | Fixed | `hub/test_nodes_being_checked.py::test_p1_restarts_that_a_hub_missed_use_no_budget` | That hub's sets can be full during the check |
| Lead † | [Noise at ties looked like drift](bugs/drift-tolerance.md) | Fixed | `hub/test_drift.py::test_ties_that_noise_broke_at_calibration_are_no_lean_and_the_reverse_is_one` | Not measured |
| Outside check † | [A node was missing for a false reason](bugs/false-verdict-of-identifiers.md) | Fixed | `hub/test_drift.py::test_a_node_that_answered_few_cases_is_checked_on_those` | Not measured |
| Tester † | [With every case flagged, drifted nodes passed](bugs/identifiers-in-pasted-headers.md) | Fixed | `hub/test_drift.py::test_p1_a_node_is_not_counted_unchecked_when_no_case_may_be_replayed` | Not measured |
| Tester † | [Restarts branded honest nodes as stallers](bugs/absence-follows-the-question.md) | Fixed | `hub/muting/test_outages.py::test_z4_hospitals_that_restart_together_are_no_stallers` | Such liars become stallers after 15 reviews, not 3 |
| Tester † | [A quiet hub missed that nodes had come back](bugs/absence-follows-the-question.md) | Fixed | `hub/test_shedding.py::test_p1_a_quiet_hub_knows_who_came_back_between_two_questions` | Not measured |
| Tester † | [Liars could pass `size_bound`](bugs/absence-follows-the-question.md) | Fixed | `hub/test_cut_off.py::test_p7_liars_that_go_with_stalled_nodes_stay_within_the_size_bound` | Not measured |
| Tester † | [A drift catch was never cleared](bugs/absence-follows-the-question.md) | Fixed | `hub/test_drift.py` | Not measured |
| Tester | [Liars can choose among the hubs' sets](bugs/forced-retries.md) | Tried and failed | `known_issues/test_forced_retries.py` | One remedy refused a third of the questions in an outage. The other needs a new protocol |
| Outside check | [Honest nodes were muted with liars](bugs/honest-nodes-muted-with-liars.md) | Partly fixed: the last check saw it again, beside mixed liars | `hub/muting/test_policy.py::test_an_honest_node_that_stands_out_a_little_is_not_muted_with_the_liars` | Sets from 11.3 to 10.6, in simulation |
| Outside check | [A restored hub refused after 10 s](independent-check.md) | Seen once, and not reproduced in 74 restores | None |  |
| Outside check | [A built-in node was muted after two pauses](bugs/honest-nodes-muted-with-liars.md) | Not reached; not reproduced. Pauses from before muting was on do not count | None |  |
| Tester | [A stalled `mute` lands after a later lift](bugs/stale-operator-orders.md) | Not reached | `known_issues/test_stale_operators.py::test_a_mute_that_stalls_after_its_check_does_not_land_after_a_later_lift` |  |
| Tester | [`member revoke --again` from an old folder revokes the new key](bugs/stale-operator-orders.md) | Not reached | `known_issues/test_stale_operators.py::test_revoking_again_from_an_old_copy_of_the_folder_spares_the_new_key` |  |
| Fixer | [`mute --lift` took a node that had scored nothing](bugs/lift-of-a-node-that-scored-nothing.md) | Fixed | `hub/muting/test_driver.py::test_nor_one_that_was_linked_but_scored_no_case` | Not measured |
| Fixer † | [The fixed blend tripled some sets](bugs/fixed-blend-filled-sets.md) | Fixed | `search/test_blend.py` | Sets from 48% smaller to 27% larger than the release's |
| Tester | [`--add` deleted other patients' short cases](bugs/add-dropped-short-cases.md) | Fixed | `files/test_copies.py::test_a_short_complaint_that_each_file_has_once_is_two_patients_unless_the_files_are_one` | Not measured |
| Tester | [A second `--extra` replaced the first](bugs/extra-cases-replaced.md) | Fixed | `hub/test_editions.py::test_extra_cases_join_the_stored_ones_and_none_goes_without_a_word` | Not measured |
| Tester | [A slow file lost raced extra cases](bugs/extra-cases-replaced.md) | Fixed | `hub/test_extra_cases.py::test_extra_cases_that_came_meanwhile_outlast_the_replacement_of_the_others` | Not measured |
| Tester † | [Removed extra cases stopped costing a rank](bugs/extra-cases-replaced.md) | Fixed | `hub/test_extra_cases.py::test_removed_extra_cases_cost_a_rank_each_while_the_others_stay` | Not measured |
| Tester | [An export lost patients when conditions merged](bugs/export-merge-dropped-patients.md) | Fixed | `hub/test_stored_cases.py::test_an_export_keeps_every_patient_when_conditions_are_merged` | Not measured |
| Tester | [A file dropped a raced `--confirmed`](bugs/confirmed-sample.md) | Fixed | `hub/test_later_editions.py::test_a_file_replaces_no_confirmed_period_that_was_given_while_it_ran` | Not measured |
| Tester | [A day's first minutes made up its sample](bugs/confirmed-sample.md) | Fixed | `hub/test_live_watch.py::test_a_busy_days_first_hour_has_little_more_than_its_share_of_a_calibration` | After a rise in traffic, some confirmations give no case |
| Tester | [Each night took more of a file's short cases](bugs/confirmed-sample.md) | Fixed | `hub/test_editions.py::test_calibrating_again_on_short_confirmed_cases_changes_nothing` | Not measured |
| Tester | [Row numbers as ids relabelled cases](bugs/reused-ids-relabelled-cases.md) | Fixed | `hub/test_editions.py::test_ids_that_are_row_numbers_relabel_no_case` | None |
| Tester | [A file did not follow an earlier map](bugs/editions-forgotten-after-one-command.md) | Fixed | `hub/test_later_editions.py::test_a_file_follows_a_map_given_before_it_or_with_it` | Not measured |
| Tester | [Splits and wider editions were forgotten](bugs/editions-forgotten-after-one-command.md) | Fixed | `hub/test_later_editions.py::test_confirmed_cases_from_before_a_split_are_refused_ever_after`, `hub/test_later_editions.py::test_the_operators_word_never_excuses_draws_from_before_a_wider_edition` | Some confirmed cases are refused |
| Tester | [A merged condition came back with wrong labels](bugs/editions-forgotten-after-one-command.md) | Fixed | `hub/test_later_editions.py::test_a_merged_condition_that_comes_back_is_a_split` | Not measured |
| Tester | [Cases of a parent code left for free](bugs/editions-forgotten-after-one-command.md) | Fixed | `hub/test_later_editions.py::test_cases_with_a_parent_of_the_catalogues_codes_cost_a_rank_each` | A rank each |
| Tester | [An edition replaced a code with its children](bugs/finds-in-the-calibration-fixes.md) | Fixed | `hub/test_editions.py::test_an_edition_that_splits_a_condition_or_widens_a_stratum_needs_new_cases` | Not measured |
| Tester † | [Shifted row numbers spoilt exports, and refused new rows](bugs/finds-in-the-calibration-fixes.md) | Fixed | `hub/test_later_editions.py::test_row_numbers_that_shift_relabel_no_exported_case_and_refuse_no_new_row` | Not measured |
| Tester † | [A hub of 0.3.0 lost stored cases during an upgrade](bugs/finds-in-the-calibration-fixes.md) | Fixed | `epoch/test_replication.py::test_no_calibration_starts_until_an_older_replica_is_upgraded` | No calibration until every replica is upgraded |
| Tester | [Reused ids gave cases other conditions](bugs/answers-of-earlier-editions.md) | Fixed | `hub/test_later_editions.py::test_no_file_is_read_by_ids_that_have_gone_to_other_conditions`, `hub/test_later_editions.py::test_an_id_that_two_conditions_have_had_is_refused_when_it_has_left_the_catalogue`, `hub/test_later_editions.py::test_a_new_row_takes_no_case_of_the_retired_one_whose_number_it_has` | A file with such ids is refused |
| Tester | [`evaluate` and spot checks ignored maps, or used a stale catalogue](bugs/answers-of-earlier-editions.md) | Fixed | `end_to_end/test_cases_at_a_stale_hub.py::test_evaluate_reads_answers_as_a_calibration_does`, `hub/test_later_editions.py::test_spot_checks_follow_a_map` | `evaluate` waits for a hub that hangs |
| Tester | [Late maps, rewordings and synonyms mislabelled or dropped cases](bugs/answers-of-earlier-editions.md) | Fixed | `hub/test_later_editions.py` | Not measured |
| Tester | [A split with no codes kept the broad answer](bugs/split-with-no-codes.md) | Fixed, by a refusal | `hub/test_splits.py` | Such editions need `--no-splits` or a file |
| Tester | [A range or an "unspecified" code hid a split](bugs/codes-that-hide-a-split.md) | Partly fixed: not a broad condition with a specific code, or a part in another chapter | `hub/test_splits.py::test_p1_stored_cases_are_refused_where_an_added_condition_may_be_a_part`, `known_issues/test_hidden_splits.py` | Most editions that add ICD conditions need `--no-splits` or a file |
| Tester | [A stale hub mislabelled added cases](bugs/stale-hub-mislabelled-cases.md) | Fixed | `end_to_end/test_cases_at_a_stale_hub.py::test_an_old_view_changes_no_label_and_no_export` | `cases` waits for a hub that hangs |
| Tester | [A confirmation was saved as another condition after an edition](bugs/confirming-across-editions.md) | Fixed | `hub/test_confirmed_names.py::test_renumbered_rows_change_no_diagnosis` | Not measured |
| Tester | [Confirming ignored the map](bugs/confirming-ignored-the-map.md) | Fixed | `hub/test_confirmed_names.py::test_hits_and_misses_follow_a_map_under_the_names_of_either_edition` | Not measured |
| Tester | [A split made earlier hits look like misses](bugs/confirming-ignored-the-map.md) | Fixed, for live coverage | `hub/test_live_watch.py::test_an_edition_that_adds_conditions_starts_the_watch_afresh` | The evidence so far is dropped |
| Tester | [A merge made earlier misses look like hits](bugs/merged-siblings-counted-as-covered.md) | Fixed, for a name that the merge retired, until the answer's epoch is pruned | `hub/test_confirmed_names.py::test_f7_a_set_did_not_hold_a_sibling_that_has_since_been_merged` | The answer's epoch is loaded once |
| Tester † | [After new codes, hits were saved as misses](bugs/merged-siblings-counted-as-covered.md#the-first-fix-saved-hits-as-misses) | Fixed | `hub/test_confirmed_names.py::test_f7_a_new_code_is_not_taken_for_the_category_that_it_had_been_in` | Not measured |
| Tester † | [The limit on words was raised, kept or lost](bugs/short-questions.md) | Fixed | `hub/test_fewest_words.py` | Not measured |
| Tester | [A catalogue lost unsound rows in silence](bugs/catalogue-drops-rows.md) | Fixed | `files/test_code_lists.py::test_a_row_with_an_unsound_code_is_refused_and_not_left_out` | Not measured |
| Tester | [Callers' ids did not come back](bugs/filter-ids.md) | Fixed | `hub/test_describing.py::test_a_filter_gives_back_every_id_of_the_callers_and_refuses_another_conditions` | Colliding ids are refused |
| Tester | [A denied code was confirmed](bugs/filter-ids.md) | Fixed | `search/test_codes.py::test_a_case_belongs_to_the_nearest_entry_above_its_code` | Not measured |

## Found during the round: privacy and reading

| Found by | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| Fixer | [A synonym read second diagnoses](bugs/fit-reads-one-patient.md) | Fixed | `search/test_fitting.py::test_a_synonym_makes_no_lone_second_diagnosis_a_case_however_many_have_it_first` | Not measured |
| Reading | [A made-up name compared exact counts](bugs/two-snapshots.md) | Fixed | `search/test_privacy.py::test_a_made_up_name_cannot_compare_two_words_exact_counts` | A new fingerprint |
| Tester | [A plug-in's own privacy rules were bypassed](bugs/plug-in-rules-bypassed.md) | Fixed | `node/test_catalogues.py::test_a_plug_in_is_not_bypassed_by_the_score_batch_that_it_inherits`, `node/test_plugins.py::test_respellings_of_one_id_are_one_patient` | Such a plug-in is asked one question at a time |
| Tester | [Undo brought a token back after "Sign out"](bugs/undo-undoes-sign-out.md) | Fixed | `page/test_sign_on.py::test_undo_and_redo_bring_back_nothing_after_a_sign_out` | Not measured |
| Tester | [More tables and markup hid identifiers](bugs/identifiers-in-pasted-headers.md) | Fixed | `wire/test_identifiers.py::test_no_other_column_hides_a_row` | 5–19 µs a text, from 4–10 |
| Tester † | [Redacted notes and ordinary openings were refused](bugs/identifiers-in-pasted-headers.md) | Fixed | `wire/test_openings.py::test_an_ordinary_opening_is_no_name`, `wire/test_identifiers.py::test_a_spacer_column_makes_no_table_of_a_form` | Not measured |
| Fixer † | [A form with a blank name can be refused](bugs/identifiers-in-pasted-headers.md) | Tried and failed | `known_issues/test_headings.py::test_a_form_whose_name_was_left_blank_passes` | Both rules let more names pass |
| Tester | [A node that lost `data_dir` lost its exclusions](bugs/excluded-patients-return.md) | Partly fixed: not with a read-only kit and `exclusions` unset | `node/test_spare_exclusions.py`, `known_issues/test_lost_disks.py::test_patients_stay_excluded_when_the_kit_is_read_only` | A copied key with an empty `data_dir` needs an operator |
| Tester | [One person counted twice in two sources](bugs/one-person-counted-twice.md) | Fixed | `files/test_other_names.py::test_v4_a_person_is_one_patient_in_both_sources` | Plain notes take their size on disk during a run. Not timed |
| Tester | [A merge let a drawn patient back](bugs/one-person-counted-twice.md) | Fixed | `files/test_other_names.py::test_a_drawn_patient_stays_out_after_a_merge_that_drops_their_record` | Not measured |
| Tester † | [Letters that were drawn earlier were indexed again](bugs/one-person-counted-twice.md) | Fixed | `files/test_other_names.py::test_i3_a_letter_stays_out_though_its_number_was_remembered_as_an_id` | Up to two people leave the index for one id |
| Tester | [Drawn patients' letters joined a calibration under another name](bugs/one-person-counted-twice.md#drawn-letters-joined-a-calibration) | Fixed, for snapshots of this version | `node/test_stored_names.py::test_i3_a_drawn_patient_is_found_under_any_name` | Indexing 100,000 patients took 8.5–10 s of processor time, from 6.2 |
| Tester † | [A second index dropped strangers](bugs/one-person-counted-twice.md#a-second-index-dropped-strangers) | Partly fixed: a table that is drawn from or indexed alone still can | `node/test_stored_names.py::test_a_second_index_drops_no_stranger` | Then 7 to 13 strangers go for 20 drawn of 100, if numbers overlap ids |
| Tester | [An excluded number that is another record's id came back with its table](bugs/one-person-counted-twice.md#the-two-that-remained-tried) | Fixed | `files/test_other_names.py::test_i3_their_number_stays_excluded_when_the_table_comes_alone` | With no such record in the run, the other person's notes go too |
| Tester | [Excluded patients returned in an export that lacked their records](bugs/one-person-counted-twice.md#an-export-that-lacks-the-excluded-record) | Partly fixed: for a patient from an operator's list, not reached | `node/test_stored_names.py::test_i3_a_drawn_patient_stays_out_of_an_export_that_lacks_their_record`, `known_issues/test_record_numbers.py` | Not measured |
| Tester | [Letters that were indexed before their record joined a calibration](bugs/one-person-counted-twice.md#letters-that-were-indexed-before-their-record) | Fixed | `node/test_stored_names.py::test_i3_a_letter_is_found_though_the_snapshots_export_lacked_its_patient` | Not measured |
| Tester † | [A snapshot with no stored names misses drawn patients, or drops strangers](bugs/one-person-counted-twice.md#what-the-stored-names-cost-and-what-they-leave) | Not reached | `known_issues/test_snapshots_without_names.py` |  |
| Tester | [A record's own id freed an excluded number](bugs/one-person-counted-twice.md#an-export-that-lacks-the-excluded-record) | Fixed | `node/test_stored_names.py::test_i3_a_record_that_repeats_its_id_as_an_identifier_frees_no_excluded_number` | That record's notes go too in such a run |
| Tester | [A table's record numbers are read as an export's ids](bugs/one-person-counted-twice.md#the-two-that-remained-tried) | Tried and failed: the same bytes can mean either | `known_issues/test_record_numbers.py` | The rule refused 80 sound tables to stop 18 wrong ones |
| Tester | [Excluded notes came back, and live ones were dropped, in six ways](bugs/exclusions-and-amendments.md) | Fixed | `files/test_changes.py` | Some lists of bare ids are refused |
| Tester | [A past diagnosis became a case's answer](bugs/drawn-cases.md) | Fixed | `node/test_faithful_cases.py::test_what_another_heading_names_is_not_the_answer` | Not measured |
| Tester | [`node index` refused after a draw](bugs/drawn-cases.md) | Fixed | `node/test_first_cases.py::test_notes_that_a_draw_took_are_no_sign_of_a_failed_export` | The old notes are indexed once more |
| Tester | [A note titled "Discharge Summary" gives no case](bugs/titled-notes-gave-no-cases.md) | Tried and failed | `known_issues/test_titled_notes.py` | The fix covered 0 of 300, and was undone |
| Tester | [A pain score ended a case](bugs/titled-notes-gave-no-cases.md) | Fixed | `node/test_first_cases.py::test_a_pain_score_is_a_finding` | Not measured |
| Tester | [A comorbidity became the main diagnosis](bugs/comorbidity-as-main-diagnosis.md) | Fixed | `files/test_exports.py::test_a_comorbidity_never_goes_before_the_visits_other_conditions` | Not measured |
| Tester † | [New rules for forms, styles and names changed what notes said](bugs/fixes-that-misread.md) | Fixed | `files/test_markup.py::test_no_layout_hides_or_denies_what_a_note_affirms`, `node/test_faithful_cases.py::test_taking_out_a_name_changes_no_finding` | Not measured |
| Tester | [Checklists and forms in questions were misread](bugs/fixes-that-misread.md) | Fixed | `files/test_checklists.py` | 2 µs a question. A new fingerprint |
| Tester | [`-gout +crystals` is read as a denial](bugs/fixes-that-misread.md) | No fix possible | `known_issues/test_reading.py::test_a_dash_before_a_finding_beside_a_plus_is_not_always_a_denial` |  |
| Tester | [Unmarked lines under `Denies` with no colon count as present](bugs/fixes-that-misread.md) | Tried and failed | `known_issues/test_denials.py` | The rule lost diagnoses that are read rightly today |
| Tester | [The CDS Hooks example asked about absent findings](bugs/cds-hooks-misreads.md) | Fixed | `examples/test_integrations.py::test_a_later_denial_ends_a_finding_under_any_name_and_in_an_open_period` | Not measured |

## Found during the round: staying up

| Found by | Bug | Verdict | Test | Cost |
|---|---|---|---|---|
| Tester † | [A lone costly token got only half a hub](bugs/costly-callers.md) | Fixed | `hub/test_turns.py::test_a_costly_caller_that_is_alone_gets_most_of_the_hub` | Not measured |
| Outside check † | [An ordinary token got `rate_limited`](bugs/ordinary-questions-rate-limited.md) | Fixed | `hub/test_turns.py::test_only_an_ordinary_question_that_gets_no_turn_is_put_down_to_load` | Not measured |
| Tester † | [Relief spent the whole budget](bugs/slower-nodes-fall-behind.md) | Fixed | `hub/test_shedding.py::test_relief_leaves_room_for_nodes_that_stall` | Not measured |
| Tester † | [Relief filled sets, and got a half-idle plug-in muted](bugs/relief-filled-sets.md) | Fixed | `hub/muting/test_slower_plug_in.py::test_a_short_queue_is_skipped_only_if_that_cannot_fill_the_set` | With no useful bound, a flood can make that node a staller again |
| CI † | [Waiting calls made a plug-in's next call dearer](bugs/flaky-overrun-test.md#it-failed-in-ci) | Partly fixed: 1.2 ms a call, from 1.5, and 0.9 in `932df4e` | `node/test_computing_scorers.py::test_a_call_is_not_made_dearer_by_many_that_wait` | A call that waits and then computes is noticed later |
| CI | [A starved hub kept the connections that it had let in](bugs/starved-hub-kept-its-connections.md) | Partly fixed: not under a thirtieth of a core, nor after a burst | `hub/test_door.py::test_the_connections_of_an_address_that_swamps_the_hub_end_with_their_replies`, `faults/test_starved_hub.py` | Callers at the flood's address lose their connections. At a fortieth of a core, more replies are late |
| Tester † | [A short hold looked like a queue](bugs/plug-in-threads-collapse.md) | Fixed | `node/test_computing_scorers.py::test_a_short_hold_after_quick_calls_is_not_taken_for_a_queue` | Not measured |
| Fixer | [A call that got no thread was dropped](bugs/plug-in-threads-collapse.md) | Fixed | `node/test_computing_scorers.py::test_no_question_is_lost_when_the_system_has_no_more_threads` | Not measured |
| Fixer | [Half-finished handshakes could be ended all at once](bugs/liars-stop-a-hub.md) | Not reached; not reproduced | None | Up to 2 s of a hub's time, by estimate |
| Outside check | [One stall slowed the rest of a calibration](bugs/a-stall-slowed-a-calibration.md) | Fixed | `hub/test_pace.py::test_a_stall_among_late_replies_does_not_slow_the_rest` | At worst, replies in time fell from 99.2% to 98.1% |
| Tester | [A new scorer was muted on busy cores](bugs/slow-nodes-at-calibration.md) | Fixed | `hub/test_latecomers.py::test_a_new_scorer_that_misses_most_of_the_calibration_is_taken_back` | Not measured |
| Tester † | [A slow node was never taken back](bugs/finds-in-the-calibration-fixes.md) | Fixed | `hub/test_latecomers.py::test_a_node_is_taken_back_while_one_that_an_operator_muted_is_off` | Not measured |
| Tester † | [The hub's own calibration got questions refused](bugs/take-back-starved-questions.md) | Fixed | `hub/test_cold_calibration.py::test_the_hubs_own_calibration_pauses_while_live_questions_are_shed` | Taking a node back took over 90 s, from 39 |
| A test | [A switching hub refused to prune](bugs/pruning-left-calibrations.md) | Fixed | `epoch/test_pruning.py::test_a_pruning_waits_for_a_hub_that_is_switching_epochs` | It waits up to 5 s |
| Tester † | [A removed old hub held up calibrations](bugs/hubs-of-other-releases.md) | Fixed | `hub/test_peers.py::test_an_old_answering_hub_holds_up_no_calibration_once_it_is_removed` | None |
| Tester | [`status` named no version for a hub that was turned away](bugs/hubs-of-other-releases.md) | Fixed | `hub/test_peers.py::test_a_hub_of_a_release_that_cannot_link_is_named_with_its_version` | None |
| Tester | [A hub showed "voting" before it answered](bugs/voting-before-answering.md) | Fixed | `cli/test_status.py::test_a_hub_that_votes_but_would_refuse_questions_is_shown_so` | Not measured |
| Tester † | [A barred node looked well](bugs/barred-node-looked-well.md) | Fixed | `node/test_excluded_patients.py::test_a_node_calibrates_again_as_soon_as_node_index_has_returned` | Not measured |
| Tester † | [The page hid the limit on words](bugs/page-wiped-a-failed-save.md) | Fixed | `page/test_confirming.py::test_the_page_gives_the_word_limit_and_the_hubs_reason_for_a_refusal` | Not measured |
| Lead | [Shared loops and `close()` broke the client's calls](bugs/client-hosts.md) | Fixed | `client/test_hosts.py::test_loops_in_several_threads_may_share_a_client`, `client/test_hosts.py::test_closing_a_client_gives_calls_in_flight_an_error_of_its_own` | Not measured |
| Tester † | [A second loop stranded the first one's calls](bugs/client-calls-that-hung-or-failed.md) | Fixed | `client/test_hosts.py::test_y2_a_second_loop_leaves_the_calls_of_a_stopped_one_their_way_to_the_hubs` | Not measured |
| Tester | [Confirmations failed behind the balancer](bugs/client-calls-that-hung-or-failed.md) | Fixed; the last part was not tried again under faults | `client/test_ballots.py::test_a_confirmation_outlasts_an_unready_hub_and_a_broken_connection_under_one_ballot`, `client/test_ballots.py::test_a_confirmation_outlasts_hubs_that_lack_the_answers_record` | They wait up to 10 s, and a refusal can take longer |
| Outside check | [`status()` went back an epoch](bugs/client-calls-that-hung-or-failed.md) | Fixed | `client/test_failover.py::test_y1_a_status_is_of_no_older_epoch_than_an_answer` | 250 ms for each stale hub |
| Fixer | [Two statuses could go back an epoch](bugs/status-went-back-an-epoch.md) | Fixed | `client/test_failover.py::test_y1_a_status_is_of_no_older_epoch_than_an_earlier_status` | Not measured |
| Tester | [`status()` gave no epoch from a hub that had just started](bugs/status-with-no-epoch.md) | Fixed | `client/test_failover.py::test_y1_a_status_passes_over_a_hub_that_has_no_epoch_yet` | With only such a hub, it fails after 10 s |
| Tester | [A progress callback hung the client](bugs/progress-callback-hangs.md) | Fixed | `client/test_blocking.py::test_a_progress_callback_may_call_its_client` | Not measured |
| CI | [The checker took a retry for a muting](bugs/checker-took-a-retry-for-a-muting.md) | Fixed, in the test that raced | `faults/test_checker.py::test_p3_a_running_calibration_does_not_excuse_scores_that_came_back` | None |
| Tester | [Killing a hub's child in mid-calibration gives 500](bugs/builder-killed-between-calls.md) | Not a bug: as documented | None |  |
| Outside check | [Recovery after a restore took 21 s](bugs/slow-recovery-after-a-restore.md) | Not a bug: no needless wait was found | None |  |

## Changes to stored formats since `932df4e`

No existing format has a new number. [formats.md](../docs/formats.md) describes them, and the samples are in `tests/samples/`.

| Where | Change | Sample |
|---|---|---|
| A calibration | The optional field `unasked`: lacking and removed cases, maps, former names, the times of editions, the limit on words, and heeded removals. A hub of 0.3.0 loses it when it calibrates. | `calibration-2-*`, six of them |
| An epoch's record | Format 4 also when it pays for removed cases, with an empty period | None |
| Standing orders | New kinds of key: `ballot`, `muting`, `leaving`, `receipt`, `revoked-member`, `revoked-token`, `revoked-before` and `removed-case`. The era says whether a loss is accepted. Versions are ballots, no lower than the Unix time in microseconds. | None |
| Confirmations | Ballots, draws of refused questions, and a draw's limit on words. The file's `application_id` is 1 once it is scrubbed, so each hub rewrites it at its first start. | None |
| Pending summaries, `*.pending` | New | `summaries-1.pending` |
| A hub's `suspects.json` | New | `suspects-1.json`, `suspects-1-cleared.json` |
| A hub's `restored/` | New | `restored-1` |
| A hub's note `behind` | A backup writes in it, and the hub corrects it | None |
| A backup | Large maps go on in files named `more-...`, which 0.3.0 refuses | `backup-2-split.zip` |
| A node's snapshot | Diagnoses carry their condition's number, and the snapshot has a digest of its exclusions | `snapshot-3-spellings` |
| A snapshot's `other-names.json` | New, and no part of the fingerprint | `other-names-1.json` |
| Fingerprints and fitted models | New for the built-in scorer, and for plug-ins that use `READING_RULES` | `snapshot-3.json` |
| Exclusions | A second copy, a spare beside the key, and a list beside drawn cases. `patients` may hold digests of identifiers and of learnt ids, and record numbers as `Borrowed/NUMBER`, which earlier versions report as matching nothing. | `exclusions-1`, with neither, and `exclusions-1-borrowed` |
| A node's `NAME.indexed` | New | `kit-mark-1` |
| A node's `removed-cases` | New | `removed-cases-1` |
| A node's `node.lock` | New, and only a lock | None |
| The authority's `last-signed` | New. A statement of addresses names only hubs that moved or only answer, and its number counts microseconds. | None |
| A profile's `.removed-cases.json` | New | None |
| Files of cases | `fewest_words`, repeated in `group`. An export's `occurrence` counts within a wording alone. | None |

## Changes to the protocol since `932df4e`

The protocol's number is still 1, and every new field is optional.

| Between | Change |
|---|---|
| Node and hub | `Standing` gains `process` and `is_preparing`, and each snapshot `is_barred`. `Announcement` and `OrdersPin` gain `removals`. |
| Node and hub | A mark of the orders names its receipts, and grows from 40 bytes to at most 96. A hub greets a node with no mark first. |
| Node and hub | A probe goes before a question while few nodes are confirmed. A plug-in owes 64 replays after its start. Allowances belong to a name, and lapse. |
| Node and hub | New members pin the orders before they serve. An order's acknowledgement needs 2A + 1 confirmed echoes. A lone replica may read the previous members. |
| Hubs | A write first reserves a ballot on a majority. Gossip gains `prunes_unnamed`. Replicas take no orders from answering-only hubs. |
| Hubs | The higher name also dials, after 3 s. Doubts are told on each new link, and a removed hub's draws are taken. An answer waits for a copy of its summary. |
| Hubs | No upgraded hub calibrates while a replica last linked as 0.3.0. |
| Caller and hub | New: `POST /v1/order-ballots`, `POST /v1/confirmation-ballots` and `GET /v1/edition`. Writes take `?ballot=`, and revocations `member` and `before_s`. |
| Caller and hub | Requests gain `no_splits`, a case's `fewest_words`, and `replaces` in `PUT /v1/addresses`. Replies gain `bands`, `fewest_words`, `is_removed`, `holds_excluded`, `revocations`, `stored_epoch`, `addresses_number` and `stale_diagnoses`. |
| Caller and hub | A starved hub turns new connections away with `overloaded`, and closes a flooding address's open ones after their replies. |
| Caller and hub | The client and the page send a confirmation again if its refusal starts "this hub may lack the answer's record". |

The [changelog](../CHANGELOG.md#040) has the new refusals and exit statuses.
