# A job that could not be encoded gave later questions the results of others

**Found by** a second reading, before any release had helpers.

**How it showed.** With a lone surrogate in one job's text, an earlier question got a later one's set, and each result after that was
shifted too. No request that causes it is known, since the hub's JSON decoder refuses such text.

**Cause.** Reports are matched to orders by their place in a queue. An order took its place before it was encoded, and kept it when that failed.

**Fix.** Only encoded bytes can take a place. The hub does the jobs of an order that can't be encoded, whatever the error.

**Test.** `test_a_job_that_cannot_be_sent_gives_no_question_the_result_of_another`, in `tests/hub/test_helpers.py`.

**Cost.** None.
