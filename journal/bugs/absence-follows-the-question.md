# Absence could follow the question

**Found by** the review that opened the round.

**How it showed.** With the 8 best-informed nodes cut off for each question, sets covered 96.7 / 93.6 / 93.1 / 77.2% on synthetic data,
Banking77, CLINC150 and Phenopackets. And a hub that restarted forgot which plug-ins a question had crashed, which had given 70%.

**Cause.** An absent node is left out with no vote. Doubts were kept in memory, and passed on only at the moment that they arose.

**Fix.** If more nodes have gone within the last second than there are spare places, the hub lists them as unfinished. That is a status
like any other, so no rule, record or message changed. Every version gives the same set from the same responses, and `explain` gives old answers
again. Hubs also keep their doubts in `suspects.json`, and tell them on each new link.

**Tests.** `tests/hub/test_cut_off.py`, `test_wait.py` for P6's proof, `tests/end_to_end/test_spare_places.py` and `tests/faults/test_follow_ups.py`.
The review's script calls the rule directly and calls every missing node absent, so it can't see the fix. `test_cut_off.py` goes through the hub's wait.

## What was tried

    python journal/experiments/silence/cut_off.py SCORES

Cells are for the four sets, in the order above. Only the synthetic one has a useful `size_bound`. Each is one draw of up to 1,500 questions.

| Treatment | Size, 1 stalled | Size, 3 stalled | Covered, best 3 cut and 5 liars | Covered, best 8 cut |
|---|---|---|---|---|
| No votes, as before | 4.3 / 22 / 15 / 2.7 | 4.4 / 23 / 16 / 3.2 | 97.6 / 95.9 / 96.6 / 91.3 | 96.7 / 93.6 / 93.1 / 77.2 |
| **Whole votes if over 3 go** | The same | The same | The same | 98.8 / 100 / 100 / 100 |
| Whole votes for every absent node | 4.1 / 25 / 18 / 29 | 4.3 / 34 / 34 / 50 | 97.5 / 98.9 / 99.5 / 100 | 98.8 / 100 / 100 / 100 |
| A second cutoff, on totals without their best 8 | 4.6 / 30 / 29 / 20 | 4.5 / 29 / 27 / 18 | Not measured | 96.7 / 95.3 / 97.5 / 95.7 |

- **Whole votes wherever the bound is useful** cost nothing, and bought nothing. That epoch covered 97.2% even with 8 liars and the best 3
  cut off, and 96.9% with the votes. They would fill `not_excluded` on every ordinary day. Where coverage does fall, they fill the sets.
- **Whole votes for every plug-in's node** are the third row, for a consortium of plug-ins.
- **The second cutoff** makes Phenopackets' ordinary sets six or seven times as large, and would need a share of the rank.
- **Whole votes for any node that was not known to be away when the question left** would stop every attacker who can't foresee questions.
  It was dropped on paper. At 300 questions a second it would fill about 2% of Phenopackets' sets, but at a pilot's rate nearly every stall is news.
- **Plug-ins in a child process** were not built. They would close the moment before a hub knows, for 3 nodes or fewer.
- **The second** is short so that one outage seldom reaches the 3 reviews that mute a staller, while liars that keep coming and going do.

**Cost.** When 4 or more nodes go at once, sets are as in the third row for a second. A hub that restarts with 4 nodes dead pays that too.
With 2 of 7 nodes killed under steady questions, 33 answers had them unfinished, the other 447 had them absent, and nobody was muted.

## What the fix broke

**Found by** the tester of the answering path's fixes.

**Restarts branded honest nodes.** Two of 10 nodes, 30 ms further away, were restarted together. After one or two restarts they were stallers, and
150 s later they were still unfinished in 800 of 800 answers. Their whole votes had counted as holdups, with debt. And a node that the hub
no longer awaited was charged for being unfinished, so it could never be seen to have stopped.

Going together now costs nothing until a node has done it in over 12 remembered reviews. A question stays open for unawaited nodes, as for
muted ones, and they are charged their real wait. After three restarts, the tester's script had them unfinished in 0 of 801 answers.
Never counting it was dropped on paper, since 4 liars could then fill every set for good. The cost is that such liars become stallers after 15 reviews, not 3,
and may go together in a tenth of the reviews unpunished. `tests/hub/muting/test_outages.py`.

**A quiet hub missed that nodes had come back**, since it looked only when a question settled. Nodes that were cut off again were plainly absent 3 times of 3.
An absence now also ends if the node is linked and not overdue when a question leaves, or when its link closes. They were then unfinished 4 times of 4.
Ending it on any receipt would have let the replays of 4 drifted nodes keep sets full. `tests/hub/test_shedding.py`.

**Liars could pass `size_bound`.** One liar goes while 3 honest nodes stall, and 7 vote for everything, which makes 11 whole votes. On made-up scores at
40 nodes, with a smallest cutoff of 10.6 votes, the mean set held 20 of 20 candidates where the bound was 1.0. It took even support from all nodes: in 11 other
made-up epochs, with uneven support, the 11 votes stayed within the bound. Now, with a useful bound, the spare places are filled before any whole vote is given. That
is 8 votes and 3 absent at most, as the bound supposes, and the same scores gave 1.0. P6's proof holds for any choice of them. An attacker who cuts off 8
then gains what 3 of those would give, which was open to them anyway. Coverage was not measured again: the one data set with a useful bound had 96.7% with no
votes at all. Other epochs keep all the votes, since that is where coverage fell. `tests/hub/test_cut_off.py`.

**A drift catch was never cleared**, so a mended node owed up to 1,024 replays after every restart of a hub, for as long as that calibration served.
It now goes once they are repeated. `tests/hub/test_drift.py`.

## What remains

- Up to 3 nodes that are cut off for each question look like ordinary stalls. Phenopackets then covered 94.2%, or 91.3% beside 5 liars.
  The other three sets held 95.9% or more. `tests/known_issues/test_absence.py`.
- An attacker who knows a question over a second ahead, and cuts nodes off while other questions pass. That reaches about one question a second.
- A plug-in that stops up to 3 nodes before a hub knows, and a lone hub that is killed within 0.1 s of learning it.
