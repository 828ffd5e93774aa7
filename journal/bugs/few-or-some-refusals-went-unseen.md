# Few refusals, or only some, left every tool saying that all was well

**Found by** trying out the operator's page.

**How it showed.** With three of seven nodes stalling and two questions asked, the page said "Answering (7)" for two minutes, and
`status` and `/health/ready` agreed. With three nodes paused for 0.9 s in every 1.2 s, 35 of 60 questions were refused, with the same
verdict. A hub that raised on every question was ready, and counted no refusal.

**Cause.** A doubt needed five failures in a row, and one answer ended it. The hub's own test question stopped short of the rule,
and a route's exception passed by the counters.

**Fix.** Any failure that the hub's state did not foretell makes it rehearse ten questions, through the very method that answers
callers. It is unready while the last failed, or two of the last ten, and names the nodes that those lacked. `status` and the alerts
no longer work out a verdict of their own from the count of missing nodes. A route's exception is contained as a duty's is.

| Option | Why not |
|---|---|
| Go by callers' own refusals | Any token could then make every hub unready, with questions that plug-ins fail on. |
| One rehearsal for each failure | It follows the refusal by a fixed time, so it can keep missing a periodic stall. This was not built. |
| Only the last rehearsal | The verdict then flaps with the stall, and a scrape sees either. |

**Tests.** `tests/simulation/test_readiness.py` has all three, and `tests/hub/test_readiness.py` the window.

**Cost.** A hub stays unready for nine answered rehearsals, a little over 2 s, after an outage of late nodes has ended. A stray refusal
costs each node ten more questions.
