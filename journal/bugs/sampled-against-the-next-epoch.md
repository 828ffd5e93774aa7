# An answer was sampled against the next epoch

**Found by** reading `hub/http/asking.py`.

**Cause.** A question stays in the epoch in which nodes saw it. Its draw was labelled with the cases of whichever epoch was
active when it returned. So an answer that was out during a change counted toward the new cases' live coverage, and took
their word limit. No set was wrong. With leads, it would have counted a miss that nobody had promised against the first proof.

**Fix.** The `Question` carries the epoch that took it, and the draw reads only that.

**Test.** `test_a_miss_counts_only_against_the_epoch_that_claimed_coverage_for_it`. **Cost.** None.
