# One wrong reading of a clock stayed in the ledger

**Found by** testers of the operator's tools and of clients' records.

**Cause.** A version is at least the time, and above every earlier one. So after one order at a replica whose clock is a day ahead, versions are in the future for a day.

## A token with a used name could not erase its own diagnoses

Its order's version stood for its time of issue. **It is still open.** I stored the issuing hub's time instead, and undid that: a tester of
the fix showed that a slow hub then let the new token read and erase the earlier one's diagnoses, which is worse.

**Also open.** The time is compared with an answer's, which is by the answering hub's clock. If that is a minute fast, the new token can read and
erase the earlier one's last minute. `tests/known_issues/test_wrong_clocks.py` shows it. A mark of the token in each answer's id would need no clock. It was not tried.

## A later backup undid an order from after a restore

**It is still open, and no fix was tried.** The restored ledger starts from the true time, below the lost versions, so the later backup's older lift wins.
The last test in `tests/known_issues/test_restored_tokens.py` shows it. Nodes' marks give only the sum of the versions. They could
carry the highest too, for the restored ledger to start above.
