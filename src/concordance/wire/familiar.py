"""Which candidates scorers have met. A first look at one costs far more than any later look."""

from collections.abc import Iterable

from concordance.wire.catalogue import MAX_CONDITIONS


class Familiar(set[str]):
    """The candidates of recent answers. Scorers keep about as many as a catalogue has."""

    def note(self, candidates: Iterable[str]) -> None:
        """These have been scored."""
        if len(self) > MAX_CONDITIONS:
            self.clear()
        self.update(candidates)
