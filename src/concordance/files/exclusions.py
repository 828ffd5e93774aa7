"""The notes and patients that the operator keeps out of an index."""

import hashlib
import re
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from pathlib import Path
from typing import Literal

import msgspec

from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.ids import (
    BY_ID,
    OWN,
    Respellings,
    is_rounded,
    loosely,
    parted,
    readings,
    roundings,
)
from concordance.files.lists import list_items
from concordance.files.omissions import Omissions
from concordance.files.other_names import doubt_about
from concordance.files.plain import BORROWED, Naming
from concordance.files.streams import UnreadableFile, read_text
from concordance.files.unrecorded import Unrecorded

_NOTE = "DocumentReference/"
_LONG_TEXT_WORDS, _FEWEST_TWINS, _LEAST_TWIN_SHARE = 50, 5, 0.05
_SENTENCE = re.compile(r"[^.\n]{24,}")
DIGEST = "identifier-sha256:"


class Exclusions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Ids of `patients`, of `notes`, and of `either` kind."""

    patients: frozenset[str] = frozenset()
    notes: frozenset[str] = frozenset()
    either: frozenset[str] = frozenset()
    # Each `Patient/7` from version 0.4.0, whose draws also wrote a table's number 7 that way.
    unsure: frozenset[str] = frozenset()
    # The ids that `node cases` added. A file from before format 3 does not say, so all of its are.
    drawn: frozenset[str] = frozenset()
    # Digests of the drawn notes, which show their patients up under any other name.
    drawn_texts: frozenset[str] = frozenset()
    # Digests of their ids, alone and with a sentence, which do so after a note is edited too.
    drawn_sentences: frozenset[str] = frozenset()
    # Only in a node's own file: those from before each forgetting that may yet be undone.
    forgotten: tuple[tuple[str, "Exclusions"], ...] = ()

    @property
    def ids(self) -> frozenset[str]:
        """Those of every kind."""
        return frozenset((*self.patients, *self.notes, *self.either))

    @property
    def named(self) -> int:
        """How many are not digests, which only say more of the others."""
        return sum(not id.startswith(DIGEST) for id in self.ids)

    def plus(self, later: "Exclusions") -> "Exclusions":
        """Both sets of ids. The later one may say which kind an earlier id is."""
        return Exclusions(
            patients=self.patients.union(later.patients),
            notes=self.notes.union(later.notes),
            either=self.either.difference(later.patients, later.notes).union(later.either),
            unsure=self.unsure.difference(later.ids)
            | later.unsure.difference(self.ids - self.unsure),
            drawn=self.drawn | later.drawn,
            drawn_texts=self.drawn_texts | later.drawn_texts,
            drawn_sentences=self.drawn_sentences | later.drawn_sentences,
        )

    def only_drawn(self) -> "Exclusions":
        """Without the ids that only lists gave."""
        kinds = "patients", "notes", "either", "unsure"
        return msgspec.structs.replace(self, **{k: self.drawn & getattr(self, k) for k in kinds})


class _Written(Exclusions, frozen=True, kw_only=True):
    format: Literal[1, 2, 3] = 1
    marks: tuple[int, ...] = ()  # see node/exclusions_file.py


def read_exclusions(path: Path, kind: Literal["patients", "notes", "either"]) -> Exclusions:
    """Ids of that kind, one on each line, or else a file that a node wrote, which has its kinds."""
    text = read_text(path)
    if re.match(r'\s*\{\s*"(format|patients|notes|either)"', text):
        found = _decoded(path, text)[0]
        return reduce(Exclusions.plus, dict(found.forgotten).values(), found)
    ids = frozenset(id for _, id in list_items(path, text))
    return msgspec.structs.replace(Exclusions(), **{kind: ids})


def write_exclusions(path: Path, exclusions: Exclusions, marks: tuple[int, ...] = ()) -> None:
    """The ids are sorted, so their order says nothing of which case is whose."""
    written = _Written(**msgspec.structs.asdict(exclusions), format=3, marks=marks)
    content = msgspec.json.format(msgspec.json.encode(written, order="deterministic"))
    write_durably(path, content + b"\n", private=True)


def digest_of(identifier: str) -> str:
    """Stands for `SYSTEM|VALUE` in a list, which should not spell out a national number."""
    return DIGEST + hashlib.sha256(identifier.encode()).hexdigest()


def digest_of_text(text: str) -> str:
    """The same for a note in any export, whatever that does to its spaces and capitals."""
    plain = "".join(text.lower().split())
    return hashlib.sha256(plain.encode(errors="replace")).hexdigest()[:32]


def long_sentences(note: Document) -> set[str]:
    """Those that could tell it from other notes."""
    return {each.strip().lower() for each in _SENTENCE.findall(note.text)} - {""}


def sentences_to_remember(drawn: Sequence[Document], in_export: Counter[int]) -> frozenset[str]:
    """Each note's longest that no other has, by its hash. An id alone may be a row's number."""
    sentences = list(map(long_sentences, drawn))
    uses = Counter(each for some in sentences for each in some)
    return frozenset(
        digest_of_text(note.id + text)
        for note, some in zip(drawn, sentences, strict=True)
        if (own := sorted(each for each in some if max(uses[each], in_export[hash(each)]) == 1))
        for text in ("", max(own, key=len))
    )


def telling_twins(twins: dict[str, str], drawn: int) -> list[str]:
    """Of drawn texts that two names share, by digest, those that mean one person with two names.

    A few short ones may be stock phrases.
    """
    are_many = len(twins) >= max(_FEWEST_TWINS, _LEAST_TWIN_SHARE * drawn)
    return [key for key, text in twins.items() if are_many or len(text.split()) >= _LONG_TEXT_WORDS]


def digest_of_number(value: str, scheme: str = "") -> str:
    """Stands for every spelling of an identifier's value, by which a table may name its owner."""
    return digest_of(BORROWED + scheme + loosely(value))


def _known_in(scheme: str, id: str) -> str:
    """Says in a list that this patient's name in that scheme is there too."""
    return digest_of(f"{scheme}\n{id}")


def read_marked(path: Path) -> tuple[Exclusions, tuple[int, ...]]:
    """A file that a node wrote, and its marks. A damaged one is never taken for a list of ids."""
    return _decoded(path, read_text(path))


def _decoded(path: Path, text: str) -> tuple[Exclusions, tuple[int, ...]]:
    try:
        read = msgspec.json.decode(text, type=_Written)
    except msgspec.DecodeError as error:
        raise UnreadableFile(f"{path}: {error}") from None
    unsure = read.unsure
    if read.format == 1:
        unsure = frozenset(id for id in read.patients if id.startswith(BY_ID))
    ids = Exclusions(patients=read.patients, notes=read.notes, either=read.either, unsure=unsure)
    drawn = read.drawn if read.format >= 3 else ids.ids
    return msgspec.structs.replace(
        ids,
        drawn=drawn,
        drawn_texts=read.drawn_texts,
        drawn_sentences=read.drawn_sentences,
        forgotten=read.forgotten,
    ), read.marks


class ExclusionFilter:
    """Takes what is excluded out of one run's documents.

    Patients and notes are often both numbered from 1, so an id of either kind may name one of each.
    That is an error, since each guess could leave in what had to stay out. So is a document that
    would be excluded if its patient or id were spelt a little differently.

    An excluded patient's number may be another record's id, so a name is matched within its scheme.
    In `sources`, as against a snapshot, a bare name that could be either is refused.

    A later source may lack a patient's record, and name them in another scheme. So the run that has
    the record learns their other names. A source that can't be checked against those is refused,
    unless the operator has `vouched` that the lists give every name.
    """

    def __init__(
        self, exclusions: Exclusions, *, sources: bool = False, vouched: bool = False
    ) -> None:
        self._has_sources, self._is_vouched = sources, vouched
        numbers = {id for id in exclusions.patients if id.startswith(BORROWED)}
        self._numbers = {loosely(id.removeprefix(BORROWED)) for id in numbers}
        patients, notes, either = exclusions.patients, exclusions.notes, exclusions.either
        self._patients = _by_bare_id([*patients, *either], BY_ID, _NOTE)
        self._notes = _by_bare_id([*notes, *either], _NOTE, BY_ID)
        self._loose_patients = Respellings(self._patients)
        self._loose_notes = Respellings(self._notes)
        self._roundings = {
            e: by for id, by in self._loose_patients.loose.items() for e in roundings(id)
        }
        self._rounded: dict[str, str] = {}  # like `_near`, but it may be a neighbour's own id
        self._ambiguous = {*either} - {*patients, *notes}
        self._listed = exclusions.ids
        self._as_patient: set[str] = set()
        self._as_note: set[str] = set()
        self._near: dict[str, str] = {}  # by listed id, its spelling in the sources
        self._near_other_names: list[tuple[str, str, str]] = []  # listed, spelt, and whose it is
        # `Patient/7` is a record's id, so no identifier is a spelling of it.
        self._loose_names = Respellings({e: e for e in self._patients.values() if BY_ID not in e})
        self._digests = {id for id in patients if id.startswith(DIGEST)}
        self._unsure = {id for id in exclusions.unsure if digest_of(id) not in self._digests}
        self._surely_records: set[str] = set()  # drawn with their identifiers in view
        self._borrowers: dict[str, str] = {}  # by patient, their number as if it were an id
        self._namings: dict[str, set[Naming]] = defaultdict(set)  # where the scheme matters
        self.unmatched = set(self._listed) - self._digests - numbers
        self.has_excluded = False  # anyone at all, by the end of `apply`
        self.records: set[str] = set()  # of excluded patients; a later export may not link them
        self.versions: set[str] = set()  # of excluded notes, likewise
        self._names: dict[str, set[str]] = defaultdict(set)  # of excluded patients
        self._others_identifiers = array("q")  # as hashes
        self._unrecorded = Unrecorded()
        self._drawn, self._drawn_texts = exclusions.drawn, exclusions.drawn_texts
        self._drawn_sentences = exclusions.drawn_sentences
        self._strangers: dict[str, set[str]] = defaultdict(set)  # who have a drawn text, by digest
        self._excluded_texts: dict[str, str] = {}  # the drawn ones that were met so, likewise

    def known_as(self, patient: str, names: list[str]) -> None:
        """Hears of a patient's other names, such as a record number, or of a note's versions."""
        if patient.startswith(_NOTE):
            self._exclude_together([patient.removeprefix(_NOTE), *names])
            return
        self._unrecorded.has_export = True
        if self._is_number(patient):
            self._namings[patient].add(Naming(patient, BY_ID))
        for name in names if self._patients else ():
            loose = self._loose_patients if name.startswith(BY_ID) else self._loose_names
            if name.startswith(BORROWED):
                self._borrowers[patient] = BY_ID + name.removeprefix(BORROWED)
            elif name in self._listed and name in self._patients:
                self._patients.setdefault(patient, name)
                self._as_patient.add(name)
            elif self._digests and "|" in name and digest_of(name) in self._digests:
                self._patients.setdefault(patient, digest_of(name))
                if _known_in(BY_ID, BY_ID + patient) not in self._digests:  # as 0.4.0 drew them
                    self._surely_records.update([BY_ID + patient, *names])
            elif listed := loose(name):
                self._near_other_names.append((listed, name, patient))
        if patient in self._patients and names:
            self._names[patient].update(names)
            self.records.update(_to_remember(patient, names))
            if self._patients[patient] != patient:
                self.records.add(BY_ID + patient)
        elif self._patients:
            self._others_identifiers.extend(hash(name) for name in names if "|" in name)

    def named_as(self, naming: Naming) -> None:
        """Hears how a source names a patient, before any of that source's notes of theirs."""
        if not self._patients:
            return
        patient, name = naming.patient, _full_name(naming)
        if any(self._listed_as(each) or self._is_number(each) for each in {patient, name}):
            self._namings[patient].add(naming)
        if not naming.has_record:
            self._unrecorded.add(naming, self._listed & {name, parted(name)[1], BY_ID + name})

    def learnt(self) -> Exclusions:
        """The other names that this run found for what is excluded.

        They include the digest of each identifier that nobody else has, and of its value, by which
        a table may name them. That of a `Patient/7` says that it is surely no stranger's number.
        """
        found = {*self.records, *map(digest_of, self._surely_records & self._unsure)}
        hashes = {hash(name) for names in self._names.values() for name in names}
        shared = hashes.intersection(self._others_identifiers)
        drawn = {id for id in self.versions if self._notes[id.removeprefix(_NOTE)] in self._drawn}
        for patient, names in self._names.items():
            own = [
                parted(name) for name in names if name.find("|") > 0 and hash(name) not in shared
            ]
            theirs = self.records & {BY_ID + patient, *_to_remember(patient, list(names))}
            theirs.update(digest_of(scheme + value) for scheme, value in own)
            numbers = [(scheme, each) for scheme, value in own for each in readings(value)]
            theirs.update(digest_of_number(value) for _, value in numbers)
            theirs.update(digest_of_number(value, scheme) for scheme, value in numbers)
            ids = {BY_ID + patient, patient, *names}
            ids = ids & self._listed | ids & self.records
            schemes = {BY_ID, "", *dict(own)} if own else {BY_ID}
            theirs.update(_known_in(scheme, id) for scheme in schemes for id in ids)
            found |= theirs
            if not self._drawn.isdisjoint(ids | theirs):
                drawn |= ids | theirs
        return Exclusions(
            patients=frozenset(found), notes=frozenset(self.versions), drawn=frozenset(drawn)
        )

    def _exclude_together(self, versions: list[str]) -> None:
        if listed := [self._notes[id] for id in versions if id in self._notes]:
            self._as_note.update(listed)
            self.versions.update(_NOTE + id for id in versions if id not in self._notes)
            self._notes.update((id, listed[0]) for id in versions if id not in self._notes)
        for id in versions if self._notes and not listed else ():
            if near := self._loose_notes(id):
                self._near[near] = id

    def apply(self, documents: Iterable[Document], omissions: Omissions) -> Iterator[Document]:
        """Yields the documents that are not excluded, and refuses doubtful ids at the end."""
        if not self._listed:
            yield from documents
            return
        for document in documents:
            namings = self._namings.get(document.patient, ())
            names = [*map(_full_name, namings)] or [document.patient]
            patient = next(filter(None, map(self._listed_as, names)), None)
            note = self._notes.get(document.id)
            text = digest_of_text(document.text) if self._drawn_texts else ""
            if text in self._drawn_texts:
                if patient is None and note is None and not any(map(self._is_number, names)):
                    self._strangers[text].add(document.patient or document.id)
                else:
                    self._excluded_texts[text] = document.text
            if patient is not None:
                self._as_patient.add(patient)
                omissions.add("notes of excluded patients")
            elif note is not None:
                omissions.add("excluded notes")
            elif any(map(self._is_number, names)):
                _refuse_id_or_number(namings)
                self.has_excluded = True
                omissions.add("notes under an excluded patient's record number", document.patient)
            else:
                self._check_stranger(document.patient)
                if self._drawn_sentences and self._was_drawn(document):
                    self._strangers[document.id].add(document.patient or document.id)
                if self._notes and (listed := self._loose_notes(document.id)):
                    self._near[listed] = document.id
                yield document
            if note is not None and note != patient:
                self._as_note.add(note)
        self.unmatched -= self._as_patient | self._as_note
        self.has_excluded |= bool(self._as_patient or self._as_note)
        self._refuse_doubts()
        self._refuse_unchecked()
        self._refuse_renamed()

    def _was_drawn(self, note: Document) -> bool:
        return digest_of_text(note.id) in self._drawn_sentences and any(
            digest_of_text(note.id + each) in self._drawn_sentences for each in long_sentences(note)
        )

    def _refuse_renamed(self) -> None:
        twins = {key: text for key, text in self._excluded_texts.items() if key in self._strangers}
        texts = [*self._strangers.keys() - twins, *telling_twins(twins, len(self._drawn_texts))]
        if renamed := {name for each in texts for name in self._strangers[each]}:
            raise ConcordanceError(
                "notes that `node cases` drew are here under other names. Index the sources and "
                "columns that it read, or give --exclude-patients a list with every drawn patient "
                f"as these sources name them, including {', '.join(map(repr, sorted(renamed)))}"
            )

    def _listed_as(self, name: str) -> str | None:
        """A bare id on a list holds in every scheme, and `Patient/7` in no system."""
        scheme, value = parted(name)
        listed = self._patients.get(name) or self._patients.get(value)
        return listed if "|" not in scheme or listed in (name, value) else None

    def _is_number(self, name: str) -> bool:
        """Whether an excluded patient's record had this identifier."""
        return bool(self._digests or self._numbers) and any(map(self._had_number, readings(name)))

    def _had_number(self, name: str) -> bool:
        scheme, value = parted(name)
        if not value or scheme in (BY_ID, OWN) or not (scheme or self._has_sources):
            return False
        is_learnt = digest_of_number(value) in self._digests
        if scheme in ("", "|"):
            return is_learnt or loosely(value) in self._numbers
        spellings = (
            digest_of_number(value, scheme),
            digest_of(name),
            digest_of(scheme + loosely(value)),
        )
        in_any_system = not is_learnt and loosely(value) in self._numbers  # as 0.4.0 kept it
        return in_any_system or not self._digests.isdisjoint(spellings)

    def _check_stranger(self, patient: str) -> None:
        """Looks for a listed id that may have meant this patient, whom none matches."""
        scheme, value = parted(patient)
        near = self._loose_patients(patient)
        if listed := near or ("|" in scheme and self._loose_names(value)):
            self._near[listed] = patient
        if self._roundings and (listed := self._roundings.get(loosely(value))):
            self._rounded[listed] = patient
        id = BY_ID + value if "|" in scheme else self._borrowers.get(patient, "")
        if id in self._unsure and id not in self._surely_records:
            number = id.removeprefix(BY_ID)
            raise ConcordanceError(
                f"an earlier version excluded {id!r}, and may have meant the patient whose number "
                f"is {number!r}. Give --exclude-patients a list with {id} if the record is meant, "
                f"or with {number} to exclude both"
            )

    def _refuse_doubts(self) -> None:
        if both := self._as_patient & self._as_note & self._ambiguous:
            raise ConcordanceError(
                f"{min(both)!r} is both a patient and another patient's note; "
                "pass the list as --exclude-patients or as --exclude-notes"
            )
        near = {id: name for id, name, who in self._near_other_names if who not in self._patients}
        near |= {id: name for id, name in self._rounded.items() if id in self.unmatched}
        if near := near | self._near:
            id = min(near)
            raise ConcordanceError(
                f"{id!r} is to be excluded, but the sources have "
                f"{'only' if id in self.unmatched else 'also'} {near[id]!r}; "
                "add that spelling to the list, so that neither is indexed"
                + (f" ({len(near) - 1:,} more ids are in the same doubt)" if len(near) > 1 else "")
            )
        if rounded := {id for id in self.unmatched if is_rounded(id.upper())}:
            raise ConcordanceError(
                f"{min(rounded)!r} is to be excluded, but it is a long id that a spreadsheet has "
                "rounded; make the list again, with its column formatted as text"
            )

    def _refuse_unchecked(self) -> None:
        if self._is_vouched:
            return
        ids = {*self._patients.values()} & self._listed - (self._as_note & self._ambiguous)
        for patient, names in self._names.items():
            if any("|" in name for name in names):  # this export has all their identifiers
                ids -= {BY_ID + patient, *names}
        digests = self._digests | self.learnt().patients
        self._unrecorded.require_checked(
            (id for id in ids if not id.startswith((DIGEST, BORROWED))),
            lambda scheme, id: _known_in(scheme.lstrip("|"), id) in digests,
        )


def _full_name(naming: Naming) -> str:
    return naming.scheme + parted(naming.patient)[1]


def _to_remember(patient: str, names: list[str]) -> Iterator[str]:
    """Their linked records, and a table's name for them, which may be a later record's id."""
    for name in names:
        scheme, value = parted(name)
        if scheme == BY_ID:
            yield name if value in names or loosely(value) == loosely(patient) else BORROWED + value
        elif name.startswith(BORROWED):
            yield name


def _refuse_id_or_number(namings: Iterable[Naming]) -> None:
    by_scheme = {each.scheme: each for each in namings}
    if BY_ID in by_scheme and (bare := by_scheme.get("")) and bare.table:
        cause = f"the patient {bare.patient!r} is a record's id, and an excluded patient's number"
        raise doubt_about(bare.table, cause, [BY_ID, "SYSTEM|"])


def _by_bare_id(listed: list[str], prefix: str, other_prefix: str) -> dict[str, str]:
    """Each listed id by the ids that it names: FHIR's `Patient/7` is also the patient 7."""
    own = [id for id in listed if not id.startswith(other_prefix)]
    return {**{id.removeprefix(prefix): id for id in own}, **{id: id for id in own}}
