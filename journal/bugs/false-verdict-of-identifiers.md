# A node that died early in a calibration was missing, for a false reason

**Found by** the outside check. It came with [the fix to the identifier check](identifiers-in-pasted-headers.md).

**How it showed.** After its restart the node was missing for up to 11 s or more, since "the stored cases hold identifiers". None did.

**Cause.** The replay check drew 64 of all the cases, and kept those that the node had answered. It took an empty draw to mean that none could be replayed.

**Fix.** If that draw has too few, it draws among the cases that the node answered.

**Test.** `test_a_node_that_answered_few_cases_is_checked_on_those` in `tests/hub/test_drift.py`.

**Cost.** One pass over the cases for each check of such a node.
