"""Checks labelled questions, and joins them with those that are stored."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.record import (
    ANY_CONDITION,
    Calibration,
    CalibrationQuestion,
    Case,
    History,
    Pool,
    ScoredQuestion,
)
from concordance.files.copies import is_detailed
from concordance.files.giveaways import objection_to_giveaways
from concordance.files.questions import told_apart
from concordance.hub.cases import extras, stored_cases
from concordance.hub.cases.case_list import (
    Terms,
    asked_in,
    list_of,
    noted_in,
    terms_of,
    without_drawn,
)
from concordance.hub.cases.choices import Choices, cases_of, checked_list
from concordance.hub.cases.identity import every_case, require_distinct, with_ids
from concordance.hub.cases.indexed import silenced
from concordance.hub.cases.overlap import (
    apart_from,
    doubting_alike,
    doubting_reworded,
    require_own_pool,
)
from concordance.hub.muting.ramps import fewest_to_choose
from concordance.hub.nodes.exclusion_marks import with_draws
from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.merge.rank import fewest_questions
from concordance.reading.identifiers import identifiers_in
from concordance.reading.vocabulary import compiled, vocabulary_in
from concordance.wire.api import MAX_CALIBRATION_QUESTIONS, CalibrationRequest
from concordance.wire.catalogue import BadCatalogue, Catalogue, fold, without_respellings
from concordance.wire.promises import as_promised

COPIES = (
    "cases may be copies (in a file, leave out copies, and give each row its number as "
    "`occurrence`)"
)
DRAWN_ARE_DROPPED = (
    "{:,} cases were dropped, since those that are drawn from notes, or were stored before 0.6.0, "
    "prove no coverage; earlier epochs still hold any that were stored"
)


class CalibrationPlan(NamedTuple):
    """All that a calibration will ask, in the parts of a `Calibration`."""

    cutoff: list[CalibrationQuestion]
    extra: list[CalibrationQuestion]
    default_candidates: tuple[str, ...]
    catalogue: Catalogue | None
    repeats: int  # the copies that were left out
    notes: list[str]
    lacking: int = 0  # the cases that were left out, since the catalogue lacks their answers
    history: History = History()
    adds_conditions: bool = False  # to the stored catalogue
    split: frozenset[str] = frozenset()  # the conditions that it takes narrower ones out of
    silent: Sequence[tuple[int, ...]] = ()  # for each confirmed case: see indexed.py
    alpha: float = 0.05
    terms: Terms = Terms()
    unknown_ids: frozenset[str] = frozenset()  # that rows have, and no stored case has
    leaving: frozenset[str] = frozenset()  # the detailed wordings, folded, that it wholly removes
    beside_extra: extras.Intakes = ()  # if any stored extra cases stay
    window_parts: int = 1  # as in the record
    vocabulary: bytes = b""  # as in the calibration

    @property
    def cases(self) -> list[Case]:
        """Before any confirmed ones have joined."""
        return list_of(self.with_replies([ScoredQuestion(each, ()) for each in self.everything]))

    def with_cases(self, cases: Sequence[Case]) -> "CalibrationPlan":
        """The only way to give a plan its cases, so that the terms always follow from them."""
        cases = doubting_reworded(_reworded(cases, self.vocabulary))
        terms, history = terms_of(cases, self.alpha), noted_in(self.history, cases)
        if asked_in(cases, "extra", "scored"):
            history = replace(history, beside_extra=self.beside_extra or extras.intakes_of(cases))
        return self._replace(
            cutoff=asked_in(cases, "confirmed", "scored") + asked_in(cases, "file", "scored"),
            extra=asked_in(cases, "extra", "scored"),
            history=history,
            terms=terms,
        )

    @property
    def everything(self) -> list[CalibrationQuestion]:
        """Every question that the nodes are to be asked, extra ones included."""
        return [*self.cutoff, *self.extra]

    @property
    def is_proven(self) -> bool:
        """Whether none of the cases to be scored is drawn."""
        return not self.history.drawn

    def with_changes(self, changed_ms: Mapping[str, int], most_confirmed: int) -> "CalibrationPlan":
        """With what later plans must know of the scorers, and of confirmed cases that left."""
        history = replace(self.history, changed_ms=tuple(sorted(changed_ms.items())))
        return self._replace(history=replace(history, most_confirmed=most_confirmed))

    def dated(self, now_ms: int) -> "CalibrationPlan":
        """With the time of its edition, so that later calibrations know which draws came before."""
        history = self.history
        split_ms = dict(history.split_ms) | dict.fromkeys(self.split, now_ms)
        widened_ms = now_ms if self.adds_conditions else history.widened_ms
        history = replace(history, widened_ms=widened_ms, split_ms=tuple(sorted(split_ms.items())))
        return self._replace(history=history)

    def with_replies(self, scored: Sequence[ScoredQuestion]) -> Calibration:
        """`scored` is in the order of `everything`."""
        scored = silenced(scored, self.silent)
        cutoff, extra = scored[: len(self.cutoff)], scored[len(self.cutoff) :]
        parts = tuple(cutoff), self.default_candidates, self.catalogue, tuple(extra)
        return Calibration(*parts, history=self.history, vocabulary=self.vocabulary)

    def are_those_of(self, stored: Calibration) -> bool:
        """Whether the stored calibration has the same questions, list, catalogue and vocabulary."""

        stored = with_ids(stored)
        was = stored.history
        history = replace(self.history, watch=was.watch, changed_ms=was.changed_ms)
        history = replace(history, most_confirmed=was.most_confirmed)
        history = history if was.beside_extra else replace(history, beside_extra=())
        return (
            not stored.is_older
            and (self.default_candidates, self.catalogue)
            == (stored.default_candidates, stored.catalogue)
            and Counter(self.cutoff) == Counter(each.asked for each in stored.cutoff)
            and history == was
            and self.vocabulary == stored.vocabulary
            and not self.split
            and Counter(self.extra) == Counter(each.asked for each in stored.extra)
        )


def settings_in(read: Callable[[], CalibrationRequest]) -> CalibrationRequest:
    """The request without its bulk, which only `questions_for` reads. Given cases become []."""
    request = read()
    questions = request.questions and []
    return replace(
        request, questions=questions, extra_questions=None, catalogue=None, vocabulary=None
    )


def questions_for(
    request: CalibrationRequest,
    stored: Calibration | None,
    alpha: float,
    first: Calibration | None = None,
    *,
    stored_was_checked: bool = False,
    has_period: bool = True,
) -> CalibrationPlan:
    """What the request gives, with the stored calibration standing in for what it leaves out.

    `first` was stored when the request came. A file replaces that, and not what was added since.
    If checked cases name their diagnoses, the operator allowed it, and that stays with them.
    If it `has_period`, confirmed cases have yet to join.
    """
    default, catalogue = _default_and_catalogue(request, stored)
    refuse_identifiers("the default list", "", default)
    has_strata = bool(catalogue and catalogue.strata)
    if request.extra_questions and not has_strata:
        raise HubRefusal("invalid_request", "extra cases need a catalogue that has a stratum")
    has_editions = request.catalogue is not None and stored and stored.catalogue
    follows_list = request.catalogue is not None and stored and stored.default_candidates
    if (request.successors or (request.origins and not follows_list)) and not has_editions:
        detail = "successors and origins need a stored catalogue and a new one"
        raise HubRefusal("invalid_request", detail)
    adds, notes = request.add or request.questions is None, []
    if adds and not stored:
        raise HubRefusal("not_calibrated", "no questions are stored yet; give a file of them")
    stored, first = with_ids(stored or Calibration(())), first and with_ids(first)
    leaving: set[str] = set()
    if request.remove:
        leaving = {fold(each.question) for each in every_case(stored)}
        stored_cases.require_copies_too(stored, request.remove)
        stored = stored_cases.without(stored, request.remove)
        leaving -= {fold(each.question) for each in every_case(stored)}
        notes.append("Earlier epochs and backups hold the removed cases until they are pruned")
    choices = Choices(default, catalogue, stored, request)
    given = choices.given(request.questions or (), "file")
    given_extra = choices.given(request.extra_questions or (), "extra")

    now = list_of(stored)
    require_own_pool(given, now)
    before = list_of(first) if first else now
    has_extra = request.extra_questions is not None
    replaces_extra = has_extra and not (adds and request.extra_questions)
    old = _staying("file", now, () if adds else before)
    old_extra = _staying("extra", now, before if replaces_extra else ()) if has_strata else []
    given_drawn, drawn = 0, sum(each.is_drawn for each in given + given_extra + old + old_extra)
    if drawn and _needs_no_drawn(given + old, is_open=bool(catalogue), alpha=alpha):
        given_drawn = sum(each.is_drawn for each in given + given_extra)
        given, given_extra, old, old_extra = map(
            without_drawn, (given, given_extra, old, old_extra)
        )
        notes.append(DRAWN_ARE_DROPPED.format(drawn))
    identifying = sum(map(_identifies, old + old_extra))
    kept, kept_extra = (
        choices.carried(
            [Case.removed_from(e.pool) if identifying and _identifies(e) else e for e in part]
        )
        for part in (old, old_extra)
    )
    if adds:
        choices.require_cases()
    if edition := choices.edition:
        edition.require_origins()
    kept_extra = _while_any_stay(choices.still_fair(kept_extra, given_extra if has_extra else None))
    offered = given + given_extra, kept + kept_extra
    require_distinct(*([each.asked for each in part if each.is_held] for part in offered))
    newer, older = (given, kept) if adds else (kept, given)
    older = apart_from(older, newer)
    if adds and not all(told_apart(request.questions or ())):
        newer = doubting_alike(newer, older)
    cases = newer + older
    kept_extra = apart_from(kept_extra, given_extra)
    cases += apart_from(given_extra + kept_extra, cases, keeps_guesses=True)
    cases = _with_doubts_of_an_export(cases, given + given_extra, now)
    cases = choices.settled(cases)
    _require_room(cases, given + given_extra)
    if not (adds or has_extra):
        cases = _doubting_old_extras(cases, before)
    beside: extras.Intakes = ()
    if asked_in(kept_extra, "extra", "scored") and not replaces_extra:
        beside = stored.history.beside_extra or extras.intakes_of(now)
    if (are_too_long := extras.are_too_long(cases, catalogue)) and given_extra:
        detail = "the extra cases are far longer than the others; word them as live questions are"
        raise HubRefusal("invalid_request", detail)
    if are_too_long or extras.are_outlived(
        cases, extras.of_files(beside) if has_period else beside
    ):
        cases = extras.doubting(cases)

    past, rows = stored.history, [*(request.questions or ()), *(request.extra_questions or ())]
    history = History(
        is_whole=bool(catalogue) and (past.is_whole or not adds),
        successors=tuple(sorted(edition.successors.items())) if edition else (),
        former=tuple(sorted(edition.former.items())) if edition else (),
        widened_ms=past.widened_ms,
        split_ms=tuple(sorted(edition.split_ms.items())) if edition else past.split_ms,
        marks=with_draws(past.marks, rows),
        dropped=edition.dropped if edition else (),
        parts=edition.parts if edition else (),
    )
    repeats = len(rows) + sum(e.is_held for e in offered[1]) - sum(e.is_held for e in cases)
    repeats -= given_drawn
    lacking = sum(each.fate in ("lacking", "broad") for each in cases)
    plan = CalibrationPlan([], [], default, catalogue, repeats, notes, lacking, history)
    vocabulary = stored.vocabulary if request.vocabulary is None else compiled(request.vocabulary)
    plan = plan._replace(alpha=alpha, beside_extra=beside, vocabulary=vocabulary).with_cases(cases)

    new = [each.asked for each in given if not (catalogue and each.asked.candidates)]
    objection = _objection_to(catalogue, new, plan.cutoff, plan.extra)
    if objection and not request.allow_named_diagnoses:
        scored = asked_in(old, "file", "scored"), asked_in(old_extra, "extra", "scored")
        for was, parts in zip(scored, ([new, plan.cutoff], [plan.extra]), strict=True):
            if stored_was_checked and _objection_to(stored.catalogue, was):
                allowed = {each.question for each in was}
                parts[:] = [[each for each in parts[-1] if each.question not in allowed]]
            if objection := _objection_to(catalogue, *parts):
                raise HubRefusal("invalid_request", objection)
    held = {fold(each.asked.question) for each in cases} if stored.extra else set()
    if dropped := sum(fold(each.asked.question) not in held for each in stored.extra):
        notes.append(f"{dropped:,} stored extra cases were dropped; earlier epochs still hold them")
    if plan.extra and not (adds or has_extra):
        notes.append(
            f"The {len(plan.extra):,} stored extra cases stay, until --extra comes with a FILE "
            "of cases. Without one, it adds to them"
        )
    if identifying:
        cause = "they identify patients or are ambiguous"
        notes.append(f"{identifying:,} stored cases were left out, as {cause}")
        if len(plan.cutoff) < fewest_questions(alpha):
            raise HubRefusal("invalid_request", f"{notes[-1]}; give a file of cases that don't")
    notes += _notes_on_fates(cases, plan.terms, alpha)
    split = choices.split
    if ANY_CONDITION in split:
        notes.append(
            "Answers that were confirmed until now can join no calibration, as the catalogue may "
            "split their conditions. --no-splits avoids that, or --origins with no origin of *"
        )
    return plan._replace(
        adds_conditions=bool(edition and edition.may_be_wider),
        split=split,
        leaving=frozenset(filter(is_detailed, leaving)),
        unknown_ids=frozenset(e.lasting_id or "" for e in rows) - {"", *(e.asked.id for e in now)},
    )


def _require_room(cases: Sequence[Case], given: Sequence[Case]) -> None:
    """No pool may grow past what a file holds, or its export could not be given again."""
    held = Counter(each.pool for each in cases if each.is_held)
    if (most := max((held[each.pool] for each in given), default=0)) > MAX_CALIBRATION_QUESTIONS:
        detail = f"hubs would hold {most:,} cases, and the limit is {MAX_CALIBRATION_QUESTIONS:,}"
        raise HubRefusal("invalid_request", f"{detail}; add fewer, or replace the stored ones")


def _reworded(cases: Sequence[Case], stored: bytes) -> list[Case]:
    """Each from its own words, whatever an earlier vocabulary made of them."""
    vocabulary = vocabulary_in(stored)

    def reworded(case: Case) -> Case:
        asked = case.asked
        new = vocabulary.reworded(asked.question) if case.fate == "scored" else ""
        new = "" if new == asked.question else new
        return case if new == asked.reworded else case._replace(asked=replace(asked, reworded=new))

    return list(map(reworded, cases))


def _needs_no_drawn(filed: Sequence[Case], *, is_open: bool, alpha: float) -> bool:
    """Whether the real ones are enough, or only extra cases are drawn."""
    usable = [e for e in filed if e.fate == "scored" and not (is_open and e.asked.candidates)]
    real = sum(not each.is_drawn for each in usable)
    return real >= min(len(usable), fewest_to_choose(alpha))


def _staying(pool: Pool, stored: Sequence[Case], replaced: Sequence[Case]) -> list[Case]:
    """The pool's stored cases beyond those `replaced`, unless another file has replaced most."""
    now, before = ([each for each in part if each.pool == pool] for part in (stored, replaced))
    if not before:
        return now

    def who(case: Case) -> tuple[str, str]:
        return (case.asked.id, case.asked.intake) if case.is_held else ("", case.fate)

    left, added = Counter(map(who, before)), []
    for each in now:
        left[who(each)] -= 1
        if left[who(each)] < 0:
            added.append(each)
    are_gone = [left[who(each)] for each in before if each.is_held]
    return [] if pool == "file" and 2 * sum(are_gone) >= len(are_gone) else _while_any_stay(added)


def _with_doubts_of_an_export(
    cases: list[Case], given: Sequence[Case], stored: Sequence[Case]
) -> list[Case]:
    """An export lacks the same patients as the stored cases, so it ends no doubt about them."""
    stated = {each.asked.id for each in given} - {""}
    doubted = stated & {each.id for each in asked_in(stored, "extra", "doubted")}
    return [e._replace(fate="doubted") if e.asked.id in doubted else e for e in cases]


def _doubting_old_extras(cases: list[Case], before: Sequence[Case]) -> list[Case]:
    """A file of mostly new patients may be there since questions have changed, in strata too."""
    earlier = {(each.asked.id, each.asked.intake) for each in before}
    are_old = [(each.asked.id, each.asked.intake) in earlier for each in cases]
    filed = [old for e, old in zip(cases, are_old, strict=True) if e.pool == "file" and e.is_held]
    if 2 * sum(filed) >= len(filed):
        return cases
    return [
        e._replace(fate="doubted") if is_old and (e.pool, e.fate) == ("extra", "scored") else e
        for e, is_old in zip(cases, are_old, strict=True)
    ]


def _while_any_stay(cases: list[Case]) -> list[Case]:
    """Removals are paid for while any of the cases stay that they were taken from."""
    return cases if any(each.is_held for each in cases) else []


def _notes_on_fates(cases: Sequence[Case], terms: Terms, alpha: float) -> Iterator[str]:
    if removed := terms.count("removed"):
        until = "a new file with --extra" if terms.count("removed", "extra") else "a new file"
        yield (
            f"{removed:,} removed cases each lower the rank by one, until {until}. That counts any "
            "which gave way to a row that reads alike, and has no lasting_id"
        )
    if lacking := [e.asked.candidates[0] for e in cases if e.fate in ("lacking", "broad")]:
        share = len(lacking) / sum(each.is_held for each in cases)
        commonest = ", ".join(repr(each[:80]) for each, _ in Counter(lacking).most_common(3))
        yield (
            f"{len(lacking):,} cases ({share:.1%}) were left out, as the catalogue lacks their "
            f"answers, such as {commonest}. The {as_promised(1 - alpha)} does not cover such "
            "patients"
        )
    if broad := [each.asked.candidates[-1] for each in cases if each.fate == "broad"]:
        yield (
            f"{len(broad):,} of those each lower the rank by one, as the catalogue may have "
            f"narrower conditions for answers such as {broad[0][:80]!r}"
        )
    if terms.for_spare:
        yield f"The rank is lower by {terms.for_spare:,}, as {terms.copies:,} {COPIES}"
    yield from note_on_doubted(cases)


def note_on_doubted(cases: Sequence[Case]) -> Iterator[str]:
    """For the report, if any extra cases are."""
    if doubted := len(asked_in(cases, "extra", "doubted")):
        yield (
            f"{doubted:,} extra cases count for nothing until --extra gives their first file. "
            "They are older or longer than the others"
        )


def _identifies(case: Case) -> bool:
    return case.is_held and bool(identifiers_in(case.asked.question, case.asked.candidates))


def _objection_to(catalogue: Catalogue | None, *parts: Sequence[CalibrationQuestion]) -> str | None:
    found = (objection_to_giveaways(cases_of(part, catalogue), catalogue) for part in parts)
    return next(filter(None, found), None)


def _default_and_catalogue(
    request: CalibrationRequest, stored: Calibration | None
) -> tuple[tuple[str, ...], Catalogue | None]:
    given = request.default_candidates is not None, request.catalogue is not None, request.own_lists
    if sum(given) > 1:
        detail = "give one of a default list, a catalogue and questions' own lists"
        raise HubRefusal("invalid_request", detail)
    if request.catalogue is not None:
        try:
            return (), Catalogue(request.catalogue)
        except BadCatalogue as error:
            raise HubRefusal("invalid_request", str(error)) from error
    if request.default_candidates is not None:
        return tuple(checked_list(request.default_candidates, "the default list")), None
    if stored is None or request.own_lists:
        return (), None
    return tuple(without_respellings(stored.default_candidates)), stored.catalogue
