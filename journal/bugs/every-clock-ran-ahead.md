# Summaries were deleted when every clock ran ahead

**Found by** a tester of damaged summaries.

**How it showed.** With every hub's clock 100 days ahead for a second, as from one bad time server, all summaries went.

**Cause.** Hubs checked their clocks only against each other. It had been argued that nothing else could tell.

**Fix.** The monotonic clock can. Each hub keeps a paced time on disk, which gains at most two seconds for each that it
runs, and deletes by that. A day of wrong clocks now costs the oldest day, and losing all 90 takes 45. That much has no
fix, since it is just what hubs see after a real stop.

**Tests.** The last two in `tests/hub/test_audit_catching_up.py`. Tests that let days pass now lift the pace.

**Cost.** After a stop, deletions are late, and catch up in as long as the stop was. One small write an hour.
