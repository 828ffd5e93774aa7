# Among 250 plug-ins, any one that was behind held an answer until the deadline

**Found by** the check of the national target, as a tail: 90% had replied by 100 ms, and the hub waited until 250 to 430 with under 7 missing.

**Cause.** A plug-in's load report excused it from its timer, for a third of the deadline and for as long after as it kept reporting on any batch. Each node had 200 such excuses, whatever its reply was worth.
Among 250, one is nearly always behind. Timers had the same fault on a smaller scale: they allowed nine times a node's jitter.

**Wrong guess.** I took it for lost packets and the timers, and mended those first. A simulated network gave that tail only with very crowded machines, and never the median of 250 ms that a cluster then showed. With load reports it gave both.

**Fix.** [A wait lasts as long as the likely replies are worth](../likely-gain.md), and an excuse as long as four replies are.

**Cost.** Sets are 6% to 9% larger while nodes lag, at 250 nodes, and about 1% at 40.

**Tests.** In `tests/hub/test_wait.py`, `test_a_plug_in_that_is_behind_and_keeps_reporting_gets_what_a_few_replies_are_worth` and `test_jitter_is_allowed_for_only_as_long_as_the_likely_replies_are_worth`.
