# `member may-stop` said yes too often

**Found by** a reader of the manual, where both faults stood as limits.

**How it showed.** With a budget of 2, three hospitals in turn were told that they might stop. It also said yes while three plug-ins
had dead model servers, if no caller was asking and their caches answered the replays.

**Cause.** It only read `status`.

**Fix.** Once `status` shows room, the command claims its places at every hub in reach, by `POST /v1/stops`, and judges again by the replies.
If there is no room after all, it withdraws the claim. Two callers may then both be refused, but not both let through, as long as they
share a hub. A claim ends when another process of that node links, or after ten minutes. Before it replies, a hub asks any plug-ins a
made-up question that no cache can hold, and up to four more if one fails.

**Not built.** A claim in the ledger would outlast restarts, but it needs a majority, and the command must work at a lone replica. So
claims were at first only in memory.

**Tests.** `test_a_yes_keeps_its_place_until_that_node_has_restarted` and the next, in `tests/faults/test_readiness.py`.

**Cost.** A yes that is not acted on holds its place for ten minutes. The command needs the ask or admin role, and hubs of 0.6.0.
With plug-ins it can take five deadlines longer.

## Two faults of that fix

**Found by** a tester of the fixes.

- Behind a load balancer, each claim reached one hub and the next hospital asked another, so too many were told yes. The
  command now refuses, before it claims anything, unless it reaches most of the running replicas.
- Kept places counted as an outage, so it said "no hub is answering" while they answered. That test now leaves them out.

**Test.** The last two in `tests/cli/test_stopping.py`.

## A restart of every hub freed the places

Each hub now writes its claims to `stops.json` before it replies, and reads them as it starts. A stored claim never lasts over ten minutes, whatever the clock says.

**Tests.** `test_a_yes_keeps_its_place_though_every_hub_is_killed` in `tests/faults/test_readiness.py`, and `tests/hub/test_stops.py`.

**Cost.** One write for each claim. A hub waits 2 s for it, and then replies anyway, so that a bad disk stops no upgrade. Places are still
lost if no hub could write them and all restart, or if all restart with clocks that have jumped ahead.
