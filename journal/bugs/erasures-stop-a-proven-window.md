# A few erasures stop every calibration of a proven window (open)

Found by a tester of the operator's tools. Hubs proved an epoch on 300 confirmed questions, and four were erased. Every calibration then failed,
so the erased text stayed in the epoch, and `member retire` could not end an outage.

**Cause.** The first proof drops the drawn cases. A later plan must take a window, and the charges for the erasures leave it no rank.

**Not fixed, and no fix was tried.** The way out would be an unproven epoch on the confirmed cases that are left. Today only drawn cases can make one,
and `list_of` never takes a confirmed case for drawn. A file of cases, or more diagnoses, ends the stoppage.

**Test.** `tests/known_issues/test_erased_windows.py`.
