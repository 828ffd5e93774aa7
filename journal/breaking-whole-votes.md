# An attempt to break whole votes

It started from the code and the promises, and read the other journal entries afterwards. There are 40 nodes and a budget of 8 unless it says otherwise.
No set lacked what the honest nodes would keep. The finds are about muting, size and refusals.

## Found

| Find | Shown by | Outcome |
|---|---|---|
| One replica that could not reach a node muted it for every hub, with a strike. That replica needed no traffic, and the node replied to every question elsewhere. | 3 hubs and 7 nodes, with one link cut: `tests/faults/test_muting.py` | Fixed. Replicas tell each other whom they can't ask, and staying down takes a majority. |
| A node that the hub chose not to wait for was a suspect for giving no reply, though every reply came within the deadline. Only the rule that a muting may not raise the bound stood in the way. | `tests/hub/muting/test_outages.py` | Fixed. The policy sees replies that come after the answer. |
| Hubs stop waiting for any number of slow honest nodes, and each then casts a whole vote. `size_bound` allows for 3. | The table below, and `tests/known_issues/test_slow_hospitals.py` | Open |
| A hub may skip a slower plug-in for a busy token. It is then a ninth missing node, so 8 liars choose refusals while every honest node that is asked replies. Release 0.4.0 skips in the same way. | The real batches on a simulated clock: 3 of 30 chosen questions were refused, and none of 360 others. `tests/known_issues/test_skipped_nodes.py` | Open. A hub could ask the skipped nodes after all before it refuses, at up to a second deadline. |
| The upgrade chooses a cap from a list with four that 0.4.0's lacked. Over both rules, one calibration's risk is 30/26 in 1,000. | Reading | Stated in the guarantees. The new rule's epochs alone keep to 1 in 1,000. |

**The price of the first fix:** for small hospitals, callers at the one hub that has lost a node get large sets until the link is mended or an operator mutes it.
The other option was to let any hub mute once it had answered without the node. That needs no message, but one question would then mute a node that replies.
A hub that has lost more than 3 nodes and has traffic can still mute them by itself, as nodes that come and go.

**Slow honest nodes,** at 400,000 notes, with 8 liars flooding 500 held-out questions. The epoch's bound is 31.7.

| Honest nodes that are not awaited | 0 | 3 | 5 | 8 |
|---|---|---|---|---|
| Mean size | 23.3 | 28.8 | 35.7 | 70.5 |

Awaiting all but 3 would mend that, and let 4 liars that dawdle set every wait. A hub can't tell the two apart by time. It could look at the set
so far, and wait on only where whole votes have swollen it. That was not built.

**Liars can steer the cap to a bad one, at 50,000 notes.** Those that give nothing at calibration vote for neither answers nor near misses, so in four draws none was among the 8 suspects.
The size after muting was then forecast with the wrong nodes muted, and with only one triple stalled. The chosen cap could leave the muted rule a lowest cutoff of exactly 3 votes.
The remedy is to mute, in that forecast, the nodes that support answers least, and to count a muted rule that any 3 whole votes fill as full.

| `benchmarks/caps.py --ways zero --muting`: with all 8 muted and 3 stalled | Seed 5, where it was found | 11 | 12 | 13 |
|---|---|---|---|---|
| Without the remedy | 939 | 102 | 99 | 111 |
| With it | 112 | 102 | 99 | 109 |

One draw of liars says little about the worst attack. With `--ways zero --strongest`, a flood gave 65.8 at 400,000 notes and 31.1 at 2 million.
After a `cliff` at 50,000 notes, with seed 11, a flood beside 3 cut-off nodes gave 118, and simulated hubs that watched a flood for a minute muted nobody.

## Tried, and nothing found

- **Every path to a set.** `tests/epoch/test_whole_votes.py` compares an epoch's rule with a search of all groups of 10 nodes. It has tables and floors, bands, a stratum,
  conditions that nobody named, four caps, muted nodes, and liars and missing nodes together.
- **Real processes.** 3 hubs and 7 honest nodes answered 120 questions, in an open epoch with a stratum and callers' lists, and in one of lists. Each hub lacked other nodes,
  or one was quarantined, with and without a muted node. Every set, and every set with `not_excluded`, contained the one with all replying. Hubs that lacked nobody gave the same answer.
- **Steering the cap,** at 2 million notes, with 22 lies at calibration. Some backed only the hardest answers, so that good caps would be passed over as slow to build.
  Others flooded while backing answers, so as not to be among the 8 suspects. The cap moved between 3 and 12 in 1,024. With 11 whole votes, no mean size was over the 28.7 that plain zeros give.
  Floods do raise the reported `size_bound`, to as much as 65.
- **Framing one honest node,** in the policy's simulation at 50,000 notes, on Phenopackets and on made-up scores. Fewer liars than places copied the node that names most, or lifted
  the candidates of one victim, or of 8. No honest node was muted in 10 runs.
- **The upgrade from the real 0.4.0,** of 3 hubs and 7 nodes, in an open epoch with a stratum and a muted node, under that release's library. All 1,623 questions were answered, the slowest in 0.17 s.
- **Nodes that stay down under a useful bound** are not muted, since that raises the bound. At 400,000 notes muting would save little: with 8 down, 24.0 against 21.4.

## Read, and not tried

- Liars that decline a question in flight during a change of epoch get it asked again in the new one. Each epoch covers 95%, and the worse of two need not. It takes one round trip's questions at each change.
- A slow plug-in that is still on its first 64 replays counts as down, and may be muted for a term.
