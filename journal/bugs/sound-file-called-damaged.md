# A sound file was called damaged, and a damaged one was quoted

**Found by** a tester of disks.

**How it showed.** On a disk that took no writes, a hub said that `orders.sqlite` was damaged and should be moved away. Obeying at
all three lost 400 of 400 diagnoses. One flipped bit put a question and its diagnosis in the log.

**Cause.** Every error of SQLite counted as damage, even a rollback that could not write yet. Its message was passed on, and for bad
UTF-8 that holds the row.

**Fix.** `hub/ledger/sqlite_errors.py` decides by SQLite's code, for both kinds of file, and quotes no message about damage. The
advice now says to keep the file, and that only a sound copy elsewhere can replace it. Of the other messages that advise deleting or
moving data, two of the node's had the same mistake, for a snapshot and for the excluded ids.

**Test.** `tests/hub/test_sqlite_errors.py`.

**Cost.** An error about damage says less of its cause.
