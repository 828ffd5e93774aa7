# Spot checks that were all refused raised no alert

Found by the review that opened the round. With lists longer than the calibration's, every check was an invalid request.
The refusal was swallowed, so nothing was counted, logged or raised.

Checks with too long a list are now left out of the pool, with a line in the log. `spot_checks_unusable` rises if none is
left, and also after 10 checks in a row got no answer, for whatever reason.

The test is `test_spot_checks_that_are_all_refused_raise_their_alert`. The cost is that the alert also rises in an outage.
