# After a key had ended, a loss of every hub's disk locked out every hospital

**Found by** a tester of the fixes to changes of replicas. Those fixes caused it.

**How it showed.** After `hub rekey --end-old`, every hub lost its disk, with no backup or one older than all the hospitals' certificates.
0 of 5 nodes linked, no order came back, and a revoked token read the status.

**Cause.** Hubs take an ended key's certificate only if the orders know it, and only the nodes still had the orders. 0.7.0 had lost the news
of the ending along with them. Kits now keep that news.

| Option | Why it lost or won |
|---|---|
| Keep the ending out of kits | A node's hello brings it anyway. |
| Trust such certificates until the orders are current | An empty hub is current at once, and a thief could be every hospital meanwhile. |
| Take only pages of orders from such a node | Chosen. A page counts only if a sound key signed it, whoever bears it. |

**Fix.** `hub/nodes/page_bearers.py`. It is used only while no node is linked, so a running consortium turns forgers away as before.

**Cost.** One more link for each node after such a loss. If a node with no pages links before any other has been read, the rest stay out until it is stopped.

**Test.** `tests/simulation/test_operated_replicas.py::test_nodes_bring_back_the_orders_though_only_those_know_their_certificates`.
