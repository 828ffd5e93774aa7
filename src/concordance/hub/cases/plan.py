"""Checks labelled questions, and joins them with those that are stored."""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.lengths import length_bands
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    LengthBand,
    ScoredQuestion,
    Unasked,
)
from concordance.files.askable import is_askable
from concordance.files.copies import also_in, word_count
from concordance.files.giveaways import objection_to_giveaways
from concordance.hub.cases import stored_cases
from concordance.hub.cases.choices import Choices, cases_of, checked_list, not_in, was_scored
from concordance.hub.cases.editions import ANY_CONDITION
from concordance.hub.cases.identity import require_distinct, with_ids
from concordance.hub.cases.indexed import silenced
from concordance.hub.muting.ramps import fewest_to_choose
from concordance.hub.nodes.exclusion_marks import with_draws
from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.merge.rank import fewest_questions
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import BadCatalogue, Catalogue, fold, without_respellings


class CalibrationPlan(NamedTuple):
    """All that a calibration will ask, in the parts of a `Calibration`."""

    cutoff: list[CalibrationQuestion]
    extra: list[CalibrationQuestion]
    default_candidates: tuple[str, ...]
    catalogue: Catalogue | None
    bands: tuple[LengthBand, ...]  # of the cutoff questions' lists
    repeats: int  # the copies that were left out
    notes: list[str]
    lacking: int = 0  # the cases that were left out, since the catalogue lacks their answers
    unasked: Unasked = Unasked()
    adds_conditions: bool = False  # to the stored catalogue
    split: frozenset[str] = frozenset()  # the conditions that it takes narrower ones out of
    too_broad: int = 0  # lacking cases whose patients may have an answer in it. Each costs a rank.
    silent: Sequence[tuple[int, ...]] = ()  # for each confirmed case: see indexed.py

    @property
    def everything(self) -> list[CalibrationQuestion]:
        """Every question that the nodes are to be asked, extra ones included."""
        return [*self.cutoff, *self.extra]

    def dated(self, now_ms: int) -> "CalibrationPlan":
        """With the time of its edition, so that later calibrations know which draws came before."""
        unasked = self.unasked
        split_ms = dict(unasked.split_ms) | dict.fromkeys(self.split, now_ms)
        widened_ms = now_ms if self.adds_conditions else unasked.widened_ms
        unasked = replace(unasked, widened_ms=widened_ms, split_ms=tuple(sorted(split_ms.items())))
        return self._replace(unasked=unasked)

    def with_replies(self, scored: Sequence[ScoredQuestion]) -> Calibration:
        """`scored` is in the order of `everything`."""
        scored = silenced(scored, self.silent)
        cutoff, extra = scored[: len(self.cutoff)], scored[len(self.cutoff) :]
        parts = tuple(cutoff), (), self.default_candidates, self.catalogue, tuple(extra)
        return Calibration(*parts, unasked=self.unasked)

    def are_those_of(self, stored: Calibration) -> bool:
        """Whether the stored calibration has the same questions, list and catalogue."""

        def asked(*parts: Sequence[ScoredQuestion]) -> Counter[CalibrationQuestion]:
            return Counter(each.asked for part in parts for each in part)

        stored = with_ids(stored)
        return (
            (self.default_candidates, self.catalogue)
            == (stored.default_candidates, stored.catalogue)
            and Counter(self.cutoff) == asked(stored.cutoff, stored.set_aside)
            and self.unasked == stored.unasked
            and Counter(self.extra) == asked(stored.extra)
        )


def settings_in(read: Callable[[], CalibrationRequest]) -> CalibrationRequest:
    """The request without its bulk, which only `questions_for` reads. Given cases become []."""
    request = read()
    questions = request.questions and []
    return replace(request, questions=questions, extra_questions=None, catalogue=None)


def questions_for(
    request: CalibrationRequest,
    stored: Calibration | None,
    alpha: float,
    first: Calibration | None = None,
    *,
    stored_was_checked: bool = False,
) -> CalibrationPlan:
    """What the request gives, with the stored calibration standing in for what it leaves out.

    `first` was stored when the request came. A file replaces that, and not what was added since.
    If checked cases name their diagnoses, the operator allowed it, and that stays with them.
    """
    default, catalogue = _default_and_catalogue(request, stored)
    refuse_identifiers("the default list", "", default)
    has_strata = bool(catalogue and catalogue.strata)
    if request.extra_questions and not has_strata:
        raise HubRefusal("invalid_request", "extra cases need a catalogue that has a stratum")
    has_editions = request.catalogue is not None and stored and stored.catalogue
    if (request.successors or request.origins) and not has_editions:
        detail = "successors and origins need a stored catalogue and a new one"
        raise HubRefusal("invalid_request", detail)
    adds, notes = request.add or request.questions is None, []
    if adds and not stored:
        raise HubRefusal("not_calibrated", "no questions are stored yet; give a file of them")
    stored, first = with_ids(stored or Calibration((), ())), first and with_ids(first)
    if request.remove:
        stored = stored_cases.without(stored, request.remove)
        notes.append("Earlier epochs and backups hold the removed cases until they are pruned")
    choices = Choices(default, catalogue, stored, request)
    given = choices.once_each(request.questions or (), "question")
    given_extra = choices.once_each(request.extra_questions or (), "extra case")

    first = first or stored
    old = _from_files(stored) if adds else _added(first, stored)
    old_extra = [each.asked for each in stored.extra]
    has_extra = request.extra_questions is not None
    replaces_extra = has_extra and not (adds and request.extra_questions)
    if not has_strata:
        old_extra = []
    elif replaces_extra:
        old_extra = _added_extra(first, stored)
    clean = [[e for e in part if not _identifies(e)] for part in (old, old_extra)]
    kept, kept_extra = map(choices.carried, clean)
    if adds:
        choices.require_cases()
    if choices.edition:
        choices.edition.require_origins()
    identifying = len(old) + len(old_extra) - sum(map(len, clean))
    kept_extra = choices.still_fair(kept_extra, has_new=has_extra)
    require_distinct(given + given_extra, kept + kept_extra)
    newer, older = (given, kept) if adds else (kept, given)
    cases = newer + not_in(older, newer, catalogue)
    extra_cases = not_in(given_extra + not_in(kept_extra, given_extra, catalogue), cases, catalogue)
    named = choices.identified(cases + extra_cases)
    cases, extra_cases = named[: len(cases)], named[len(cases) :]
    questions, extras = map(choices.answerable, (cases, extra_cases))
    held = {fold(each.question) for each in cases + extra_cases}
    if dropped := sum(fold(each.asked.question) not in held for each in stored.extra):
        notes.append(f"{dropped:,} stored extra cases were dropped; earlier epochs still hold them")

    objection = _objection_to(catalogue, choices.answerable(given), questions, extras)
    if objection and not request.allow_named_diagnoses:
        scored = ([e for e in part if was_scored(e, stored)] for part in (old, old_extra))
        if not (stored_was_checked and _objection_to(stored.catalogue, *scored)):
            raise HubRefusal("invalid_request", objection)
    if identifying:
        cause = "they identify patients or are ambiguous"
        notes.append(f"{identifying:,} stored cases were left out, as {cause}")
        if len(questions) < fewest_questions(alpha):
            raise HubRefusal("invalid_request", f"{notes[-1]}; give a file of cases that don't")
    # Removals are paid for while any of the cases stay that they were taken from.
    past, replaced = stored.unasked, first.unasked
    withheld_extra = 0
    if kept_extra:
        settled = replaced.withheld_extra if replaces_extra else 0
        withheld_extra = max(0, past.withheld_extra - settled) + len(old_extra) - len(clean[1])
    if adds:
        withheld = identifying + past.withheld
    else:
        since = past.withheld - past.withheld_extra - replaced.withheld + replaced.withheld_extra
        withheld = withheld_extra + (max(0, since) + len(old) - len(kept) if kept else 0)
    if withheld:
        until = "a new file with --extra" if withheld_extra else "a new file"
        notes.append(f"{withheld:,} removed cases each lower the rank by one, until {until}")
    offered = request.questions or (), request.extra_questions or (), kept, kept_extra
    repeats = sum(map(len, offered)) - len(cases) - len(extra_cases)
    if lacking := [each.candidates[0] for each in choices.lacking(cases + extra_cases)]:
        share = len(lacking) / (len(cases) + len(extra_cases))
        commonest = ", ".join(repr(each[:80]) for each, _ in Counter(lacking).most_common(3))
        notes.append(
            f"{len(lacking):,} cases ({share:.1%}) were left out, as the catalogue lacks their "
            f"answers, such as {commonest}. The {1 - alpha:.0%} does not cover such patients"
        )
    edition, bands = choices.edition, () if catalogue else _bands(questions, default, alpha)
    keeps_drawn_extras = bool(kept_extra and past.fewest_words and not past.has_typed_extras)
    kept_limit = past.fewest_words if adds or old or keeps_drawn_extras else 0
    fewest_words = _fewest_words(request, kept_limit, kept + kept_extra)
    has_drawn_extras = any(each.fewest_words for each in request.extra_questions or ())
    unasked = Unasked(
        tuple(choices.lacking(cases)),
        bool(catalogue) and (stored.unasked.is_whole or not adds),
        withheld,
        tuple(sorted(edition.successors.items())) if edition else (),
        tuple(sorted(edition.former.items())) if edition else (),
        stored.unasked.widened_ms,
        tuple(sorted(edition.split_ms.items())) if edition else stored.unasked.split_ms,
        fewest_words,
        bool(fewest_words and extras and not (keeps_drawn_extras or has_drawn_extras)),
        withheld_extra=withheld_extra,
        marks=with_draws(past.marks, [*offered[0], *offered[1]]),
    )
    if broad := edition.may_be_answerable(unasked.lacking) if edition else []:
        notes.append(
            f"{len(broad):,} of those each lower the rank by one, as the catalogue may have "
            f"narrower conditions for answers such as {broad[0][:80]!r}"
        )
    plan = CalibrationPlan(questions, extras, default, catalogue, bands, repeats, notes)
    split = edition.split_names if edition else frozenset()
    if ANY_CONDITION in split:
        notes.append(
            "Answers that were confirmed until now can join no calibration, as the catalogue may "
            "split their conditions. Naming each origin, in place of *, avoids that"
        )
    is_wider = bool(edition and edition.may_be_wider)
    return plan._replace(
        lacking=len(lacking),
        unasked=unasked,
        adds_conditions=is_wider,
        split=split,
        too_broad=len(broad),
    )


def _fewest_words(
    request: CalibrationRequest, stored: int, kept: Sequence[CalibrationQuestion]
) -> int:
    """The upper quartile of the drawn cases, since hospitals may have cut them differently.

    Nothing says which of the kept cases were drawn, so they all count, but can't raise it.
    """
    given = [*(request.questions or ()), *(request.extra_questions or ())]
    if not (lengths := [each.fewest_words for each in given if each.fewest_words]):
        return stored
    joined = lengths + [word_count(each.question) for each in kept if stored]
    return max(stored, min(sorted(each)[3 * len(each) // 4] for each in (lengths, joined)))


def _identifies(asked: CalibrationQuestion) -> bool:
    return not is_askable(asked.question, asked.candidates)


def _from_files(stored: Calibration) -> list[CalibrationQuestion]:
    return [each.asked for each in stored.cutoff + stored.set_aside] + [*stored.unasked.lacking]


def _objection_to(catalogue: Catalogue | None, *parts: Sequence[CalibrationQuestion]) -> str | None:
    found = (objection_to_giveaways(cases_of(part, catalogue), catalogue) for part in parts)
    return next(filter(None, found), None)


def _added(first: Calibration, stored: Calibration) -> list[CalibrationQuestion]:
    """What `stored` has beyond `first`, unless it has replaced most of that."""
    before, now = (cases_of(_from_files(each), each.catalogue) for each in (first, stored))
    if stored == first or 2 * sum(also_in(before, now)) <= len(before):
        return []
    found = zip(_from_files(stored), also_in(now, before), strict=True)
    return [each for each, is_old in found if not is_old]


def _added_extra(first: Calibration, stored: Calibration) -> list[CalibrationQuestion]:
    """The extra cases that `stored` has beyond those of `first`."""
    before, now = (cases_of((e.asked for e in c.extra), c.catalogue) for c in (first, stored))
    found = zip(stored.extra, also_in(now, before), strict=True)
    return [each.asked for each, is_old in found if not is_old]


def _bands(
    questions: Sequence[CalibrationQuestion], default: Sequence[str], alpha: float
) -> tuple[LengthBand, ...]:
    bands = length_bands((len(each.candidates) for each in questions), fewest_to_choose(alpha))
    if bands and len(default) > bands[-1].longest:
        raise HubRefusal(
            "invalid_request",
            f"the default list has {len(default)} candidates, and too few of these questions have "
            f"a list over {bands[-1].longest}; leave their own lists out, or use --own-lists",
        )
    return bands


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
