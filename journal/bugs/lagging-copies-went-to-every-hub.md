# A busy hub's copies went to every hub, and then to the nodes

**Found by** the engineers of replies and of the loop, in the cluster's runs at 1,500 a second. An answer moved 320 kB there, against 205 at 500 a second,
and hubs' loops spent longer on sending copies again than on sending them first.

**How it showed.** On a simulated clock, with five hubs and 50 answers a second, these are the journals that took each answer:

| A copy takes | Before | After |
|---|---|---|
| 120 ms | 2.1 | 2.1 |
| 190 ms | 5.0 | 3.0 |
| 300 ms | 14 to 16 | Under 3.5 |
| 420 ms | About 12, at 450 ms | Under 3.5 |

**Cause.** A copy that queued behind a busy loop was taken for one that a hung disk had lost. After 175 ms it went to every hub. After 250 ms it went to the nodes too,
from which every hub then collected it. Both made the busy hubs busier.

**Fix.** Hubs are ranked by who syncs first, and an overdue copy goes to the next one only, and then to one more every 75 ms. While acknowledgements keep coming,
a batch that its own journal has goes to no third hub, and is late only after 0.5 s. An answer still leaves only once two disks have it.

**What failed.** I first blamed the race to all hubs, once a second, but that sent only one batch. My first fix counted only acknowledgements of batches that were still in memory.
Those that had left through the nodes were not, so a hub that was late once stayed late.

**Test.** `test_a_busy_hub_whose_copies_lag_does_not_send_them_to_all`, and the two after it, in `tests/hub/test_audit_copies.py`. It has not been timed on real machines.

**Cost.** With four hubs or more, an answer passes two hung partners 75 ms later than it did. A line between hubs that is too thin is given up for the nodes after 0.5 s, and not 0.25.
Copies that always take over 0.5 s still go to every hub and to the nodes.
