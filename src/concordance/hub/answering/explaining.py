"""Computes an audited answer again, in its own epoch, and shows who supported what."""

from array import array

from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from concordance.merge.errors import RuleError
from concordance.merge.scaling import fits
from concordance.wire.api import AuditEntry, Explanation


async def explain(epochs: Epochs, entry: AuditEntry) -> Explanation:
    record, calibration = await epochs.load(entry.epoch)
    epoch = PreparedEpoch(record, calibration, await epochs.rule(record, calibration))
    if epoch.summary.digest != entry.epoch_digest:
        raise HubRefusal("conflict", f"this replica's epoch {entry.epoch} has another digest")
    count = len(entry.candidates)
    if not count or not all(reply is None or fits(reply, count) for reply in entry.replies):
        raise HubRefusal("invalid_request", "the entry holds a reply that no hub would have taken")
    try:
        kept = epoch.rule.decide(entry.replies, count)
    except RuleError as error:
        raise HubRefusal("invalid_request", str(error)) from error
    supporters: dict[str, dict[str, int]] = {}
    for name, reply in zip(epoch.panel.names, entry.replies, strict=True):
        for text, support in zip(entry.candidates, array("H", reply or b""), strict=False):
            if support:
                supporters.setdefault(text, {})[name] = support
    return Explanation(
        entry,
        matches=[index for index, _ in kept] == entry.kept,
        answers=epoch.describe(kept, entry.candidates),
        supporters=supporters,
        missing=epoch.missing(entry.replies),
        muted=epoch.summary.muted,
    )
