# The hub's own calibration got live questions refused

**Found by** a tester of the answering path. It came with [the fix for slow nodes](slow-nodes-at-calibration.md).

**How it showed.** With plug-ins about 80% busy, the hub calibrated again to take back a slow node, and 28 to 37% of live questions got `overloaded` meanwhile.

**Cause.** A calibration never goes under 25 questions a second, which those nodes did not have to spare. Nobody had chosen its time.

**Fix.** That calibration pauses for 2 s whenever admission has refused a question. The tester's script then had 48 of 3,960 refused, where its control had 7.

**Test.** `test_the_hubs_own_calibration_pauses_while_live_questions_are_shed` in `tests/hub/test_cold_calibration.py`.

**Cost.** The node stays muted for longer. That run had not ended after 90 s, where it had taken 39. Under constant overload it asks one case in 2 s.
A hub sees only its own refusals.
