# Fresh pages hid a lost order

**Found by** an extra message between replicas, which made a test of restores fail. It had passed by the order of its messages.

**How it showed.** Every replica's disk was lost under 0.6.0, whose hubs give the nodes no pages of orders. After a restore the hubs
should wait for `hub resume`, since the nodes show a higher mark. They served instead, and a revoked token worked again.

**Cause.** Any page of orders at any node counted as proof that the nodes had kept them all. But a restored replica gives its pages at once.
There were six ways in: a replica that heard the nodes late, a new link, a second start, a wiped node that showed no mark, replicas that
started empty before the restore, and pages from an upgraded replica while another of 0.6.0 could still give orders.

**Fix.** Pages of orders prove nothing. The proof is a page of its own, with no orders. A replica adds it only once it has recovered, has
reached every mark that nodes have shown, and knows of no replica on 0.6.0. Nodes keep it while its key is a replica's.
The check now also applies to a replica that already votes.

Two other fixes were dropped on paper. Holding back all pages until then would let a node echo a probe without the orders behind it. Naming the
mark in a page would let one liar stop a recovery, by showing a mark that only it was given.

**Test.** `test_no_page_from_after_the_loss_shows_that_nodes_kept_the_lost_orders` and the next, in `tests/epoch/test_remembering_nodes.py`.
All six cases failed before the fix. The new page exposed two more tests that passed by the order of messages. Before the fix,
`test_nor_does_one_that_a_late_node_brings_back` failed with 4 of 10 seeds, since the other replicas could read the late node too early. They are now cut off from it.
The random losses noticed a replica that hears no node with only 4 of 6 seeds, so each run now ends with a loss while no node is in reach.

**Cost.** One page of about 100 bytes for each replica, at each node. If every disk and some order are lost in the middle of an upgrade, the hubs wait for `hub resume`.

## Two more ways in

A second reading found that the proof could still be given too soon.

- Replicas that started empty, reached no node and were given any order had "reached every mark", since they had seen none. Their greeting then
  carried the proof, and after the restore a revoked token worked again.
- A replica that had not linked since this one started was not known to run 0.6.0, and so passed for one that gives pages.

A replica now needs an epoch, all but the budget of its members heard, and a link of a later release from every other replica. One that has read a
proof on a node needs none of those, so a replica that stays away can't keep new nodes from getting one.

My first fix waited until the members had echoed a probe of its own. That extra announcement gave nodes an unsaved restriction sooner, and so broke
`test_it_gives_up_an_unsaved_order_while_its_other_links_last`. So the proof still goes with an announcement that is due anyway, and other nodes' pages may then be on their way.

The tests are one more case of the first above, and `test_no_proof_is_given_while_a_replica_has_not_shown_its_release`.
Giving a proof as soon as another's was read changed the order of messages too. The random histories of `test_returning_holds.py` then broke no promise, but had only
two lifts to judge where they require three. A replica now waits until it has recovered, as it did before.
