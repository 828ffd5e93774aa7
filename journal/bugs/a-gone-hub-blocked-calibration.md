# A hub of an older release blocked calibration after it had gone

**Found by** a tester of the replicas and the operator's tools.

**How it showed.** With no old process left, `calibrate` still asked for its upgrade.

**Cause.** What a hub had last said was kept until it linked again.

**Fix.** Only a hub that has a link counts as older.

**Test.** `test_the_newest_format_is_saved_only_once_every_linked_hub_reads_it` in `tests/epoch/test_formats.py`.
