# A backup made a file where it should make a folder, and needed hard links

**Found by** a pilot who followed the manual, and a tester who read the manual of `link`.

**How it showed.** `hub backup hub/hub.toml backups/`, with no such folder, made a file called `backups`, and every later backup failed. On a file system
without hard links, such as exFAT, a backup or an archive failed with "Operation not permitted".

**Cause.** `Path` drops a last slash. And `creating` published its draft by `link`, so as to replace nothing.

**Fix.** The name is read as text, and a folder is made, but not its parents. `creating` looks for the name, and then renames.

Beside that was a race that a tester had seen once: a draft is locked only after it is opened, so another writer could sweep it first. A writer now checks that its draft is still there, and else makes another.

**Tests.** `tests/epoch/test_backup_places.py`.

**Cost.** Two backups that are given one file's name, and end within microseconds of each other, may both succeed and leave one whole file. Names in a folder are random, and segments of one name are equal.
