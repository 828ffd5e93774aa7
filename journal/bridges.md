# A bridge between epochs

## The problem

Two epochs that each covered over 95% covered 92.5% together, if liars could pick between them
([the bug](bugs/liars-chose-an-epoch.md)). Release 0.6.0 tried to keep each question in the epoch in which nodes saw it. That took
four mechanisms: a probe before each question while an epoch was about to end, a refusal that nobody might retry, hubs that held new
answers back for each other, and a client that did the same. None could help a caller who asked again after a refusal or a dead hub,
and the list of ways round them kept growing.

## The design

`epoch/bridge.py` has it. The epoch that makes a change also serves the earlier rule's sets, for 60 s from its acknowledgement.
A retry is then harmless, so all four mechanisms went, and a hub simply asks again if nodes decline as an epoch ends.

| Choice | Kept | Rejected |
|---|---|---|
| Which epoch is the bridge | The change's own, with one more field. Commands return at once, and every caller of `propose` is unchanged. | A bridge and then the real epoch, both from the proposer. It would have to outlive the minute, or store its intent. |
| Who ends it | Any replica that has itself seen the acknowledgement 60 s ago, lowest name first | A time in the record, which trusts clocks to agree. A hold from the activation is unsafe, as the explorer shows. |
| A change during a bridge | It carries the rules whose holds are not over, up to four | Waiting for the bridge to end, which costs an operator a minute at each command |
| Nodes that were scored again | Ask just those a second time, as a replay, and give any that don't reply a whole vote | Whole votes for all of them, which fills every set for a minute each night. Asking the whole old panel again, which doubles every node's load for one changed hospital and needs a second quorum. |
| Keeping their old snapshots | Hubs announce the old fingerprint as the one in use, and the new one as the fallback. Nodes of 0.6.0 need no change. | The old one as the fallback. A node drops a fallback that holds excluded notes, which is usual after a night. |
| An earlier rule that lacks more than its budget | It keeps everything, behind the bridge's own set | Skipping it, which liars could bring about. Refusing, which makes a calibration cost answers. |
| Paying in the rank, with no bridge | | In a model with 40 hospitals, sets of 13 and 16 became 29, at all times. |

A change of members needs nothing more: a removed one is missing for the earlier rule, and a new one is ignored.

## Every change has a bridge

At first three kinds had none: a new catalogue, a change after which over the budget of scorers were gone, and a sixth rule. Liars could
force a retry across each.

| Change | Kept | Rejected |
|---|---|---|
| Another catalogue, or to or from one | Ask every member a second time, as for a new snapshot, with the earlier catalogue or list. `hub/epochs/heirs.py` turns the earlier set into the bridge's candidates. | Reusing the new replies, since chances over one catalogue say nothing of another. Refusing for a minute. Two epochs at half the miss rate, which takes two minutes and twice the cases. |
| A condition that was split, merged or renamed | All that either calibration's history links it to, so a `revert` works too. A new condition that may come from any is in every set. | Naming conditions of two editions in one set, which no caller could confirm. |
| Too many scorers are gone | No special case. The earlier rule then keeps everything, as it did already when they went a moment later. | No bridge, because "it could answer nothing itself". It may have answered a second before they went. |
| A sixth rule | The fifth counts no member, so it keeps everything and stands for the fourth. | Leaving the fifth out. |

The first costs what "Every node indexed again" does below, since it takes the same path. In one later run, p50 went from 19.5 to 31.4 ms for that minute, and the nodes' time from 21 to 45 ms. The third costs a minute of
useless sets after most hospitals have changed scorers at once, when hubs were refusing anyway.

## The cost

One run of `benchmarks/bridge.py`, with 40 nodes of 2,000 notes on three shared cores and one question at a time:

| | Size | p50, ms | p99, ms | Hub's ms | All nodes' ms |
|---|---|---|---|---|---|
| At first | 3.21 | 13.9 | 23.1 | 5.92 | 17.6 |
| Other cases: the bridge, and after | 3.48, 3.42 | 14.3, 13.8 | 23.3, 19.6 | 6.36, 5.99 | 18.0, 17.7 |
| Every node indexed again | 3.43, 2.87 | 24.7, 13.4 | 36.6, 20.8 | 9.59, 5.89 | 38.5, 17.4 |
| One node muted | 3.11, 3.11 | 14.1, 7.6 | 23.5, 12.8 | 6.36, 3.24 | 17.6, 10.8 |

The union was within 2% of the larger of the two rules' sets. The last figures are about half the others, which no change here
explains, so the host's other load moves them that much. A night's bridge doubles the nodes' work, so a model that runs near its limit
will miss some second replies, and sets will be larger for that minute. That was not measured, nor was a bridge under attack.

## What went wrong on the way

- All three replicas first ended each bridge at once, after a random half second, and burnt three numbers on it. They now take turns by name.
- A limit of four rules could have blocked every change for good, if nodes took none up: no hold begins without an acknowledgement.
  A change now waits for one hold, and then has the newest rule keep everything.
- `prune --keep 1` would have deleted the calibration that a bridge needs after a restart. It now waits for the bridge's end.
- A test that races 15 calibrations took 143 s with a real hold, all of it waiting for room.

## Checks

`tests/epoch/test_bridge_explorer.py` visits every timing of four epochs with two replicas, late notice and a restart, on the real
`Holds`. It catches a hold that is short, is timed from the activation, is shared, or is not carried on. The chaos runs use a hold of
5 s, and their checker recomputes each union and looks for any answer that lacks a recent answer's rule.
