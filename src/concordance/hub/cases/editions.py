"""Follows each condition from one edition of the catalogue to the next, under all its names."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import cached_property

from msgspec.structs import replace

from concordance.epoch.record import ANY_CONDITION, Calibration, CalibrationQuestion, History
from concordance.hub.cases import lineage, origins
from concordance.hub.epochs import readings
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import ANY_ORIGIN
from concordance.wire.catalogue import Catalogue, CatalogueEdition, Condition, fold, is_row

_SEVERAL = ""  # in `former`, for an id that more than one condition has given up
_UNNAMED = Condition("a condition that an earlier command added")


class Edition:
    """What the names of earlier catalogues mean in this one."""

    def __init__(
        self,
        catalogue: Catalogue,
        stored: Calibration | None,
        given: Mapping[str, str],
        stated: origins.Origins | None = None,
    ) -> None:
        """`given` is the operator's map from the stored catalogue to this one.

        `stated` is their word on where conditions come from.
        """
        self._catalogue = catalogue
        self._old = old = stored.catalogue if stored else None
        places = {each: catalogue.place_of(each) for each in given.values()}
        if unknown := [each for each, place in places.items() if place is None]:
            detail = f"the successor {unknown[0][:80]!r} is no id or text in the new catalogue"
            raise HubRefusal("invalid_request", detail)
        texts = {each: catalogue.texts[at] for each, at in places.items() if at is not None}
        given = {fold(name): texts[successor] for name, successor in given.items()}
        is_new = old != catalogue
        moves = given if is_new else {}  # so that a command can be run twice
        reused = _with_reused_ids(old, catalogue, given) if old else {}
        moves = reused | moves
        # For each place in the stored catalogue, the place in this one.
        self._places = [self._find(e.id, e.text, moves) for e in (old.conditions if old else ())]
        self._past = past = stored.history if stored else History()
        earlier = {name: self._followed(each) for name, each in past.successors}
        self.successors = earlier | reused | given
        self._given, self._origins = given, (stated if old else None) or {}
        self._stated = origins.stated(
            self._origins, catalogue, self.added if is_new else [_UNNAMED]
        )
        if not is_new:  # the origins correct an earlier command's, or only repeat them
            self._stated = {
                each: [name for name in names if not self._is_heeded(name, each)]
                for each, names in self._stated.items()
            }

    @staticmethod
    def as_served(served: CatalogueEdition, catalogue: Catalogue) -> "Edition":
        """For a caller, who then reads a file's answers as a calibration would."""
        past = History(
            successors=tuple(served.successors.items()),
            former=tuple(served.former.items()),
            split_ms=tuple((text, 0) for text in served.split),
        )
        return Edition(catalogue, Calibration((), catalogue=catalogue, history=past), {})

    @cached_property
    def former(self) -> dict[str, str]:
        """Each folded id or text that an edition gave up, with its condition's text now."""
        former = {name: self._followed(each) for name, each in self._past.former}
        for back in [each for each in self.added if fold(each.text) in former]:
            went_to = former[fold(back.text)]
            for name in map(fold, _names(back)):
                if former.get(name) == went_to:  # or the id was another condition's
                    del former[name]
        earlier = dict(former)
        # A later map corrects an earlier one.
        corrected = (name for name in self._given.keys() & former if not self._is_current(name))
        former |= {name: self._given[name] for name in corrected if former[name] != _SEVERAL}
        now = {name: each for each in self._catalogue.conditions for name in _names(each)}
        for was, place in zip(self._old.conditions if self._old else (), self._places, strict=True):
            text = was.text if place is None else self._catalogue.texts[place]
            for name in _names(was):
                if name not in now or now[name].text not in (text, was.text):
                    is_id = fold(name) != fold(was.text)
                    is_shared = is_id and earlier.get(fold(name), text) != text
                    former[fold(name)] = _SEVERAL if is_shared else text
        return former

    @property
    def dropped(self) -> tuple[tuple[str, str], ...]:
        """The synonyms that editions gave up. Stored cases may have come under them."""
        old = self._old.conditions if self._old and self._old != self._catalogue else ()
        leaving = ((fold(name), each.text) for each in old for name in each.synonyms)
        now, back = self._catalogue, self._owners_back
        pairs = (
            (name, now.texts[back[text]] if text in back else self._followed(text))
            for name, text in (*self._past.dropped, *leaving)
        )
        return tuple(sorted({e for e in pairs if not now.find(e[0]) or now.place_of(e[1]) is None}))

    @cached_property
    def _owners_back(self) -> dict[str, int]:
        """By its old text, the place of each dropped synonym's condition that comes back."""
        owners = {text for _, text in self._past.dropped}
        away = {text for text in owners if self._old and self._old.place_of(text) is None}
        names = [*((None, text) for text in away), *(e for e in self._past.former if e[1] in away)]
        places = ((text, self.place_of(id, text)) for id, text in reversed(names))
        return {text: place for text, place in places if place is not None}

    @property
    def parts(self) -> tuple[tuple[str, str], ...]:
        """What was split from what, which tells a repeated statement from a further one."""
        pairs = set(self._past.parts)
        if self._old != self._catalogue:
            pairs = set() if self.added else pairs  # no statement from before then is a repeat
            pairs = {(self._followed(part), self._followed(was)) for part, was in pairs}
            # A repeat can't tell which conditions `*` stood for.
            wild = self._origins.get(ANY_ORIGIN, ()) if self.added else ()
            pairs |= {(_UNNAMED.text, e) for name in wild for e in self._origin_names(name)}
        pairs |= {(part.text, self._catalogue.texts[at]) for at, part in self.split.items()}
        for part, names in self._stated.items():
            pairs |= {(part.text, each) for name in names for each in self._origin_names(name)}
        return tuple(sorted({(fold(part), fold(was)) for part, was in pairs}))

    @property
    def remapped(self) -> list[str]:
        """The names whose cases went to one condition, and that the map now sends to another."""
        old, went_to = self._old, dict(self._past.former) | dict(self._past.successors)
        return [
            name
            for name, successor in self._given.items()
            if old and name in went_to and not old.find(name)
            if old.place_of(went_to[name]) is not None
            and self._followed(went_to[name]) != successor
        ]

    @property
    def split_ms(self) -> dict[str, int]:
        """When earlier editions split conditions, by the texts that those have now."""
        by_time = sorted(self._past.split_ms, key=lambda each: each[1])
        return {self._followed(text): time_ms for text, time_ms in by_time}

    def doubts(self, answers: Iterable[str]) -> dict[str, str]:
        """Why each of a file's answers that may mean two conditions can't be read."""
        split = {self.place_of(None, text) for text in self.split_ms}.union(self.split) - {None}
        doubts, texts = {}, self._catalogue.texts
        for answer in dict.fromkeys(answers):
            place = self._catalogue.place_of(self.read(answer)[0])
            if place is None and len(sharing := self._catalogue.find(answer)) > 1:
                doubts[answer] = (
                    f"{answer[:80]!r} is a synonym of both {texts[sharing[0]][:80]!r} and "
                    f"{texts[sharing[1]][:80]!r}. Give each such case the text of its condition"
                )
            is_text = place is not None and fold(answer) == fold(texts[place])
            if self.former.get(fold(answer)) == _SEVERAL and not is_text:
                doubts[answer] = (
                    f"editions have given the id {answer[:80]!r} to several conditions. A file "
                    "doesn't say which edition its ids are from, so give the answers as texts"
                )
                continue
            if place is None or (was := self.former.get(name := fold(answer))) is None:
                continue
            now = texts[place]
            if self._is_current(answer):
                if was != now and name != fold(now):
                    doubts[answer] = (
                        f"the id {answer[:80]!r} was {was[:80]!r}, and is now {now[:80]!r}. A file "
                        "doesn't say which edition its ids are from, so give the answers as texts"
                    )
            elif place in split and name not in self._given:
                doubts[answer] = (
                    f"{answer[:80]!r} is an earlier name that went to {now[:80]!r}, which an "
                    "edition has split. Give each such case its answer in this edition"
                )
        return doubts

    def require_clear(self, answers: Iterable[str]) -> None:
        """Refuses a file with an answer that may mean two conditions."""
        if doubts := self.doubts(answers):
            raise HubRefusal("invalid_request", next(iter(doubts.values())))

    def _is_current(self, name: str) -> bool:
        """Whether it is the very id or text of one of this edition's conditions."""
        conditions = (self._catalogue.conditions[at] for at in self._catalogue.find(name))
        return any(fold(name) in map(fold, _names(each)) for each in conditions)

    def read(self, answer: str) -> tuple[str, ...]:
        """The text of a file's answer, which any edition may have named. This one goes first.

        An answer that this edition lacks comes back with all its names.
        """
        place = self._catalogue.place_of(answer)
        found = None if place is None else self._catalogue.conditions[place]
        if found and fold(answer) in map(fold, _names(found)):
            return (found.text,)
        was = self.former.get(fold(answer))
        text = was or self.successors.get(fold(answer))
        if text := text or lineage.nearest(answer, self._former_by_key, found):
            place = self._catalogue.place_of(text)
            place = self._find(answer, text, self.successors) if place is None else place
        place = self._by_synonym(answer) if place is None else place
        if place is not None:
            return (self._catalogue.texts[place],)
        return (was, answer) if was and fold(was) != fold(answer) else (answer,)

    def _by_synonym(self, answer: str) -> int | None:
        """Not for a retired condition's name, which may have covered more than this one."""
        places = () if fold(answer) in self.former else self._catalogue.find(answer)
        return places[0] if len(places) == 1 else None

    def may_be_answerable(self, lacking: Sequence[CalibrationQuestion]) -> set[tuple[str, ...]]:
        """The answers' names, of those whose patients may have one of this edition's conditions.

        With no codes, a condition that is split looks like one that is retired while others come.
        """
        has_grown = self._past.widened_ms or self.may_be_wider
        retired = self.former if has_grown else {}
        broad = lineage.too_broad(lacking, self._keys_above) if lacking else set()
        split = set(map(fold, self.split_names.union(self.split_ms)))
        return {
            names
            for names in {each.candidates for each in lacking}
            if names[-1] in broad
            or fold(names[0]) in retired
            or fold(names[0]) in split
            or self._catalogue.find(names[0])
            or any(fold(name) in self._groups for name in names)
            or any(lineage.is_shared(self._catalogue, name) for name in names)
        }

    @cached_property
    def _groups(self) -> set[str]:
        return {fold(each.group) for each in self._catalogue.conditions if each.group}

    @cached_property
    def _keys_above(self) -> set[str]:
        conditions = self._catalogue.conditions
        groups = lineage.keys_in({each.group for each in conditions if each.group})
        return groups.union(*map(lineage.keys_above, conditions))

    @cached_property
    def _former_by_key(self) -> dict[str, str]:
        return lineage.by_key(self.former)

    def place_of(self, id: str | None, text: str) -> int | None:
        """Of a diagnosis as any edition named it."""
        place = self._catalogue.place_of(text)
        if place is not None and self._catalogue.conditions[place].id == id:
            return place
        # Its text and its id may each have changed, in different editions.
        later = self.former.get(fold(text)) if place is None else None
        if later and (place := self._catalogue.place_of(later)) is not None:
            return place
        if (
            later
            and id
            and is_row(id)
            and (id not in self.successors or self.former.get(id) == later)
        ):
            id = None  # it has left the catalogue, and the next row to come takes its number
        if id and self.former.get(fold(id)) == _SEVERAL:
            id = None  # a map of it may be about another condition
        return self._find(id, text, self.successors)

    def carried(self, asked: CalibrationQuestion) -> CalibrationQuestion:
        """A stored case in this edition. One that it lacks keeps the names of its answer."""
        if asked.candidates or self._old is None:
            text, *id = asked.candidates
            place, names = self.place_of(next(iter(id), None), text), asked.candidates
            place = self._by_synonym(text) if place is None else place
        else:
            place, names = self._places[asked.answer], _names(self._old.conditions[asked.answer])
        if place is None:
            return replace(asked, candidates=names, answer=0)
        return replace(asked, candidates=(), answer=place)

    @cached_property
    def added(self) -> list[Condition]:
        """The conditions that are no stored condition's successor."""
        reached = set(self._places)
        return [each for at, each in enumerate(self._catalogue.conditions) if at not in reached]

    @cached_property
    def _shifts(self) -> list[readings.Shift]:
        """Each name that leads elsewhere than the stored cases go, or that led nowhere before."""
        old, new = self._old, self._catalogue
        if old is None or (old == new and not self._given):
            return []
        readers = (
            readings.Reader(old, self._before._place_now),
            readings.Reader(new, self._place_now),
        )
        mapped = [
            readings.Shift(name, was, now)
            for name in self._given
            if (now := self._place_now(name)) is not None
            if (was := self._before._place_now(name)) is None or self._places[was] != now
        ]

        def is_renaming(name: str, was: int | None, now: int) -> bool:
            if was is None:
                return name in _names(new.conditions[now]) and not readings.is_code(name)
            return fold(name) in self._given.keys() & map(fold, _names(old.conditions[was]))

        moved = [*readings.shifts(*readers, self._places)]
        returning = [*self._returning(mapped + moved)]
        return mapped + [each for each in moved if not is_renaming(*each)] + returning

    def _returning(self, shifts: Iterable[readings.Shift]) -> Iterator[readings.Shift]:
        """Those for names that an earlier edition dropped, and that come back elsewhere."""
        had = defaultdict[str, list[int]](list)
        for name, text in self._past.dropped:
            if self._old and (place := self._old.place_of(text)) is not None:
                had[name].append(place)
        for name, was, now in shifts:
            before = had.get(fold(name), []) if was is None else []
            if all(self._places[each] != now for each in before):
                yield from (readings.Shift(name, each, now) for each in before)

    @cached_property
    def _before(self) -> "Edition":
        """The stored one."""
        old = self._old
        return Edition(old, Calibration((), catalogue=old, history=self._past), {}) if old else self

    @cached_property
    def may_be_wider(self) -> bool:
        """Whether patients whom the stored catalogue lacks, or has just lost, may have an answer.

        A map's new successor may also be the new wording of a condition that seems to have left.
        """
        if (old := self._old) is None:
            return False
        successors = set(self._given.values()) if None in self._places else set()
        gains_a_name = any(each.was is None for each in self._shifts)
        return bool(self.added or self.parts_of_others or gains_a_name) or any(
            old.place_of(each.text) is None
            and (not each.id or is_row(each.id) or not old.find(each.id))
            for each in self._catalogue.conditions
            if each.text in successors
        )

    @cached_property
    def split(self) -> dict[int, Condition]:
        """By its place now, each earlier condition that held the patients of another."""
        now = ((self._places[was], each) for was, each in self.subdivided.items())
        back = self._back_in_parts() | self._back_without_synonyms()
        return {place: each for place, each in now if place is not None} | back

    @cached_property
    def parts_of_others(self) -> dict[str, Condition]:
        """As `split`, by name, for a stated origin that is retired, lacking or `ANY_CONDITION`."""
        return {
            was: each
            for each, names in self._stated.items()
            for was in map(self._origin, names)
            if isinstance(was, str)
        }

    def require_origins(self) -> None:
        """Refuses unless the operator has said of each added condition where it comes from."""
        if self._old and (unstated := [each for each in self.added if each not in self._stated]):
            raise origins.refusal_of(unstated)
        if self._old and self._origins.get(ANY_ORIGIN) == []:
            named = origins.stated(self._origins, self._catalogue, ())
            origins.require_unlike([e for e in self.added if e not in named], self._old)

    def _is_heeded(self, origin: str, part: Condition) -> bool:
        """Whether the split is on record, from the last edition that added anything or since.

        Older calibrations don't name the part.
        """
        split = {fold(text) for text, ms in self._past.split_ms if ms >= self._past.widened_ms}
        names = {fold(origin)} if fold(origin) in split else self._origin_names(origin)
        parts = set().union(*(self._past_parts.get(name, ()) for name in names))
        return not split.isdisjoint(names) and (not parts or fold(part.text) in parts)

    @cached_property
    def _past_parts(self) -> dict[str, set[str]]:
        parts = defaultdict[str, set[str]](set)
        for part, origin in self._past.parts:
            parts[origin].add(part)
        return parts

    def _origin_names(self, name: str) -> set[str]:
        """Folded: as it is stated, and its text now."""
        was = self._origin(name)
        text = self._followed(self._old.texts[was]) if isinstance(was, int) and self._old else was
        return {fold(name), fold(str(text))}

    def _origin(self, name: str) -> int | str:
        """Its place in the stored catalogue, or else the name under which cases may wait."""
        if name == ANY_ORIGIN:
            return ANY_CONDITION
        text = self._past_names.get(fold(name))
        for each in filter(None, (name, text)):
            if self._old and (place := self._old.place_of(each)) is not None:
                return place
        if not text:
            detail = f"the origin {name[:80]!r} is no id or text in an earlier catalogue or a case"
            raise HubRefusal("invalid_request", detail)
        return text

    @cached_property
    def _past_names(self) -> dict[str, str]:
        waiting = (each.candidates for each in self._past.lacking("file"))
        return {fold(e): names[0] for names in waiting for e in names} | dict(self._past.former)

    @property
    def split_names(self) -> frozenset[str]:
        """The texts of those. One that is gone has all its names, which a later map may use."""
        old = self._old.conditions if self._old else ()
        gone = (old[was] for was in self.subdivided if self._places[was] is None)
        texts = (self._catalogue.texts[place] for place in self.split)
        return frozenset(texts).union(*map(_names, gone), self.parts_of_others)

    def _back_without_synonyms(self) -> dict[int, Condition]:
        """Retired conditions that return to find that another has one of their synonyms."""
        back = self._owners_back
        return {
            back[text]: self._catalogue.conditions[taker]
            for name, text in self._past.dropped
            if text in back
            for taker in (*self._catalogue.find(name), self._place_now(name))
            if taker is not None and taker != back[text]
        }

    def _back_in_parts(self) -> dict[int, Condition]:
        """Retired conditions that return to find narrower ones, which came after them."""
        former = dict(self._past.former)
        back = [each for each in self.added if fold(each.text) in former]
        newer = (e for e in self._catalogue.conditions if back and fold(e.text) not in former)
        below = {key: each for each in newer for key in lineage.keys_above(each)}
        return {
            self._catalogue.texts.index(each.text): below[key]
            for each in back
            for key in sorted(lineage.keys_of(each) & below.keys())
        }

    @cached_property
    def subdivided(self) -> dict[int, Condition]:
        """As `split`, by the stored place, and also where the broader condition itself is gone.

        Hubs filed a diagnosis by codes, synonyms and maps, so those count whatever was stated.
        """
        if (old := self._old) is None:
            return {}
        above = [(old.place_of(each.id), each) for each in self.added if each.id]
        merged = dict(self._past.successors) | dict(self._past.former)
        takers = {text for name, text in self._past.successors if fold(text) != name}
        for each in self.added:  # one that comes back leaves the condition that took it in
            names = [fold(each.text)]
            # An id that no map gave to another condition may only be a row's number.
            if each.id and merged.get(fold(each.id)) in takers and not old.find(each.id):
                names.append(fold(each.id))
            above += [(old.place_of(merged[name]), each) for name in names if name in merged]
        by_name = {
            was: Condition(name) if now == self._places[was] else self._catalogue.conditions[now]
            for name, was, now in self._shifts
            if was is not None
        }
        by_word = {
            was: each
            for each, names in self._stated.items()
            for was in map(self._origin, names)
            if isinstance(was, int)
        }
        return (
            by_word
            | by_name
            | {
                was: each
                for was, each in above
                if was is not None and (not each.id or old.conditions[was].id != each.id)
            }
        )

    @property
    def grown_strata(self) -> set[str]:
        """The strata that gain patients or split conditions, which their extra cases don't show."""
        if ANY_CONDITION in self.parts_of_others:
            return set(self._catalogue.strata)
        conditions = map(self._catalogue.conditions.__getitem__, self.gaining.union(self.split))
        return {each.stratum for each in conditions if each.stratum}

    @cached_property
    def gaining(self) -> set[int]:
        """The places of the conditions by which patients may come into a stratum.

        They come with a condition, with one that is merged into it, or with a name of theirs.
        """
        conditions, old = self._catalogue.conditions, self._old
        gaining = set(range(len(conditions))).difference(self._places)
        if old is not None:
            waiting = self._past.lacking("file", "extra")
            names = {*self._given, *(name for each in waiting for name in each.candidates)}
            moves = [(self._before._place_now(name), self._place_now(name)) for name in names]
            # Hospitals draw by code. A new synonym brings only the cases that wait under it.
            moves += [
                (was, now)
                for name, was, now in self._shifts
                if was is not None or readings.is_code(name)
            ]
            for before, now in [*moves, *enumerate(self._places)]:
                stratum = None if before is None else old.conditions[before].stratum
                if now is not None and stratum != conditions[now].stratum:
                    gaining.add(now)
        return gaining

    def _place_now(self, name: str) -> int | None:
        """Of a name that a map or a lacking case has. A command can be run twice."""
        successor = self._given.get(name) if self._old != self._catalogue else None
        return self._catalogue.place_of(successor or self.read(name)[0])

    def _find(self, id: str | None, text: str, successors: Mapping[str, str]) -> int | None:
        successor = successors.get(fold(text)) or successors.get(fold(id or text))
        names = (successor,) if successor else (text, id)
        places = map(self._catalogue.place_of, filter(None, names))
        return next((place for place in places if place is not None), None)

    def _followed(self, successor: str) -> str:
        was = self._old.place_of(successor) if self._old else None
        place = None if was is None else self._places[was]
        return successor if place is None else self._catalogue.texts[place]


def _with_reused_ids(old: Catalogue, new: Catalogue, given: Collection[str]) -> dict[str, str]:
    """A condition goes by text alone if its id has gone to another old one, or may be a row's."""
    old_texts = set(map(fold, old.texts))
    now = {each.id: fold(each.text) for each in new.conditions if each.id}
    return {
        text: each.text
        for each in old.conditions
        if each.id in now and (text := fold(each.text)) != now[each.id]
        if now[each.id] in old_texts or is_row(each.id)
        if text not in given and fold(each.id) not in given
    }


def _names(condition: Condition) -> tuple[str, ...]:
    return (condition.text, condition.id) if condition.id else (condition.text,)
