"""The *guide*: a frozen model of all the hospitals' counts, which only the hubs hold."""

from collections.abc import Sequence
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.reading.findings import Finding
from concordance.wire.api import DEFAULT_SERVICE
from concordance.wire.catalogue import Catalogue

CERTAIN = 1 << 24

Chances = NDArray[np.int64]  # on any scale from 0 up, so long as it is the same for each question
Findings = Sequence[Finding] | None  # a question's, if it has been read


class Guide(msgspec.Struct, frozen=True):
    """As a calibration stores it. hub/guide/ makes it."""

    frozen_ms: int  # Unix time, after the last table that it learnt from had come
    teachers: tuple[str, ...]  # the ids of the cases that taught it, which set no bar
    known: tuple[str, ...]  # those of the other cases that liars may have known by that time
    candidates: tuple[tuple[str, str], ...]  # each one's text, and any id
    # One of release 0.6.0 has these in place of a `model`: see word_guide.py.
    terms: tuple[str, ...] = ()
    rarities: bytes = b""  # one for each term
    cells: bytes = b""  # equally many `CELL`s for each term
    caution: int = CERTAIN  # the share of each bar that stands: see hub/guide/planning.py
    budget: int = 0  # so many liars may have taught it, whatever a later epoch allows for
    scorers: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET  # that taught it, from 0.6.0
    model: bytes = b""
    givers: tuple[str, ...] = ()  # the members whose tables it holds
    dropped: tuple[str, ...] = ()  # those whose tables were malformed, or made it worse
    margin: int = 0  # by which each bar is first lowered: see shared_model/building.py
    ceilings: tuple[int, ...] = ()  # a log chance for each candidate: see shared_model/ceiling.py
    recalled: tuple[str, ...] = ()  # the ids of the cases whose words it has counted
    # From 0.8.0: see hub/guide/lots.py.
    share: float = 0.0  # of the cases that faced its lots, which then taught it
    passed: tuple[str, ...] | None = None  # the ids of the rest of those
    idle: tuple[str, ...] = ()  # those of later cases that set no bar either
    service: str = DEFAULT_SERVICE

    @property
    def set_aside(self) -> set[str]:
        """The ids of the cases that set no bar."""
        return {*self.teachers, *self.idle}


class Scorer(Protocol):
    """A guide that is ready for an epoch's candidates."""

    ceilings: Chances | None  # for each condition, a chance at which it is advised whatever the bar

    def chances(
        self, question: str, listed: Sequence[str] = (), findings: Findings = None
    ) -> Chances:
        """For each condition, or each of a list."""


def places_in(catalogue: Catalogue, guide: Guide) -> list[int]:
    """That of each of the guide's candidates, or else the catalogue's length."""

    def place_of(names: tuple[str, str]) -> int:
        places = map(catalogue.place_of, filter(None, names))
        return next((place for place in places if place is not None), len(catalogue))

    return list(map(place_of, guide.candidates))
