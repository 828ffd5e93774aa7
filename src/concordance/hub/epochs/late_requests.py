"""Keeps a calibration, a revert or a pruning that was held up from undoing a later one.

A hub can't tell that a caller has given up, since the end of a connection can be held up too. So a
request names the epoch that its sender had *seen*, as an order names a revision. One that names
none has seen the epoch that was newest when it came.
"""

from concordance.epoch.record import EpochRecord
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import UNCHANGED
from concordance.wire.catalogue import fold


def calibrated(record: EpochRecord) -> tuple[object, ...]:
    """What a calibration sets, and a muting carries over."""
    settings = record.budget, record.alpha, record.deadline_ms, record.ramp, record.guide
    charge = record.confirmed and (record.confirmed.arrive_regardless, record.confirmed.unconfirmed)
    return record.calibration_digest, record.members, *settings, record.waives_floor, charge


async def refuse_if_calibrated_since(epochs: ServiceEpochs, seen: int, newest: EpochRecord) -> None:
    """For a request that counts calibrations back from the newest."""
    async for record in epochs.history(newest):
        if calibrated(record) != calibrated(newest):
            break
        if record.number <= seen:
            return
    raise _overtaken("calibration")


async def refuse_if_removed_since(
    epochs: ServiceEpochs, seen: int | None, newest: Epoch | None
) -> None:
    """Or a request that was meant for the service as it stood would make it anew."""
    if seen and newest is None and await epochs.whole.has(seen, epochs.service):
        raise _overtaken("services")


async def epoch_seen(epochs: ServiceEpochs, seen: int | None, newest: Epoch | None) -> Epoch | None:
    """The last epoch that a request's sender can have known of.

    It refuses if an operator's calibration or revert was saved while the request was on its way.
    """
    if seen is None or newest is None or newest.record.number <= seen:
        return newest
    later = newest.record
    async for record in epochs.history(newest.record):
        is_stored = later.number <= (epochs.whole.newest_stored or 0)
        if is_stored and await _is_by_operator(epochs, later, record):
            raise _overtaken("calibration")
        later = record
        if record.number <= seen:
            try:
                return await epochs.load(record.number)
            except HubRefusal as pruned:
                raise _overtaken("calibration") from pruned
    return None


async def _is_by_operator(epochs: ServiceEpochs, record: EpochRecord, parent: EpochRecord) -> bool:
    """An unattended calibration adds to its parent's tries. A revert copies earlier ones."""
    if calibrated(record) == calibrated(parent):
        return False
    if record.rescored <= parent.rescored or record.tries_before != parent.tries_before:
        return True
    async for earlier in epochs.history(parent):
        if (calibrated(earlier), earlier.rescored) == (calibrated(record), record.rescored):
            return True
    return False


def refuse_to_undo(
    seen: Epoch | None, first: Epoch | None, newest: Epoch | None, draft: Epoch
) -> None:
    """Refuses a draft that does not keep every change from `seen` to `newest`.

    `first` was the newest when its request came. Its plan has dealt with later cases.
    """
    if newest is None or (seen and calibrated(seen.record) == calibrated(newest.record)):
        return
    before, after = _choices(seen) if seen else {}, _choices(draft)
    for what, chosen in _choices(newest).items():
        if before.get(what) != chosen != after[what]:
            raise _overtaken(what)
    # An edition rewords answers, which is no correction.
    editions = (each.calibration.catalogue for each in (seen, first, draft) if each)
    with_answers = all(each == newest.calibration.catalogue for each in editions)
    epochs = seen, first, newest, draft
    old, met, now, new = (_cases(each, with_answers) if each else set() for each in epochs)
    has_removal = seen and seen.calibration.history.heeded != newest.calibration.history.heeded
    if (met & now) - old - new or (old - (now if has_removal else met | now)) & new:
        raise _overtaken("cases")


def differs_only_in_scores(one: Epoch, other: Epoch) -> bool:
    """Whether an operator chose the same for both, apart from the members and the budget."""
    chosen = ((_choices(e) | {"budget": 0}, _cases(e, with_answers=True)) for e in (one, other))
    return next(chosen) == next(chosen)


def liars_could_cause(before: Epoch, after: Epoch) -> bool:
    """Whether it differs only in mutings, and in up to a budget of members' scorers or suspension.

    Liars can have hubs make such epochs again and again. A request that is saved over one leaves
    things as if it had come first, and the hubs then take those members back again.
    """
    old, new = before.record, after.record
    changed = {each.name for each in set(old.members) ^ set(new.members)}
    if len(changed | set(old.suspended) ^ set(new.suspended)) > old.budget:
        return False
    return _fixed(before) == _fixed(after) and differs_only_in_scores(before, after)


def _fixed(epoch: Epoch) -> tuple[object, ...]:
    record, calibration = epoch
    frozen_ms = [each and each.frozen_ms for each in (calibration.guide, calibration.successor)]
    names = [each.name for each in record.members]
    return names, record.budget, record.alpha, frozen_ms, calibration.history.heeded


def _choices(epoch: Epoch) -> dict[str, object]:
    record, calibration = epoch
    period = record.confirmed
    return {
        "budget": record.budget,
        "deadline": record.deadline_ms,
        "evidence": record.evidence,
        "cap": record.cap if record.cap_is_fixed else None,
        "use of a guide": record.guide != "off" or None,
        "waiver of the floor": record.waives_floor or None,
        "catalogue": calibration.catalogue,
        "vocabulary": calibration.vocabulary or None,
        "default list": calibration.default_candidates or None,
        "period of confirmed cases": (
            (period.since_ms, period.until_ms) if period and period.until_ms else None
        ),
        "statement that diagnoses arrive regardless": (period and period.arrive_regardless) or None,
    }


def _cases(epoch: Epoch, with_answers: bool) -> set[tuple[str, str]]:
    record, calibration = epoch
    from_files = calibration.cutoff[record.confirmed.cases if record.confirmed else 0 :]
    return {
        (fold(each.asked.question), calibration.answer_text(each.asked) if with_answers else "")
        for each in (*from_files, *calibration.extra)
    }


def _overtaken(what: str) -> HubRefusal:
    detail = f"a later epoch has changed the {what} since this request was sent, and that stands"
    return HubRefusal("conflict", f"{detail}; {UNCHANGED}")
