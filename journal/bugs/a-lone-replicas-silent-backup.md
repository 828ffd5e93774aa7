# A stopped lone replica's backup lacked answers, in silence

Found by a tester of the operator's tools. An answering-only hub gave 100 answers while the only replica was stopped. The backup had none, and no warning.

**Cause.** The backup took it that nothing is acknowledged without the only replica's disk. That holds for writes, and not for answers.

**Fix.** If the consortium has answering-only hubs, the replica's silence is a cause to warn.

**Test.** The last in `tests/simulation/test_operators_checks.py`.

**Cost and limits.** None.
