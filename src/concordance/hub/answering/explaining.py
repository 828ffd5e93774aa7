"""Computes an audited answer again, in its own epoch, and shows who supported what."""

import asyncio

from concordance.epoch.record import WHOLE_VOTES
from concordance.epoch.rule import CohortRule
from concordance.hub.answering.bridging import list_of, widened
from concordance.hub.answering.candidates import Choices, describe_kept, describe_not_excluded
from concordance.hub.answering.long_lists import as_kept
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import EarlierRule, PreparedEpoch
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.merge.errors import RuleError
from concordance.merge.levels import SUPPORT, entries, from_support
from concordance.merge.rule import Decision
from concordance.wire.api import AuditEntry, BridgedInput, Candidate, Dropped, Explanation
from concordance.wire.catalogue import MAX_CONDITIONS


async def explain(epochs: Epochs, entry: AuditEntry) -> Explanation:
    """Applies the entry's epoch to its recorded replies. Refuses an entry that doesn't fit."""
    if entry.unproven and not entry.replies:
        raise HubRefusal("not_found", "it was refused as `not_proven`, so no node was asked")
    record = (epoch := await _epoch_of(epochs, entry)).record
    if epoch.summary.digest != entry.epoch_digest:
        raise HubRefusal("conflict", f"this replica's epoch {entry.epoch} has another digest")
    candidates = epoch.panel.choices(entry.candidates)
    is_recomputed = record.rule == WHOLE_VOTES
    replies = _replies_in(entry, epoch.panel, are_levels=is_recomputed)
    if bool(advice := entry.advice) != bool(epoch.rule.guided):
        raise HubRefusal("invalid_request", "an entry has advice exactly if its epoch uses a guide")
    rule = _rule_of(entry, epoch)
    try:
        decision = rule.decision(replies, candidates, advice)
    except RuleError as error:
        raise HubRefusal("invalid_request", str(error)) from error
    not_excluded = rule.not_excluded(replies, decision.kept, advice)
    if entry.bridged:
        _check_bridged(entry, epoch)
        own = decision, not_excluded
        decision, not_excluded = widened(epoch, own, replies, entry.candidates, entry.bridged)
    kept = [index for index, _ in decision.kept]
    matches = (kept, len(not_excluded)) == (entry.kept, entry.not_excluded)
    if not is_recomputed:
        assured = dict(decision.kept)
        decision = Decision([(at, assured.get(at, 0)) for at in entry.kept], frozenset(), False)
        not_excluded = rule.not_excluded(replies, decision.kept)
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
    for name, reply in zip(epoch.panel.names, replies, strict=True):
        for index, level in entries(reply or b""):
            supporters.setdefault(texts[index], {})[name] = SUPPORT[level]
    margins = await asyncio.to_thread(rule.margins, replies, candidates, entry.listed or (), advice)
    served = dict(decision.kept)
    dropped = [
        Dropped(texts[at], *margin)
        for at, margin in margins.items()
        if margin.shortfall and at not in served
    ]
    return Explanation(
        entry,
        matches=matches if is_recomputed else None,
        answers=describe_kept(epoch, choices, decision)
        + as_kept([*map(Candidate, entry.unweighed)]),
        supporters=supporters,
        missing=epoch.missing(entry.replies),
        muted=epoch.summary.muted,
        suspended=epoch.summary.suspended,
        not_excluded=describe_not_excluded(epoch, choices, not_excluded),
        liars_tolerated=record.budget if is_recomputed else None,
        is_recomputed=is_recomputed,
        guided=advice is not None,
        bridged=bool(entry.bridged),
        dropped=sorted(dropped, key=lambda each: (each.shortfall, each.text)),
        filtered=[
            texts[at] for at, _ in decision.kept if choices.named and at not in choices.named
        ],
    )


async def _epoch_of(epochs: Epochs, entry: AuditEntry) -> PreparedEpoch:
    if (served := epochs.served.get(entry.service)) and served.record.number == entry.epoch:
        return served
    stored = await epochs.load(entry.epoch, entry.service)
    earlier = [await epochs.load(each.number, entry.service) for each in stored.record.bridged]
    return await epochs.tables.recall(stored, *earlier)


def _rule_of(entry: AuditEntry, epoch: PreparedEpoch) -> CohortRule:
    """An entry of 0.6.0 names no cohort. Its epoch has one for each length of list."""
    if not epoch.record.cohorts:
        return epoch.rule.at(epoch.rule.place_for("", entry.candidates))
    if entry.cohort not in range(len(epoch.rule.cohorts)):
        raise HubRefusal("invalid_request", "the entry's epoch has no such cohort")
    return epoch.rule.at(entry.cohort)


def _check_bridged(entry: AuditEntry, epoch: PreparedEpoch) -> None:
    rules = {each.epoch.record.number: each for each in epoch.earlier}

    def fits(given: BridgedInput, earlier: EarlierRule) -> bool:
        rule, panel = earlier.epoch.rule, earlier.epoch.panel
        candidates = panel.choices(list_of(earlier, given, entry.candidates))
        return (
            0 < candidates <= MAX_CONDITIONS
            and bool(rule.guided) == bool(given.advice)
            and given.cohort in range(len(rule.cohorts))
            and all(panel.is_valid(each, candidates) for each in given.replies.values())
            and all(0 <= at < candidates for at in (given.advice.kept if given.advice else ()))
        )

    if not all(each.epoch in rules and fits(each, rules[each.epoch]) for each in entry.bridged):
        raise HubRefusal("invalid_request", "the entry's `bridged` does not fit its epoch")


def _replies_in(entry: AuditEntry, panel: Panel, *, are_levels: bool) -> list[bytes | None]:
    """Puts them through the checks that live ones pass. An entry of 0.4.0 has support."""
    candidates, replies = panel.choices(entry.candidates), entry.replies
    if not are_levels:
        replies = [each and from_support(each, bool(panel.catalogue)) for each in replies]
    if not (
        0 < candidates <= MAX_CONDITIONS
        and len(replies) == len(panel.names)
        and replies.count(None) == entry.replies.count(None)
        and all(each is None or panel.is_valid(each, candidates) for each in replies)
    ):
        raise HubRefusal("invalid_request", "the entry holds a reply that no hub would have taken")
    advised = entry.advice.kept if entry.advice else []
    if not all(0 <= index < candidates for index in entry.kept + advised):
        raise HubRefusal("invalid_request", "the entry keeps a candidate that its question lacks")
    return replies
