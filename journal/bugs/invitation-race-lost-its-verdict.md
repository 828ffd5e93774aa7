# An applicant's link was closed before its verdict

This is written afterwards, from the change and its test.

**How it showed.** One invitation was used at three hubs at once. An applicant that lost could fail with a closed link, and not be told that the
invitation was already used. Only one got in, as promised.

**Cause.** A hub keeps one link for each ticket. A later applicant that came to the same hub closed the earlier link, though its application was still being decided.

**Fix.** A link that awaits a verdict stays until that is sent, and is closed then. The ticket's allowance of applications bounds how many can wait.

**Test.** `test_an_invitation_that_is_used_at_three_hubs_at_once_lets_one_in`, in `tests/provision/test_invitations.py`, which meets the race only by chance.

**Cost.** None.
