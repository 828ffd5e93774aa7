"""A hub replica: fan-out, answering, calibration, muting and HTTP."""
