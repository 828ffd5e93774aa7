# A new token read the confirmations of a revoked one with its name

**Found by** the testing of 0.5.0.

**How it showed.** After `token revoke ward` and `token issue ward`, the new token read and erased the old one's
confirmations.

**Cause.** A confirmation knows its asker by name alone.

**Fix.** If a name was used before, its token reads and erases only for answers since its issue. It may still confirm
earlier ones, since that takes the question's exact text, and a rotated token must be able to.

**Test.** The second in `tests/end_to_end/test_late_restrictions.py`.

**Cost.** After a rotation, reading or erasing an earlier confirmation takes an admin. Wrong clocks misled this fix,
so [a mark in the answer's id](one-fast-clock-in-the-ledger.md) now decides.
