# With one replica down, a restart ends the majority

**Found by** the author of the protocol. [Views](../views.md) have since fixed it, and its tests are `tests/faults/test_one_replica_down.py`.

**Two of three.** Let B and C save a write while A is slow. C stops, and B restarts on a disk from before the write. A and
B now hold just what they would if there had been no write, and B had merely restarted. If they go on, a confirmed write is
lost with only one disk at fault. The explorer finds such a run for both ways of voting sooner, `VotesWithoutRecovering`
and `RecoversFromAMajority` in `tests/epoch/test_explorer.py`. Voiding B's earlier votes changes nothing, since the write
was already confirmed by them.

One design escapes that: A and B agree, before the restart, that nothing is saved without both. That is a change of the
replicas' membership, which the protocol and its explorer don't have, and it helps only if C stopped well before. It was
not built.

**A lone replica.** Once most nodes have restarted, it and they hold just what they would if the other two had saved a
later epoch, whose pins those nodes have forgotten. `ConfirmedByOneHub` there lets one replica confirm a node, and the
explorer then finds an answer in an outdated epoch. Pins on the nodes' disks don't help, as those may be old too.

So both wait, and starting the missing replica ends the wait, even on an empty disk.

## A second look

No code was changed. Each way round that was thought of fails on the first run above, or was too large to build safely.

| Way | Why not |
|---|---|
| A mark of a clean stop on B's disk | An older copy of the disk has one too. |
| B's last state is no older than what A saw of it | A was slow, and saw none of the write. |
| The nodes' pins as a third witness | They have what was acknowledged, but no confirmed diagnosis, and no order that is only saved. |
| Every write waits for all three | One dead replica then ends the majority with no restart at all. |
| As it stops, B hands A all that it holds, and afterwards recovers from A alone | This seems safe while A keeps running, since no later run of B can vote without A. It helps only with clean stops, and changes all three maps' recovery and the explorer. Not built. |

**A restored hub that refused for over 10 s** has the same cause whenever a replica starts late. Two empty disks can't know that
the third is empty too, and it may hold revocations, or a later history. The last test in that file shows it. Whether that was the
cause of [the one run in 75](../trials-give-way.md) can't be known, as its logs were not kept.
