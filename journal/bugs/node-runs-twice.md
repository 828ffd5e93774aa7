# Two nodes ran on one folder

Found by the review that opened the round. A second `node run` was accepted, and the two kept cutting each other's links.

A node now locks `node.lock` in its folder before it touches a snapshot, and a second exits with an error. It is a POSIX record lock,
since a plug-in's forked child would inherit an `flock`, and could keep a killed node from starting again. A node whose disk takes no
writes starts without the lock, and warns. A copy of the kit in another folder is not refused.

The test is `tests/node/test_running.py`. The review's script now counts no lost link.
