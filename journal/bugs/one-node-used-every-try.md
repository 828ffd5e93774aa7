# One node used up the unattended calibrations

**Found by** a reader of the numbered tries.

**How it showed.** 200 cases pay for four tries. A node that failed each of its turns took them all, and a hospital that changed later stayed missing until an operator calibrated.

**Cause.** The tries had one count, and nothing limited a node's part of it.

**Fix.** The ledger also counts each node's tries. Once half of what the cases pay for is gone, a node that has had its share is refused
before it takes a number, and the alert names it. The share is one try, or the whole over four times the budget if that is more. So a budget of liars
leaves a quarter, unless the tries are too few to give each that one. If others have changed too, they are scored without it.

**Weighed.** A liar's changes move no honest row, so they need cost nothing. But a hub can't tell them from an honest node's, each of which is a new risk.
Giving a failed try its number back would not stop a liar whose tries succeed.

**Test.** `test_a_node_that_fails_every_turn_leaves_tries_for_the_others`. The test after it had one node make every change, and now has others make the last ones.

**Cost.** No rank or set changed. With a few hundred cases, one honest hospital that alone keeps changing needs an operator after half as many changes.
A timer's night that scores every member, as after a drift, still takes one number, and one for each node that lacks a row. So a liar that drifts can use a few each night.
