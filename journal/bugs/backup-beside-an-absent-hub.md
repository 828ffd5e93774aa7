# A backup lacked a lone hub's summaries, with no warning

**Found by** a tester of the operator's tools.

**How it showed.** With two replicas paused, the third answered 50 questions, and was killed. A backup at one of the two had none of them, and said nothing.

**Cause.** It warned only if two hubs were away, since a summary is usually on two disks.

**Fix.** It warns of every hub that `audit` would name. Warning only after a lost majority was rejected, since a paused replica can't tell that it lost one.

**Test.** `test_a_backup_warns_of_one_absent_hub_until_that_is_back`. The tester's script passes.

**Cost.** Every backup warns while any hub is away.
