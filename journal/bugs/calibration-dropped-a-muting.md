# A calibration undid an operator's muting

Found by the tester of the operator's tools. With 245 cases, `mute` was acknowledged, and the nightly calibration then counted the
node again, with only a note. `mute` priced the muting at the epoch's own share of the risk. The calibration priced it at
the share of a chosen cap, and ended the mutings that it could not pay for.

The muting now comes first. If the cases can't pay for it and a choice of cap, there is no cap. If they can't pay for
it at all, or the budget is too small, the calibration is refused. Neither choice looks at a score.

The tests are in `tests/hub/muting/test_tuning.py`. One of them used to require that a smaller budget ends a muting, and
now requires the refusal. The cost is larger sets under attack while there is no cap.
