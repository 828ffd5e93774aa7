# One jump of every clock stopped sealing and expiry for as long as the jump

**Found by** a tester of saved data.

**How it showed.** All clocks were 200 days ahead for 4 s. Five days later, with `keep_days = 2`, nothing was sealed, archived or deleted, and there was no alert.

**Cause.** The date that every hub had reached only rose, and nothing is filed under an earlier one. So all later answers went under a day that was never over.
The paced time had the same fault, if a clock was fast at a hub's first start.

**Fix.** The date comes down to the latest that any hub's clock or paced time bears out. No hub deletes ahead of its paced time, so filing under that day is safe. This also mends
a date that 0.7.0 stored. A volume of any day but today's is sealed.

**A wrong guess.** I first meant to drop the date, and file by the hub's own paced time. But a stop leaves that behind the others', who would then delete early what it filed while cut off with a slow clock.

**Tests.** `tests/hub/test_wrong_clocks.py`.

**Cost.** A fast first start is [still open](slow-clocks-set-the-paced-time-back.md). What is answered during a jump is still kept until its date is old.
