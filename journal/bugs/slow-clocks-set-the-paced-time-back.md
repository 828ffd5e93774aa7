# An hour of slow clocks stopped expiry, and cost a new disk its answers

**Found by** a tester of the fixes to saved data. The fix for [a jump of every clock](clock-jump-stopped-expiry.md) caused it, and it was never released.

**How it showed.** All clocks were 100 days slow for 70 minutes. With `keep_replies_days = 2`, 20 of 20 replies that were given after the correction were still held 5 days later.
A wiped or restored replica lacked all 20 answers from the slow clocks' second hour, though they were a day old.

**Cause.** To mend a first start with a fast clock, the paced time was set back once every clock had been behind it for an hour. The date came down with it, so answers were filed under the slow day,
and only each disk's own paced time protected them. The correction then looked like a jump ahead.

**Fix.** That part is undone, and the paced time never goes back. The date still comes down to it, which mends the jump.

**Options, judged by reasoning only.** A hub sees the same readings in both cases: a late date, and then an earlier one for good. A longer wait only moves the fault, and so does setting back only a young hub.
One mistake keeps data too long, and the other loses it, so we take the first.

**Tests.** The two on an hour of slow clocks in `tests/hub/test_wrong_clocks.py`.

**Cost.** A fast first start of every hub stops sealing and expiry until that date, as in 0.7.0: `tests/known_issues/test_fast_first_clock.py`. Deleting `date` and `paced-time` mends it, which is tested.
