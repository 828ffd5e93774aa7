"""Tries to win back what the budget costs in set size: `shortlist.py WORKLOAD --powers 2 4`."""

from functools import partial

from floor import capped
from measure import main
from weighting import WEIGHTS, total

from concordance.node.search import index as shipped
from concordance.node.snapshots import write_snapshot


class SharedByPower(shipped.Index):
    """Shares the budget in proportion to another power of rarity."""

    def __init__(self, folder, power):
        super().__init__(folder, 1)
        self.power = power

    def _shares(self, rarest_first):
        bent = [term._replace(rarity=term.rarity**self.power) for term in rarest_first]
        shares = zip(rarest_first, super()._shares(bent), strict=True)
        return [(term.rarity, *share[1:]) for term, share in shares]


def ways(documents, folder):
    write_snapshot(folder, documents())
    index, weight = shipped.Index(folder, 1), WEIGHTS["score^8"]
    for patients, each in ((20, 4), (20, 12), (10, 8), (5, 16)):
        shipped._SHORTLIST_PER_PATIENT = each
        yield f"{patients} patients of {patients * each}", partial(total, index, weight, patients)
    shipped._SHORTLIST_PER_PATIENT = 4
    for power in (0.5, 2):
        yield f"shared by rarity^{power}", partial(total, SharedByPower(folder, power), weight, 20)
    for patients in (50, 100, 200):
        yield (
            f"floor 5, {patients} patients",
            partial(capped, shipped.Index(folder, 5), patients),
            8,
        )


if __name__ == "__main__":
    main(ways)
