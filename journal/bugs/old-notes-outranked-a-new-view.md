# After a rollback, one replica down stopped writes

**Found by** a tester of the replicas and the operator's tools.

**How it showed.** Every hub went back to an old disk and recovered. When one then stopped, the other two saved nothing.

**Cause.** Their view was numbered before the nodes showed their notes, so by those notes neither was whole.

**Fix.** A member proposes a new view whenever a note on a member is above the present one. That costs one more view after a rollback.

**Test.** `test_two_replicas_go_on_after_every_disk_went_back` in `tests/simulation/test_operated_replicas.py`.
