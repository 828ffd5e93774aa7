"""Draws labelled cases from a hospital's coded notes, for a consortium that has none yet.

No way of cutting notes makes them a sample of live questions, so such cases give only leads: see
hub/epochs/unproven.py. The cut need only keep identifiers out, and leave the leads useful.
"""

import os
import random
import re
from array import array
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from heapq import nsmallest
from pathlib import Path

import msgspec

from concordance.durable import replacing
from concordance.errors import ConcordanceError
from concordance.files.documents import Document, ReadOptions, read_documents
from concordance.files.exclusions import (
    ExclusionFilter,
    Exclusions,
    digest_of_text,
    long_sentences,
    read_exclusions,
    sentences_to_remember,
    telling_twins,
    write_exclusions,
)
from concordance.files.fhir_details import Details
from concordance.files.giveaways import is_named, names_of, words_of
from concordance.files.ids import BY_ID, Respellings, as_one_person, parted
from concordance.files.omissions import Omissions
from concordance.files.plain import Naming
from concordance.files.questions import check_new_file
from concordance.files.spellings import conditions_of
from concordance.node import excerpts, snapshots, stored_names
from concordance.node.birth_dates import without_birth_dates
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.names import Names, folded_words
from concordance.node.search.cases import EARLY
from concordance.node.search.layout import term_of
from concordance.node.search.manifest import read_manifest
from concordance.node.sections import Sections, is_titled
from concordance.reading.forms import without_bullets
from concordance.reading.identifiers import identifiers_in
from concordance.reading.rules import Reader, contexts
from concordance.reading.terms.particulars import Facts
from concordance.reading.words import word_count
from concordance.wire.api import MAX_QUESTION_CHARACTERS, LabelledQuestion
from concordance.wire.catalogue import Catalogue
from concordance.wire.codes import ICD_9, ICD_10, read_diagnosis
from concordance.wire.draw_marks import with_check

_USUAL_COUNT = 200
_USUAL_MOST_SHARE = 0.2  # of the patients, since the index loses them
_SHORTEST_ID = 4  # a shorter one may be an age or a dose
_SENTENCES_TO_COUNT = 500_000  # enough to meet each stock one twice

_VERDICT = re.compile(r"(?i)\b(?:diagnos|impression|consistent with|treat(?:ed|ing) (?:as|for))")
# An assessment that opens with a diagnosis has no other words before its first clause ends.
_CLAUSE_END = re.compile(r"(?i)[,;(]|:\s|\s[-–—]\s|\b(?:with|due to|secondary to|so)\b")
_LEAD = re.compile(
    r"(?i)^[\W\d]*\s|\b(?:most|very|likely|acute|new|severe|mild|moderate|left|right|confirmed|an?"
    r"|this|is|are|it|findings|picture|presentation|consistent with|in keeping with|diagnosis|fits?"
    r"|treat(?:ed|ing) (?:as|for))\b"
)
_FAVOURED = re.compile(r"(?i)\b(?:probabl[ey]|presumed|presumptive) ")  # as sure as "likely"
_BACKGROUND = re.compile(
    r"(?i)\?|\b(?:stable|controlled|known|chronic|longstanding|unchanged|continue|at goal|baseline"
    r"|now|history|past|family|mother|father|sister|brother)"
)

_HEADING_LEAD = re.compile(r"[^\W\d][ /-]\Z")  # a word that qualifies it
_OTHER_HEADING = re.compile(r"(?i)admi|differential|ddx|past|previous|prior|secondary|other")

_UNSETTLED_TITLE = (
    'the note {!r} opens with a heading such as "Discharge Summary", and what follows could be its '
    "findings or could already know the diagnosis. In the node's configuration, list the headings "
    'of the sections that come before a diagnosis, as in `sections_before_diagnosis = ["Presenting '
    'complaint", "Examination"]`. List the title itself only if findings come right below it, and '
    "give [] if nothing does"
)

_Spellings = list[str]  # of one condition


class _Unusable(Exception):
    """Its message completes "Left out drawn visits ..."."""


def check_out(out: Path, sources: Sequence[Path]) -> None:
    """Refuses a place where cases must not be written."""
    check_new_file(out)
    if any(each.is_dir() and out.resolve().is_relative_to(each.resolve()) for each in sources):
        raise ConcordanceError(f"{out} would be read as notes; put it outside the sources' folders")


def is_drawn(out: Path, kept: ExclusionsFile) -> bool:
    """Whether the file is from a draw whose patients this node excludes."""
    if not (out.exists() and (listing := _listing_of(out)).exists()):
        return False
    return read_exclusions(listing, "either").ids <= kept.found().ids


def _listing_of(out: Path) -> Path:
    return out.with_name(f"{out.name}.exclusions.json")


def write_cases(
    data_dir: Path,
    sources: Sequence[Path],
    out: Path,
    options: ReadOptions,
    catalogue: Catalogue | None,
    count: int | None,
    tell: Callable[[str], None],
    words: int | None = None,
    kept: ExclusionsFile | None = None,
    given_by: str | None = None,
    listed: Exclusions | None = None,  # more who must not be drawn, and are excluded with them
) -> None:
    """The cases' patients are `kept` as excluded, and only then is the file written.

    Beside it goes all that the node then excludes, for the day when the node's disk is lost.
    """
    check_out(out, sources)
    listing = _listing_of(out)
    earlier_list = read_exclusions(listing, "either") if listing.exists() else Exclusions()
    omissions, cutter = Omissions(), CaseCutter(catalogue, words, options.sections_before_diagnosis)
    with snapshots.locked(data_dir) as scratch, replacing(out) as file:
        earlier = earlier_list.plus(kept.read() if kept else Exclusions())
        earlier = earlier.plus(listed or Exclusions())
        for newest in snapshots.listed(data_dir)[-1:]:
            stored_names.require(newest)
        excluding = ExclusionFilter(earlier, sources=True, vouched=options.lists_give_every_name)
        people = _People(excluding)
        hearers = people.known_as, cutter.described_as, people.named_as
        documents = read_documents(sources, options, omissions, scratch, *hearers)
        documents = cutter.checking_titles(people.meeting(excluding.apply(documents, omissions)))
        drawn = draw_visits(documents, count, omissions)
        cases = {}
        for visit in drawn:
            try:
                cases[visit] = cutter.case_of(visit)
                cases[visit].given_by = given_by
            except _Unusable as reason:
                omissions.add(f"drawn visits {reason}", visit.id)
        for line in omissions.lines():
            tell(line)
        if not cases:
            raise ConcordanceError("no visit gave a case, so nothing was written or excluded")
        for newest in snapshots.listed(data_dir)[-1:]:
            people.require_any_in(newest, earlier)
        excluded = earlier.plus(newly := people.of(list(cases)))
        encode = msgspec.json.Encoder().encode_lines
        file.write(encode(cases.values()))  # so that a full disk shows before anyone is excluded
        file.seek(0)
        os.fsync(file.fileno())
        if kept:
            kept.write(excluded)
            draw = with_check(kept.node, kept.newest_mark())
            for case in cases.values():
                case.draw_mark = draw
            file.write(encode(cases.values()))
        write_exclusions(listing, excluded)
    tell(f"Wrote {len(cases):,} cases to {out}, from {len(drawn):,} visits drawn at random.")
    share = people.share_of_notes(newly)
    tell(f"Their patients have {share:.0%} of the notes, which the index loses.")
    tell(
        f"{listing} names the excluded patients. Keep it in the hospital, off the node's disk, "
        "and give it to `node init --exclude` if that disk is lost."
    )
    for remark, cases_with_it in cutter.remarks.items():
        tell(f"Cases that {remark}: {cases_with_it:,}.")


class _People:
    """Names the drawn patients so that `node index` leaves out all their notes, and no others."""

    def __init__(self, excluding: ExclusionFilter) -> None:
        self._excluding = excluding
        self._bare: set[str] = set()  # the export's ids that may be a table's numbers too
        self._records: dict[str, list[str]] = defaultdict(list)  # other names, by an export's id
        self._patients: Counter[str] = Counter()  # their notes
        self._lone_notes: Counter[str] = Counter()
        self._texts, self._owners = array("q"), array("q")  # of each note, as hashes
        self._sentences = Counter[int]()

    def known_as(self, patient: str, names: list[str]) -> None:
        self._records[patient] += names
        self._excluding.known_as(patient, names)

    def named_as(self, naming: Naming) -> None:
        if naming.patient in self._records and not (naming.scheme or naming.has_record):
            self._bare.add(naming.patient)
        self._excluding.named_as(naming)

    def meeting(self, documents: Iterable[Document]) -> Iterator[Document]:
        for each in documents:
            (self._patients if each.patient else self._lone_notes)[each.patient or each.id] += 1
            self._texts.append(hash(digest_of_text(each.text)))
            self._owners.append(hash(each.patient or each.id))
            if len(self._sentences) < _SENTENCES_TO_COUNT:
                self._sentences.update(map(hash, long_sentences(each)))
            yield each

    def require_any_in(self, snapshot: Path, earlier: Exclusions) -> None:
        """Refuses sources whose names for people could exclude nobody from this index."""
        everyone = self._named({*self._patients}, {*self._lone_notes}).plus(earlier)
        shares_none = False
        with suppress(ConcordanceError):  # a doubt bars the snapshot, and stops the next index
            is_empty = not read_manifest(snapshot).documents
            shares_none = not (is_empty or snapshots.holds_excluded(snapshot, everyone))
        if shares_none:
            raise ConcordanceError(
                f"no patient of these sources is in snapshot {snapshot.name}, which may hold the "
                "drawn ones under other names. Draw from the sources and columns that you index, "
                "or index these first"
            )

    def share_of_notes(self, drawn: Exclusions) -> float:
        """That which the index loses with those whom `of` gave."""
        patients = {*drawn.patients, *(id.removeprefix("Patient/") for id in drawn.patients)}
        notes = sum(self._patients[id] for id in patients) + len(drawn.notes)
        return notes / (self._patients.total() + self._lone_notes.total())

    def _with_other_names(self, records: list[str]) -> Exclusions:
        """What an index would learn of these."""
        ids = [BY_ID + id for id in records]
        learning = ExclusionFilter(Exclusions(patients=frozenset(ids)))
        for id, names in self._records.items():
            learning.known_as(id, names)
        return learning.learnt().plus(Exclusions(patients=frozenset(ids)))

    def of(self, visits: Sequence[Document]) -> Exclusions:
        """In every spelling. A record's bare id could be someone else's record number too."""
        patients = Respellings({each.patient: each.patient for each in visits if each.patient})
        notes = Respellings({each.id: each.id for each in visits if not each.patient})
        texts = {digest_of_text(each.text): each.text for each in visits}
        owners = self._owners_of(texts)
        twins = telling_twins({e: texts[e] for e in texts if len(owners[e]) == 2}, len(texts))
        same = {owner for each in twins for owner in owners[each]}
        named = self._named(
            {each for each in self._patients if patients(each) or hash(each) in same},
            {each for each in self._lone_notes if notes(each) or hash(each) in same},
        )
        own = frozenset([*twins, *(each for each in texts if len(owners[each]) == 1)])
        return msgspec.structs.replace(
            named,
            drawn=named.ids,
            drawn_texts=own,
            drawn_sentences=sentences_to_remember(visits, self._sentences),
        )

    def _owners_of(self, digests: Collection[str]) -> dict[str, set[int]]:
        owners = {hash(each): set[int]() for each in digests}
        for text, owner in zip(self._texts, self._owners, strict=True):
            if text in owners:
                owners[text].add(owner)
        return {each: owners[hash(each)] for each in digests}

    def _named(self, spelt: set[str], notes: set[str]) -> Exclusions:
        others = Exclusions(
            patients=frozenset(spelt - self._records.keys() | spelt & self._bare),
            notes=frozenset(notes),
        )
        return others.plus(self._with_other_names([id for id in spelt if id in self._records]))


def draw_visits(
    documents: Iterable[Document], count: int | None, omissions: Omissions
) -> list[Document]:
    """Each coded note gets a lot. The lowest lots win, but only one for each patient."""
    room = count or _USUAL_COUNT
    lowest: dict[str, tuple[float, Document]] = {}
    patients = set()
    for document in documents:
        if not any(read_diagnosis(each).certain for each in document.diagnoses):
            omissions.add("notes with no confirmed diagnosis")
            continue
        patient, lot = as_one_person(document.patient) or f"\0{document.id}", random.random()
        patients.add(patient)
        if patient not in lowest or lot < lowest[patient][0]:
            lowest[patient] = lot, document
        if len(lowest) > 2 * room:
            lowest = dict(nsmallest(room, lowest.items(), key=lambda each: each[1][0]))
    count = count or min(room, max(1, int(_USUAL_MOST_SHARE * len(patients))))
    return [each for _, each in nsmallest(count, lowest.values(), key=lambda each: each[0])]


class CaseCutter:
    """Makes a case of a note. `remarks` counts the cases that are less than they seem."""

    def __init__(
        self,
        catalogue: Catalogue | None,
        words: int | None = None,
        sections_before_diagnosis: Sequence[str] | None = None,
    ) -> None:
        self._sections = Sections(sections_before_diagnosis or ())
        self._knows_titles = sections_before_diagnosis is not None
        self._catalogue = catalogue
        self._words = words
        self._reader = Reader(term_of)
        self.remarks: Counter[str] = Counter()
        self._details: dict[str, Details] = {}

    def described_as(self, patient: str, details: Details) -> None:
        """Hears who a patient is, from one of their records."""
        fields = zip(self._details.get(patient, Details()), details, strict=True)
        self._details[patient] = Details(*(known + new for known, new in fields))

    def checking_titles(self, documents: Iterable[Document]) -> Iterator[Document]:
        """Stops at a coded note whose title leaves it unclear where the diagnosis is known."""
        for document in documents:
            if document.diagnoses and not self._knows_titles and is_titled(document.text):
                raise ConcordanceError(_UNSETTLED_TITLE.format(document.id))
            yield document

    def case_of(self, visit: Document) -> LabelledQuestion:
        """What was known before the assessment, with the main diagnosis as its answer."""
        text, opening = self._parts(visit.text)
        main = self._main(visit)
        place, names = self._place(main), self._names(main)
        answer = self._catalogue.texts[place] if self._catalogue and place is not None else main[0]
        is_bare = place is None and not any(read_diagnosis(each).words for each in main)
        own = names_of(opening, None) if opening else []  # as "pneumonia" for a longer name
        names += [each for each in own if is_bare or any(map(each.issubset, names))]
        text = excerpts.unwrapped(text, names)
        before = excerpts.sentences_of(text)
        stops_at_plan = self._sections.stops_at_plan(visit.text)
        known = _before_verdict(before, names) if opening is None else before
        known = _before_verdict(known, []) if stops_at_plan else known
        if opening is None and not names and known == before:
            raise _Unusable(
                "whose assessment can't be found without a --catalogue that has their code"
            )
        details = self._details.get(visit.patient, Details())
        undated = without_birth_dates(known, details.birth_dates)
        people = Names(details.names)
        kept = [
            each
            for each in undated
            if not _identifies(each, visit, details) and people.can_leave(self._reader, each)
        ]
        names += _codes_of(main)
        unnamed = [each for each in kept if not is_named(names, each)]
        faithful = excerpts.self_contained(self._reader, text, unnamed)
        nameless = people.taken_from(excerpts.joined(faithful))
        text = without_bullets(nameless)
        whole = " ".join(text.split()[: self._words])
        question = excerpts.beginning(self._reader, text, self._words, MAX_QUESTION_CHARACTERS)
        if not question:
            raise _Unusable("with nothing to keep before their assessment")
        # A full stop that stands for a line's end may have parted an identifier from its label.
        as_written = people.taken_from(" ".join(faithful)).split()[: len(question.split())]
        if identifiers_in(question) or identifiers_in(" ".join(as_written)):
            raise _Unusable("that still identify a patient")
        remarks = {
            "lost a sentence which named their diagnosis": unnamed != kept,
            "lost a sentence which identified a patient": kept != known,
            "lost a name which the patient's record gives": nameless != excerpts.joined(faithful),
            "lost a sentence which would read differently on its own": (faithful != unnamed),
            f"were cut at {MAX_QUESTION_CHARACTERS:,} characters": len(whole)
            > MAX_QUESTION_CHARACTERS,
            "have no heading for an assessment, so read them with care": opening is None,
            "have a bare code, whose names only --catalogue gives for sure": is_bare,
            "have a diagnosis that the catalogue lacks, and are for its later editions": (
                self._catalogue is not None and place is None
            ),
            "have no heading for an assessment before their plan, so read them with care": (
                stops_at_plan
            ),
        }
        self.remarks.update(remark for remark, holds in remarks.items() if holds)
        return LabelledQuestion(question, answer, fewest_words=max(word_count(question), 1))

    def _parts(self, text: str) -> tuple[str, str | None]:
        """What came before the diagnosis and, if a heading shows that, the verdict's sentence."""
        before, is_cut = self._sections.before_diagnosis(text)
        return before, next(iter(_openings(self._sections, text)), "") if is_cut else None

    def _main(self, visit: Document) -> _Spellings:
        """The first, unless the assessment opens by affirming another, and no part by the first."""
        first, *others = [e for e in _conditions(visit.diagnoses) if read_diagnosis(e[0]).certain]
        openings = _openings(self._sections, visit.text) if others else []
        undenied = (self._reader.split_denied(each)[0] for each in openings)
        if not openings or any(is_named(self._names(first), each) for each in undenied):
            return first
        return next((each for each in others if self._opens_with(each, openings[0])), first)

    def _opens_with(self, condition: _Spellings, opening: str) -> bool:
        """Whether it is the subject, and no background, history, doubt or denial."""
        names, opening = self._names(condition), _FAVOURED.sub("", opening)
        for end in [*(found.start() for found in _CLAUSE_END.finditer(opening)), len(opening)]:
            clause = opening[:end]
            said, needed = words_of(clause), words_of(_LEAD.sub(" ", clause))
            if any(needed <= name <= said for name in names):
                reading = self._reader.read([clause, opening])
                length = reading.ends[0]
                is_affirmed = not contexts(reading.marks[length : 2 * length]).any()
                return is_affirmed and "?" not in clause and not _BACKGROUND.search(opening, end)
        return False

    def _place(self, condition: _Spellings) -> int | None:
        """By any of its codes, or else by any of its names."""
        if self._catalogue is None:
            return None
        places = list(map(self._catalogue.place_of, condition))
        by_words = (self._catalogue.find(read_diagnosis(each).words) for each in condition)
        places += [each[0] for each in by_words if len(each) == 1]
        return next((each for each in places if each is not None), None)

    def _names(self, condition: _Spellings) -> list[set[str]]:
        """The words of its names in the catalogue and in the record."""
        names = [name for each in condition for name in names_of(read_diagnosis(each).words, None)]
        place = self._place(condition)
        if self._catalogue and place is not None:
            names += names_of(self._catalogue.texts[place], self._catalogue)
        return names


def _openings(sections: Sections, text: str) -> list[str]:
    """The sentence after each heading, but for those such as "Past diagnoses:" and "DDx:"."""
    openings = []
    for heading in sections.verdicts(text):
        lead = _HEADING_LEAD.search(text[max(0, heading.start() - 40) : heading.start()])
        if not (lead or _OTHER_HEADING.search(heading[0])):
            after = excerpts.sentences_of(excerpts.unwrapped(text[heading.end() :]))
            openings.append(next(filter(re.compile(r"[^\W\d]").search, after), ""))
    return openings


def _conditions(diagnoses: tuple[str, ...]) -> list[_Spellings]:
    """Each one's spellings, with those first that most catalogues have: ICD-10, and then ICD-9."""

    def rarity(spelling: str) -> tuple[bool, bool]:
        systems = [code.likely_system for code in read_diagnosis(spelling).codes]
        return ICD_10 not in systems, ICD_9 not in systems

    return [sorted(each, key=rarity) for each in conditions_of(diagnoses)]


def _codes_of(condition: _Spellings) -> list[set[str]]:
    """The words of its codes. That of an ICD-10 category is in every narrower code too."""
    codes = (code for e in map(read_diagnosis, condition) if e.has_code for code in e.codes)
    written = (code.value[:3] if code.likely_system == ICD_10 else code.value for code in codes)
    return list(filter(None, map(words_of, written)))


def _before_verdict(sentences: list[str], names: list[set[str]]) -> list[str]:
    """With no heading, an assessment begins at a verdict, or at a name that is not early."""
    for at, each in enumerate(sentences):
        if _VERDICT.search(each) or (at + 1 > EARLY * len(sentences) and is_named(names, each)):
            return sentences[:at]
    return sentences


def _identifies(sentence: str, visit: Document, details: Details) -> bool:
    id = parted(visit.patient)[1].casefold()
    has_detail = Facts([*details.phrases, id]).are_in(" ".join(folded_words(sentence)))
    has_id = len(id) >= _SHORTEST_ID and id in sentence.casefold()
    return has_id or has_detail or bool(identifiers_in(sentence))
