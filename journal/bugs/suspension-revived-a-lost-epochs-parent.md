# After a restore, a suspension or `revert` brought back an epoch from before a lost one

**Found by** a tester of replicas and restores.

**How it showed.** After a backup, a hospital and a case were removed. Every disk was lost, and hubs rightly refused. 13 s later they suspended two dark
members, and so served the backup's calibration, with the removed hospital and case.

**Cause.** The check ran only if the draft's calibration was the very object that the newest epoch held. While an epoch is lost, that is decoded afresh each
time. `revert` has an older one anyway.

**Fix.** The check runs for every draft. Only an operator's calibration says that it is exempt, and only for the services that it has scored.

**Wrong guess.** Comparing digests would refuse the cure: scoring the same cases again gives the same digest.

**Test.** `test_p4_only_a_calibration_follows_an_epoch_that_a_restore_lost`. **Cost.** None.
