# A revert that its operator gave up on undid a later command

**Found by** the tester of recorded histories.

**How it showed.** A hub paused as `revert` was sent. The operator ran it again at another hub. The first hub woke, and
reverted the revert. A stalled line did the same to a later `calibrate --add`.

**Cause.** A revert never checked that its caller was there, and counted back from whatever was newest when it came. By
reading, `calibrate` and `prune` had the second fault too: they checked the connection, whose end can be held up as
well.

**Fix.** The client sends `seen_epoch`. A revert or a pruning is refused if any calibration has followed that epoch. A
calibration is refused if its draft would undo a setting, an edition, an addition or a removal that has come since. A
revert also checks its caller, and no longer fails when another hub has built on its record.

**What failed.** The first version also refused the slower of two racing files of cases, which
`test_p3_racing_hubs_end_in_one_agreed_epoch` caught. The first guess, that only returning cases caused it, was wrong: a
file is meant to replace another that was saved while it was scored.

**Limit.** That holds even if the slower file's caller has given up and its hub can't tell. A plain HTTP request with no
`seen_epoch` is guarded only from its arrival on.

**Tests.** `tests/end_to_end/test_going_back.py` keeps back the client's own requests, and delivers them later on open
connections.

**Cost.** One more status request for a calibration, and two for a pruning; unmeasured. Of two overlapping calibrations
that give one setting different values, the slower is now refused.

**Two faults in that fix.** The tester of saved data showed a late calibration undoing a revert, a smaller file, and a
setting that had been set and set back, since only the two ends were compared. A request is now refused outright if an
operator's calibration or revert was saved while it was on its way. The tester of recorded histories showed a refused
revert that had taken effect, because a muting was built on its outbid record. `propose` now takes that for success, for
removals too. Its test is in `tests/epoch/test_lost_orders.py`.

**A revert to a night's epoch.** A tester of recorded histories showed a late calibration undoing one. The revert copied that epoch's count of tries, and so passed for unattended.
An epoch is now the operator's too if it starts another count, or repeats an earlier epoch with its count. The tester's case gets 409. Its test in `tests/end_to_end/test_going_back.py` failed before.

**A change of only `--diagnoses-arrive-regardless`** passed for a muting, as the cases and scores were the same. The same tester showed `revert` skipping that epoch, and a late request bringing a withdrawn statement back.
The statement and the charge now count as part of a calibration. Its test in the same file failed before.
