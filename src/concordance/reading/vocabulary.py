"""A service's vocabulary of findings: it turns codes, synonyms and short forms into names.

It rewords a question into another of the same kind, and that is then read like any other. So a
question in codes has the cohort and the set of the same one in names, and notes that use the names
are read by the very same rules. Marks, values and all other words stay.

A *wording* is a run of words, without case, accents or hyphens. The longest one wins, so a name
shields the shorter synonyms inside it. A wording with several meanings is left as it was typed.

An epoch's cutoffs rest on its cases as they were reworded. So what `Vocabulary` makes of stored
bytes is as frozen as the reader, while `compiled` may change.
"""

import hashlib
import re
import zlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

from msgspec import Struct, msgpack
from msgspec.structs import replace

from concordance.reading.findings import Finding, as_question, findings_given, text_beside
from concordance.reading.questions import FIRST_READER, read_question
from concordance.reading.terminal_codes import without_terminal_codes
from concordance.reading.terms.letters import UNSPACED, decomposed, unaccented
from concordance.reading.values.results import TESTS
from concordance.reading.vocabulary_terms import LONGEST_WORDING, Term

LONGEST_QUESTION = 20_000  # that a node takes. Rewording stops short of it.

_LETTERS = rf"[^\W{UNSPACED}]"
# A code with its prefix, a word, a number, or a sign. Spaces and hyphens only part them.
_TOKEN = re.compile(
    rf"[A-Za-z]{{2,20}}:(?: (?=\d{{7}}))?[A-Z]{{0,2}}\d{{3,20}}(?:[.-]\d+)?\b|[A-Z]?\d+\.\d+\b"
    rf"|{_LETTERS}+(?:['’\u0300-\u036f]{_LETTERS}*)*|[^\s\-‐‑]|\n"
)
_CODE = re.compile(r"([A-Za-z]{2,20})(?:(?:: ?|_)(?=[A-Z]{0,2}\d{3})|(?=\d{7}))")
_SHORT_FORM = re.compile(r"(?=.*[A-Z].*[A-Z])[A-Za-z0-9]{2,6}")
_NO_WORD = re.compile(r"[b-df-hj-np-tv-xz]{3,}")  # so "dcm" can only be the short form
_SHOUTED_WORD = re.compile(r"[A-Z]{7}")
_BETWEEN_ITEMS, _BETWEEN_SENTENCES = frozenset(",;.\n()[]"), frozenset(";.\n")
_DENIALS = "no ", "not ", "without "
_BESIDE_ITS_CODE = re.compile(r" *(?:([(\[])|[-:=])? *")
_BLANK_LINE = re.compile(r"\n[ \t\r]*\n")
_NUMBER = re.compile(r"\d{1,5}(?:\.\d+)?")  # as a list's or a value
_BROADER = 3  # the last rank of a wording
_CACHED = 10_000

Meaning = int | tuple[int, ...]  # the place of a name, or of all that it may mean


class _Stored(Struct, array_like=True):
    names: list[str]
    wordings: list[str]  # sorted
    meanings: list[Meaning]
    codes: dict[str, Meaning]
    prefixes: list[str]  # of the codes
    numbers: dict[str, Meaning] = {}  # codes that a text could have for another reason


class _Found(NamedTuple):
    start: int
    end: int
    meaning: Meaning  # (): it is a code that the vocabulary lacks
    is_item: bool = False  # a code or a short form, which needs no comma to stand apart
    is_name: bool = False


def compiled(terms: Iterable[Term]) -> bytes:
    """The form that a calibration stores, which is quick to load. No terms give no bytes."""
    places: dict[str, int] = {}  # by name, as a wording
    names: list[str] = []
    codes: dict[str, Meaning] = {}
    ranked = defaultdict[str, set[tuple[int, int]]](set)
    of_a_system = set[str]()  # the codes of the terms that name theirs
    for term in terms:
        own, name = list(map(_as_code, term.codes)), " ".join(term.name.split())
        has_system = any("|" in each for each in own)
        shared = {each for each in own if has_system and each in of_a_system and ":" not in each}
        place = next((codes[each] for each in own if each in codes and each not in shared), None)
        if not isinstance(place, int):
            place = places.setdefault(_as_wording(name), len(names))
            names += [name] * (place == len(names))
        codes |= {each: place for each in own if each not in codes}
        for each in shared:  # two systems have it, so alone it may mean either
            earlier = codes[each]
            either = sorted({place, *(earlier if isinstance(earlier, tuple) else [earlier])})
            codes[each] = tuple(either) if either[1:] else place
        of_a_system.update(own * has_system)
        kinds = [names[place]], [name, *term.synonyms], term.related, term.broader
        for rank, texts in enumerate(kinds):
            for text in texts:
                ranked[wording := _as_wording(text)].add((rank, place))
                if is_short_form(wording) and _NO_WORD.fullmatch(wording.lower()):
                    ranked[wording.lower()].add((rank, place))
    if not names:
        return b""
    # A test's name must stay, or the value after it would get no level.
    tests = {_as_wording(each) for each in TESTS}
    wordings = sorted(each for each in ranked if each.lower() not in tests)
    numbers = {each: codes.pop(each) for each in [*codes] if _NUMBER.fullmatch(each)}
    meanings = [_meaning(ranked[each]) for each in wordings]
    prefixes = sorted({found[1] for each in codes if (found := _CODE.match(each))})
    return zlib.compress(
        msgpack.encode(_Stored(names, wordings, meanings, codes, prefixes, numbers))
    )


class Vocabulary:
    """From the bytes that `compiled` gave. With none, it changes nothing."""

    def __init__(self, stored: bytes = b"") -> None:
        empty = _Stored([], [], [], {}, [])
        self._own = msgpack.decode(zlib.decompress(stored), type=_Stored) if stored else empty
        self._stored, self.digest = stored, digest_of(stored)
        self._annotations: dict[Finding, Finding] = {}  # of those that were met lately

    def __reduce__(self) -> tuple[Callable[[bytes], "Vocabulary"], tuple[bytes]]:
        return vocabulary_in, (self._stored,)

    def __len__(self) -> int:
        return len(self._own.names)

    def reworded(self, question: str) -> str:
        """With names in place of all that it knows. Text beside findings is left as it is."""
        if not self:
            return question
        room = LONGEST_QUESTION - len(question)
        if not (given := findings_given(question)):
            return self._in_names(without_terminal_codes(question), room, is_typed=True)
        findings = []
        for each in given:
            new = self._as_named(each)
            growth = len(new.text) - len(each.text)
            findings.append(new if growth <= room else each)
            room -= growth * (growth <= room)
        return question if findings == [*given] else as_question(findings, text_beside(question))

    def in_both_wordings(self, note: str) -> str:
        """Each paragraph that it would reword is followed by its new form.

        The old one stays, since a diagnosis's name may hold a finding's synonym. No heading or
        denial reaches past a blank line, so both are read with the same marks.
        """
        paragraphs = _BLANK_LINE.split(note)
        pairs = [(each, self.reworded(each)) for each in paragraphs]
        if all(old == new for old, new in pairs):
            return note
        return "\n\n".join(each for pair in pairs for each in dict.fromkeys(pair))

    def annotated(self, reading: Sequence[Finding]) -> list[Finding]:
        """Says what was not understood, and keeps each from being reworded if it is sent back."""
        if not self:
            return [*reading]
        if len(known := self._annotations) > _CACHED:
            known = self._annotations = {}
        for each in reading:
            if each not in known and len(each.text) <= LONGEST_WORDING:
                known[each] = self._annotated(each)
        return [known.get(each) or self._annotated(each) for each in reading]

    def _annotated(self, finding: Finding) -> Finding:
        unsure = [e.meaning for e in self._found(finding.text) if isinstance(e.meaning, tuple)]
        lacks_text = not (finding.text or self._of_code(finding.code) is not None)
        is_short = finding.value is None and is_short_form(finding.text)
        if unsure or lacks_text or (is_short and not any(self._found(finding.text))):
            names = dict.fromkeys(self._own.names[at] for each in unsure for at in each)
            finding = replace(finding, understood=False, may_mean=tuple(names))
        return finding if self._as_named(finding) == finding else replace(finding, verbatim=True)

    def _as_named(self, finding: Finding) -> Finding:
        """A code outranks its text, which may be an older name or in another language."""
        if finding.verbatim:
            return finding
        if isinstance(place := self._of_code(finding.code), int):
            return replace(finding, text=self._own.names[place])
        text = self._in_names(finding.text, LONGEST_QUESTION, is_typed=False)
        return finding if text == finding.text else replace(finding, text=text)

    def _of_code(self, code: str | None) -> Meaning | None:
        key = _as_code(code or "")
        return self._own.codes.get(key, self._own.numbers.get(key))

    def _in_names(self, text: str, room: int, *, is_typed: bool) -> str:
        pieces, last = list[str](), _Found(0, 0, ())
        for each in self._found(text):
            between, said = text[last.end : each.start], text[each.start : each.end]
            is_again = each.meaning == last.meaning != () and (each.is_item or last.is_item)
            if is_again and (gap := _BESIDE_ITS_CODE.fullmatch(between)):  # "Fits (HP:0001250)"
                closes = bool(gap[1]) and text[each.end : each.end + 1] in (")", "]")
                if closes or not gap[1]:
                    last = _Found(each.start, each.end + closes, ())
                    continue
            new = "," * (each.is_item and last.is_item and not between.strip(" ")) + between
            new += self._said_for(each, said, is_typed)
            if (room := room - len(new) + each.end - last.end) < 0:
                break
            pieces.append(new)
            last = each
        return "".join(pieces) + text[last.end :]

    def _said_for(self, found: _Found, said: str, is_typed: bool) -> str:
        if isinstance(found.meaning, tuple):  # a reader would cut an unknown code at its colon
            return _CODE.sub(r"\1_", said) if is_typed and not found.meaning else said
        name = self._own.names[found.meaning]
        new = _among_others(name) if is_typed else name
        return said if found.is_name and new == name else new

    def _found(self, text: str) -> Iterator[_Found]:
        """From left to right, the longest wording at each place."""
        tokens = list(_TOKEN.finditer(text))
        fold = str.lower if text.isascii() else _folded
        words = ["\n", *[fold(each[0]) for each in tokens], "\n"]
        is_shouted = text.isupper() and bool(_SHOUTED_WORD.search(text))
        last = 0
        for at, token in enumerate(tokens, 1):
            if at <= last or words[at] in _BETWEEN_ITEMS:
                continue
            start, end = token.span()
            if _is_hyphenated(text, start - 1):
                continue
            is_alone = words[at - 1] in _BETWEEN_ITEMS and words[at + 1] in _BETWEEN_ITEMS
            if (meaning := self._as_typed_code(token[0], is_alone)) is not None:
                yield _Found(start, end, meaning, is_item=True)
                continue
            for until, wording, meaning in reversed(list(self._wordings_from(words, at))):
                name = _as_known_wording(self._own.names[meaning]) if type(meaning) is int else ""
                stop = tokens[until - 1].end()
                if _may_end(wording, name, words[until + 1]) and not _is_hyphenated(text, stop):
                    is_item = until == at and is_short_form(token[0])
                    yield _Found(start, stop, meaning, is_item, name == wording)
                    last = until
                    break
            else:
                may_be_short = (is_alone or not is_shouted) and not token[0].islower()
                if may_be_short and not _is_hyphenated(text, end):
                    for *_, meaning in self._wordings_from([token[0], "\n"], 0):
                        yield _Found(start, end, meaning, is_item=True)

    def _as_typed_code(self, token: str, is_alone: bool) -> Meaning | None:
        """Without a prefix it could be a value, so it must be an item of its own."""
        if (prefixed := _CODE.match(token)) and prefixed[1].upper() in self._own.prefixes:
            return self._own.codes.get(_as_code(token), ())
        return self._own.codes.get(_as_code(token)) if is_alone and token[-1].isdigit() else None

    def _wordings_from(self, words: list[str], first: int) -> Iterator[tuple[int, str, Meaning]]:
        """Shortest first, each with the place of its last word."""
        wordings, wording, at = self._own.wordings, words[first], 0
        for until in range(first, len(words) - 1):
            at = bisect_left(wordings, wording, at)
            if at == len(wordings) or not wordings[at].startswith(wording):
                return
            if wordings[at] == wording:
                yield until, wording, self._own.meanings[at]
            wording += f" {words[until + 1]}"


@lru_cache(8)
def vocabulary_in(stored: bytes) -> Vocabulary:
    """A process's epochs share one."""
    return Vocabulary(stored)


def digest_of(stored: bytes) -> str | None:
    """The name by which an epoch's summary shows it."""
    return hashlib.sha256(stored).hexdigest() if stored else None


def is_short_form(text: str) -> bool:
    """Such as "AF", "AFib" or "T2DM"."""
    return bool(_SHORT_FORM.fullmatch(text))


def _meaning(ranked: set[tuple[int, int]]) -> Meaning:
    """A name outranks a synonym, and that a related one."""
    best = min(ranked)[0]
    places = sorted(place for rank, place in ranked if rank == best)
    return places[0] if len(places) == 1 and best < _BROADER else tuple(places)


def _may_end(wording: str, name: str, next_word: str) -> bool:
    """Whether it means that name before this word.

    Its denial could reach further, and its comma could be a list's. One that only begins the name
    could begin something else, as "mitochondrial" does.
    """
    if wording.startswith(_DENIALS):
        return next_word in _BETWEEN_SENTENCES
    return next_word in _BETWEEN_ITEMS or not ("," in wording or name.startswith(f"{wording} "))


def _is_hyphenated(text: str, at: int) -> bool:
    """Whether a hyphen here joins two words, as in "non-epileptic"."""
    return 0 < at < len(text) - 1 and text[at] == "-" and text[at - 1 : at + 2 : 2].isalpha()


@lru_cache(_CACHED)
def _among_others(name: str) -> str:
    """A form of it that leaves the next finding's mark alone. "No social interaction" would not."""

    def is_harmless(form: str) -> bool:
        probes = ("Cough", "present"), ("No cough", "absent")
        readings = ((read_question(f"{e}, {form}, rash", FIRST_READER), mark) for e, mark in probes)
        return all(each.findings[-1:] == [Finding("rash", mark)] for each, mark in readings)  # type: ignore[arg-type]

    words = re.findall(r"\w+", name)
    return next(
        filter(is_harmless, (name, " ".join(words), f"({' '.join(words)})")), "_".join(words)
    )


def _as_code(code: str) -> str:
    """As `HP:0001250`, also from `hp_0001250` and from OBO's address for it."""
    return _CODE.sub(r"\1:", code.strip().upper().rpartition("/OBO/")[2])


def _as_wording(text: str) -> str:
    """A short form keeps its case, since "ODD" is a disorder and "odd" is not."""
    text = " ".join(text.split()).rstrip(".")
    fold = str.lower if text.isascii() else _folded
    return text if is_short_form(text) else " ".join(map(fold, _TOKEN.findall(text)))


def _folded(word: str) -> str:
    return unaccented(decomposed(word)).casefold().replace("’", "'")


_as_known_wording = lru_cache(_CACHED)(_as_wording)
