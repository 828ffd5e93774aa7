# Cases that another hub had shown counted as secret from a first guide

**How it showed.** It was found on paper, and then caused in the simulator. Hub B begins a first calibration, and liars keep back their tables.
B loses its links to the other hubs. Hub A, whose clock is a minute ahead, runs a trial on the same cases. The liars, who now know the cases, give B their
tables, and the links come back. B's report counted 476 secret cases, where there were none. Its 95% thus had no proof, and only the floor held.

**Cause.** A guide's time is after all the showings that its hub *has heard of*, and B last heard from a majority before it asked for the tables.
So it dated the guide by its own clock, before A's showings, and recorded the cases as shown at that time. The earlier of two times wins.

**Fix.** A hub agrees with a majority again once the tables are in, and only then takes the time. No clock then bears on which of those cases are secret.

**Test.** `test_p1_cases_that_a_hub_with_a_fast_clock_showed_during_a_pull_are_no_secret`, in `tests/simulation/test_guide_meetings.py`.

**Cost.** One more exchange among the hubs for each such guide.
