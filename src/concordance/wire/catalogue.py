"""The consortium's catalogue: the conditions that an open epoch chooses its answers from."""

import hashlib
import re
import unicodedata
from collections.abc import Iterable
from functools import cached_property
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.wire.codes import Code, looks_like_code, read_code, read_diagnosis

MAX_CONDITIONS = 20_000
MAX_SYNONYMS = 200
MAX_STRATA = 8
MAX_CATALOGUE_BYTES = 32 << 20

_DOUBT = re.compile(
    r"(?i)^\W*(?:not?|negative|or|and|h/o|(?:family )?history of)\b|\?|\bor [A-Z]\d\d"
    r"|\b(?:rul(?:ed?|ing)[ -]out|r/o|excluded|unconfirmed|not confirmed|vs|(?<!-)versus"
    r"|refuted|denied|differential|absent$|suspect"
    r"|(?:un)?likely|suspected|probabl[ey]|possibl[ey]|provisional|query)\b"
)
_JOINER = "\u034f"
_ACCENTS = re.compile("[\u0300-\u036f]+")  # other marks are parts of letters, as in Hindi

ConditionName = Annotated[str, Meta(min_length=1, max_length=1_000)]


class BadCatalogue(ConcordanceError):
    """A catalogue that is too large, or in which a name would be ambiguous."""


class Condition(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One possible answer. A stratum, such as `rare`, gets a guarantee of its own."""

    text: ConditionName
    id: ConditionName | None = None
    synonyms: Annotated[tuple[ConditionName, ...], Meta(max_length=MAX_SYNONYMS)] = ()
    stratum: ConditionName | None = None
    group: ConditionName | None = None  # a heading for it and its relatives, or a condition's id
    must_not_miss: bool = False  # it is then shown first, in any set that holds it


class CatalogueEdition(Struct):
    """GET /v1/edition: the catalogue, and the texts that earlier names stand for in it."""

    conditions: list[Condition]
    successors: dict[str, str] = {}  # from every map so far, by folded id or text
    former: dict[str, str] = {}  # by each folded id or text that an edition gave up
    split: list[str] = []  # the conditions that editions have taken narrower ones out of
    must_not_miss: list[str] = []  # the texts of those that are so marked


def codes_of(id: str | None, names: Iterable[str]) -> list[Code]:
    """A condition's id, and those of its names that are codes.

    A synonym such as `ICPC|K86` says which system the id K86 is in, and takes its place.
    """
    named = [code for name in names if looks_like_code(name) and (code := read_code(name))]
    own = read_code(id or "")
    if own is None or any(
        code.system and code == read_code(id or "", code.system) for code in named
    ):
        return named
    return [own, *named]


def fold(name: str) -> str:
    """What two spellings share if they differ only in case, accents or spacing."""
    plain = name.lower() if name.isascii() else _fold_characters(name)
    return " ".join(plain.split())


def without_respellings(names: Iterable[str]) -> list[str]:
    """The names in order, with only the first of any that fold alike and would split support."""
    return sorted({fold(name): name for name in sorted(names, reverse=True)}.values())


def _fold_characters(name: str) -> str:
    # Normalising a long run of marks is quadratic, so a joiner keeps every two characters apart.
    if not unicodedata.is_normalized("NFKD", name):
        name = unicodedata.normalize("NFKD", _JOINER.join(name)).replace(_JOINER, "")
    return _ACCENTS.sub("", name.casefold())


def is_row(id: str | None) -> bool:
    """Whether it could be a row's number."""
    return bool(id and id.isdecimal() and len(id) <= 5 and int(id) <= MAX_CONDITIONS)


class Catalogue:
    """Checked conditions in the order of their texts. Replies name each by its place in it.

    Only `as_given` and `must_not_miss` have that mark. No node, rule or digest sees it, so it
    can't change a set.
    """

    def __init__(self, conditions: Iterable[Condition]) -> None:
        self.as_given = given = tuple(sorted(conditions, key=lambda condition: condition.text))
        self.must_not_miss = frozenset(at for at, each in enumerate(given) if each.must_not_miss)
        self.conditions = tuple(
            replace(each, must_not_miss=False) if each.must_not_miss else each for each in given
        )
        if not 0 < len(self.conditions) <= MAX_CONDITIONS:
            count = len(self.conditions)
            raise BadCatalogue(f"a catalogue has 1 to {MAX_CONDITIONS:,} conditions, not {count:,}")
        self.texts = [condition.text for condition in self.conditions]
        self.strata: dict[str, list[int]] = {}
        self._by_id: dict[str, int] = {}
        self._by_text: dict[str, int] = {}
        self._by_name: dict[str, list[int]] = {}
        for place, condition in enumerate(self.conditions):
            self._enter(place, condition)
        self.names = list(self._by_name)  # every id, text and synonym, folded
        if len(self.strata) > MAX_STRATA:
            raise BadCatalogue(f"{len(self.strata)} strata are over the limit of {MAX_STRATA}")
        self.encoded = msgspec.msgpack.encode(self.conditions)
        if len(self.encoded) > MAX_CATALOGUE_BYTES:
            raise BadCatalogue(
                f"the catalogue is over the limit of {MAX_CATALOGUE_BYTES >> 20} MiB"
            )
        self.digest = hashlib.sha256(self.encoded).digest()

    @staticmethod
    def decode(encoded: bytes) -> "Catalogue":
        """The catalogue whose `encoded` this is."""
        return Catalogue(msgspec.msgpack.decode(encoded, type=list[Condition]))

    @cached_property
    def as_json(self) -> bytes:
        """The conditions as GET /v1/catalogue gives them."""
        return msgspec.json.encode(self.conditions)

    def __len__(self) -> int:
        return len(self.conditions)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Catalogue) and other.digest == self.digest

    def __hash__(self) -> int:
        return hash(self.digest)

    def find(self, name: str) -> list[int]:
        """Every condition with this id, text or synonym. Several may share an abbreviation."""
        return self._by_name.get(fold(name), [])

    def place_of(self, name: str) -> int | None:
        """The one condition with this id or text, or else the nearest that its code belongs to.

        A code that is provisional, denied or one of several is no diagnosis.
        """
        place = self._by_id.get(name, self._by_text.get(fold(name)))
        if place is not None:
            return place
        read = read_diagnosis(name)
        places = self.places_of(read.codes[0]) if read.certain and len(read.codes) == 1 else []
        if len(places) != 1:
            return None
        is_its_name = places[0] in self.find(read.words)
        return places[0] if is_its_name or not _DOUBT.search(read.words) else None

    def places_of(self, code: Code) -> list[int]:
        """The conditions that have this code, or else its nearest ancestor."""
        return next(filter(None, map(self._by_key.get, code.filed_under())), [])

    @cached_property
    def _by_key(self) -> dict[str, list[int]]:
        places: dict[str, list[int]] = {}
        for place, each in enumerate(self.conditions):
            codes = codes_of(each.id, (each.text, *each.synonyms))
            for key in {key for code in codes for key in code.sought()}:
                places.setdefault(key, []).append(place)
        return places

    def _enter(self, place: int, condition: Condition) -> None:
        if not (text := fold(condition.text)):
            raise BadCatalogue("a condition's text is blank")
        if (first := self._by_text.setdefault(text, place)) != place:
            raise BadCatalogue(
                f"{self.texts[first]!r} and {condition.text!r} would split their support, since "
                "they read the same; keep one, or tell them apart"
            )
        if condition.id is not None and self._by_id.setdefault(condition.id, place) != place:
            raise BadCatalogue(f"two conditions have the id {condition.id!r}")
        for name in dict.fromkeys([text, *map(fold, (condition.id or "", *condition.synonyms))]):
            if name:
                self._by_name.setdefault(name, []).append(place)
        if condition.stratum is not None:
            self.strata.setdefault(condition.stratum, []).append(place)
