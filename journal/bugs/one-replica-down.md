# With one replica down, a restart ends the majority

**Found by** the author of the protocol. It is still open: `tests/known_issues/test_one_replica_down.py`.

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
