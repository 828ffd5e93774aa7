# `status` hid a revoked key that worked again

**Found by** a tester of the operator's tools.

**How it showed.** After a restore, there was no `revocation_lost`, and `calibrate` seated the stolen key.

**Cause.** The check joined all hubs' revocations, and an answering-only hub still listed this one.

**Fix.** Only replicas count. Naming a key that any one replica lacks was dropped on paper: a lagging replica would then
keep `member revoke` from revoking a newer key.

**Test.** The first in `tests/end_to_end/test_changed_surroundings.py`.

**Cost.** None.
