# A hub's fast clock let indexed patients count

**Found by** a tester of the record. With the answering hub 90 s ahead, all 20 cases from before the nodes' index counted, against none otherwise. Coverage was not measured.

**Cause.** The question's time is the hub's, and the snapshot's is the node's.

**Fix.** A node says its time with each standing. A draw notes how far its hub is ahead of the members' median, and the case is compared with snapshots by that time.
A node that doesn't say counts as agreeing with the hub, so liars alone move nothing, nor is a refusal's charge ever moved. The tester's case now has 0 of 18.

**Dropped on paper.** A fixed margin would only move the limit. Noting each node's own clock would put 40 numbers in every draw.

**Test.** `tests/hub/test_fast_clock.py`. Its case with a hub 90 s ahead counted before.

**Cost.** One optional field at the end of a standing and of a draw, which 0.5.0 ignores. Only sampled answers do any work.
A lead of under 5 s is taken for a message's delay. It needs most nodes on this release, and a node whose own clock is behind the others' misdates its notes, as a false `--lag-days` would.
