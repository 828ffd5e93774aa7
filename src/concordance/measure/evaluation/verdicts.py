"""An evaluation's findings in words, for the terminal and the report alike."""

from concordance.measure.evaluation.totals import Evaluation, GroupFigures
from concordance.wire.promises import as_promised

_WORDS = {"holds": "holds", "wide": "wide sets", "fails": "fails", "unclear": "can't tell"}


def shown(figures: Evaluation | GroupFigures) -> str:
    """The verdict as people are told it. Coverage is no success if most sets rule little out."""
    is_wide = 2 * figures.wide_sets > figures.answered
    return "wide" if is_wide and figures.verdict == "holds" else figures.verdict


def words(group: GroupFigures) -> str:
    """The verdict, for a table's cell."""
    return _WORDS[shown(group)]


def overall(found: Evaluation) -> str:
    """A sentence that says whether coverage holds, fails or can't be told."""
    target = f"the promised {as_promised(found.target)}"
    if shown(found) == "wide":
        return (
            f"The sets rule little out: {found.wide_sets:,} of {found.answered:,} hold over half "
            f"of the candidates. That coverage reaches {target} therefore shows little."
        )
    if found.verdict == "holds":
        return f"Coverage holds: it is clearly at or above {target}."
    if found.verdict == "fails":
        return (
            f"Coverage fails: it is clearly under {target}. Either these questions differ from "
            "those of the calibration, or more nodes lie than the budget allows."
        )
    new = max(found.answered - (found.seen_in_calibration or 0) - found.bridged, 0)
    return f"It can't be told from {new:,} new questions whether coverage reaches {target}."


def on_leads(found: Evaluation) -> list[str]:
    """A sentence, if any question got leads."""
    if not (leads := found.leads):
        return []
    return [
        f"{leads.questions:,} questions got only leads, {leads.mean_size:.1f} on average, which "
        f"held the answer on {leads.held:.1%}. They claim nothing, and count in no other figure."
    ]


def warnings(found: Evaluation) -> list[str]:
    """All that should change how the figures are read."""
    under = f"is clearly under {as_promised(found.target)}"
    lines = [
        f"The group {each.name} {under}: {each.coverage:.1%} of {each.answered:,}. "
        "The guarantee is over all questions, not within each group."
        for each in found.groups
        if each.clearly_under
    ]
    lines += [
        f"The stratum {each.name} {under}, even with the conditions that are not excluded: "
        f"{each.coverage:.1%} of {each.answered:,}."
        for each in found.strata
        if each.clearly_under
    ]
    if found.lacking:
        lines.append(
            f"The catalogue lacks the answers of {found.lacking:,} more cases, which were left "
            f"out. The {as_promised(found.target)} does not cover such patients."
        )
    if found.seen_in_calibration:
        lines.append(
            f"The calibration used {found.seen_in_calibration:,} of these questions, so the "
            "figures flatter it. Evaluate on questions that it has not seen."
        )
    elif found.seen_in_calibration is None:
        lines.append(
            "Whether the calibration used these questions was not checked. That takes the "
            "admin token."
        )
    if found.bridged:
        lines.append(
            f"The epoch had just changed, so {found.bridged:,} sets also held the last one's, and "
            "the figures flatter it. Evaluate again once `status` shows no bridge."
        )
    if refused := sum(found.refusals.values()):
        lines.append(
            f"{refused:,} questions were refused, and count toward neither coverage nor size. "
            f"The first: {found.first_refusal}"
        )
    return lines + on_leads(found)
