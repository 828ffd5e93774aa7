# A token with almost no rate got 500

**Found by** the checks before 0.6.0, which left an expected failure for it.

**How it showed.** Once a token with the rate `1e-320` had spent its burst, its requests got 500 in place of 429.

**Cause.** The wait for its next request is infinite, and could not be rounded to a whole number for `Retry-After`.

**Fix.** No refusal names a wait of over 2³¹ − 1 seconds. A least rate would have left out the tokens that are already stored.

**Test.** `tests/faults/test_tiny_rate.py`. **Cost.** One comparison for each refusal, unmeasured.
