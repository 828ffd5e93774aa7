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

## Before a hub's first catch

The README's known issues listed the rest: each hub kept its record in memory, and a first check was four probes. So such a node
counted at a restarted hub until it was caught again, which could take several checks, 15 to 30 s apart.

**Fix.** Each link of a plug-in's node is asked 64 probes. It counts only after them, or after 0.25 s if it is slow. It is then
asked the rest at a tenth of its time. A hub also keeps each catch in `suspects.json`, so a slow node that was caught owes its whole run
after a restart. Storing alone would not have helped a hub that had never caught the node, and sharing catches would need a new message.

**Tests.** `test_p1_a_restarted_hub_counts_no_node_that_is_wrong_on_one_call_in_five` and the one after it.

**Cost.** A plug-in's node is back up to 0.25 s later, and a new calibration serves up to that much later. The built-in scorer is asked as before.

**Left.** A slow plug-in that no check at this hub has caught counts while it is asked its 64.
