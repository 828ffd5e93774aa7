# One wrong reading of a clock stayed in the ledger

**Found by** testers of the operator's tools and of clients' records.

**Cause.** A version is at least the time, and above every earlier one. So after one order at a replica whose clock is a day ahead, versions are in the future for a day.

## A token with a used name could not erase its own diagnoses

Its order's version stood for its time of issue, and was compared with the answering hub's time. So a fast replica had a
token refused its own diagnoses, and a fast answering hub opened the earlier token's to it.

**What failed.** I stored the issuing hub's time instead, and undid that. A tester of the fix showed that a slow hub then
let the new token read and erase the earlier one's diagnoses.

**Fix.** An answer's id ends with six digits of a hash of the token's hash and the id's random digits. If a name has been
used twice, that mark decides. One id in 16 million matches another token by chance.

**Test.** `tests/hub/test_answer_ids.py`. The testers' cases of the rotated token and the slow issuer pass on real processes.

**A second fix.** Ids from hubs of 0.5.0 have no mark, and were still judged by time. Nothing else says which token asked, and any
margin would be a guess at how wrong a clock can be. So under a name that has had two tokens, such an id now needs an admin. The test is the same.

**Cost.** A token that took a used name under 0.5.0 needs an admin to read or erase its own confirmations from before the upgrade.

## A later backup undid an order from after a restore

The restored ledger started from the true time, below the lost versions, so the later backup's older lift won.

**Fix.** Each loss that nodes show starts a new age, above the lost one. A version is now at least the time plus 2.2 years
for each age, for orders and confirmations alike. The lead stops growing after 63 losses, so that revisions fit JavaScript.

**Rejected.** A jump in `hub restore` needs no node. But two restores of one backup jump equally far, and a third from a
later backup jumps further, so a lost history could be the higher with every clock right.

**Test.** `test_a_later_backup_undoes_no_new_order_though_a_clock_was_once_ahead`, in `tests/epoch/test_lost_orders.py`.
The tester's case passes on real processes. No test covers the confirmations' jump.

**Still open.** An order that is given before any node shows the loss gets no lead. The third test in
`tests/known_issues/test_restored_tokens.py` shows it.

**Cost.** Such an order now also loses with right clocks, if the restored backup is from before an earlier loss and the
later backup from after it. That takes two losses of most disks.

**A second look, with no code.** A restored hub that no node has reached can't know how high the lost versions went, so it can only
delay orders or guess. Delaying them would hold up a revocation just when the nodes are lost too. `hub restore` could instead list each order
that the later backup is about to overrule, but that is only a warning, and it can't tell which of the two came last.

## The mark was ignored if a restore had lost the revocation

**Found by** a tester of the operator's tools, who issued the name again between two restores. The mark counted only if an earlier token was on record.
It now counts for every issued token. Sign-on tokens change at each sign-on, and those in settings have no history, so they still go by name.

**Test.** The last in `tests/hub/test_answer_ids.py`. The tester's case passes on real processes. An id from 0.5.0 has no mark, so that case stays open for it:
the last in `tests/known_issues/test_restored_tokens.py`.
