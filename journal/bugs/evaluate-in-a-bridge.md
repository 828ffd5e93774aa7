# `evaluate` measured a bridge's wider sets

**Found by** reading, in the last round. For a minute after a calibration, sets also hold those of the earlier epoch, which flatters coverage. Only
`calibrate --hold-out` waited for that to end.

**Fix.** The wait has moved into `evaluate`. A bridge can also begin during a run, and can't end while most replicas are down. So the wait is at most five
minutes, and any set from a bridge is warned of, and counts toward no verdict of *holds*. `--json` gives their number as `bridged`.

**Cost.** `evaluate` straight after a second calibration takes a minute longer.

**Tests.** `test_evaluate_waits_until_a_bridge_has_ended` and `test_a_bridges_sets_are_warned_of_and_prove_nothing`.
