# Nothing warned of stored cases that hubs now refuse

**Found by** a tester of the text fixes. Release 0.5.0 had calibrated on cases of which 30% ended in `<br>`. After the upgrade `status` was clean, but `calibrate` and `--if-changed` failed.

**Cause.** A calibration leaves out such cases, and pays a rank for each. Only planning looked for them.

**Fix.** `status` looks at up to 500 of the stored cases, once for each epoch, and names the step. In the tester's case it says 32%.
The refusal stays, since cases that hubs would refuse stand for no live question, and dropping them unpaid could leave only the easy ones.

**Test.** `tests/hub/test_upgrading.py`, and the tester's case on real processes. **Cost.** 500 checks, of 16 µs for one plain case, at an epoch's first status. A share under 1 in 500 may go unsaid.
