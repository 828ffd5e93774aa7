# An ordinary token got `rate_limited` after a restart

**Found by** the outside check, in `open` at 300 questions a second. It came with [the fix for costly callers](costly-callers.md).

**How it showed.** A hub restarted with all 40 nodes, and the library's queue was released on it. Within one second, 155 ordinary calls ended in 429,
though the token was within its rate. L1 says that excess load is shed as `overloaded`.

**Cause.** A struggling hub takes over its free quarter of a millisecond for an ordinary question, so the token waited for turns, and was blamed.

**Fix.** A question of up to 4 KiB that gets no turn is refused as `overloaded`. Longer requests still get 429, which also makes their connection wait
like a stranger's.

**Test.** `test_only_an_ordinary_question_that_gets_no_turn_is_put_down_to_load` in `tests/hub/test_turns.py`. The tester could not repeat the
symptom on 10 hospitals, in 12 trials, so only `open` can show it on the real system.

**Cost.** None was measured. The question is still refused.
