# `audit` listed refused questions as answered

**Found by** a tester of disks. A hub that was cut off refused 200 questions, and 95 were listed with sets that nobody got.

**Cause.** A summary must be on two disks before its answer may leave, so it is written before the hub knows whether it will. The
same befell a question whose token was revoked while the nodes scored it.

**Fix.** A withdrawal follows the summary by the same way, and a search leaves both out. Holding the summary back would not do, since
another hub may have it. A withdrawn answer no longer makes its retry count as a repeat.

**What is left.** An answer stays on record if its hub dies first or its caller hangs up, since no hub can know whether it arrived.
So do the finished questions of a request for reasons that fails later.

**Tests.** `test_an_answer_that_was_refused_for_want_of_disks_is_listed_nowhere` and
`test_a_question_is_no_repeat_of_one_whose_answer_was_withdrawn`. The revoked token has no test through HTTP.

**Cost.** A second summary for each such refusal. A hub of 0.5.0 skips the new field, and lists the answer until it is upgraded.
