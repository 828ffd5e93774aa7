# Liars within the budget spent a hub's time

**Found by** a tester of the core, with scripted members on real links.

**How it showed.** Two liars of ten sent pins that alternated between two lists of 2,048 pages, and 6 of 1,500 questions were answered within a
second. Rising exclusion marks got 1,528 messages a second through a meter that allowed 100. Eight of 40 restarted as new plug-ins, and the hub
replayed 98,800 cases to them in 21 s.

**Cause.** The meter counted messages, whatever they cost. Every announcement refunded two, and a node could call for announcements. Replays,
refills and the collecting of deposits were not metered at all.

**Fix.** A hub charges each member for its processor time: [the design](../charging-for-time.md).

**Tests.** `tests/hub/test_turns.py` floods with each kind of message, and fails if a new kind is not listed. `test_gathering.py` shows that the
pump's blocks pass no message that waits, and `test_refills.py` that refills pay. `benchmarks/meter.py` has the timed part.

Two tests of the count were replaced. `test_dialling_again_earns_no_fresh_allowance` became
`test_neither_a_new_link_nor_an_announcement_that_it_called_for_earns_a_node_time`. `test_questions_earn_only_responses` now allows at most 100 of
1,000 messages to be handled at once, where it wanted the link closed for more than 400.

**Cost.** See the design.
