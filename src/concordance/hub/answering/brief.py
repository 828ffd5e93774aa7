"""A brief answer names a whole stratum, or the whole catalogue, in place of listing it."""

from collections.abc import Sequence
from typing import NamedTuple

from concordance.merge.rule import Decision
from concordance.wire.catalogue import Catalogue


class Listing(NamedTuple):
    """What an answer lists, and what it only names."""

    decision: Decision
    not_excluded: Sequence[tuple[int, bool]]  # each place, and whether it is backed
    whole_strata: tuple[str, ...] = ()
    whole_catalogue: bool = False

    def in_brief(self, catalogue: Catalogue) -> "Listing":
        """Of what is whole, it lists only the conditions with real support, or not to be missed."""
        decision, precautions = self.decision, self.decision.precautions
        marked = catalogue.must_not_miss
        if len(decision.kept) == len(catalogue):
            kept = [
                (at, assured)
                for at, assured in decision.kept
                if assured or at in marked or (precautions and at not in precautions)
            ]
            return Listing(decision._replace(kept=kept), [], tuple(catalogue.strata), True)
        held = dict(self.not_excluded).keys() | dict(decision.kept)
        whole = {name: own for name, own in catalogue.strata.items() if held.issuperset(own)}
        listed = held.difference(*whole.values()) | marked
        others = [each for each in self.not_excluded if each[1] or each[0] in listed]
        return Listing(decision, others, tuple(whole))
