# A calibration reported too short a need for time

**Found by** `tests/faults/test_model_nodes.py`, on a loaded machine. A third of the cases took 500 ms, yet the report
said that 95% of questions need 88 ms.

**Cause.** With a deadline far above the need, the rehearsal asked for only a second, and put its longest wait down to a
stall. So a sample with one slow case hid them all. Load makes that likely. By calculation, an idle machine would do it
in about one run of that test in 200.

**Fix.** While the longest wait is over 200 ms and over twice the figure, the rehearsal goes on, for up to ten seconds or
100 cases. A short sample with no slow case at all can still give too low a figure.

**Cost.** Up to nine more seconds in such a calibration; not measured. **Test:** `tests/hub/test_rehearsal.py`.
