# A removed hub was let back in with its old kit

**Found by** a tester of the operator's tools.

**How it showed.** From an older copy of the operator's folder, a hub was removed and its name added again. The old
process linked to every replica, and copied a later labelled case.

**Cause.** Links know a hub by name, and only a folder that had signed its certificate remembered the removal.

**Fix.** Each name that leaves the list becomes an order, `removed-hub/NAME`. A list that has such a name is refused,
and no replica admits it, whatever the list says.

**Dropped on paper.** Refusing certificates from before the name was added. That would lock a sound hub out when its
addition is given again after a restore.

**Limit.** Replicas have no trace of removals before 0.6.0, or of a hub that came and went after a restored backup. The
folder that removed it still refuses the name.

**Tests.** The last in `tests/epoch/test_stale_operators.py`.

**Cost.** One small order for each removal.
