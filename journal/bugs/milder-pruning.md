# A milder pruning undid an acknowledged one

**Found by** the tester of saved data.

**How it showed.** `prune --keep 30` overlapped `prune --keep 1` while a replica was down. When it returned, every hub
served a removed case again.

**Cause.** Both wrote one key, with a maximum that was worked out before the commit. The last writer won.

**Fix.** Each pruning has a key of its own, and readers take the highest. The old key is still written, for hubs of
0.5.0. A restore holds all those keys back until the backup's epochs are known to belong.

**Dropped on paper.** One key at the highest version, so that the greater value wins. A hub of 0.5.0 would then
acknowledge prunings that did nothing.

**Tests.** `test_a_milder_pruning_undoes_no_other` in `tests/epoch/test_pruning.py`.

**Cost.** One small order for each pruning.
