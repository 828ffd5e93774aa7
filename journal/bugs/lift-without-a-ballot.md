# A lift with no ballot undid a later quarantine

**Found by** the tester of the fixes to writes.

**How it showed.** With two hubs paused, a lift got no ballot and was sent all the same. The third hub read it late, behind
a proxy that hid the hang-up, and it ended a quarantine that had been acknowledged since: 3 times of 3.

**Cause.** The client ignored a failed ballot for lifts as well as quarantines, though only a quarantine must act with no majority.

**Fix.** Such a lift is not sent, and the ballot's failure is each hub's outcome. It is returned and not raised, since
callers of `quarantine` read outcomes.

**Test.** `test_a_quarantine_goes_without_a_ballot_and_its_lift_does_not` in `tests/client/test_ballots.py`.

**Cost.** None: a lift needs a majority anyway.
