# Waiting only while it helps

This follows [the first design](waiting.md). With whole votes, a hub that has 32 valid replies may answer at any moment. The wait only trades time against size.

## What was wrong

Three mechanisms decided it: timers for up to 3 late nodes, a list of habitual *stallers* from the muting policy, and *relief*, which skips a slow plug-in for a busy token.
None looked at the set. So a fourth late node held every answer up, while eight slow honest hospitals were all given up on, and sets passed `size_bound`.
Liars could also turn a skipped node into a refusal. And two fault tests on 40 nodes failed at times:

| Test | Failure |
|---|---|
| Half the scorers overrun on a fifth of the questions | `overloaded` in place of `too_many_missing`, or 6 to 28% of answers without a sound node |
| Eight liars, and three nodes paused in turn | 86.5% of answers went without the paused nodes, where 90% must |

**I took both for flaws of the wait, and they were mostly a lack of processor time.** Those clusters ran at 95 to 98% of their 8 cores, with median waits of
300 to 400 ms. Nodes took 6 cores: 0.8 ms for each question at an honest plug-in, and 1.2 at a liar, for a scorer that takes 0.22 ms in a loop.
A pause that is shorter than the queue is simply waited out. A queue of 600 ms makes admission shed.

## The rule

Once every unmuted node that has not replied is late, the hub answers if the bound allows for so many, or if the epoch's rule, run on this question, gives a set
that keeps the running mean within `size_bound`, or if their replies could shrink it by at most 5%. `hub/nodes/patience.py` has the last two. Stallers are gone.

| Option | Verdict |
|---|---|
| Only "adds at most 5%", with no timers | Not built. Sets are small integers, and three paused nodes add 9% to the fault test's mean. So about a quarter of the questions would wait out each pause. It would also drop the last healthy nodes from most answers. |
| An allowance that grows with time | Not built. Pauses last 50 ms to 2 s, so waiting 50 ms rescues almost nothing, and already misses the p99. |
| A budget of 5% of the mean set, spent by each early answer | Not built. Stalls alone cost 2 to 9%, and once the budget is spent the p99 is the deadline. |
| Each set at most `size_bound` | Not built. The bound is a mean, so every hard question would wait for late liars. |
| **Timers say who is late, and the rule says whether that matters** | Chosen. The usual case, at most 3 late, costs no call of the rule. |

So timers stayed. They are what tells a distant hospital from a stalled one.

`python benchmarks/wait.py SCORES` runs the real batches and rule on a simulated network. These are for 40 hospitals of 2 million notes, with a calm mean of 12.5 and a bound of 20.1.

| Network | p50, p99 in ms | Mean set | Added to a hub that waits for all | That hub's p50 |
|---|---|---|---|---|
| 1 to 3 stalled | 4, 11 | 13.1 | 2.5% | 400 |
| 5 to 80 ms away, 0.5% loss | 83, 103 | 12.9 | 3.4% | 131 |
| Both | 83, 122 | 13.6 | 5.7% | 400 |
| Four nodes always take 340 ms | 4, 6 | 13.8 | 10.9% | 343 |

A lost packet holds up all behind it, so about a tenth of a far link's replies are delayed, and timers from the 90th percentile learned to wait for them. The upper quartile took the third row's p99 from 210 to 91 ms.
I chose that on this very simulation, and no real lossy link has been tried. For its first seconds a link has too few samples, and the p99 with them was 172 ms.

My first version passed over any number of nodes as soon as their timers ended. On a busy machine, a fault test then saw more sound nodes missing than the bound allows for.
So all but 3 must now have been a quarter of the deadline late. That took the 91 ms to 122.

**The aims of 110 ms and of adding at most 5% are missed** narrowly in the third row, and the second by design in the last. Always-late liars can't be told from always-slow hospitals, and the bound is what limits both.
With no useful bound, a stalled node still costs the deadline, unless it adds under 5%.

## Lost packets, again

Two changes met both aims. The rows are for far links with loss and stalls. The scores are the same, but the rule has changed since, so the calm mean is 13.0.

| Step | p50, p99 in ms | Added to the set |
|---|---|---|
| As above | 83, 122 | 5.7% |
| Many late nodes are passed over at a quarter of the deadline exactly, and not at the next look. A set that late nodes could shrink by 5% waits until 1.3 times the longest round trip, unless they have stalled. | 83, 100 | 5.0% |
| **Also if they have stalled**, since one lost packet on an 80 ms link looks like a stall | 91, 106 | 4.0% |
| The same, on hospitals of 400,000 notes | 105, 106 | 4.9% |

I chose 1.3 to fit under 110 ms on this simulation, and the last step on these scores, so only the last row is untuned. No real lossy link has been tried.
At first the longest round trip was of all nodes, and four that are always late took the p50 from 4 ms to 108. It now leaves out those that were passed over.
With the hospitals repeated to make 250, in regions 10 to 65 ms away, the p99 was 86 ms at 4.0%. The gap between sends comes on top of that.

## Small things

- **A relieved node is asked after all** if half the deadline passes with too few replies. Deleting relief would have let one token take a slower plug-in from every other.
- **A plug-in's load report earns it time for 200 batches, and then for one in 1,000.** Without stallers, a liar that posed as a busy plug-in would have held up every answer.
- **With no useful bound, or a budget of 1, the timer is the whole deadline.** I first gave it a third, and a pilot's slow hospital was dropped from an answer that it was about to join.
- **First replays excuse a node for 32 deadlines, at most two minutes, once an hour.** A liar can drag them out, so the excuse needs the bound.

## The timers in 0.5.0

Once a hub has 32 valid replies it could soundly answer at any moment, so it waits only while that helps. It *passes over* the remaining
nodes once all of them are late, and one of these holds:

- The bound is useful, and they are at most 3, with those that are down. In general that is 3/8 of the budget.
- The bound is useful, and with their whole votes this set keeps the running mean of such sets within it.
- Their replies could make this set smaller by at most 5%.

The last two also need all but 3 of them, or all with no useful bound, to have just been a quarter of the deadline late. Otherwise it waits, until the deadline at most. It never waits for a muted node, or one whose link has closed or whose heartbeats have stopped for a second.

| A node is late when | Its time |
|---|---|
| It is past its timer | Its best recent time plus a fortieth of the deadline, or more if its times vary. That is at most an eighth of the deadline plus three times most nodes' timers. With no useful bound, or a budget of 1, it is the whole deadline. |
| And it has had longer on a question that is slow everywhere | Its best time, plus up to twice the delay of the node that was 29th least delayed |
| And a plug-in that reports its load has had the time for it | What its queue and its usual call need, and at least a third of the deadline. It has that excuse for 200 batches, and then for one in 1,000. |

Where round trips pass a twelfth of the deadline, a set that the late nodes could shrink by over 5% waits for them until 1.3 times the longest round trip.
That saves many replies from a lost packet.

A node that was passed over gets no timer until it has met one again, so a stall delays only its first few questions.

If a hub itself stands still for over a quarter of the deadline, it sends the batch again to the nodes that have not replied.

## Processor time

Hubs now space their sends by the nodes' delay over its recent least, up to a sixteenth of the deadline, and a node's thread takes quick calls one after another.
One run each, on 8 cores of a machine whose other 24 were busy. The two changes and the rule were measured only together.

| | Before | After | With the three changes below |
|---|---|---|---|
| Overrun test: p50, p99 in ms | 401, 1,283 | 209, 563 | 262, 536 |
| Its answers without a sound node (limit 5%) | 2.8% | 0 | 0 |
| Pause test: answers without a node (at least 90%) | 95.6% | 94.3% | 97.7% |
| Its p50 with three dead, in ms | 219 | 142 | 87 |

The middle column was not enough. With the rest of the machine four times as busy, the overrun test collapsed, and gave `overloaded`. The last column ran under that load.

- One slow call handed every queued call a thread. They then fought for the GIL, looked slow, and went on getting a thread each. Threads are now added a few at a time.
- A node's thread takes 0.18 ms a question in a loop, and batches of seven hardly brought the cluster's 0.72 down. The tests' plug-in calls `sleep(0)`, which on Linux sleeps for the
  timer slack of 50 µs, and so gave up the core for every question. Nodes now set the least slack. That alone took a sound node from 13% of a core to 10%. It helps only plug-ins that do the same.
- A plug-in's last report kept it awaited for an eighth of the deadline, which outlasted the shortest pauses. It is now a sixteenth.

With the final code, and two busy loops on the same 8 cores, no answer of the overrun test lacked a sound node, and 96.8% of the pause test's lacked a paused one.

Once, an overrun question was answered, probably as a hub that stood still counted replies from after the deadline. A node no longer sends those.
