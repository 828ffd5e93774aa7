# A node's snapshots followed events, and not a wanted state

**Found by** testers of the hospital's tools.

| How it showed | Now |
|---|---|
| A snapshot that failed to open once, even the one in use, was never tried again | It is, with waits that double |
| `node index` then failed, but left its snapshot and exclusions | It succeeds, or after five tries undoes both |
| A restart answered after 41 s, as it waited for a snapshot that was not in use | 3.9 s |
| 14 nights with no calibration left 15 snapshots and 254 open files | 3 and 62 |
| Indexing the same notes deleted the calibrated snapshot at once, so undoing the run left none | The old one stays and answers |

**Cause.** There were three ways to open a snapshot, of which one retried, and two rules for what stays. The snapshot in
use was known only by its fingerprint, which two folders can share.

**Fix.** `node/wanted.py` says which snapshots are wanted, and one loop in `node/versions.py` opens those and deletes the
rest. The one in use goes by its folder, and a twin takes over only once it has been scored and the epoch has changed.
After a start nothing newer is deleted until a majority of hubs has spoken, since an epoch may have taken it while the
node was down. The limit on descriptors is now raised before any snapshot opens.

A snapshot or a file of exclusions that the system merely won't read is no longer called one to delete or move away.

**Test.** `tests/node/test_wanted_snapshots.py`.

**Cost.** A calibration that starts while a restarted node is still opening its newest snapshot takes the one before.
`node index` holds its lock until the node has opened the snapshot.
