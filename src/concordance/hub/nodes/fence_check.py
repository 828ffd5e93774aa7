"""Proves the epoch current before a question is sent, when liars could tip the proof after it.

As a rule the replies are the proof, since enough of them come from confirmed nodes. After many
nodes have restarted, it may take the liars' replies to make up that number. They would then choose
which questions are answered. So in that state the nodes echo a probe first, which shows the same
while nobody has seen the question.

The same goes while an epoch is about to end. Nodes score a proven question even if they have since
pinned the next, so liars can't have it asked again there.
"""

import asyncio

from concordance.epoch.fence import proves_current
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel

_GATHER_S = 0.01  # questions share a probe, since each is a message to every node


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

        def count() -> tuple[int, int]:
            """Those that have shown it, and those that have yet to echo."""
            echoes = self._links.pins.echoes(probe, names)
            shown = sum(pin.confirmed and pin.epoch == panel.epoch for pin in echoes)
            return shown, len(names) - len(echoes)

        def is_decided() -> bool:
            shown, awaited = count()
            is_hopeless = not proves_current(shown + awaited, panel.budget)
            return is_hopeless or proves_current(shown, panel.budget)

        await self._links.changes.until(is_decided, panel.deadline_s)
        return proves_current(count()[0], panel.budget)

    async def _start_probe(self) -> int:
        await asyncio.sleep(_GATHER_S)
        self._next_probe = None
        return self._links.pins.start_probe()
