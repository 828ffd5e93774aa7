# After a restore, a file of cases was refused for a false reason

**Found by** a tester of the operator's tools.

**How it showed.** `calibrate --add FILE`, to do again a step that the backup lacked, said that the question had no candidates and there was no default list.

**Cause.** A restored hub serves no epoch while nodes have pinned a later one. The command took that for a consortium with no catalogue.

**Fix.** If the hub has a stored epoch and serves none, the command leaves the answers for the hub to read.

**Test.** `tests/end_to_end/test_files_after_restoring.py`. **Cost.** None.
