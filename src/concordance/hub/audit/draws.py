"""Makes an answer's draw into the sample as safe as its summary, at no cost in time.

A draw reaches the map of confirmations on disk only after its answer has left. So the summary
carries it too, and a hub that takes a copy of that, or reads its journal again, puts it in the map.
"""

from collections.abc import Iterable

from concordance.hub.audit.blocks import StoredSummary
from concordance.hub.audit.frames import Glimpse
from concordance.hub.ledger.confirmations import ConfirmationStore


class Draws:
    """With no store, nothing is drawn."""

    def __init__(self, store: ConfirmationStore | None) -> None:
        self._store = store

    def write_into(self, summaries: Iterable[StoredSummary]) -> None:
        """Call before they are encoded."""
        if self._store:
            for each in summaries:
                each.draw = self._store.sample.draw_of(each.answer_id)

    def take_from(self, summaries: Iterable[StoredSummary | Glimpse]) -> None:
        """Taking one again changes nothing."""
        for each in summaries:
            if each.draw and self._store:
                self._store.sample.take(each.answer_id, each.draw)

    async def reach_disk(self) -> bool:
        """Waits a moment for those so far, and says whether the journal may let go of them."""
        return not self._store or await self._store.write_draws()
