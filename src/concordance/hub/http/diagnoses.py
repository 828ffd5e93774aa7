"""Reads a confirmed diagnosis, which may be named as any edition of the catalogue named it."""

import asyncio
from contextlib import suppress

from concordance.epoch.record import Calibration, CalibrationQuestion
from concordance.hub.cases.editions import Edition
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import UNCHANGED, Candidate
from concordance.wire.catalogue import Catalogue, Condition, fold

_UNKNOWN = "the diagnosis is no id or text in the catalogue, nor a synonym"
_PASSED = "an edition has passed this id to another condition; send the text"
_NO_IDS = (
    "this answer's record lacks its list's ids, so the diagnosis must be the text of a candidate "
    "in its set, or of one that the calibration's cases list"
)


class Outside(HubRefusal):
    """The patient has none of the catalogue's conditions, so no set was promised to cover them."""


class Diagnoses:
    """What names mean in one calibration."""

    def __init__(self, calibration: Calibration) -> None:
        self._catalogue = catalogue = calibration.catalogue
        self._edition = Edition(catalogue, calibration, {}) if catalogue else None
        self._texts = set(map(fold, _listed_texts(calibration)))
        if self._edition:  # it builds its tables on first use
            self._edition.doubts([" "])
            self._edition.may_be_answerable([CalibrationQuestion("", (" ",), 0)])

    def is_reused(self, name: str) -> bool:
        """Whether it is one condition's id now, and was another's in some edition."""
        catalogue, edition = self._catalogue, self._edition
        if catalogue is None or edition is None or (place := catalogue.place_of(name)) is None:
            return False
        now = catalogue.conditions[place]
        was = edition.former.get(fold(name), now.text)
        return fold(now.id or "") == fold(name) != fold(now.text) and was != now.text

    def is_retired(self, name: str) -> bool:
        """Whether only earlier editions have it as an id or a text."""
        edition = self._edition
        if edition is None or _listed_as(name, self._catalogue):
            return False
        return fold(name) in edition.former or fold(name) in edition.successors

    def read(
        self,
        name: str,
        held: list[Candidate],
        then: Catalogue | None = None,
        *,
        ids_unknown: bool = False,
    ) -> tuple[Candidate, bool]:
        """The condition so named, and whether the set held it. The set may be of an older edition.

        A miss is taken under the same names as a hit, or only the easy cases would be confirmed.
        A reused id needs `then`, the answer's own catalogue, in which it must mean the same.
        With `ids_unknown`, a name may be the id of a hit, unless it is known to be a text.
        """
        if not fold(name):
            raise HubRefusal("invalid_request", _UNKNOWN)
        if by_text := [each for each in held if fold(each.text) == fold(name)]:
            return by_text[0], True
        by_id = next((each for each in held if each.id == name), None)
        catalogue, edition = self._catalogue, self._edition
        if catalogue is None or edition is None:
            if ids_unknown and fold(name) not in self._texts:
                raise HubRefusal("invalid_request", _NO_IDS)
            return by_id or Candidate(name.strip()), by_id is not None
        is_earlier = fold(name) in edition.former or fold(name) in edition.successors
        is_listed = catalogue.place_of(name) is not None
        is_synonym = not is_listed and bool(catalogue.find(name))
        is_known = is_earlier or is_listed or is_synonym
        place = catalogue.place_of(edition.read(name)[0]) if is_known else None
        if self.is_reused(name):
            at = then.place_of(name) if then else None
            was = then.conditions[at] if then and at is not None else None
            if was is None or edition.place_of(was.id, was.text) != place:
                raise HubRefusal("invalid_request", _PASSED)
        elif (is_earlier or is_synonym) and not by_id:
            edition.require_clear([name])
        if by_id:
            if place is not None and catalogue.place_of(by_id.text) not in (None, place):
                raise HubRefusal("invalid_request", _PASSED)
            return by_id, True
        if place is None:
            is_broad = edition.may_be_answerable([CalibrationQuestion("", edition.read(name), 0)])
            raise (HubRefusal if is_broad else Outside)("invalid_request", _UNKNOWN)
        named = Candidate(catalogue.texts[place], catalogue.conditions[place].id)
        return named, any(edition.place_of(each.id, each.text) == place for each in held)


class ServedDiagnoses:
    """Reads diagnoses in the calibration that is served, and keeps what is slow to build."""

    def __init__(self, epochs: ServiceEpochs) -> None:
        self._epochs = epochs
        self._building = asyncio.Lock()
        self._kept: tuple[bytes, Diagnoses] | None = None
        self._catalogues: dict[int, Catalogue | None] = {}  # by epoch

    async def read(
        self, name: str, held: list[Candidate], given_in: int = 0, *, ids_unknown: bool = False
    ) -> tuple[Candidate, bool]:
        """The condition so named, and whether a set of that epoch held it. 0: any epoch."""
        await self._epochs.whole.wait_for()
        if not (epoch := self._epochs.active or await self._before_removal(given_in)):
            return Diagnoses(Calibration(())).read(name, held, ids_unknown=ids_unknown)
        async with self._building:
            if self._kept is None or self._kept[0] != epoch.record.calibration_digest:
                diagnoses = await asyncio.to_thread(Diagnoses, epoch.calibration)
                self._kept = epoch.record.calibration_digest, diagnoses
                self._catalogues = {}
            diagnoses = self._kept[1]
            self._catalogues[epoch.record.number] = epoch.calibration.catalogue
            then = await self._catalogue_of(given_in) if diagnoses.is_reused(name) else None
        named, covered = diagnoses.read(name, held, then, ids_unknown=ids_unknown)
        if covered and diagnoses.is_retired(name):
            # It may name one part of a condition that has since been merged, and the set another.
            async with self._building:
                then = await self._catalogue_of(given_in)
            if was := _listed_as(name, then):
                covered = was.text in (each.text for each in held)
        return named, covered

    async def _before_removal(self, given_in: int) -> Epoch | None:
        """A removed service's answer is read in its own epoch. None: only its set is left."""
        try:
            return await self._epochs.load(given_in) if given_in else None
        except HubRefusal as refusal:
            if refusal.problem.cause == "pruned":
                return None
            raise HubRefusal("not_saved", f"{refusal}; {UNCHANGED}") from refusal

    async def _catalogue_of(self, number: int) -> Catalogue | None:
        """None if the epoch is pruned. Epochs with equal catalogues share one copy."""
        if number not in self._catalogues:
            with suppress(HubRefusal):
                loaded = (await self._epochs.load(number)).calibration.catalogue
                same = (each for each in self._catalogues.values() if each == loaded)
                self._catalogues[number] = next(same, loaded)
        return self._catalogues.get(number)


def _listed_texts(calibration: Calibration) -> set[str]:
    """Not the cases' own diagnoses, which may have been confirmed by an id."""
    texts = set(calibration.default_candidates)
    for asked in (each.asked for each in calibration.cutoff):
        texts.update(asked.candidates[: asked.answer], asked.candidates[asked.answer + 1 :])
    return texts


def _listed_as(name: str, catalogue: Catalogue | None) -> Condition | None:
    """The condition with this very id or text, and not one that a code is merely filed under."""
    if catalogue is None or (place := catalogue.place_of(name)) is None:
        return None
    found = catalogue.conditions[place]
    return found if fold(name) in (fold(found.id or ""), fold(found.text)) else None
