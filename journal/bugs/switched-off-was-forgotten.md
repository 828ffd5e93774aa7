# `member retire --switched-off` was forgotten at a restart

**Found by** a tester of the operator's tools.

**How it showed.** With one replica down, the epoch was saved and waited. The other two restarted, and it was never
served.

**Cause.** The operator's word is only in the hubs' memory.

**A first fix** refused the command while a replica was down. A hub that failed during the command still lost the word.

**Fix.** The word is a standing order, `written-off/NAME`, saved before the calibration starts. Any later order for that
member ends it, so a hospital that is added again is no longer taken for dead. The refusal is gone.

**Tests.** The last two in `tests/epoch/test_gone_for_good.py`.

**Cost.** One order, which waits up to 1.5 s for the missing nodes. Unmeasured.
