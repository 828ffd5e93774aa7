# A current status named an epoch that had been replaced

**Found by** a tester of the fixes to saved data.

**How it showed.** A hub was paused through a calibration. For 0.8 s after it resumed, `status?current=true` gave the old epoch, and a client took a new service not to exist.

**Cause.** The hub had learned of the new epoch, but its status did not wait for that epoch's table.

**Fix.** If it knows of a later epoch than its active one, it waits and refuses as `/v1/services` does. A hub with no epoch still says so, since a first calibration asks.

**Test.** `tests/hub/test_current_status.py`.

**Cost.** `summary()` fails if no hub can serve the newest epoch within 10 s.
