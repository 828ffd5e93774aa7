# A refill hid the next power cut

**Found by** [a second reading](../audit-second-reading.md), before any release had refills.

**How it showed.** After a refill of a line from ten minutes before, the next start looked for lost lines in the 80 s around that line.
So a second power cut, before anything more was flushed, would lose its lines for good.

**Cause.** A gap begins at the time of the record's last frame, and a refilled line has the time of its question.

**Fix.** A refill ends with a mark of the present time, in the same flush.

**Test.** `test_a_gap_that_follows_a_refill_begins_then_and_not_at_the_refilled_line`.

**Cost.** One empty frame for each refill.
