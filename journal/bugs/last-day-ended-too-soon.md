# The last day of `--lag-days` ended by the host's zone

**Found by** a tester of the hospital's tools, by reading. On a host in UTC, a note of 23:30 in Hawaii passed the check, and was 9.5 hours newer than the snapshot said. Its patient's confirmed case could then count.

**Fix.** The day ends when it has ended in every zone. Using `time_zone` was dropped on paper, since it is optional, and notes may have offsets of their own.

**Test.** The last in `tests/node/test_lag_days.py` runs `node index`, and failed before. **Cost.** Up to 12 hours of confirmed cases.
