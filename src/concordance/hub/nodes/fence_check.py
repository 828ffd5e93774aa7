"""Proves the epoch current before a question is sent, when liars could tip the proof after it.

As a rule the replies are the proof, since enough of them come from confirmed nodes. After many
nodes have restarted, it may take the liars' replies to make up that number. They would then choose
which questions are answered. So in that state the nodes echo a probe first, which shows the same
while nobody has seen the question. That is also how the nodes' disks stand in for absent replicas.

The same goes while an epoch is about to end. Nodes score a proven question even if they have since
pinned the next, so liars can't have it asked again there.
"""

import asyncio

from concordance.epoch.fence import proves_current
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.wire.messages import OrdersPin

_GATHER_S = 0.01  # questions share a probe, since each is a message to every node
_BEST = OrdersPin(b"", 0, 0, confirmed=True)


class FenceCheck:
    """Each proof holds for the questions that had come before its probe left."""

    def __init__(self, links: NodeLinks) -> None:
        self._links = links
        self._all_confirmed_at = -1  # by the count of the links' changes
        self._next_probe: asyncio.Task[int] | None = None

    def is_needed(self, panel: Panel) -> bool:
        """Whether, for lack of confirmed nodes, the honest replies alone might prove nothing."""
        changes, linked = self._links.changes.count, self._links.by_name.values()
        if changes == self._all_confirmed_at or all(link.confirmed for link in linked):
            self._all_confirmed_at = changes
            return False
        links = self._links.present(panel).values()
        confirmed = sum(link.confirmed for link in links)
        is_in_doubt = not proves_current(confirmed - panel.tolerated, panel.budget)
        return is_in_doubt and confirmed < len(links) and len(links) >= panel.quorum

    async def passes(self, panel: Panel) -> bool:
        """Whether enough confirmed nodes show the panel's epoch within its deadline."""
        self._next_probe = self._next_probe or asyncio.create_task(self._start_probe())
        probe, names = await asyncio.shield(self._next_probe), self._links.present(panel)

        pins, shape = self._links.pins, (panel.size, panel.budget)

        def is_proven(*, hoping: bool) -> bool:
            """With `hoping`, if all that have yet to echo should be confirmed in the epoch."""
            echoes = pins.echoes(probe, names)
            awaited = [_BEST] * (len(names) - len(echoes)) * hoping
            return pins.would_prove(
                [*(e for e in echoes if e.epoch == panel.epoch), *awaited], *shape
            )

        await pins.echoed.until(
            lambda: is_proven(hoping=False) or not is_proven(hoping=True), panel.deadline_s
        )
        return is_proven(hoping=False)

    async def _start_probe(self) -> int:
        await asyncio.sleep(_GATHER_S)
        self._next_probe = None
        return self._links.pins.start_probe()
