# A blocking client hung if `on_progress` called it

**Found by** the tester of clients.

**How it showed.** `calibrate` never returned, and nor did another thread's `ask`. An exception in the callback ended all progress
reports, and was never shown.

**Cause.** The callback ran on the client's loop, and then waited for that loop. Its exception ended a task that nobody awaited.

**Fix.** `Client.calibrate` runs the callback in the caller's thread. Both clients log its exceptions and go on, since raising
one would hang up, and so end the calibration.

**Tests.** The two about a progress callback in `tests/client/test_blocking.py`.
