# A hung or unwanted fit blocked every later one

**Found by** the review that opened the round. It paused a fit's child and cancelled the trial, and the node never prepared another catalogue.

**Cause.** One fit runs at a time. Cancelling a preparation cancelled only the task that waited for its thread.

**Fix.** `node/search/fit_turns.py`. An unwanted fit leaves the queue, and its child is killed once a wanted fit of another model waits.
It is not killed sooner, since a calibration that timed out is usually tried again, and would then never find the fit finished.
A child whose main thread has had no processor time for 300 looks, a minute, is killed and started again. The script's node is now
ready after 16 s. Its cancelled trial held the hub for 0 s: an earlier fix had already made calibrations stop when their caller leaves.

**Tests.** `tests/node/test_stuck_fits.py`.

**Limits.** Small fits run in a thread, for seconds, and can't be ended. Only Linux shows a child's processor time.
