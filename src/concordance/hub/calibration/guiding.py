"""Whether an epoch uses its guide, and what the operator is told of it."""

import asyncio
import math
from collections.abc import Iterator

from msgspec.structs import replace

from concordance.epoch.cohorts import main_cases
from concordance.epoch.guided_rule import RISK_PARTS
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import EpochRule, questions_for_table, rank_in
from concordance.hub.calibration.report import mean_size
from concordance.hub.guide.planning import Guides, Prospect
from concordance.merge.limits import slack_of
from concordance.wire.api import GuideReport
from concordance.wire.promises import as_promised

_FLOOR_MISSES = 4  # times as often as a set
_CLEARLY_SMALLER, _HALF = 0.8, 0.5


def floor_for(alpha: float) -> float:
    """The coverage that no guide can take away."""
    return round(1 - min(_FLOOR_MISSES * alpha, (1 + alpha) / 2), 12)


def paying_for_choice(draft: EpochRecord, calibration: Calibration) -> EpochRecord:
    """Between the guide's sets and the ordinary ones. Its rank is 0 if the cases can't."""
    shared = replace(draft, risk_parts=RISK_PARTS * draft.risk_parts)
    return replace(shared, rank=rank_in(shared, questions_for_table(draft, calibration)))


async def weigh(
    draft: EpochRecord, calibration: Calibration, ordinary: EpochRule, proven: Prospect
) -> GuideReport:
    """The guide's mean size, beside those of the rule that doesn't use it."""
    cases = len(proven.guide.teachers), proven.secret
    return GuideReport(
        proven.size, *await sizes_of(draft, calibration, ordinary), *cases, proven.rank
    )


async def sizes_of(
    draft: EpochRecord, calibration: Calibration, rule: EpochRule
) -> tuple[float, float]:
    """The mean size with an ordinary day's missing nodes, and under the worst attack.

    They are the main cohort's. One that rules nothing out either way would hide any gain.
    """
    missing = rule.table.unmuted[: slack_of(draft.budget)].tolist()
    main = await asyncio.to_thread(main_cases, draft, calibration)
    return await mean_size(main, rule, missing) or rule.own_bound, rule.own_bound


def is_worth_using(found: GuideReport, stalled: float, attacked: float) -> bool:
    """Whether such sets are clearly smaller than without it."""
    return _share_left(found, stalled, attacked) <= _CLEARLY_SMALLER


def note_on_floor(draft: EpochRecord, found: GuideReport | None, conditions: int) -> str | None:
    """If it keeps the guide from being used, or lets liars add half of the catalogue."""
    if not (found and found.stalled and found.attacked) or draft.waives_floor:
        return None
    if is_worth_using(found, found.stalled, found.attacked) and 2 * found.attacked <= conditions:
        return None
    return (
        f"The guide's floor alone fills the sets: the guide advises about {found.size:.1f} "
        f"candidates, and the nodes' votes at {as_promised(floor_for(draft.alpha))} take that to "
        f"{found.attacked:.1f} under attack. `calibrate --no-floor` waives the floor, and liars "
        "can then choose which conditions are missed"
    )


def notes_on_guide(draft: EpochRecord, found: GuideReport | None, guides: Guides) -> Iterator[str]:
    """A guide that is off gets a note only if it may halve the sets."""
    if found and guides.proven:
        yield from _notes_on_proven(draft, found)
        yield from filter(None, [note_on_floor(draft, found, len(guides.proven.guide.candidates))])
    if draft.guide == "off":
        return
    if guides.successor:
        yield (
            "A new guide is frozen, and waits for secret cases. Hubs will use it by themselves "
            "once the confirmed questions that are asked from now on prove it, and it gives "
            "smaller sets"
        )
    if newest := guides.successor or (guides.proven and guides.proven.guide):
        dropped, members = ", ".join(newest.dropped), {each.name for each in draft.members}
        note = f"It has the counts of {len(members & {*newest.givers})} of {len(members)} hospitals"
        yield note + (f". Those of {dropped} were malformed, or made it worse" if dropped else "")
        if newest.recalled:
            yield (
                "The counts say little, so it has also counted the words of "
                f"{len(newest.recalled):,} cases. Removing any of those ends it"
            )
        if left := ", ".join(each for each in newest.givers if each not in members):
            yield f"It still has those of {left}, until a guide from `--new-guide` replaces it"
    else:
        yield f"There is no guide: {guides.why_none}"


def _notes_on_proven(draft: EpochRecord, found: GuideReport) -> Iterator[str]:
    sizes = (
        f"about {found.size:.1f} candidates. Without it, the nodes' votes give "
        f"{found.stalled_without:.1f} with {slack_of(draft.budget)} missing, and "
        f"{found.attacked_without:.1f} under the worst attack"
    )
    if draft.guide == "used":
        yield f"The guide is in use, and advises {sizes}"
        yield (
            f"Its {as_promised(1 - draft.alpha)} assumes that {found.secret_cases:,} of the cases "
            "were unknown to liars when it was taught. "
        ) + (
            f"Every set also holds the nodes' own at {as_promised(draft.floor)}, which assumes "
            "no secret"
            if draft.floor
            else "The floor is waived, so liars can choose which conditions are missed"
        )
    elif draft.guide == "unused":
        yield f"The guide is not used, as sets would not be clearly smaller. It advises {sizes}"
    elif _share_left(found, found.size, found.size) <= _HALF:
        yield f"`calibrate --guide` may halve the sets, with no new cases: it advises {sizes}"


def _share_left(found: GuideReport, stalled: float, attacked: float) -> float:
    """The attack counts twice."""
    without = found.stalled_without * found.attacked_without**2
    return math.cbrt(max(stalled * attacked**2, 1) / max(without, 1))
