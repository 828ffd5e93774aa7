# Coming back from a power cut

**The problem.** At 250 hospitals, 5,000 conditions and 25,000 cases, answers returned 20 to 26 s after a power cut, and half were then refused for 40 s. The target is 5 s.
[The check](national-check.md#the-outages) left ten seconds unexplained. `benchmarks/power_cut.py` now repeats it on one machine.

## Where the time went

| Cause | How I knew | Now |
|---|---|---|
| Tables over 8 MB were not synced | By design | All are, in pieces of 1 MB, each a write of its own |
| A starting hub [deleted tables before it read them](bugs/tables-were-built-again-at-a-start.md), and one hub never found its own | A simulated cut built 2 of 4 | It builds none |
| **The ten seconds.** Each plug-in's first check names its row, which walked all 25,000 cases in Python. All 250 checks begin in one turn of the loop. | A hub on a third of a core fell silent for 8 s just after it read its table. A row took 8 to 11 ms. | One string of levels for all rows, and a slice for each. The names are the same. |
| Three duties each decoded the calibration, 32 cases to a turn, while handshakes made every turn long | 12 s from recovery to the table, on that hub | One reads it, in large steps while no epoch is in memory |
| Each node's pin had every link checked for revocation | 13% of the samples | Only a new order or key does |
| Every replay read its question again, and searched it for identifiers | Half of a sweep's time | Once for each case and calibration |
| Each round of a sweep walked all the cases that were left | By reading | A dictionary |
| Refused questions counted as live, so replays kept to their twentieth | By reading | Only those with a quorum do |
| A busy hub took its own delays for a node's, and so asked in rounds of four | 22 rounds for 255 cases, where 7 would do | A node that answers nobody need only reply in a quarter of the deadline |
| [Refills](bugs/refills-read-every-entry-for-each-node.md) read every entry for each node, and sent lines that it had | Half a core at five of six hubs, four minutes after a cut | One reading for all, and only what the node lacks |

## Figures

From the hubs' start until every question is answered, on a quiet machine of 32 cores. It had three hubs, two services and 200 questions a second. All 250 nodes ran a plug-in, which is the worst case,
since each must then repeat 255 cases for each service. The cut is a kill, so the old code kept its tables here. A profiler sampled one hub in every run.

| | First answer, s | All answered, s |
|---|---|---|
| Before, in two runs | 22.9, 20.8 | 23.7, 27.5 |
| Without the changes to the idle test, the rounds' width and the listener, in one | 11.3 | 17.1 |
| The same, but only the hubs are killed, so no case is owed | 4.7 | 3.9 for those asked from then on |
| **Now**, in three | 10.3, 9.9, 10.8 | 10.2, 10.3, and **over 20** |

The target of 5 s is missed when every plug-in restarts. In the last run about a tenth of the later questions were still refused as `too_many_missing` when it ended. I did not find why.
I suspect a hub with barely a quorum, whose last 50 nodes get only the replays' twentieth. I did not measure the changes one by one.

**One step was partly undone.** Handshakes had stopped giving up a turn of the loop, which let one address's burst go before every other address, and an existing test failed.
A handshake now gives one up if the last came from the same address. The figures above predate that, and on one machine every node has the same address.

**What stands in the way.** Importing takes a hub 1 s, and linking 250 nodes 3.5 s more, since each handshake waits for a turn of a busy loop. Of the next 6 s, replays and their messages take about 3, and refills 0.7.
Each hub still judges all 127,500 replies. Refills still make some lines after a kill, which should need none. In one of two profiles, the duty that suspends members still decoded its own copy of the epoch.

A hub's processor time for one replayed case, with played nodes on a shared core, in turn and twice each:

| | Before, µs | After |
|---|---|---|
| 50 of 250 plug-ins restart, with 255 cases | 179, 158 | 53, 54 |
| 10 of 40, with 1,000 | 162, 171 | 70, 65 |

One plug-in of ten that restarts, with two services of 1,500 cases and 20 questions a second, was missing for 4.4 and 4.1 s after it had linked. It is now 1.6 and 1.3.

**Who pays for reading.** A case is read once for each calibration, so no member can make a hub do it twice. That is why it is on nobody's account, and
[the shares](charging-for-time.md) could stay as they were.

## A slow disk

With one replica's syncs taking 0.25 s each in turn, an order that the client gave to that hub took up to 11.9 s, and the others 0.2. The client now prefers a hub without the alert `disk_slow`.
In two runs, no order then took over 1.7 s while the alert was up. It takes 10 s or more to rise, and an order before that took 3.1 and 5.1 s. A third run had 14.3 and 21.8 s. It may have loaded the old client, so it shows nothing either way.

## Options that lost, by reasoning

| Option | Why not |
|---|---|
| A larger account for errands | Fifty liars would spend theirs at once |
| A share that follows the loop's idle time | Another control loop, and cheaper work was enough for one node |
| An index of entries, from which each node's lines are fetched | A line needs its whole entry, of 190 kB, so 250 nodes would still decode the same ones |
| Sending replays as a calibration's errands | It would save the fan-out's cost for each question, but needs timers and checks of replies of its own |

## Wrong guesses

I expected the ten seconds to be a table. At this size a table without a guide is 90 kB, and is read in no time. My first small benchmark of sweeps gave its members no reader,
and so missed their largest cost. On four cores the nodes' own handshakes hid everything else, whether they ran as 250 processes or as three.
