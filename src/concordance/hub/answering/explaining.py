"""Computes an audited answer again, in its own epoch, and shows who supported what."""

import asyncio

from concordance.epoch.record import WHOLE_VOTES
from concordance.hub.answering.candidates import Choices, describe_kept, describe_not_excluded
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.merge.errors import RuleError
from concordance.merge.rule import Decision
from concordance.merge.sparse import compact, pairs
from concordance.wire.api import AuditEntry, Candidate, Dropped, Explanation
from concordance.wire.catalogue import MAX_CONDITIONS


async def explain(epochs: Epochs, entry: AuditEntry) -> Explanation:
    """Applies the entry's epoch to its recorded replies. Refuses an entry that doesn't fit."""
    record, calibration = await epochs.load(entry.epoch)
    epoch = PreparedEpoch(record, calibration, await epochs.tables.rule(record, calibration))
    if epoch.summary.digest != entry.epoch_digest:
        raise HubRefusal("conflict", f"this replica's epoch {entry.epoch} has another digest")
    candidates = epoch.panel.choices(entry.candidates)
    _check_replies(epoch.panel, entry, candidates)
    try:
        decision = epoch.rule.decision(entry.replies, candidates)
    except RuleError as error:
        raise HubRefusal("invalid_request", str(error)) from error
    not_excluded = epoch.rule.not_excluded(entry.replies, decision.kept)
    kept = [index for index, _ in decision.kept]
    matches = (kept, len(not_excluded)) == (entry.kept, entry.not_excluded)
    is_recomputed = record.rule == WHOLE_VOTES or not epoch.missing(entry.replies)
    if not is_recomputed:
        matches = set(kept) - decision.precautions <= set(entry.kept)
        decision = _as_recorded(decision, entry.kept)
        not_excluded = epoch.rule.not_excluded(entry.replies, decision.kept)
    choices, texts = Choices(entry.candidates), entry.candidates
    if (catalogue := epoch.calibration.catalogue) is not None:
        texts = catalogue.texts
        if entry.listed is not None:
            listed = set(entry.listed)
            named = {
                place: [Candidate(condition.text, condition.id)]
                for place, condition in enumerate(catalogue.conditions)
                if place in listed
            }
            choices = Choices([], named)
    supporters: dict[str, dict[str, int]] = {}
    for name, reply in zip(epoch.panel.names, entry.replies, strict=True):
        for index, support in pairs((reply or b"") if catalogue else compact(reply or b"")):
            supporters.setdefault(texts[index], {})[name] = support
    margins = await asyncio.to_thread(
        epoch.rule.margins, entry.replies, candidates, entry.listed or ()
    )
    served = dict(decision.kept)
    dropped = [
        Dropped(texts[at], *margin)
        for at, margin in margins.items()
        if margin.shortfall and at not in served
    ]
    return Explanation(
        entry,
        matches=matches,
        answers=describe_kept(epoch, choices, decision),
        supporters=supporters,
        missing=epoch.missing(entry.replies),
        muted=epoch.summary.muted,
        not_excluded=describe_not_excluded(epoch, choices, not_excluded),
        liars_tolerated=record.budget if is_recomputed else None,
        is_recomputed=is_recomputed,
        dropped=sorted(dropped, key=lambda each: (each.shortfall, each.text)),
        filtered=[
            texts[at] for at, _ in decision.kept if choices.named and at not in choices.named
        ],
    )


def _as_recorded(now: Decision, kept: list[int]) -> Decision:
    """An older rule's set. All that the plain rule lacks is shown as a precaution."""
    assured = dict(now.kept)
    firm = assured.keys() - now.precautions
    return Decision([(at, assured.get(at, 0)) for at in kept], frozenset(kept) - firm, False)


def _check_replies(panel: Panel, entry: AuditEntry, candidates: int) -> None:
    """Puts the entry's replies through the checks that live ones pass."""
    if not (
        0 < candidates <= MAX_CONDITIONS
        and len(entry.replies) == len(panel.names)
        and all(each is None or panel.is_valid(each, candidates) for each in entry.replies)
    ):
        raise HubRefusal("invalid_request", "the entry holds a reply that no hub would have taken")
    if not all(0 <= index < candidates for index in entry.kept):
        raise HubRefusal("invalid_request", "the entry keeps a candidate that its question lacks")
