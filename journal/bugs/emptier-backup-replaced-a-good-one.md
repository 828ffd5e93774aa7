# A backup with no confirmations, or no orders, replaced the good one

**Found by** a tester of the operator's tools.

**How it showed.** Every replica's damaged file was moved away, and a backup ran before the restore. It ended with no warning, and had none of the 15 confirmations.

**Cause.** A hub makes an empty file anew, which passes for sound. The earlier backup was looked at only if the map held nothing but the nodes' pages.

**Fix.** No key ever leaves a map. So a backup now always reads the one that it would replace, and refuses if that has an order or a confirmation that this replica lacks.
It goes ahead if a calibration has since accepted a loss, or if the file is damaged or another consortium's.

**Test.** The last in `tests/epoch/test_lost_orders.py`. Two of the tester's three cases were run again on real processes, with one replica, and pass.

**Cost.** The earlier backup's two maps are read, which was not timed. A replica that is behind that backup now refuses where it warned.
After a loss that no node showed, or of confirmations alone, a calibration doesn't end the refusal: restore the file, or move it away.
Audit summaries are not compared, since they expire.
