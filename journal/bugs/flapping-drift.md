# A node that was wrong on only some calls kept being let back in

**Found by** the core's tester.

**How it showed.** Ten nodes came back with one call in four on another model. They were counted in 92% of seats, and
coverage was 93.9% of 3,918.

**Cause.** A catch was forgotten as soon as four probes passed, which they did 32% of the time, once a second. The node
then counted for 15 to 30 s.

**Fix.** A member that was caught must repeat 64 probes in a row, over all its links, and twice as many after each relapse,
up to 1,024.

**Test.** `test_p1_a_node_that_was_caught_stays_out_while_one_call_in_five_is_wrong` in `tests/hub/test_drift.py`.

**Cost.** A mended node answers 64 replays before it counts, in place of 4.

**Left.** Each hub keeps its own record, in memory. So such a node counts at a hub until that hub's first catch. More probes
on connecting would shorten that, but would keep slow plug-ins missing after every calibration.
