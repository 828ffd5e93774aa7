# A node that had drifted used up the nightly calibrations

**Found by** a reader of the fix in [one-node-used-every-try.md](one-node-used-every-try.md).

**How it showed.** With 200 cases and one node that stayed drifted, five runs of `calibrate --if-changed` left no try for any other hospital.

**Cause.** A drift has the night score every member, and that try was charged to none of them.

**Fix.** It is charged to the drifted nodes. Once each of those has had its share, the drift starts no further try. Other hospitals' changes are then scored
alone, and a night with none fails with the node's name. The node stays missing meanwhile.

**Test.** `tests/faults/test_drifting_liar.py`.

**Cost.** An honest node that drifts after it has had its share waits for an operator's `calibrate`.
