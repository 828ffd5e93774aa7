# A slow clock at a hub's first start shortened its replies' days

**Found by** a tester of saved data.

**How it showed.** A new answering-only hub began 10 days slow. Five minutes after its clock was put right, it deleted the replies of all its 20 answers.

**Cause.** Replies were dated by the paced time, which then skipped to the day of the oldest summaries. The other hubs' clocks had dated those rightly.

**Fix.** Replies are dated no earlier than the day to which the paced time may skip. A like fault was beside it: a jump was believed after `keep_days`, even if `keep_replies_days` was longer. It now takes the longer.

**Tests.** The last two in `tests/hub/test_wrong_clocks.py`, which fail on 0.7.0.

**Cost.** None.
