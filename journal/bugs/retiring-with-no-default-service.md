# `member retire` failed with no `default` service

Found by a tester of the operator's tools. The command removed the members and then said that no questions were stored, so the outage went on. `calibrate --if-changed --budget 2` dropped its setting.

**Cause.** Both gave their request to `default`.

**Fix.** `member retire` calibrates the service that the status shows, and the others follow. A night with no `default` passes the budget on, and refuses any other setting. A catalogue is still ignored there, as a test demands.

**Test.** `test_with_no_default_a_night_drops_no_setting_and_members_can_retire` in `tests/simulation/test_services.py`.

**Cost and limits.** A hub that has no active epoch names no service, so the profile's is used then.
