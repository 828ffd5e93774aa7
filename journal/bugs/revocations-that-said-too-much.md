# Two revocations said more than was true

**Found by** a tester whose scripts were lost, and reproduced from short notes.

**How it showed.** `PUT /v1/revocations/SERIAL` with a replica's serial number replied "certificate ... is revoked", and the replica stayed linked.
And `member revoke` said that a hospital was missing and used budget, though it was no member of the epoch.

**Cause.** Only nodes' links are checked against revocations, and a hub can't tell whose a serial number is. The second line was printed in every case.

**Fix.** Only the words changed. The reply, the API's page and the client's docstring say that no hub is turned away. The command's line begins "If it is a member".
No test was added for wording; both were run against real processes.

**Dropped.** Turning a replica away would not make its stolen kit harmless, since that holds the hubs' secret. `hub remove` is only for answering-only hubs, so the remedy for a
replica is still a new consortium. Asking a hub whether the name is a member would add a call that can fail after the revocation has succeeded.
