# Charging members for a hub's time

**The problem.** [Liars within the budget spent a hub's time](bugs/liars-spent-a-hubs-time.md). The meter counted messages, so each handler that was
costly, or that made an announcement, opened the hole again.

**The design** is in `wire/turns.py` and `wire/meter.py`.

- The channel times each unasked message's handler and its writes with `thread_time`. It adds 0.3 ms for a pin, a standing or a hello, which wake the
  hub's duties, and 0.05 ms for any other. In the simulator only those fees count, so seeds repeat.
- A member has 5 ms, which refills at 0.1% of the hub's time, and may go into debt. Only an announcement to *all* nodes adds to it.
- A member in debt takes turns in a line that has 5% of the hub's time. If more than the budget wait, one is honest, and all go at once.
- Replays, refills and the collecting of deposits have a second account and a second line, so they hold back no reply.
- A reply waits only behind its own node's waiting message, since a pin must come first. The pump's blocks join that queue in Python, so its C is unchanged.
- A node may have 2 MiB waiting. What a closed link leaves unread comes back only at 256 KiB a second.

**Options that lost**, by reasoning. None was built.

| Option | Why not |
|---|---|
| One bucket that closes the link when it is empty | It must be large, for an honest node that gives a restored hub 2,048 pages. Eight liars then spend it at once: 2 s of standstill at 0.25 s each. |
| Only a rate for each member | At 1%, 50 liars take half of the hub, while one honest plug-in needs 50 s to repeat 2,500 cases. |
| One account for messages and replays | A round of replays would hold an honest node's next pin, and the replies behind it, for seconds. |
| One turn for each turn of the loop, in a crowd | This was the first version. 250 nodes that start under load would wait for seconds. |

**Figures**, from `benchmarks/meter.py`: 8 liars of 40, 50 questions a second at one hub, runs of 10 s. All 35 processes shared four cores of a machine
with a load of 40 to 70, so they are rough. Every question of every run was answered. Each pair is the p99 in ms, without and with the flood.

| Flood | Runs |
|---|---|
| Large pins | 55, 41. 25, 32. 31, 46. |
| Small pins | **29, 68.** 26, 30. 25, 30. |
| Restarting plug-ins | 23, 41. 24, 39. 29, 44. |
| Marks | 47, 37 |
| Keys | 28, 31 |
| Pulls of the catalogue | 35, 32 |
| Refills | 27, 35 |
| Deposits | 37, 31 |
| Heartbeats, reports and pieces | 26, 31 |
| Stray replies and declines | 25, 36 |

One pair of sixteen more than doubled. The finder's script for pins went from 6 of 1,500 answered in time to all, with a p99 of 15 ms against 9 with the
liars silent. An earlier run of it gave 163 ms, on the first version. In the script for replays, those fell from 98,800 to 4,656, and the median from 104 ms to 16.

**Wrong guesses.** The fee for waking was meant to be generous. A profile puts one waking at about 0.7 ms with 40 nodes, of which a third is
`NodeLinks.run` checking every link for revocation. So a flood adds 0.1 to 0.3 of a core over three hubs, and not 0.05. That grows with the nodes, and
250 were not tried.

The first benchmark let the liars count while they flooded. Their replies then waited behind their own messages, which is a stall, and two floods had a
p99 of 530 and 590 ms, against 80 and 120. All were answered. Liars can stall with no flood, so that is the cost of the wait for late nodes, and stays.

**An idle hub holds back no errand.** At first it did, and `test_demo.py` found that: two restarted nodes had not finished their replays after 20 s,
where 0.7.0 took 4.5 s. The share protects questions, so the second line now rests only within 2 s of one. Liars can thus keep an idle hub's core busy, as in 0.7.0.

**Costs.** While questions come in and few others wait, a node's replays or refill get 5% of the hub. So a lone plug-in with a quick scorer takes up to 20 times as long to
count after a restart. By the replays' rate above that is about 10 s for 2,500 cases, where it was under 1 s. An honest node that has spent its
5 ms waits about 7 ms for each message, times the members in the line. The path of a question gains one test of an empty dictionary for each group of blocks.
