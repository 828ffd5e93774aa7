"""Whether an epoch uses its guide, and what the operator is told of it."""

from collections.abc import Iterator

from msgspec.structs import replace

from concordance.epoch.guided_rule import RISK_PARTS
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import EpochRule, questions_for_table, rank_in
from concordance.hub.calibration.report import mean_size
from concordance.hub.calibration.teaching import ENDED, Taught
from concordance.hub.epochs.tables import Tables
from concordance.merge.limits import slack_of
from concordance.wire.api import GuideReport

_CLEARLY_SMALLER, _HALF = 0.8, 0.5


async def with_guide(
    tables: Tables, draft: EpochRecord, calibration: Calibration, taught: Taught
) -> tuple[EpochRecord, GuideReport | None]:
    """The draft uses its guide if sets are then clearly smaller. Both rules pay for that choice."""
    shared = replace(draft, risk_parts=RISK_PARTS * draft.risk_parts)
    rank = rank_in(shared, questions_for_table(draft, calibration))
    if isinstance(taught, str) or not (taught.rank and rank):
        return draft, None
    draft = replace(shared, rank=rank)
    found = await weigh(draft, calibration, await tables.rule(draft, calibration), taught)
    if found and _share_left(found) <= _CLEARLY_SMALLER:
        return replace(draft, guide="used"), replace(found, is_used=True)
    return draft, found


async def weigh(
    draft: EpochRecord, calibration: Calibration, ordinary: EpochRule, taught: Taught
) -> GuideReport | None:
    """The guide's mean size, beside those of the rule that doesn't use it."""
    if isinstance(taught, str):
        return None
    missing, attacked = ordinary.table.unmuted[: slack_of(draft.budget)], ordinary.size_bound
    stalled = await mean_size(calibration, ordinary, missing.tolist()) or attacked
    cases = len(taught.guide.teachers), taught.secret
    return GuideReport(taught.size, stalled, attacked, *cases, taught.rank)


def notes_on_guide(draft: EpochRecord, found: GuideReport | None, taught: Taught) -> Iterator[str]:
    """A guide that is off gets a note only if it would halve the sets, or has just ended."""
    if found is None:
        if draft.guide != "off" or str(taught).startswith(ENDED):
            yield f"There is no guide: {taught}"
        return
    sizes = (
        f"about {found.size:.1f} candidates, whoever lies or is missing. The nodes' votes give "
        f"{found.stalled_without:.1f} with {slack_of(draft.budget)} missing, and "
        f"{found.attacked_without:.1f} under the worst attack"
    )
    terms = (
        "The guide does nearly all the work: it chooses the set, and the nodes' live replies "
        "seldom add to it. It is a pooled model, taught by the nodes and kept on the hubs. Its "
        f"{1 - draft.alpha:.0%} assumes that {found.secret_cases:,} of the cases were unknown to "
        "liars when it was taught, and holds for patients like those"
    )
    if draft.guide == "used":
        yield from (f"The guide is in use, and gives {sizes}", terms)
    elif draft.guide == "unused" and not found.rank:
        yield f"The guide is not used: its {found.secret_cases:,} secret cases are too few"
    elif draft.guide == "unused":
        yield f"The guide is not used, as sets would not be clearly smaller. It gives {sizes}"
    elif _share_left(found) <= _HALF:
        yield f"`calibrate --guide` would at least halve the sets, with no new cases: to {sizes}"
        yield terms


def _share_left(found: GuideReport) -> float:
    """The attack counts twice."""
    without: float = (found.stalled_without * found.attacked_without**2) ** (1 / 3)
    return max(found.size, 1) / max(without, 1)
