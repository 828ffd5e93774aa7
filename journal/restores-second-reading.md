# A second reading of restores and the nodes' memory

Nodes now [keep their pin and the orders](nodes-remember.md), backups are written once, and eras and alarms are gone. A
model that wrote none of it read the changed tests, judged the known issues that were closed, and tried to break it.

## The changed tests

No limit, wait, workload or seed was loosened.

| Tests | Verdict |
|---|---|
| Lost orders, in `test_orders.py`, `test_lost_orders.py` and `test_answering_hubs.py` | Stricter. They wanted an alarm, and now want the order back and the revoked token refused, through two restarts of everything. |
| Those whose nodes now restart on their own disks | The same fault as before, which was a restart. See the first note below. |
| The chaos run, `test_stale_hubs.py` and `test_restoring.py` | As strict. They delete the pins that a restart used to lose. |
| The clocks' values, receipts, the mark of a hub of 0.5.0, and renewing a backup in place | Insides of deleted mechanisms. No order's version reads a clock, and no backup replaces a file. |
| Refused backups, in `test_store.py` and `test_rolled_back_backups.py` | **Two were looser.** They checked a file that the refused backup no longer named. Both now check that no new file appears. |
| `test_returning_holds.py` | As strict for disks and backups. It wipes the nodes, which left **a new way back untested**: a late node with a refused restriction. That now has a test, and holds. |

A restart used to leave an answering-only hub as the last witness. That now takes the loss of the nodes' disks too, which
is past what is promised. Such a hub hands back revoked tokens, which is tested. From reading, it gives up any other order
with a line in its log, where it used to raise an alarm.

## The known issues

| Issue | Verdict |
|---|---|
| A backup overwrites a newer one | Closed by design. |
| A later backup undoes an order given after a restore | Closed, within the stated number of old disks. |
| An older epoch after most disks are lost and every node restarts | **Still open by one path**, [now fixed](bugs/cleared-pins-served-an-older-epoch.md). |
| A namesake reads diagnoses of answers from 0.5.0 | Closed. An issued token needs its mark in the id. `test_answer_ids.py` has the same id. |
| Revocations are undone until a node links | Closed after `hub restore`. **Not after a rollback or empty disks**, when a revoked token can read the status and metrics. That had become a limit in the guarantees, but asking for the authority's token would fix it, at a cost to monitors after each full restart. So it is a known issue again. |
| A held-up restriction with no revision | Closed, and its test has the same requests. |
| An erasure misses a text from 0.5.0 | Closed, with the same test. |
| No revocation with every replica down | Closed. The caller gets `not_saved`, which is true, and the token stops at once. |
| The last two admin tokens end each other | Cut-off hubs can't both revoke at once and keep one. The authority's token is a tested way back in. |

What is lost once too many nodes' disks have gone too, or after `hub resume`, is beyond any system, since no copy is in reach.

## Attempts to break it

`tests/simulation/test_restore_meetings.py` keeps these. Only clearing the pins found a bug.

- Two restores of one backup, each during a bridge, and then one of a later backup.
- A backup from before a member left.
- A lone replica's restore beside nodes whose disks hang or fail.
- Clearing the pins after a lost epoch.

From reading: a lost epoch's budget is unknown, so hubs assume a third of the roster. If the members have changed a good
deal since the backup, they may hear only 27 of 40, which allows for 10 old disks and not 15. This was not run.

## The upgrade from 0.6.0

One run of `benchmarks/upgrade.py` on shared cores lost 9 of 2,213 questions to `too_many_missing`, with 7 nodes and a
budget of 1. Its logs were not kept. Four more runs, with timings added, lost none of 5,066. Two of those had 12 and 20 busy
loops on their two cores, and the first of these restarted only nodes.

The guess was that a restarted node looks ready before it counts. It did not: answers had it again before the next node
stopped, and in eight restarts that were checked, no hub's status missed a node. A restarted node counts about a second
after it links, once its replays are done.

So the cause is not proved. The likely one is that the benchmark spends the whole budget on each restart, so that a stall of
one other node for 0.4 s refuses questions, as P2 requires. The manual has operators ask `member may-stop`, which keeps room for that.

After the upgrade, `calibrate`, `hub backup`, `explain` and a revocation worked, and a backup made by 0.6.0 restored.
With upgraded hubs and every node still on 0.6.0, a restore of such a backup also got a later token and revocation back.
