# One lost link let a quarantine pass the budget

Found by a tester of the operator's tools. Two hubs refused the order, and a third that had lost its link to the node took it. Every hub then refused every question.

**Cause.** A hub skipped the check if the node was missing there, or if it had no epoch yet. One hub's yes binds all.

**Fix.** Such a hub counts the node, with those that are quarantined or that a majority of replicas can't reach. Counting all that it lacks itself was rejected: a hub that is cut off lacks every node, and must still take the order.

**Test.** The first in `tests/simulation/test_operators_checks.py`.

**Cost and limits.** In an outage past the budget, quarantining a node that is down needs `--force`. Two orders at the same moment are still checked one by one, and that was not tried.
