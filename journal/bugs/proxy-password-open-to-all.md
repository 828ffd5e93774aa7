# A proxy's password was open to every user

**Found by** a tester of the hospital's tools. `node join --proxy` wrote the login to node.toml with mode 644, whatever
the umask, and `doctor` passed it.

**Cause.** node.toml was taken to hold no secret.

**Fix.** It is private when it gets a login, and `doctor` checks it. Hubs' records and nodes' snapshots relied on a
private folder, which one that the operator made may not be. So a running hub or node now closes its new files to other
users, apart from a few that hold no secret. This costs nothing.

**Tests.** The one on joining through a proxy in `tests/provision/test_invitations.py`, and the last of
`tests/provision/test_doctor_of_running_nodes.py`.
