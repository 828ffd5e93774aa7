# No alert rose at 80% coverage if few answers were confirmed

**Found by** `benchmarks/live_coverage.py`, with three answers in ten confirmed.

**Cause.** `coverage_low` takes each unconfirmed answer as covered, so that no way of confirming raises it falsely. A fifth of three tenths is hardly over 5%.

**Fix.** The same test also runs on the confirmed answers alone, and raises `coverage_in_doubt`. It can't be `coverage_low`: sound sets give the very same confirmations if people confirm every miss and a fifth of the rest.

**Left.** Misses that nobody confirms leave no trace but a wide interval. `tests/known_issues/test_low_coverage.py` has that.

**Cost.** The new alert also rises where people confirm mostly surprises. The status does the test twice, which was not timed.

**Test.** The last in `tests/hub/test_live_watch.py`.
