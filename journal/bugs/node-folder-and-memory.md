# Damage in a node's folder, and an index that stayed in memory

The review that opened the round found these. The tests are in `tests/node/test_damaged_folder.py` and `tests/search/test_upkeep.py`.

A model or a marker that can't be read now counts as absent. Only a folder with a six-digit name is a snapshot. The last snapshot's
digest is checked before its sizes can refuse new notes, which reads it once more on each run.

Models were evicted by age, and one in use is not read again, so it looked old. Its user now holds a shared lock on the file, which
also stops `node score` in another process from evicting it.

Profiling a list left the index's pages mapped. They are now given back after each list that made a profile, and after every 64 profiles.
The review's script leaves 1 MB resident, where it reported about 200. Its cost in page faults was not measured, nor was a whole node
measured again. My first version made a reference cycle, which the test of a dropped scorer's files caught.
