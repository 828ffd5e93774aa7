# A confirmation could not be erased after a restore

**Found by** the tester of the operator's runbook.

**How it showed.** An answer was confirmed after the backup. After the restore, `confirm --erase` found no such answer,
and the question stayed on an answering-only hub's disk.

**Cause.** Replicas took back only draws and erasures from such a hub, and an erasure needed the confirmation or its
summary.

**Fix.** Replicas take back its confirmations too, which also saves them. An admin may erase an id with no summary if it
was drawn, or while an answering-only hub is away.

**Tests.** The last in `tests/hub/test_confirmation_store.py`, and one in `tests/end_to_end/test_restoring.py`.

**Cost.** A hacked answering-only hub could now plant diagnoses, as it could already erase them. Hubs are trusted not to
lie. While such a hub is away, an admin's mistyped id is erased with a remark, and not refused.
