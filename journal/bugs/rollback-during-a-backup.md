# A backup missed a rollback that came while it copied

**Found by** the review of the last round.

**Cause.** The hub was asked about its files only before the copying.

**Fix.** It is asked again before the new file takes the old one's place. Both maps are also read again, since a write after the
rollback hides it from the hub, but breaks the file's checksum. Files that are put back and then forward again within one backup
still pass.

**Test.** `test_a_backup_fails_if_the_files_are_rolled_back_while_it_runs`.

**Cost.** One more exchange with the hub and one more reading of each map, not measured.
