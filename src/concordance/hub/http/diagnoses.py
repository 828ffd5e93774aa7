"""Reads a confirmed diagnosis, which may be named as any edition of the catalogue named it."""

import asyncio

from concordance.epoch.record import Calibration
from concordance.hub.epochs.editions import Edition
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Candidate
from concordance.wire.catalogue import fold

_UNKNOWN = "the diagnosis is no id or text in the catalogue"


class Diagnoses:
    """What names mean in one calibration."""

    def __init__(self, calibration: Calibration) -> None:
        self._catalogue = catalogue = calibration.catalogue
        self._edition = Edition(catalogue, calibration, {}) if catalogue else None
        if self._edition:  # it builds its tables on first use
            self._edition.doubts([" "])

    def read(self, name: str, held: list[Candidate]) -> tuple[Candidate, bool]:
        """The condition so named, and whether the set held it. The set may be of an older edition.

        A miss is taken under the same names as a hit, or only the easy cases would be confirmed.
        """
        catalogue, edition = self._catalogue, self._edition
        place = catalogue.place_of(name) if catalogue else None
        for each in held:
            if fold(each.text) == fold(name):
                return each, True
            if each.id == name:
                if (
                    catalogue
                    and place is not None
                    and catalogue.place_of(each.text) not in (None, place)
                ):
                    detail = "this id has passed to another condition since the answer"
                    raise HubRefusal("invalid_request", f"{detail}; send the text")
                return each, True
        if not fold(name):
            raise HubRefusal("invalid_request", _UNKNOWN)
        if catalogue is None or edition is None:
            return Candidate(name.strip()), False
        if place is None and (fold(name) in edition.former or fold(name) in edition.successors):
            edition.require_clear([name])
            place = catalogue.place_of(edition.read(name)[0])
        if place is None:
            raise HubRefusal("invalid_request", _UNKNOWN)
        named = Candidate(catalogue.texts[place], catalogue.conditions[place].id)
        return named, any(edition.place_of(each.id, each.text) == place for each in held)


class CurrentDiagnoses:
    """Keeps those of the calibration that is served. A long catalogue's take a while to build."""

    def __init__(self) -> None:
        self._building = asyncio.Lock()
        self._kept: tuple[bytes, Diagnoses] | None = None

    async def of(self, digest: bytes, calibration: Calibration) -> Diagnoses:
        """Builds them once, off the loop."""
        async with self._building:
            if self._kept is None or self._kept[0] != digest:
                self._kept = digest, await asyncio.to_thread(Diagnoses, calibration)
            return self._kept[1]
