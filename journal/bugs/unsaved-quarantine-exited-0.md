# An unsaved quarantine exited with 0

**Found by** a tester, and left then because release 0.3.0 documents it.

**How it showed.** With two of three hubs down, `quarantine` printed a remark and exited with 0. A script could not tell that from a
saved order, though one lost disk could undo it. It did the same when too few nodes had heard of the order.

**Fix.** It exits with 1 unless some hub acknowledges the order, as its lift and every other order's command already did. The node is cut
off at once as before. The API is unchanged: a reply with a `remark` is not an acknowledgement.

**Tests.** One assertion each in `tests/faults/test_quarantine_and_audit.py` and `tests/faults/test_orders.py`, which had asserted the 0.

**Cost.** This breaks a documented exit status. A script that stops at the first failure now stops there, so there is an upgrade step.
