# A mistyped id to exclude was not named

**Found by** a tester of the hospital's tools. `node index` said "2 ids to exclude matched nothing, such as 'p1000'",
and never showed the newly mistyped `p3O7`, whose patient was indexed.

**Cause.** It printed the least of all unmatched ids, remembered ones included.

**Fix.** It names every unmatched id of this run's lists, and counts those of earlier runs on another line. It costs nothing.

**Test.** `test_every_id_of_this_runs_lists_that_matched_nothing_is_named`, in `tests/node/test_drawn_patients.py`.
