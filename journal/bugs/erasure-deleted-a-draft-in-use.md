# A node's eraser deleted the draft of `lacking.json`

**Found by** a tester at full size, where 7 of 40 nodes logged a failed save or a failed erasure.

**Cause.** An erasure deleted every draft in the record's folder, since one that a crash left may hold texts. Another thread writes `lacking.json` through a draft there.

**Fix.** It deletes only those that were there when the node started. No other code sweeps a folder that a second writer uses, but for `creating`: see [hard links](backups-to-real-folders.md).

**Test.** `test_an_erasure_deletes_an_earlier_runs_drafts_and_none_that_is_being_written`.

**Cost.** None.
