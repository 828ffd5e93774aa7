# Going on when more than the budget are gone

**The problem.** Ten hospitals, a budget of 2, three killed. Removing the three and calibrating saved an epoch that never served, since the fence
wanted 8 of the old 10 to pin it. The only way out was a stand-in under a dead hospital's name. That is a lie to the fence: had the three only been
cut off, it would have broken P4.

## The options

| Option | Why not |
|---|---|
| Skip the fence on the operator's word | A running stale hub, the cut-off nodes and the liars make 2A + 1 confirmed replies, and restarted nodes fill the quorum. |
| Wait out a lease | P4 uses no clock. |
| A majority of replicas' word | The stale hub is the minority. The explorer finds it. |
| Every hub's word, kept on its disk | This was the first guess. A hub that is put back on an older disk forgets its word, and P4 is promised whatever its disk says. |
| That, and a hub that starts waits for a majority | Sound, but a lone hub could never restart. |
| Nodes keep their pins on disk too | It only makes the break take more old disks, and gets in the way of restores. |
| **Every hub's word after 2A + 1 pins, and a hub that starts alone needs K − A confirmed nodes, once** | Chosen. |

The last is the fence with its two quorums swapped. Any P pins and S confirmed nodes at a start will do if P + S > K + A. A smaller S spares the
lone hub, and a smaller P lets more be gone. S = K − A is the most that the liars alone can't block, and allows 23 of 40 to be gone.

**What it costs.** A hub that starts with no voting majority, after more than A nodes have restarted unconfirmed, answers nothing, and trusts no token.
Before, that took K − 2A such nodes. A hub that kept running is as before. A question costs nothing more.

**Past that, there is no proof to be had.** With under 2A + 1 left, the others and the liars are K − A. A hub on an old disk among them sees
exactly what a lone hub sees on a day with no change. So `--switched-off` asks for the operator's word, and the docs state what P4 then rests on.
A consortium of 3A + 1 is always in that case.

The roll is called for any change of members, with no order of its own. It is sound whatever the reason, and only an operator changes the members.
So `member remove` and `calibrate` work too, and `member retire` is those two with a check first.

## How it was tested

`tests/epoch/test_roll_call_explorer.py` came before the wiring. With three replicas, an answering-only hub and two restarts, it visits 570,714 states
in 42 s and finds no break. The tests run two smaller scopes. Each of seven steps, taken out, breaks P4. `test_gone_for_good.py` plays the rolled-back hub on the real
`Epochs`, and its first version passed even with the rule taken out: the hub had told the restarted nodes of the new epoch before it was killed.
Running each story with its step removed showed that.

## A hub that is lost with its region

A region takes a hub and a third of the nodes. The roll call then waits for a word that can't come, and nothing was answered until the hub was replaced.

Nodes now keep their pins on disk, which changes the count. Say that P of the earlier members have stored the new pin, A of them lie, and D later get old
disks. Then P − A − D refuse every older epoch, restarted or not. An answer needs K − A, so none is given if that number is over A. With D = A that takes
**3A + 1 stored pins**: 25 of 40, or 151 of 250. A lost third leaves 27, or 167. A smaller D would let more be lost, but the consortium could then rest on
nobody's disk being old. A word assumes nothing of disks, so hubs within reach must still give theirs. Nodes of 0.6.0 keep no pin, and don't count.

**The first draft was unsound for orders.** A hub that reaches no majority took 2A + 1 confirmed nodes as proof that its orders were current. A lost third
and the liars are 21, so the lost hub would have let a revoked admin token read the cases. It now needs K − A nodes in no later epoch, as an answer does.
That is the price: a cut-off hub with 17 to 31 nodes used to serve admins, and now serves only a token that the authority has signed.

**The simulation found another fault.** With over the budget missing, no hub looked sound to the client, which then chose the first to reply. That could be the
one that was cut off, and `member retire` failed. The client now prefers a hub with a majority.

`test_gone_for_good.py` plays the worst case on the real hubs' code: the liars and A wiped nodes join the lost hub. One more wiped node breaks P4, and so does
one pin fewer. The roll call's explorer is unchanged, since the new way is a count with no order of steps. The simulation runs the command with the region
dead, and with it cut off.

## The lone replica

A lone replica could not finish a change of members once the previous members had restarted, since they might have forgotten an order that it missed.
That had been put down as beyond fixing. It is, if a replica never showed that it knew of the change: that one may have acknowledged a revocation in
the old epoch, and `test_new_members.py` now plays that. But once *every* replica has shown the new epoch, none can, so a reading of a majority from
then on is as good as one after the fence. Hubs now read at that moment. For it to hold, a replica acknowledges orders only once it is confirmed.

## Five replicas

Nothing in the votes changed. With one down and one restarted, three still vote and every write goes on. A second restart ends the majority. Questions
and revocations go on, and the `no_majority` alert names the replica to start, on an empty disk if need be. Voiding a restarted replica's earlier votes was not tried.

## The thin line

A piece of a catalogue was 256 KiB, which takes 4.2 s at 500 kbit/s, and a link ends after 4 s with no whole frame. Fixed pieces of 16 KiB would
take 2,048 pulls for the largest catalogue, where a hub allows a node 400 messages at once. So the node starts at 8 KiB, and asks each time for what the
last piece's speed would carry in 0.2 s. With 10,000 conditions it counted again 12.5 s after its start, and lost no link. With 20 questions a second as well, one run took 10 s.
