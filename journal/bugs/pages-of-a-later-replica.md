# A restored replica took the pages of a later one for false

**Found by** a second reading, before any release had pages of orders.

**How it showed.** A replica that is restored from before `hub add --replica` lacks the new one's key. It counted that one's pages as false,
and the node as heard. After 16 of those it read no more from that node. An order that only the new replica had given to the nodes could so be lost.
Three simulated restores did not lose one, since an earlier replica's pages brought the key while other nodes were still being read.

**Fix.** A page that opens with the hubs' secret, but has no known signer, waits, and is tried again whenever the replicas change. A cold start
does not count its node meanwhile. If the key never comes, `status` says to copy `addresses.json`, or to run `hub resume`.
Taking the list of replicas from such a page was dropped on paper: a thief could offer an old list, in which its stolen key is sound.

**Test.** `test_the_pages_of_a_replica_that_was_added_since_a_backup_wait_for_its_key`, in `tests/hub/test_order_pages.py`, and the last
of `tests/simulation/test_restore_meetings.py`, which passes without the fix too.

**A suspicion that was dismissed.** A hub never gives a page twice on one link, so one that the node had dropped would stay missing. But a node
drops a sitting replica's page only on that replica's word, which then forgets having given it, or on a clearance, which closes every link.
And it ignores pages only from a hub that it doesn't know as a replica. It learns of a replica and its address in one statement, and no answering-only hub can become one.
