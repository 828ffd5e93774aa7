# A sound replica refused to renew its backup

**Found by** a second reader of the fix that keeps a replica with lost orders from overwriting a good backup.

**Cause.** That fix took a map with only what nodes keep for a lost one. So is the map of a consortium whose only order was `cases remove`.

**Fix.** Such a replica now refuses only if the earlier backup holds an order that it lacks, or can't be read. That costs one reading of its orders.

**Test.** `test_a_backup_is_renewed_though_the_only_orders_are_those_that_nodes_keep` and the next, in `tests/epoch/test_lost_orders.py`.

**A second reading** found the rule sound: it compares only keys, but such a replica holds only orders that nodes keep too. It found one slip.
If the earlier backup's compressed data was damaged, `zlib.error` escaped in place of the refusal. It now catches what a restore catches.
