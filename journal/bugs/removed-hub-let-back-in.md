# A removed hub was let back in with its old kit

**Found by** a tester of the operator's tools.

**How it showed.** From an older copy of the operator's folder, a hub was removed and its name added again. The old
process linked to every replica, and copied a later labelled case.

**Cause.** Links know a hub by name, and only a folder that had signed its certificate remembered the removal.

**Fix.** Each name that leaves the list becomes an order, `removed-hub/NAME`. A list that has such a name is refused,
and no replica admits it, whatever the list says.

**Removals that replicas never knew**, from before 0.6.0 or after a restored backup, left the old kit working. Now a
`hub add` that writes a new kit says when, and replicas refuse earlier certificates of that name. That had been dropped
on paper, as locking out a sound hub whose addition is repeated after a restore. But such a repeat finds its kit, and
so names no time. It trusts the operator's clock to be later than it was for the old kit.

**Tests.** The last in `tests/epoch/test_stale_operators.py`, and
`test_an_old_kit_is_refused_though_the_replicas_know_of_no_removal`.

**Cost.** One small order for each removal.
