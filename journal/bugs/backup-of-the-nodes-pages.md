# A backup took the nodes' pages for the orders

**Found by** CI: `test_no_backup_lacks_a_revocation_without_saying_so` failed now and then.

**How it showed.** A replica lost `orders.sqlite` and restarted with no other in reach. `hub backup` then only warned
that it might be behind, and replaced the earlier backup with one that had no quarantine, token or member.

**Cause.** A backup took any file of orders as proof that they were not lost. But a hub writes one as soon as a node
shows it a page of removed cases, and since pages carry endings, any revoked token makes such a page.

**Fix.** A backup is refused while the map has no mark and holds nothing but pages. The hub itself never trusted such a
map: it votes only once every replica holds the same, and nodes show it a higher mark. Cost: one comparison, unmeasured.

**Test.** The same test, in `tests/epoch/test_operations.py`, now also waits for the pages and backs up again.
It then showed that a backup counted a token's two endings as orders too. They are now left out of that count.

## A lone replica still overwrote the good backup

**Found by** a tester of the fixes. A lone replica is its own majority, so its map of pages soon has a mark, and a note of
the loss. Both defeated the check.

**Fix.** While orders are known to be lost, or the map has only pages, a backup replaces no file. It may still make a new
one, which saves the summaries. My first try looked only for the note, and failed on real processes once the nodes had
restarted too.

**Test.** The last two in `tests/epoch/test_lost_orders.py`.
