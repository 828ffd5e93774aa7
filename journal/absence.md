# Absence must not follow earlier questions

All of this went with the move to [whole votes](whole-votes.md).

**Decision:** a node is absent only for reasons that no question causes. One whose scorer hangs, is down or is
too busy is unfinished. So is a plug-in's node that falls silent after it has left a question unfinished.
[silence.md](silence.md) has the rule for the two kinds, and [waiting.md](waiting.md) the wait.

## The problem

A node used to decline a batch unread when its scorer was in trouble, and the hub counted it as absent. The
argument was that it had not seen the question. But it had seen the one before, and people ask again. Two
mechanisms tried to keep declining innocent. One replayed old questions to tell an outage from a bad question.
The other looked for the very text that the scorer was stuck on. A full stop defeated the second, and neither
asked *why* a service had gone down.

    python3 examples/public_workload.py phenopackets phenopacket-store WORKLOAD
    PYTHONPATH=. python journal/experiments/silence/follow_ups.py WORKLOAD SCRATCH 200 none hangs down busy blocks

A question puts the 8 nodes that know it best out of action. It is then asked again with a full stop, beside
another question with the same answer. There are 40 nodes, one hub and no liars. Each cell is of 200 episodes,
or 60 for crashes, so it is good to about 3 points, or 6.

| The plug-in | Covered before, %: reworded | Same topic | Covered now, %: both | Mean set now, of 50 |
|---|---|---|---|---|
| Is sound | 98.0 | 97.0 | 98.0 and 97.0 | 2.4 |
| Hangs | 74.5 | 84.0 | 100 | 50 |
| Has its service go down | 79.0 | 81.5 | 100 | 50 |
| Is too busy | 75.0 | 84.0 | 100 | 48 |
| Holds the GIL | 74.5 | 84.0 | 100 | 50 |
| Crashes | 70.0 | 70.0 | 100 | 50 |

These hospitals are small, so the calibration chose no cap, and 8 unfinished nodes fill the set with precautions.
The coverage is therefore bought with size. On the synthetic workload of `test_slow_nodes.py`, with the cap that is
chosen there, sets grow 1.06 times with the best-informed node unfinished, 1.11 times with 3 and 1.5 times with 8.

I first ran this on the synthetic workload, and saw 98% with 7.5 nodes absent. Its conditions are known at most
hospitals, so it can't show this fault.

## Crashes and blocked loops

A plug-in runs in the node's process. If it crashes, or holds the GIL, no receipt leaves, and that looks just
like a power cut.

| Option | What became of it |
|---|---|
| Every missing node is unfinished | Needs no assumption. But stalls are the normal day, and each would cost a vote on top of the liars'. `--strict` remains for those who want it. |
| Plug-ins in a child process | The cleanest cure, and it works for every hub at once. It adds a process and a round trip to each plug-in's node, needs restarts of its own, and does nothing for nodes that are not upgraded. Not built. Saving doubts closed the restart without it: see [the bug](bugs/absence-follows-the-question.md). |
| Doubt only follow-ups that resemble the question | Rejected on paper. It is the search for repeats again, with a wider net. |
| Doubt for a fixed time | Rejected on paper. No time is right for a node that stays down. |
| **Doubt a node from an unfinished question until it scores a newer one** | Chosen |

Doubt has a price, since the hub can't tell a crash from a stall that began while the node held a question. In
`test_slow_nodes.py`, with three plug-in nodes paused at a time on a busy machine, 10% of answers had an
unfinished node in one run and 28% in another. Sets were 1.16 times the calm size in the first, with no cap, and 1.13
times in the second, with one. Nodes that run only the built-in scorer are exempt, because its work on a question is bounded.

The first version kept doubts at each hub, on my guess that a client stays with one. Then a test showed a dead
node unfinished in just two thirds of the answers: clients take turns. Hubs now tell each other, in a field of the
heartbeat that older hubs skip.

## What stays absent

A node that has pinned another epoch also declines. Older nodes use the same receipt for that as for an outage,
so the hub goes by what the node has shown of its pin and its scorers, which always arrives first. A node that is
stopping now withdraws its scorers, so a planned restart costs no unfinished answers.

A new node sends `taken` and then fails the batch, so an older hub counts it as unfinished too.
