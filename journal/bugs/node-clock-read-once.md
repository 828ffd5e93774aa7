# A node's clock that was set right went on misdating cases

**Found by** a tester of recent fixes. Dating cases by the nodes' clocks had caused it.

**How it showed.** Three of five nodes linked with clocks 30 minutes slow, which were then set right. All 62 later confirmed cases were left out as possibly indexed.

**Cause.** A node told its clock only in its standing, which it sends when an epoch, an index or a link changes.

**Fix.** Where a node looks at its paired hubs, at most four times a second, it also compares its clock with the monotonic one. If that has moved by over 2 s, it sends its standing again.

**Test.** The last in `tests/hub/test_fast_clock.py`, which failed before. The tester's case now counts 50 of 50 on real processes.

**Cost.** Two readings of the clock at each look, and none for each question. Draws from while most clocks were wrong keep their date.
