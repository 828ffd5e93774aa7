"""Carries cases over to a new catalogue or default list, and refuses where they can't stand for it.

Cases must be a fair sample of the patients whose answers can be given. A new edition changes which
patients those are, so the cases must change with it. If the hubs don't hold what that takes, the
operator has to give the file again.
"""

from collections.abc import Collection, Mapping, Sequence

from concordance.epoch.record import Calibration, CalibrationQuestion
from concordance.hub.refusal import HubRefusal
from concordance.wire.catalogue import Catalogue, Condition, fold


class Edition:
    """What the names of earlier catalogues mean in this one."""

    def __init__(
        self, catalogue: Catalogue, stored: Calibration | None, given: Mapping[str, str]
    ) -> None:
        """`given` is the operator's map from the stored catalogue to this one."""
        self._catalogue = catalogue
        self._old = old = stored.catalogue if stored else None
        if unknown := [each for each in given.values() if catalogue.place_of(each) is None]:
            detail = f"the successor {unknown[0][:80]!r} is no id or text in the new catalogue"
            raise HubRefusal("invalid_request", detail)
        given = {fold(name): successor for name, successor in given.items()}
        self._is_new = old != catalogue
        moves = given if self._is_new else {}  # so that a command can be run twice
        reused = _with_reused_ids(old, catalogue, given) if old else {}
        moves = reused | moves
        # For each place in the stored catalogue, the place in this one.
        self._places = [self._find(e.id, e.text, moves) for e in (old.conditions if old else ())]
        earlier = stored.unasked.successors if stored else ()
        self.successors = {name: self._followed(each) for name, each in earlier} | reused | given

    def place_of(self, id: str | None, text: str) -> int | None:
        """Of a diagnosis as any edition named it."""
        place = self._catalogue.place_of(text)
        is_current = place is not None and self._catalogue.conditions[place].id == id
        return place if is_current else self._find(id, text, self.successors)

    def carried(self, asked: CalibrationQuestion) -> CalibrationQuestion:
        """A stored case in this edition. One that it lacks keeps the names of its answer."""
        if asked.candidates or self._old is None:
            text, *id = asked.candidates
            place, names = self.place_of(next(iter(id), None), text), asked.candidates
        else:
            place, names = self._places[asked.answer], _names(self._old.conditions[asked.answer])
        if place is None:
            return CalibrationQuestion(asked.question, names, 0)
        return CalibrationQuestion(asked.question, (), place)

    @property
    def added(self) -> list[Condition]:
        """The conditions that are no stored condition's successor."""
        reached = set(self._places)
        return [each for at, each in enumerate(self._catalogue.conditions) if at not in reached]

    @property
    def split(self) -> dict[int, Condition]:
        """By its place now, each stored condition that an added one was filed under."""
        now = ((self._places[was], each) for was, each in self._subdivided().items())
        return {place: each for place, each in now if place is not None}

    def _subdivided(self) -> dict[int, Condition]:
        """As `split`, by the stored place, and also where the broader condition itself is gone."""
        if (old := self._old) is None:
            return {}
        above = ((old.place_of(each.id), each) for each in self.added if each.id)
        return {
            was: each
            for was, each in above
            if was is not None and old.conditions[was].id != each.id
        }

    def require_cases(self, stored: Calibration) -> None:
        """Refuses unless the stored cases show every patient of this edition as they are."""
        cases = [each.asked for each in stored.cutoff + stored.set_aside]
        if not (self._is_new and cases):
            return
        added, split = self.added, self.split
        if self._old is None:
            if any(each.candidates != stored.default_candidates for each in cases):
                raise _needs_the_file("the patients whose lists lacked their answers")
            listed = set(map(self._catalogue.place_of, stored.default_candidates))
            added = [each for at, each in enumerate(self._catalogue.conditions) if at not in listed]
        if added and not stored.unasked.is_whole:
            raise _needs_the_file(f"patients with {added[0].text!r}, as the catalogue adds it")
        subdivided = self._subdivided()
        for each in cases:
            if self._old and each.answer in subdivided:
                broad, narrow = self._old.texts[each.answer], subdivided[each.answer].text
                raise _needs_the_file(f"which patients with {broad!r} have {narrow!r}")
        for each in map(self.carried, cases if split else ()):
            if not each.candidates and each.answer in split:
                broad, narrow = self._catalogue.texts[each.answer], split[each.answer].text
                raise _needs_the_file(f"which patients with {broad!r} have {narrow!r}")

    @property
    def grown_strata(self) -> set[str]:
        """The strata that gain conditions, which their extra cases were not collected for."""
        old = self._old.conditions if self._old else ()
        before = {(place, each.stratum) for place, each in zip(self._places, old, strict=True)}
        now = ((place, each.stratum) for place, each in enumerate(self._catalogue.conditions))
        return {stratum for place, stratum in now if stratum and (place, stratum) not in before}

    def _find(self, id: str | None, text: str, successors: Mapping[str, str]) -> int | None:
        successor = successors.get(fold(text)) or successors.get(fold(id or text))
        names = (successor,) if successor else (text, id)
        places = map(self._catalogue.place_of, filter(None, names))
        return next((place for place in places if place is not None), None)

    def _followed(self, successor: str) -> str:
        was = self._old.place_of(successor) if self._old else None
        place = None if was is None else self._places[was]
        return successor if place is None else self._catalogue.texts[place]


def require_cases_for_list(default: Sequence[str], stored: Calibration) -> None:
    """Refuses a default list with answers that the stored cases could not have had."""
    known = stored.catalogue.texts if stored.catalogue else stored.default_candidates
    cases = stored.cutoff + stored.set_aside
    if any(each.asked.candidates in ((), stored.default_candidates) for each in cases):
        folded = set(map(fold, known))
        if added := [each for each in default if fold(each) not in folded]:
            raise _needs_the_file(f"patients with {added[0]!r}, as the default list adds it")


def _with_reused_ids(old: Catalogue, new: Catalogue, given: Collection[str]) -> dict[str, str]:
    """Conditions whose ids have gone to other old ones, as row numbers do, go by text alone."""
    texts = {fold(each.text) for each in old.conditions}
    now = {each.id: fold(each.text) for each in new.conditions if each.id}
    return {
        text: each.text
        for each in old.conditions
        if each.id in now and (text := fold(each.text)) != now[each.id] and now[each.id] in texts
        if text not in given and fold(each.id) not in given
    }


def _names(condition: Condition) -> tuple[str, ...]:
    return (condition.text, condition.id) if condition.id else (condition.text,)


def _needs_the_file(what: str) -> HubRefusal:
    return HubRefusal(
        "invalid_request",
        f"the stored cases can't show {what}; give a file with the cases of all patients. "
        "If none was left out or filed under a broader answer, `cases export` writes that file",
    )
