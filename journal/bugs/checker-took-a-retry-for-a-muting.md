# The checker took a calibration that was saved twice for a muting

**Found by** the second session's last CI run, in which `test_p3_racing_hubs_end_in_one_agreed_epoch[3]` failed once. It passed 8 of 8 afterwards.

**Cause.** The failure printed no detail, so this is from the hubs' records. Hub-0 wrote epoch 11 and was outbid, though 11 took effect. It saved the same
calibration again as 13, and reported only that. One answer came in the 20 ms of epoch 11. Its scores were those of epoch 9, as the test repeats its
questions, so the checker took it for an unreported return to replaced scores. `932df4e` retries in the same way.

**Fix.** The checker excuses such an epoch only if it mutes the same nodes as the one before, and the next has the same scores and settings,
and is reported by a calibration that was already running. A second reader showed that my first version lacked the last two conditions, and asked for them.
Two retries that are both served would still raise a false alarm.

**Test.** `test_only_a_calibration_that_was_saved_twice_may_bring_scores_back_unreported` in `tests/faults/test_checker.py`.

**Cost.** None to the product.
