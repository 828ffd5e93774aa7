# Two statuses could go back an epoch

Found by the fixer of the client. With scripted hubs in epochs 4, 1 and 1, six `status()` calls gave 1, 4, 1, 1, 4, 1.

**Cause.** A status was compared with `highest_epoch`, but did not raise it. **Fix.** It does.

**Test.** `test_y1_a_status_is_of_no_older_epoch_than_an_earlier_status`. **Cost.** Later questions carry that epoch as their
`min_epoch`. A hub with no epoch at all still gives its status, since that is how one sees why.
