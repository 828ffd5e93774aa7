# One token's long questions pushed slower nodes out of every answer

**Found by** the review that opened the round. It is the open cause in [sharing-nodes.md](../sharing-nodes.md).

**How it showed.** Ten of 40 honest nodes took 23 ms for a long question, and the rest 18 ms. Beside a greedy token, another had
18 of 360 answers whole, and 202 refused.

**Cause.** A question's places were freed at its 29th reply. So hubs fed the nodes as fast as the 29th could score, and every
slower node queued up to the deadline.

**Fix.** From that reply until it is settled, a question *lags*. Its places then count three times against a fixed limit, for at
most half the deadline. The limit that follows the waits is as it was, so liars still can't move it.

**Ideas that were dropped, on paper.** Holding the places until the question closes leaves three hubs with 15 long questions at a
slow node, which is 345 ms of a 400 ms deadline. Letting the limit learn from the last reply would let one staller close the door.

**Tests.** `tests/hub/test_shedding.py`, which also attacks the fix with 8 liars that never reply. On 6 cores, the review's script
gave 357 of 360 whole with 10 slower nodes, and 353 with 3. With the built-in scorer it gave 450 of 450.

**Cost.** A hub can't tell a staller from a slow honest node. Stallers can cut one hub's room for costly questions to about a fifth,
by calculation, until it stops waiting for them. They got none of 300 ordinary questions a second shed.

## The same with plug-ins

A simulation of plug-ins under a flood of ordinary questions showed two more ways in. The room left out 11 nodes, though an answer
needs all but 8. And a token's only question always goes, so a greedy token got another in at each 29th reply. With 9 slower
nodes, 32 of a light token's 70 questions were refused after the nodes had seen them. The room now leaves out 8, and up to 3 more only
if they are under half as fast. A token holds its share while its question lags. None was then refused late, but 9 of the 70
were shed, since a share there is one or two questions. At 3 a second, all 30 are whole.

## Eight or fewer slower plug-ins

They still fell behind under such a flood, and were unfinished for every token. Following their pace would let liars set it.

**Fix.** `hub/nodes/relief.py`. Once such a node holds work for half of the deadline, a busy token's questions skip it, and it is
unfinished there. It gives up only at 70%, so the rest is kept for other tokens. Liars gain nothing, since they could be unfinished anyway.

**Test.** `test_a_flood_leaves_no_slower_plug_in_out_of_another_tokens_answers`, a simulation. With 1, 3 or 8 slower nodes, all 30 of the light
token's answers are whole, and the greedy one still gets over 85% of the quicker nodes' rate. On a real cluster of 7, on a saturated machine, the slower
node was unfinished in 84 of the greedy token's 369 answers and none of the other's 13. They also had 16 and 1 refused for missing nodes. There was no run without the fix.

**Cost.** A busy token's burst goes without a slower node from 50% of the deadline, where it was 70%. A flood that is spread over many
quiet tokens is not relieved. Nor is one in an epoch that is strict or has no spare places.

## Relief spent the whole budget

**Found by** the tester of the answering path's fixes. With 2 slower plug-ins of 10 and one node paused half of the time, 53 of 906 questions
were refused as `too_many_missing`, naming healthy nodes, and 6 as `overloaded`. Relief skipped nodes down to the quorum, and did not call them busy.

**Fix.** A question skips only as many as leave the spare places free, the furthest behind first, so they take turns. They count as busy.
The same script then had 5 of 904 refused, all `overloaded`. `tests/hub/test_shedding.py`.

Skipped questions also made the hub stop waiting for the node, for every token. They no longer count toward that. They still count toward
muting, or liars could fill a busy token's sets by posing as slow. `tests/hub/muting/test_outages.py`.

**That was not enough.** The tester's script for it still failed: the node's queue, of up to half the deadline, really holds answers up, so it
became a staller within seconds. It was unfinished in 49 of the light token's 60 answers, and in 36 of 40 from 20 s after the flood. Coverage held.
Excusing a relieved node's waits was dropped on paper, since liars could then hold up every answer beside a busy token.

## Relief now begins before a queue holds answers up

**Cause.** Relief began at a fixed half of the deadline. But a holdup is judged against the other nodes, and beside quick ones it begins at 122 ms.

**Fix.** Relief works out the usual wait from the nodes' reports, and takes the leeway from the function that judges holdups. A busy token skips a slower
node at 40% of that leeway. The tester's script then had the node in all 59 and all 40 of the light token's answers; that run was at 70%, with one hub.
`tests/hub/muting/test_slower_plug_in.py` has one and three hubs.

These are from its simulation, with even arrivals for 10 s and 18 ms on the other nodes. A cell is the questions that the node held up, of those that it scored. Eight make a staller.

| | 30 ms, 40 a second, 1 hub | The same, 3 hubs | 60 ms, 30 a second, 1 hub | The same, 3 hubs |
|---|---|---|---|---|
| At half of the deadline | 320 of 339 | 321 of 340 | 167 of 170 | 168 of 171 |
| At 70% of the leeway | 0 of 334 | 54 of 337 | 1 of 150 | 111 of 168 |
| At 40%, shipped | 0 of 268 | 0 of 334 | 1 of 150 | 31 of 162 |
| At 30% | 0 of 268 | 0 of 334 | 1 of 150 | 31 of 162 |
| At 70%, less what other hubs were lately seen to add | 0 of 316 | 0 of 304 | 1 of 148 | 12 of 147 |

**Still open: the last column.** Three calls in a row of such a node are a holdup, and no hub knows of the others' latest. Learning what they add did not get
under eight, and one stall would have taught it a large margin, so it was dropped. `tests/known_issues/test_slower_plug_in.py`.

**Cost.** A busy token goes without a slower node more often: in the first column, in 33% of its answers, where it was 15%. With eight nodes that are 11% slower,
and random arrivals at 45 a second, 5% of its answers lacked one.
