# Slow nodes were muted for good, or held a calibration up for minutes

Found by the review that opened the round, as four bugs.

| How it showed | Fix |
|---|---|
| The largest hospital was muted as down while it fitted a new catalogue, and stayed so | The report says why, and the hub calibrates again once the node is ready |
| One liar that feigned a queue stretched 10,000 cases to 400 s | After 15 s, a node under the floor is left behind, and taken back in the same way |
| A plug-in's node got no scores in after its nightly index, as many threads made its first call | One question is asked alone first, until new scorers have finished it |
| A calibration whose caller had left took effect | The caller is checked until the epoch is written, and during the wait for a fit |

The first two pull against each other, since a liar can feign either a fit or a queue. Waiting longer helps the liar, and
waiting less hurts the honest node. So the wait was moved to where nobody is waiting: `hub/calibration/latecomers.py`.

Leaving a node behind at its first slow reading was dropped on paper. On busy cores a healthy node gives such readings, and in a
consortium of equally slow plug-ins it would mute the first eight. Hence the 15 s, and the comparison with the others.

In the simulation of `tests/hub/test_pace.py`, 1 or 8 liars at 40 to 300 a second keep 10,000 cases under 65 s. The other
tests are in `tests/hub/test_latecomers.py`. The review's script for the nightly index muted nobody in one run before the
fix, so its test uses a plug-in whose first calls each outlast the deadline.

Another tester's script then showed a fifth way, on busy cores: a node with the built-in scorer and a new snapshot answered 22% of
245 cases with lists, and was muted. A new scorer that is down in this way is now taken back too.

**Costs.** A liar can add about 10 s of warming up, and cause one calibration in the background. That ends automatic
mutings, as any calibration does. An honest slow node is muted until its turn is over. The hub forgets the turn if it
restarts. If the budget has no room to leave the slow nodes behind, they still set the pace.

## The wait for a fit

Taking the node back still broke the promise that `calibrate` waits for each. It now waits for up to 10 minutes for a node that says, in `Standing`, that it is at work.
One whose fit has failed doesn't say so, or a broken plug-in would hold up every calibration. Nor is a node awaited that the last calibration waited for in vain.
Refusing the calibration was dropped, since one liar could then stop the nightly one for ever.

**Tests.** `tests/hub/test_fit_wait.py` and `test_a_calibration_waits_for_a_node_that_is_still_fitting`. The test of taking back now uses a fit that fails.

**Cost.** A liar that fits for ever delays one calibration by 10 minutes. One that finishes in time, or is taken back, can delay each by that much, until it is
muted by hand or quarantined. Questions go on meanwhile. No hub can tell those from an honest fit, so one of over 10 minutes is still muted and taken back.
