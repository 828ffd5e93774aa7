# Refills read every entry again for each node

**Found by** a tester at full size, as a lead, and by a profile of 250 hospitals. Four minutes after a power cut, refills still took half a core at five of six hubs.

**Cause.** A gap starts five seconds before a node's last frame. For each node, a hub decoded all the entries since then, and sent a line with its names for each. The node had nearly all of them, and after a kill it had all.

**Fix.** One reading serves every node that waits for those times. A request names up to 1,024 runs of ids that the record has, and the hub skips those. A piece now ends at a time and not at a
place in a file, so it doesn't matter where its entries have moved. The node syncs its last file before it says what that holds.

**Protocol.** `RefillWanted.has` is a new last field, which 0.7.0 ignores. Ids under 2^32 are never named, since a hub of 0.7.0 repeats those in each run. `lacking.json` keeps the runs in an optional field.

**What failed.** Halving a full piece made twice as many pieces. A heap now drops only the latest lines.

**Tests.** `test_nodes_that_return_together_share_a_reading_and_get_only_what_they_lack`, and `test_a_gap_names_the_ids_that_got_replies_unless_a_hub_may_use_them_again`.

**Cost.** A request takes up to 18 kB. A node whose request comes just after a reading has begun waits for the next.
