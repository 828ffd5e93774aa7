"""Which of a FHIR export's notes replace others, and which are versions of one note."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from concordance.files.fhir_resources import URN, value_of


class _Relation(NamedTuple):
    place: int  # of the copy that states it
    id: str  # of that note
    target: str  # a name
    replaces: bool


class Amendments:
    """A note is named by its id, or else by an identifier together with its patient."""

    def __init__(self) -> None:
        self._relations: list[_Relation] = []

    def add(self, place: int, id: str, target: str, replaces: bool) -> None:
        """Takes in one of a note's `relatesTo`."""
        names = [value_of(target), f"|{value_of(target)}"] if target.startswith(URN) else [target]
        self._relations += [_Relation(place, id, name, replaces) for name in names if name]

    @property
    def uses_identifiers(self) -> bool:
        """Whether `resolve` needs the notes' identifiers."""
        return any("|" in each.target for each in self._relations)

    def resolve(
        self, named: Iterable[tuple[int, str, str]], people: Sequence[int], stands: Sequence[int]
    ) -> tuple[set[str], list[tuple[str, str]]]:
        """The ids that a standing copy replaces, and all pairs of ids that were ever related.

        `named` has a copy's place and id with each of its identifiers' names. A successor may carry
        the identifier on, and replaces neither itself nor another successor.
        """
        claims = {(each.id, each.target) for each in self._relations if each.replaces}
        holders: dict[tuple[str, int], set[str]] = {
            (each.target, people[each.place]): set() for each in self._relations
        }
        for place, id, name in named:
            if (name, people[place]) in holders:
                holders[name, people[place]].add(id)
        replaced, pairs = set(), []
        for place, id, target, replaces in self._relations:
            for other in sorted(holders[target, people[place]]) if "|" in target else [target]:
                pairs.append((id, other))
                if replaces and stands[place] and (other, target) not in claims:
                    replaced.add(other)
        return replaced, pairs


def families(pairs: Iterable[tuple[str, str]]) -> Iterator[list[str]]:
    """The groups of ids that these pairs join."""
    neighbours: dict[str, list[str]] = defaultdict(list)
    for one, other in pairs:
        neighbours[one].append(other)
        neighbours[other].append(one)
    while neighbours:
        first, waiting = neighbours.popitem()
        family = [first]
        while waiting:
            if (id := waiting.pop()) in neighbours:
                family.append(id)
                waiting += neighbours.pop(id)
        yield family
