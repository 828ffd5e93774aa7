# Waiting for slow nodes, and shedding load

Receipts and the list of absent nodes later went with the move to [whole votes](whole-votes.md), which has today's wait.

**Decision:** a timer for each link, a list of absent nodes that only sheds members while it is over
the spare places, and load shed at admission by the scorers' own account. [silence.md](silence.md) has
the rule's side, and [docs/results.md](../docs/results.md) the current figures.

## The problem

With one node stalled at any moment, every answer waited for the 400 ms deadline. Simply going on
without a late node is unsound: liars see the question, and by hurrying or delaying their own replies
they decide whether the late node gets in. They then have two honest groups to choose from, and the
misses of the two add up.

## Closing the list

| Option | What became of it |
|---|---|
| Take an overdue node back if its scores beat the answer | Loses the honest group. `tests/hub/test_wait.py` keeps it, to show that the test can fail. |
| One timer for all, closing when no more lack a receipt than there are places | Sound, but the timer has to be the slowest link's, so a liar raises it for everyone. Rejected on paper. |
| A timer for each link, with that same closing | Unsound. A liar with a long timer decides whether the list closes before or after an overdue node's receipt. Rejected on paper. |
| The first 3 to miss their timers keep the places | A 15 ms hiccup takes the place that a 2 s stall needs. Rejected on paper. |
| **Mark at each node's own timer, and unmark only while over 3 are marked** | Chosen. A node that is already overdue is just one whose timer is zero. It kept the honest group in 300,000 random schedules. |

The random schedules found one limit that I had first dismissed. With more spare places than half the
budget, letting a late reply in to reach 32 can lose the group when honest nodes are overdue and others
unfinished as well. The default is never that large, and the guarantee states it.

## What went wrong on the way

- **The hub's own long turns used up the timer.** The event loop holds writes until the end of its turn,
  and the timer started before that. With a hub paused 25 times on a saturated machine, 908 of 6,135
  answers passed over a healthy node. With the timer started on the next turn it was 400 of 6,098.
  Those are single runs, and the rest came in bursts of one node, as if it had been descheduled.
- **A paused hub** used to ask the whole question again if nodes were late, and refuse on the third
  try. That depended on the replies, so liars could steer it. Now a timer that fires late restarts the
  wait, and the batch goes again only to nodes that have not taken it.
- **Counting failures to tell that a service is down** would make absence follow the questions. So a
  node tries questions that it has scored before. Marking it down at the first failed check broke a
  test in which the service came straight back, so the trouble must now last.

## Shedding load for slow scorers

A 10 ms scorer that was offered 1,000 questions a second got 3 a second answered. The limit on
questions in flight starts at 1,024 and learns from replies, but by the first slow reply the nodes
held ten seconds of work. The rest expired, and expiry taught the limit nothing.

| Option | What became of it |
|---|---|
| Start the limit small, and queue at the door | Before the first reply, a hub can't tell one 50 ms call at a time from 64 calls of 250 ms. The second kind would be shed for a second or two after every start. Rejected on paper. |
| Each node declines what it can't finish | Nodes decline different questions, so most work is wasted and the rest spends the budget. Kept only as a backstop. |
| **Each receipt carries the node's queue and speed** | Chosen. It covers all hubs' questions, and replay checks bring the first figures before any question does. |

The first version let hubs fill half the time to the deadline, and nodes all of it. It answered 90 a
second and refused the rest as `overloaded`, but 3.5% of answers had an unfinished node. Hubs go by
the twelfth slowest node, so the slower ones queued right up to the deadline. They now decline at 70%.

The limit on questions in flight stays for the hub's own load. It now goes by the 29th reply and not
the 32nd, which 8 liars and one slow node could delay together.

## A change of epoch

Nodes that have pinned a newer epoch decline. Asking again only when a question is unanswerable is the
cleanest rule, but then 4 to 8 honest nodes can be absent by the hub's own doing. It also protects
less than it seems to, since liars can make a question unanswerable whenever one honest node is
missing. So the hub asks again when more nodes are missing than there are spare places, and the
guarantee names that moment as an exception.

A calibration under stalls muted healthy nodes as down: 3 of 13 in one run. There were two causes. Its pace
keeps rising, so half of its questions go out in the last second or two, and one stall covers them. A node is now
down only if it was also silent for most of the time. And a node whose heartbeats had stopped at the very start
was never asked at all. It is now asked once it is back.

## Lost packets

Forty nodes and three hubs had a machine each, with round trips of 5, 20, 45 and 80 ms to ten nodes apiece. The
target was a p99 of 120 ms. With stalls and no loss it was 108. With 0.5% loss each way it was about 190, stalls
or none, so loss is the whole miss.

TCP needs a further round trip to resend a packet, and holds up everything behind it. So a far link is late for
a seventh of the time or so. With loss alone, 2.7 nodes were missing from the average answer, which leaves no place
for the next. The hub then has to wait for a resent packet, at a little over two round trips.

| With loss and stalls, 30 s a run, at e4cc556 | p50, ms | p99, ms | Mean set |
|---|---|---|---|
| Version 0.1.0 | 403 | 418, 423, 425, 447 | 6.5, with its own scorer |
| **One connection, BBR** | 100–107 | 190, 192, 192, 195 | 4.8 |
| One connection, CUBIC | 106 | 237, 242 | 4.9 |
| Every byte on two connections, BBR | 86 | 123, 134 | 4.4 |
| On two, CUBIC | 88 | 116, 122 | 4.5 |
| On three, CUBIC | 88 | 106, 137 | 4.4 |

Calibration at that commit muted 8 nodes, so 32 were awaited. The copies went through
`experiments/waiting/copies.py`, a relay below TLS that passes on whichever copy comes first. They bring the p99
to about the target, but not reliably under it. They also double a hub's reads and writes, which are what limit
its rate. So one connection ships, and the target is missed. More spare places would also help, at a price in
every set with nodes absent.

These runs found two faults that loopback had hidden.

- **A lost reply looked like a stall,** since it holds up the next receipt too. So 4% of answers had an
  unfinished node. The hub now allows two more of that link's best round trips before it gives up, which is
  nothing on a short link. Over three runs each, mean sets fell from 5.8, 6.6 and 6.9 to 4.7, 5.2 and 5.3. The
  p99 rose from 216, 185 and 183 ms to 266, 239 and 191. Small sets come before speed, so it stays.
- **Far nodes were muted for stalling:** 8 of the 10 within two minutes, which is why each of those series
  drifts. The bar was set by the twelfth slowest node, a near one. It now leaves room for a resent packet, and a
  later run of 80 s ended with 2 nodes muted.

With no loss at all, 0.27 nodes were still missing from the average answer. That is about what BBR's pause every
10 s would give, but I did not confirm it.

## What is left in the tail

I traced the slowest answers under stalls. Nearly all came as one stall ended and the next began, and the
hosts' clocks may have made them overlap. Four nodes then lack a receipt at once, and the hub must wait
for the one that is catching up. I suspected the catching up itself, but after a pause of 0.9 s, a node answers
new questions only about 10 ms later than usual. So the node was left alone.
A node whose heartbeats have stopped is not asked, so it can't give its place back. If a fourth stall begins just
then, those few questions wait for it or for the deadline.

A calibration under stalls gives waits of 1 to 3 s when everything shares one machine. I first blamed the change of
epoch. But the slow answers fall in the seconds when three hubs build their tables, with 8 threads each, and on
separate machines the change itself cost under 75 ms. Giving those threads a lower priority is untried.

## A stall between two writes

`test_stalling_hub.py` once failed on a busy machine with two honest nodes absent. Pinned to one core beside two
busy loops it passed, so slow nodes were not the cause.

I had believed that the event loop holds every write until the end of its turn, and so measured the hub's own
delay from after the last write. The pinned uvloop writes at once. A pause between two writes therefore went
unnoticed. The remaining nodes got a batch that was past its deadline, dropped it, and were absent when the hub's
own deadline came 400 ms later.

The test hid this. It paused the hub again within 350 ms, and that pause did make the hub send again. Only a
test process that overslept let the deadline pass. With 450 to 550 ms between pauses, one run had 27 questions
refused and one answered without the last two nodes. The delay is now measured from before the first write, and the test has
that timing too.

The stricter test then found unfinished nodes, after 6 of 200 pauses at a load of about 35 on 32 cores. The backlog
of a pause slowed all the nodes to 35–60 ms, and the hub gave up on the last as soon as most had replied. It now
waits as long again as they took. With that wait limited to 25 ms, one pause in 200 still did it, by 2 ms, so the
limit is 50 ms. A node that is alone in getting no processor for 20 ms is still unfinished, and fails the test.
