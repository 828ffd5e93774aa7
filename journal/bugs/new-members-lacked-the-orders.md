# A stale hub honoured a revoked token through new members

**Found by** protocols.md, which owned to "one gap". An earlier reading took it for a narrow race, and could not show it.

**How it showed.** In the simulation, a cut-off hub answered a revoked token after the revocation was acknowledged, in two ways.

- The order was pinned by the old members. A liar showed the stale hub the next epoch's activation, the old members restarted and
  closed its fence with no mark, and the new members had never heard one.
- A hub that had missed the change had an order acknowledged by the old members, who had restarted and forgotten the new epoch.

**Cause.** The fence passed the epoch from one membership to the next, and nothing passed the mark until the epoch was being served.
An acknowledgement counted echoes from nodes that were not confirmed.

**Fix.** An epoch is fenced only after the old members have pinned it, a hub has then read a majority, and K − A new members have
echoed its mark. An acknowledgement needs 2A + 1 confirmed echoes in the hub's epoch. No message or format changed.

**Tests.** `tests/epoch/test_new_members.py`. The first two failed before the fix.

**Cost.** A change of members or budget takes two more round trips, and needs a majority of replicas until it is fenced. An order is saved
but not acknowledged while too few nodes are confirmed to answer a question. A 0.3.0 hub still fences an epoch by itself. Nothing was timed.

**A changed test.** `test_the_simulation_notices_answering_hubs_that_vouch` breaks the protocol on purpose. The new messages shifted its
random run, so that seed 0 caught a replica, and not an answering-only hub. It now goes on to the next seed in that case, and demands
the same violation as before.

**A lone replica blamed the nodes.** The tester of the late fixes killed two replicas during a change of members. The survivor said that too few
new members had pinned the orders, though it had asked none, since it must first read a majority. It now names that majority. The test is
`test_a_lone_replica_waits_for_the_others_if_the_previous_members_have_restarted`.

**A lone replica refused every question.** The check of the promises counted that wait against "with two down, questions go on". The first guess was that
safety needs the majority. It needs only the mark of every acknowledged order, and the previous members hold that too. So after 1.5 s with no majority,
a hub also takes K − A confirmed echoes in the new epoch from each earlier membership. 2A + 1 would not do: an order can be acknowledged after
the fence has closed, on 2A + 1 echoes from before, and only K − A are sure to share an honest node with those. No message changed.
`test_a_lone_replica_finishes_a_change_of_members` failed before, and another test has the survivor miss an order.

**What is left, and why.** If more than A of the previous members have restarted, the survivor still waits. It can't tell dead replicas from ones that have
acknowledged a revocation without it, whose honest witnesses have forgotten it. That is the first way above. `tests/known_issues/test_lone_replica.py` shows it.
