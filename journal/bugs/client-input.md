# The client sent a missing value as a present finding, and crashed on other input

**Found by** a tester of the clients, and a tester of the connectors. `Finding("potassium", value=nan)` got a set for a present potassium. NumPy's scalars and blank confirmations raised bare errors. `ask_all` sent an empty list when it asked again, and ended at once if its token was busy.

**Cause.** JSON has no NaN, so it became null, and only `confirm` checked findings. Each method caught its own few errors. An iterator was read twice, and the status that only sets the pace was allowed to fail.

**Fix.** Every method checks findings by their own type, and one handler turns bad input into `invalid_request`. NumPy's scalars become Python's. `ask_all` lists candidates once, and takes the usual deadline if the status is refused for load.

**Tests.** `tests/client/test_bad_input.py`.
