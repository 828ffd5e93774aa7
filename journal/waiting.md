# Waiting for slow nodes, and shedding load

**Decision:** a timer for each link, a list of absent nodes that only sheds members while it is over
the spare places, and load shed at admission by the scorers' own account. [silence.md](silence.md) has
the rule's side, and [docs/silence.md](../docs/silence.md) the current figures.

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
