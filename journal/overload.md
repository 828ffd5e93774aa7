# Load must not spend the budget

Points 4 and 5 below refused questions after nodes had seen them, which let liars choose what was
answered. [waiting.md](waiting.md) has what replaced them.

## The problem

The hub cannot tell a late honest node from a silent liar. With 8 liars, one honest node that is late
because of the hub's own load is a ninth bad node, and P1 is gone without any sign. So overload has to
end in a refusal, never in a quietly thinner answer. It also must not refuse too readily: a consortium
with 80 ms round trips, or 2 s language-model scorers, has long waits with no load at all.

Figures are single runs of `benchmarks/cluster.py`, on 8-core EPYC VMs unless they say 32.

## What to measure at the door

| Signal | Why not |
|---|---|
| A fixed number in flight | 300 a second at 2 s is 600 in flight and healthy. On 2 cores, 64 is too many. Rejected on paper. |
| The event loop's lag | Blind to nodes that are the bottleneck, and large on any shared machine. Rejected on paper. |
| The time to the last reply | One stalling liar would close the door. Rejected on paper. |
| **The time to the 32nd reply, above its recent least** | Chosen. Eight liars can't raise it, and distance cancels out. |

The same window paces calibration, with a tighter allowance.

## What went wrong on the way

1. **The least time crept up.** It was forgotten every 10 s. Under steady overload no question is
   quick, so the queue became the new "distance". A simulated queue showed waits of 680 ms against a
   400 ms deadline after two minutes. Now it is forgotten only while the window is not being cut, or
   once the window is at its smallest.
2. **Callers were lost, not refused.** At 1,500 a second on a starved machine, 4,425 of 18,079
   questions got no reply at all, and refusals took up to 11 s. I first blamed the load generator.
   The event loop accepts one connection a turn, turns get long under load, and an open-loop caller
   opens a connection for each waiting question. `hub/links/accepting.py` takes up to 256 a turn. No later
   run lost a question that way.
3. **The window alone still left nodes late.** With the whole machine saturated, answers had a mean of
   0.105 honest nodes missing: the 32nd reply was in time and the 40th was not.
4. **Refusing every such answer was worse.** With stragglers on three questions in four and a
   saturated machine, 2,103 of 2,955 were refused. Each refusal came after the work was done, and the
   client then tried the two other hubs, so the overload fed itself. Now the hub refuses only if the
   quorum itself took over half the deadline, and the late node was not already late in calm times.
   At twice the highest rate on 32 cores, the mean missing was 0.000, and at 1.5 times it was 0.004.
5. **A paused hub blamed the nodes.** The chaos runs found 59 answers in 150,000 with sound nodes
   missing, all just after a hub resumed, and one had lost the right answer. The pause had fallen
   inside the loop that sends to 40 nodes, so the last few got an expired question. Now a question is
   asked again if sending or the timer ran over a quarter of the deadline late.
6. **A hub that has just regained its links** reaches 32 nodes before it reaches 40, and would answer
   with 8 honest nodes missing. It now holds questions for up to 0.7 s after the last link opened.
   Refusing instead would have failed the first question after every restart.

## When a hub of 0.5.0 sheds load

A hub sheds load only at admission, before any node sees the question, with `overloaded`. A later
refusal would let liars choose which questions get answered. It sheds when any of these holds:

- Questions have begun to queue at more than 11 nodes. Each node's wait is set against its own distance and the usual time of
  its scorer. The hub then lowers a limit on the work that may be out. A long question counts for more, and so does each candidate that is new to the nodes.
  With the built-in scorer, the limit is never above the work that would take 30% of the deadline. At 400 ms,
  that is five of the longest questions, or three lists of 50 new candidates. Plug-ins that score several questions at once
  earn as many times more, up to 32, while their costly questions come back promptly.
- The slowest nodes are falling behind on costly questions. From its 29th reply until its answer, a question's work counts
  three times against that 30%, for at most half the deadline. So nodes that hold up every answer can cut a hub's room for costly
  questions to about a fifth, where it must [wait](../docs/operator.md#slow-nodes-and-heavy-load) for them. Ordinary questions stay far below the limit.
- The nodes' scorers are full. For each batch, a plug-in's node reports how many questions it holds and how fast it
  scores them. The hub admits what all but 8 nodes could finish in 40% of the time to the deadline. It leaves out up to 3 more
  if they are under half as fast as the rest.

A node that could not finish a batch in 70% of that time fails it at once.
If that leaves more than 8 missing, the refusal is `overloaded` too.

A hub that is short of processor time also sheds, [before it reads the question](../docs/operator.md#slow-nodes-and-heavy-load).

### Between tokens

While there is room, any token may use all of it. When there is none, a hub still admits a token that holds less than
an equal share of what is out, and a token that has nothing out. So the refusals go to whoever is using
the most. Nodes also serve callers in turn, by the time that their questions really take.

The few plug-ins that are slower than the admitted pace would fall behind for everyone. So a busy token's questions go without such a node
once its queue would hold answers up, or reaches half of the deadline. With no useful [`size_bound`](../docs/guarantees.md#p7-size), only the second counts.
The node is missing from those answers. A token is busy if it asks
an eighth of what the nodes can score, at one hub. A question skips only as many as leave room for 3 more to stall, the furthest behind first.
If half the deadline passes with too few replies, the hub asks the skipped nodes after all, and gives them a whole deadline.

Give each caller a token of its own, since callers that share one share its refusals. Each hub counts on its own.
[The journal](sharing-nodes.md) has measurements.

## What is still missed

The excess should get `overloaded` within 10 ms. A refusal waits for a turn of the loop, and a busy
hub's turns are long because it works in batches: the median was 44 ms at twice one hub's highest
rate. Short turns would need the hub to stay under about 90% of its core, while a refusal itself costs
about a third of an answer. By arithmetic, not by a run, that leaves under 70% of the highest rate. I
kept the throughput. A separate process for the door avoids the trade: see [hub-cores.md](hub-cores.md#overload).

Honest nodes are still missing now and then at twice the highest rate. The last three full-size runs
had a mean of 0.001 to 0.003 a question, where earlier ones had 0.000. Those are answers whose quorum
came within half the deadline while one node took all of it, which the hub takes for a straggler.
