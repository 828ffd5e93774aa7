# A calibration was saved after its admin's token was revoked

**Found by** a tester of the clients' record, by reading.

**Cause.** The token was checked only as the request came, and `--rate` can make a calibration last for hours.

**Fix.** A calibration stops when its token is revoked or expires, as it does when its caller leaves. An epoch that is already being written is seen through.

**Cost.** An admin's token must outlast the calibration. The check was not timed.

**Test.** `tests/end_to_end/test_revoked_calibrations.py`.
