# Moves and renewals that failed from an older folder, a link or an unreadable file

**Found by** the testers of the operator's tools and runbook.

**`hub move` was refused from a folder that was older than the hub**, since it had no key to sign again. It now makes a
new key, and says to copy that too.

**`consortium renew` signed a hub's former host**, from the folder's own list. It now asks the hubs first, and warns if
none is in reach. It refuses a hub that was removed, whose key would otherwise have been signed as a node's. Both tests
are in `tests/provision/test_changing_hubs.py`.

**A hub that ran through a switched link never took its renewal**, as paths were resolved at the start. Its
certificates' paths now keep the link. Keeping it for every path was dropped on paper: the data folder would change
under the running hub. Nodes still resolve theirs, since they write their own renewals.

**A renewal that was unreadable at first was never read again.** The file's stamp was stored before it had loaded. It is
now stored after.

**Joining again ignored the invitation's addresses**, so it failed once every hub had moved. It now tries those if the
node's own fail. A new field in the invitation was dropped on paper, as 0.5.0 would refuse it. These three tests are in
`tests/end_to_end/test_changed_surroundings.py`.

**Cost.** Renewing a hub waits for the hubs' status. A certificate that does not load is tried each second. Neither was
measured.
