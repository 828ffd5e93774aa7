# Cases that nodes had seen counted as secret

**Found by** a tester of the guide, in five ways. No loss of coverage was measured, since no liar used the cases.

| How it showed | Cause | Fix |
|---|---|---|
| A hub that was cut off showed 2,500 cases, and another then froze a "first" guide on them | It waited for a majority only if it thought that a guide was at stake | It waits before any case that is not stored yet |
| After the loss of every disk, the same file gave 1,333 secret cases again | An empty record passed for proof | An empty record counts only if no epoch, order or new incarnation shows otherwise. The first cases make such an order. |
| Later cases were secret though a hospital had indexed again, if it was down just then | It asked whether the scorers that were there had taught the guide | All that taught it must be there, unchanged |
| A trial's teachers were secret once a renaming had changed their ids | Teachers that could not be found were forgotten | A case of the first day is secret only under the id that passed its lot |
| A second service took the first one's trial guide | There was one slot | Each service has its own |

A lead of the same kind is fixed too: an extra case lost its place among the known ones while it was doubted.

**Wrong guess.** I expected the order to come back from the nodes. Before the first epoch they keep only the orders' mark, so hubs ask for `hub resume`,
and the order is gone. The incarnation that then begins is the sign.

**Tests.** `tests/simulation/test_secret_cases.py`, and three in `tests/hub/guide/test_lots.py`.

**Cost.** A calibration on new cases waits for one more write to a majority, and so a trial on them needs a majority. Cases that are added while a hospital is down are never
secret. After a renaming, a trial's guide has no secret case, and a new one waits for confirmed questions.
