"""Whether an epoch whose members and fingerprints are as they were can still answer."""

from collections.abc import Sequence

from concordance.epoch.record import CalibrationQuestion, EpochRecord
from concordance.hub.nodes.drift import DRIFTED, replay_key
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import UNCHECKED, UNPREPARED, NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.wire.catalogue import Catalogue

_FIRST_CHECKS_S = 30.0  # for a hub or nodes that have just started
_DEADLINE_MS = 1_500
_CASES = 3


def drifted(record: EpochRecord, links: NodeLinks) -> set[str]:
    """The members that have failed their replays, and have not been mended."""
    key = replay_key(record)
    return {e.name for e in record.members if links.absence(e.name, e.fingerprint, key) == DRIFTED}


async def still_serves(
    record: EpochRecord,
    catalogue: Catalogue | None,
    cases: Sequence[CalibrationQuestion],
    links: NodeLinks,
    fanout: Fanout,
) -> bool:
    """All but the budget have passed their replays and give scores now.

    A node that passed keeps its verdict when its scorer dies, so some cases are asked again.
    """
    key, digest = replay_key(record), catalogue.digest if catalogue else b""
    needed = len(record.serving) - record.budget

    def absences() -> list[str | None]:
        return [links.absence(each.name, each.fingerprint, key, digest) for each in record.members]

    await links.changes.until(
        lambda: absences().count(None) >= needed or not {UNCHECKED, UNPREPARED} & {*absences()},
        _FIRST_CHECKS_S,
    )
    passed = [each for each, why in zip(record.members, absences(), strict=True) if why is None]
    if len(passed) < needed:
        return False
    names, fingerprints = [e.name for e in passed], [e.fingerprint for e in passed]
    terms = len(passed) - needed, max(_DEADLINE_MS, record.deadline_ms)
    panel = Panel(
        -record.number, names, fingerprints, *terms, catalogue=catalogue, readers=record.readers
    )
    for case in cases[:_CASES]:
        outcome = await fanout.ask(panel, case.as_read, list(case.candidates))
        if sum(each is not None for each in outcome.replies) >= needed:
            return True
    return False
