# Summaries were deleted when every clock ran ahead

**Found by** a tester of damaged summaries.

**How it showed.** With every hub's clock 100 days ahead for a second, as from one bad time server, all summaries went.

**Cause.** Hubs checked their clocks only against each other. It had been argued that nothing else could tell.

**Fix.** The monotonic clock can. Each hub keeps a paced time on disk, which gains at most two seconds for each that it
runs, and deletes by that. A day of wrong clocks now costs the oldest day, and losing all 90 takes 45. That much has no
fix, since it is just what hubs see after a real stop.

**Tests.** The last two in `tests/hub/test_audit_catching_up.py`. Tests that let days pass now lift the pace.

**Cost.** After a stop, deletions are late, and catch up in as long as the stop was. One small write an hour.

## A second fix

"That much has no fix" was wrong. A hub can't tell a jump from a stop, but it need not. Whichever it was, all that was filed before it is
due once the hub has run for a whole retention since. So the paced time now gains one second for each, and makes up for a jump only then.
That also covers a lone hub that began with a slow clock and an empty disk, since setting that clock right is such a jump.

**Tests.** The last three in `tests/hub/test_audit_catching_up.py`. Two were expected failures, and now wait 89 days, and check that
the summaries do go afterwards. The one of the slow clock had lifted the pace altogether, which stood for endless running.

**Cost.** After a stop, deletions stay late by its length for one or two retentions. `paced-time` has two more numbers.

## The first start after an upgrade

**Found by** a tester of the fixes. With no paced time on disk, a hub began it from its clock. So a fast clock at the first
start after 0.5.0 deleted the summaries.

**Fix.** It begins at the end of the last earlier day that has summaries. Days with no answers before an upgrade delay
deletions, as a stop does. The oldest day would have delayed them by a whole retention.

**Test.** The last in `tests/hub/test_audit_catching_up.py`.
