# A running calibration undid `service remove`

**Found by** a tester of the operator's tools, with two commands that overlapped.

**How it showed.** `service remove drugs` was acknowledged while `drugs` was being scored. The calibration then made it again, without its catalogue or deadline.

**Cause.** A plan with no parent is one for a new service, and the checks for late requests all began by returning if there was none.

**Fix.** A calibration is refused if its service was in the epoch that its sender had seen, or that it began from, and is gone now.

**Test.** `test_no_earlier_calibration_undoes_the_removal_of_its_service`. **Cost.** None.
