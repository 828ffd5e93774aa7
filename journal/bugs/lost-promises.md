# The manual's rewrite lost promises, and its pages disagreed

**Found by** a reader who compared the manuals of 0.4.0 and 0.5.0. A tester of the operator's tools then tried the lost
promises on real processes.

**How it showed.** Nineteen promises were weaker (WK), and 24 promises (DR) and four warnings (DW) were gone, with no word
in the changelog. In 17 places the manual, the help and the example files disagreed (DD).

**Cause.** The manual was cut to a limit on its length, and nothing compared its promises before and after.

**Fix.** A promise is back only as far as a test shows it. The new tests are in `end_to_end/test_everyday_promises.py` and
`hub/test_retries.py`, with one each for DR1 and DR24. They describe what the product already did, so none was seen to fail
for want of a fix. One first expected exact counts where the model rounds them. Nothing changed at run time but some
wording, so there is no cost. All four warnings still apply, by a reading of the code, and are back.

## The promises

| Id | Subject | Fate | Tests |
|---|---|---|---|
| WK1 | How replies are rounded | Given up: levels replaced steps, for smaller sets. They are coarser than any step, but a node names up to 256 conditions, not 50. | `node/test_versions.py::test_levels_are_coarser_than_any_support_step` |
| WK2 | Two snapshots give 35.5% | Does not hold: a stronger attack gets 38%. A known issue. | `known_issues/test_two_snapshots.py::test_two_snapshots_do_not_show_the_diagnosis_of_the_one_patient_between_them` |
| WK3 | One risk of 1 in 1,000 | Does not hold, and 0.4.0 had no proof of it: changed scores can be unlucky anew. The manual says what takes the risk again. | `hub/test_rows.py::test_all_the_changes_after_one_calibration_share_one_risk` |
| WK4 | Replays allow only rounding | Given up for noisy scorers, so that model servers can be used. It holds for the others. | `hub/test_drift.py::test_rounding_explains_the_next_level_and_no_other`, `hub/test_noise.py::test_p1_a_noisy_node_counts_until_it_changes` |
| WK5 | A removed hub answers nothing more | Back. Replicas know only of names removed from 0.6.0 on. | `end_to_end/test_adding_hubs.py::test_one_command_adds_a_hub_and_one_makes_its_certificate_useless`, `provision/test_changing_hubs.py::test_an_older_copy_of_the_folder_does_not_bring_back_a_removed_hub` |
| WK6 | A lone replica answers | Not back in full. One that restarts answers, but nodes' restarts can stop it, which is a known issue. No test counts to the 24th. | `faults/test_orders.py::test_a_lone_restarted_hub_answers_but_no_order_succeeds_on_its_one_disk` |
| WK7 | What gets nobody muted | Back, for one hostile caller among several | `hub/muting/test_abuse.py::test_one_reworded_question_or_a_burst_about_one_condition_mutes_nobody`, `hub/muting/test_policy.py::test_honest_traffic_with_hot_and_hard_questions_mutes_nobody`, `hub/muting/test_abuse.py::test_one_caller_among_several_mutes_nobody_however_much_it_asks`, `hub/muting/test_policy.py::test_random_stragglers_and_a_slow_network_mute_nobody`, `hub/muting/test_abuse.py::test_a_hub_under_load_mutes_nobody_although_the_same_nodes_miss_the_deadline`, `hub/muting/test_abuse.py::test_one_poison_question_mutes_nobody_however_it_is_worded` |
| WK8 | Identifiers reach no node or log | Back | `hub/test_answering.py::test_no_node_sees_an_identifier_in_a_question_or_its_list`, `wire/test_identifiers.py::test_no_layout_hides_an_identifier`, `end_to_end/test_everyday_promises.py::test_no_log_holds_a_token_a_note_or_an_identifier_that_was_refused` |
| WK9 | Who may correct and erase | Back | `end_to_end/test_confirming.py::test_only_the_asker_or_an_admin_confirms_and_only_the_question_that_was_asked` |
| WK10 | An erasure lasts | Back, unless most disks are lost | `end_to_end/test_confirming.py::test_a_confirmation_outlives_its_hubs_and_an_erased_one_never_returns`, `end_to_end/test_everyday_promises.py::test_an_erasure_that_misses_a_hub_fails_and_names_it`, `end_to_end/test_changed_surroundings.py::test_a_later_backup_undoes_no_erasure_that_found_nothing` |
| WK11 | A backup fails safely | Back | `epoch/test_store.py::test_a_backup_is_refused_if_its_orders_or_summaries_are_harmed`, `epoch/test_store.py::test_a_backup_names_damaged_history_and_refuses_a_damaged_active_epoch`, `epoch/test_whole_backups.py::test_a_backup_is_refused_if_the_folder_of_confirmations_is_gone`, `epoch/test_whole_backups.py::test_a_backup_overwrites_only_a_backup` |
| WK12 | A voting replica has the summaries | Back, for a replaced replica | `hub/test_audit_summaries.py::test_every_hub_is_wiped_in_turn_as_soon_as_the_last_has_recovered`, `epoch/test_operations.py::test_p3_each_replica_in_turn_is_replaced_by_an_empty_one`, `epoch/test_orders.py::test_a_saved_order_outlives_the_loss_of_every_disk_in_turn` |
| WK13 | `prune` reaches absent replicas | Back | `epoch/test_pruning.py::test_no_replica_or_backup_brings_a_pruned_calibration_back`, `epoch/test_pruning.py::test_a_lost_epochs_calibration_is_pruned_from_an_answering_hub` |
| WK14 | What `node cases` takes out | Back, with [other forms of a birth date](birth-date-in-another-form.md). | `node/test_first_cases.py::test_what_a_fhir_export_says_of_who_a_patient_is_stays_out_of_their_case`, `node/test_first_cases.py::test_the_command_draws_new_patients_each_time_and_the_next_index_lacks_them`, `node/test_faithful_cases.py::test_a_case_is_not_cut_between_a_finding_and_its_denial` |
| WK15 | Exclusions' reach | Back | `files/test_exclusions.py::test_a_second_spelling_stops_the_run_though_the_first_matched`, `files/test_changes.py::test_every_version_of_an_excluded_note_stays_out_for_good`, `files/test_other_names.py::test_a_drawn_patient_stays_out_after_a_merge_that_drops_their_record`, `node/test_excluded_patients.py::test_a_snapshot_with_drawn_patients_serves_only_its_epoch` |
| WK16 | The client's retries | Back. It now always asks another hub. The 10 s is read from the code. | `client/test_failover.py::test_after_any_number_of_refusals_the_one_hub_that_can_answer_is_found`, `client/test_failover.py::test_a_question_waits_out_a_change_of_epoch` |
| WK17 | A flood stops no modest caller | Back. The limit on a starved host stays. | `hub/test_queue.py::test_a_flood_costs_a_modest_caller_nothing_but_a_step_or_two`, `hub/test_answering.py::test_a_token_that_fills_the_nodes_with_costly_questions_keeps_out_no_other`, `hub/test_http_connection.py::test_anonymous_work_goes_by_address_and_lets_the_loop_turn` |
| WK18 | The same scores on every machine | Back. The tests pin the bits, and have run only on x86-64. | `search/test_fitting.py::test_every_machine_fits_these_bits`, `search/test_lists.py::test_every_machine_weighs_a_list_to_these_bits_whatever_was_asked_before`, `search/test_batch_workers.py::test_i1_any_number_of_cores_gives_the_same_snapshot` |
| WK19 | `Idempotency-Key` | Back | `hub/test_http_api.py::test_an_action_runs_once_for_one_key_and_only_while_its_token_is_valid`, `hub/test_retries.py::test_a_repeated_key_gets_the_first_reply_while_it_is_among_the_last_thousand` |
| DR1 | A fitted model's privacy | Back as today's rules. A quarter are left out, not 15%. The rule of 20 patients went with the weights that were fitted for one name. | `search/test_fitting.py::test_the_words_of_a_catalogues_names_never_meet_a_note`, `search/test_fitting.py::test_neither_a_rare_word_nor_a_coincidence_gets_a_weight`, `search/test_fitting.py::test_the_counts_of_a_small_group_are_coarse`, `search/test_fitting.py::test_a_group_leaves_about_a_quarter_of_its_patients_out_of_its_counts`, `search/test_fitting.py::test_a_synonym_does_not_touch_the_few_patients_who_have_it_with_the_code`, `search/test_synonyms.py::test_a_word_that_under_ten_patients_have_gets_no_meaning_from_them`, `search/test_slips.py::test_v4_a_word_under_the_floor_has_no_forms` |
| DR2 | What logs hold | Back | `end_to_end/test_everyday_promises.py::test_no_log_holds_a_token_a_note_or_an_identifier_that_was_refused`, `search/test_codes.py::test_a_hospital_is_told_which_codes_do_not_match`, `hub/test_sqlite_errors.py::test_damage_is_reported_without_the_text_that_it_struck` |
| DR3 | A caller's list reaches no node | Back | `end_to_end/test_everyday_promises.py::test_with_a_catalogue_no_node_gets_the_callers_list`, `end_to_end/test_open_epochs.py::test_a_name_outside_the_catalogue_is_refused_with_the_nearest` |
| DR4 | What a muting never does | Back, for the hubs' own | `hub/muting/test_large_hospitals.py::test_p7_no_muting_raises_the_bound`, `hub/muting/test_abuse.py::test_no_muting_takes_the_smallest_cutoff_to_zero`, `hub/muting/test_policy.py::test_an_operators_muting_is_neither_replaced_nor_released` |
| DR5 | Two calibrations at once | Back, except that one which would undo a later command is now refused | `faults/test_recalibration.py::test_a_slow_calibration_keeps_what_another_hub_acknowledged`, `epoch/test_operations.py::test_a_calibration_under_way_does_not_undo_an_operators_mute_or_unmute`, `end_to_end/test_everyday_promises.py::test_a_hub_runs_one_calibration_at_a_time` |
| DR6 | A backup's mode, and bad backups | Back | `end_to_end/test_everyday_promises.py::test_only_its_owner_can_read_a_backup`, `epoch/test_store.py::test_a_cut_or_flipped_backup_is_refused_or_restored_whole`, `epoch/test_store.py::test_another_consortiums_disk_or_backup_is_refused` |
| DR7 | Orders after a restore | Back, for orders and erasures | `epoch/test_orders.py::test_a_backup_of_lost_orders_undoes_none_that_was_given_after_the_loss`, `epoch/test_lost_orders.py::test_a_later_backup_undoes_no_removal_that_found_nothing`, `epoch/test_orders.py::test_no_new_order_or_restart_hides_a_loss`, `epoch/test_lost_orders.py::test_a_loss_is_told_of_when_the_only_node_that_knows_returns` |
| DR8 | Damaged files are found | Back | `epoch/test_recovery.py::test_p3_damaged_files_are_repaired_from_the_other_replicas`, `epoch/test_recovery.py::test_damage_under_a_running_replica_is_found_by_a_read_or_by_the_scrub`, `node/test_wanted_snapshots.py::test_a_run_whose_snapshot_never_opens_changes_nothing` |
| DR9 | Full disks | Back | `hub/test_audit_journal.py::test_a_hub_whose_disk_takes_nothing_answers_once_another_has_the_summary`, `hub/test_audit_files.py::test_the_record_leaves_room_for_an_epoch_and_a_stop_saves_what_waits`, `hub/test_audit_catching_up.py::test_a_majority_of_fast_clocks_deletes_nothing` |
| DR10 | 401 and 404 only when sure | Back | `epoch/test_orders.py::test_unknown_tokens_share_a_round_and_only_a_majority_calls_them_false`, `faults/test_confirmations.py::test_a_cut_off_hub_is_no_reason_for_a_404_or_a_stale_diagnosis` |
| DR11 | Any replica takes a confirmation | Back | `end_to_end/test_confirming.py::test_a_confirmation_outlives_its_hubs_and_an_erased_one_never_returns` |
| DR12 | The sample and false alarms | Back, but for spot checks, which no test covers. The 0.5% is the alarm's proved bound, and the test is coarser. | `end_to_end/test_everyday_promises.py::test_a_traced_answer_is_never_sampled`, `hub/test_live_watch.py::test_no_way_of_confirming_misleads_the_interval_or_raises_a_false_alarm` |
| DR13 | Used and lacking cases | Back | `measure/test_evaluation.py::test_the_calibrations_own_questions_are_warned_of_and_prove_nothing`, `hub/test_stored_cases.py::test_a_file_may_lack_some_answers_but_not_most` |
| DR14 | Sign-on | Back | `hub/test_sign_on.py::test_only_a_sound_token_of_the_issuer_counts_and_never_as_an_admin`, `hub/test_sign_on.py::test_keys_come_only_from_where_the_order_says`, `hub/test_sign_on.py::test_a_token_is_verified_once_but_ends_with_its_time_its_key_or_an_order`, `end_to_end/test_everyday_promises.py::test_a_bar_outlasts_its_issuers_removal` |
| DR15 | What the page shows | Back | `page/test_open_epoch.py::test_p4_an_older_epoch_from_another_hub_is_never_shown`, `page/test_open_epoch.py::test_a_set_never_stands_beside_another_question`, `page/test_open_epoch.py::test_a_recipe_for_bread_gets_a_notice_beside_the_hubs_whole_set`, `page/test_open_epoch.py::test_the_promise_always_comes_with_its_conditions_and_the_hubs_doubts` |
| DR16 | The page's isolation | Back | `end_to_end/test_everyday_promises.py::test_the_page_may_load_nothing_from_elsewhere`, `page/test_open_epoch.py::test_only_a_hubs_origin_may_call_and_only_what_the_page_needs`, `page/test_sign_on.py::test_a_clinician_signs_on_and_asks_under_their_own_name` |
| DR17 | Where an action goes | Back | `client/test_failover.py::test_a_calibration_goes_to_a_running_hub_that_votes`, `client/test_failover.py::test_a_calibration_whose_hub_pauses_fails_and_is_not_sent_again`, `client/test_failover.py::test_a_quarantine_reports_on_every_hub` |
| DR18 | Nodes are metered | Back, with the fix for tiny records | `wire/test_channel.py::test_a_node_may_send_what_it_was_asked_for_and_not_much_more`, `faults/test_anything_sent.py::test_a_frame_in_records_of_one_byte_ends_the_link`, `wire/test_frames.py::test_an_oversized_frame_is_refused_on_its_header` |
| DR19 | Both versions are named | Back | `end_to_end/test_operations.py::test_an_incompatible_peer_is_turned_away_with_both_versions_named` |
| DR20 | A refused move changes nothing | Back | `provision/test_changing_hubs.py::test_the_commands_write_nothing_unless_a_hub_takes_the_change` |
| DR21 | HTTP's headers | Back | `hub/test_retries.py::test_a_refusal_that_will_pass_says_when_to_ask_again`, `hub/test_http_api.py::test_a_refused_token_gets_the_challenge_of_rfc_6750`, `hub/test_http_connection.py::test_pipelined_requests_are_answered_in_order`, `hub/test_http_connection.py::test_requests_parse_the_same_however_their_bytes_arrive` |
| DR22 | What `doctor` checks | Back | `provision/test_doctor.py::test_missing_damaged_and_exposed_files`, `provision/test_doctor.py::test_a_port_that_is_taken`, `provision/test_doctor.py::test_expiry_and_a_clock_that_is_behind` |
| DR23 | The library's names | Back. No test covers the absence of pickle, so that is left unsaid. | `merge/test_merger.py::test_p5_threads_change_neither_the_table_nor_the_sets`, `merge/test_merger.py::test_bad_support_is_refused_with_its_cause`, `merge/test_merger.py::test_a_changed_file_is_refused`, `end_to_end/test_everyday_promises.py::test_the_client_gives_the_default_list`, `client/test_failover.py::test_a_url_that_is_no_hub_spoils_only_its_own_status` |
| DR24 | `PrivacyFloor.typical` | Back | `node/test_plugins.py::test_a_typical_word_needs_30_percent_of_the_group_and_five_times_the_others_share` |

## The disagreements

| Id | What the code does, and every page now says |
|---|---|
| DD1 | A muted node can still be missing, and then counts toward a refusal. |
| DD2 | Hubs mute for floods and silence, and not for slowness. |
| DD3 | A spent budget means that one more missing node brings refusals. Coverage is unchanged. |
| DD4 | A starved hub goes on answering, but perhaps little. "Much of what it can" has been shown only in a simulation. |
| DD5 | A node keeps its old snapshot past a calibration only if the new one scored much worse. |
| DD6 | Hubs keep no text when they answer. They keep that of a sampled answer once it is confirmed. |
| DD7 | A node sends no note, but a drawn case has one's opening words. |
| DD8 | An erasure lasts unless most disks are lost. |
| DD9 | Auditors see each node's support too. |
| DD10 | The size bound is an estimate, so `calibrate` prints "up to about". |
| DD11 | A hub sheds no question that nodes have seen. It also says `overloaded` if busy nodes take the missing past the budget. |
| DD12 | An upgrade with one replica has a gap. |
| DD13 | `node cases` draws 200 patients, or a fifth if that is fewer. |
| DD14 | A length of list needs 199 cases, or all of them if there are fewer. |
| DD15 | The client fetches revisions by itself, and has no method for an epoch's stored files. |
| DD16 | `synth` writes made-up hospitals, and not the results' general hospitals. |
| DD17 | The reference names `--header`, and `compose.yml` a section that exists. |
