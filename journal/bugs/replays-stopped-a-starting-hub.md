# Replays stopped a starting hub, and kept a restarted plug-in out for long

**Found by** the national check, as ten unexplained seconds in which links closed. The second part came with [charging for time](../charging-for-time.md), before any release had that.

**Cause.** Naming a member's row walked every case, for all members in one turn of the loop. Each replay also read its question again, at the member's expense.

**Fix.** [Coming back](../coming-back.md) has each change, with its figures.

**Tests.** `test_a_row_keeps_its_stored_name_and_naming_all_reads_each_trimmed_case_once`, `test_each_case_is_read_once_for_all_restarted_plug_ins_and_none_pays_for_that`,
`test_questions_that_too_few_nodes_could_answer_hold_back_no_errand` and `test_delays_narrow_a_sweep_only_near_its_deadline_or_beside_answers`.

**Cost.** A hub holds each calibration's levels a second time, which is 6 MB at 250 hospitals and 25,000 cases, and the findings of its replayed cases.
