# The checker took a calibration that was saved twice for a muting

**Found by** a CI run, in which `test_p3_racing_hubs_end_in_one_agreed_epoch[3]` failed once. It passed 8 of 8 afterwards.

**Cause.** The failure printed no detail, so this is from the hubs' records. Hub-0 wrote epoch 11 and was outbid, though 11 took effect. It saved the same
calibration again as 13, and reported only that. One answer came in the 20 ms of epoch 11. Its scores were those of epoch 9, as the test repeated its
questions, so the checker took it for an unreported return to replaced scores. `932df4e` retries in the same way.

**A first fix, since undone.** The checker excused such an epoch if it muted the same nodes as the one before, and the next had the same scores and settings,
and was reported by a calibration that was already running. That was looser: a real return to old scores passed if such a calibration followed. And it still raised a false alarm if two retries
were both served, if another hub's epoch came between the try and its repeat, or if the try was seen only in a status.

**Fix.** The checker is again what it was before, with no excuse. The test moves each hub's first question to the end after every round. Its questions, limits and timing are the same,
but no round now repeats another's scores, so a first try can't look like a return. A false alarm now needs two unreported tries of one calibration to be seen, with another hub's epoch between them.

This was checked later. The racing test passed 22 of 22 times on busy cores. In the 20 runs whose epochs were listed,
no round repeated another's scores, and the checker saw one of over 100 unreported tries.

**Test.** `test_p3_a_running_calibration_does_not_excuse_scores_that_came_back` in `tests/faults/test_checker.py` is the history that the first fix passed.

**Cost.** None to the product.
