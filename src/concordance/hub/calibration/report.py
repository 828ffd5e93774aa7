"""What a calibration tells the operator. Nothing here steers a set."""

from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import suppress
from statistics import fmean

from concordance.epoch.cohorts import main_cases
from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import EpochRule, questions_for_table
from concordance.hub.calibration.scoring import answered_shares
from concordance.hub.muting.forecast import Forecast
from concordance.hub.muting.ramps import fewest_to_choose
from concordance.hub.muting.tuning import most_muted
from concordance.hub.waiting import in_turns
from concordance.merge.errors import OverBudget
from concordance.merge.limits import slack_of
from concordance.merge.rank import fewest_questions
from concordance.merge.scaling import UNIT
from concordance.merge.votes import support_of
from concordance.wire.api import CalibrationReport, NodeCalibration, Outlook

_SAMPLE_WITH_MISSING = 100
_DECISIONS_AT_ONCE = 8
_LEAST_SHARE_PROVED = 0.85  # with large hospitals and a budget of 50, it is about 0.95


def report_on(
    draft: EpochRecord, calibration: Calibration, rule: EpochRule, size: float | None
) -> CalibrationReport:
    """The report of a trial of this draft, but for its nodes, which `nodes_of` gives."""
    return CalibrationReport(
        outcome="trial",
        epoch=None,
        questions=len(calibration.cutoff),
        rank=draft.rank,
        budget=draft.budget,
        cap=draft.whole_from,
        exact=rule.exact,
        smallest_cutoff=rule.smallest_cutoff,
        expected_set_size=size,
        size_bound=rule.size_bound,
        nodes=[],
        cohorts=rule.cohorts,
        notes=[
            *_notes_on_whole_votes(draft, rule),
            *_notes_on_nodes_votes(draft),
            *_notes_on_planes(rule),
            *_notes_on_cohorts(draft, calibration, rule),
            *_notes_on_strata(draft, calibration, rule),
        ],
    )


def nodes_of(draft: EpochRecord, calibration: Calibration) -> list[NodeCalibration]:
    """How each member did."""
    support = support_of(levels_for_answers(calibration.cutoff)).mean(axis=1) / UNIT
    reasons = {mute.name: mute.detail for mute in draft.muted}
    rows = zip(draft.members, answered_shares(calibration.cutoff), support.tolist(), strict=True)
    return [
        NodeCalibration(member.name, round(answered, 4), round(share, 4), reasons.get(member.name))
        for member, answered, share in rows
    ]


async def mean_size(
    calibration: Calibration, rule: EpochRule, missing: Collection[int] = ()
) -> float | None:
    """Of the sets of the size bound's own cases, or None if a hub would have refused them all."""

    def each_size() -> Iterator[int]:
        for each in calibration.sample(
            _SAMPLE_WITH_MISSING if missing else len(calibration.cutoff)
        ):
            asked, replies = each.asked, each.without(missing).replies
            if (own := rule.proven_for(asked.as_read, asked.candidates)) is None:
                continue
            advice = own.advice(asked.as_read, asked.candidates)
            with suppress(OverBudget):
                yield len(own.decision(replies, calibration.choices(asked), advice).kept)

    sizes = await in_turns(each_size(), _DECISIONS_AT_ONCE)
    return round(fmean(sizes), 2) if sizes else None


def estimated_size(draft: EpochRecord, calibration: Calibration) -> float:
    """About `mean_size` of an exact rule, before its table is built."""
    return round(Forecast(draft, calibration).size(draft), 2)


def outlook_of(
    draft: EpochRecord, calibration: Calibration, expected_size: float | None
) -> list[Outlook]:
    """Sizes for these questions and for twice as many, scaled to the real rule's expected size."""
    outlook, scale, forecast = [], 0.0, Forecast(draft, calibration)
    muted = sum(mute.cause != "down" for mute in draft.muted)
    choices = fmean(calibration.choices(each.asked) for each in calibration.cutoff)
    for times in (1, 2):
        most = most_muted(draft, times * questions_for_table(draft, calibration))
        sizes = [forecast.size(draft, more, times) for more in (0, max(most - muted, 0))]
        scale = scale or (expected_size or sizes[0]) / sizes[0]
        usual, attacked = (round(min(scale * size, choices), 2) for size in sizes)
        questions = times * len(calibration.cutoff)
        outlook.append(Outlook(questions, usual, attacked if most == draft.budget else None))
    return outlook


def _notes_on_whole_votes(draft: EpochRecord, rule: EpochRule) -> Iterator[str]:
    is_by_table = draft.floor or not rule.guided
    if is_by_table and 0 < (filling := rule.table.votes_that_fill) <= slack_of(draft.budget):
        yield (
            f"with {filling} of the nodes missing, sets may hold every candidate: too many answers "
            "are known to only a few hospitals"
        )


def _notes_on_nodes_votes(draft: EpochRecord) -> Iterator[str]:
    if draft.discounted:
        yield (
            f"the votes of {', '.join(draft.discounted)} are discounted until the next "
            "calibration, since liars can swell the sets less without them. They may be lying, or "
            "have few notes or a weak scorer"
        )


def _notes_on_planes(rule: EpochRule) -> Iterator[str]:
    if (share := rule.table.share_proved) < _LEAST_SHARE_PROVED:
        yield (
            f"hubs could prove only {share:.0%} of the lowest cutoff that they found, so sets may "
            "be much larger than the exact rule's; more cases or a smaller budget would help"
        )


def _notes_on_cohorts(
    draft: EpochRecord, calibration: Calibration, rule: EpochRule
) -> Iterator[str]:
    for at, each in enumerate(rule.cohorts) if len(rule.cohorts) > 1 else ():
        lists = f", with lists of up to {each.longest_list}," if each.longest_list else ""
        note = f"questions of {each.lengths}{lists} have cutoffs from {each.cases:,} cases"
        if at and not (rule.at(at).smallest_cutoff or (rule.guided and not draft.floor)):
            note += ", which rule nothing out; add cases like those"
        yield note
    for unit in dict.fromkeys(each.unit for each in rule.cohorts):
        shortest = min(each.shortest for each in rule.cohorts if each.unit == unit)
        if shortest > 1:
            yield f"questions of under {shortest} {unit} are refused: too few cases are so short"
    if left_out := len(calibration.cutoff) - sum(rule.questions):
        yield (
            f"{left_out:,} of these questions would be refused themselves: a form, a range of "
            f"lengths or a length of list needs {fewest_to_choose(draft.alpha)} cases"
        )
    longest = max(each.longest_list for each in rule.cohorts)
    if any(len(each.asked.candidates) > longest for each in calibration.cutoff):
        yield f"nodes will weigh at most {longest} candidates, and much longer lists be refused"


def _notes_on_strata(
    draft: EpochRecord, calibration: Calibration, rule: EpochRule
) -> Iterator[str]:
    if (catalogue := calibration.catalogue) is None:
        return
    fewest = fewest_questions(draft.alpha)
    own = main_cases(draft, calibration)
    scored = own.cutoff + own.extra
    cases = Counter(catalogue.conditions[each.asked.answer].stratum for each in scored)
    for stratum, places in catalogue.strata.items():
        whole = f"so all {len(places):,} of its conditions are listed as not excluded"
        if cases[stratum] < fewest:
            yield (
                f"the stratum {stratum!r} has {cases[stratum]} cases and needs {fewest}, {whole}; "
                "add cases with --extra"
            )
        elif not rule.can_exclude(stratum):
            yield f"too few hospitals support the answers of the stratum {stratum!r}, {whole}"
    if outside := sum(
        catalogue.conditions[e.asked.answer].stratum is None for e in calibration.extra
    ):
        yield f"{outside} extra cases have an answer in no stratum, and count for nothing"
