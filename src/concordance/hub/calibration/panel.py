"""Whom a calibration asks: each member of the roster, at its newest snapshot."""

import logging
import time
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Mapping
from contextlib import asynccontextmanager
from dataclasses import replace

from msgspec.structs import replace as replace_fields

from concordance.epoch.record import EpochRecord, Member
from concordance.hub.calibration.scoring import require_caller, too_many_down
from concordance.hub.cases.indexed import Indexed
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.nodes.links import STALLED, UNPREPARED, NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.reading.questions import OF_REFERENCE, READER
from concordance.wire.api import Evidence
from concordance.wire.catalogue import Catalogue
from concordance.wire.messages import CALIBRATION

log = logging.getLogger(__name__)

FITTING = "it was still preparing the catalogue"

# Matches no node, so one that connects halfway through is not asked with an unknown snapshot.
_NEVER_REACHED = "never reached"
_LONGEST_PREPARE_S = 600.0  # since a liar may never be ready
_CALLER_CHECK_S = 0.5
_PINS_S = 3.0
_LAST_PREPARE_S = 15.0  # beyond as long again as the quorum took, whatever a node says


def panel_of(
    links: NodeLinks,
    names: list[str],
    budget: int,
    deadline_ms: int,
    catalogue: Catalogue | None,
    staying: Collection[Member] = (),
    evidence: Evidence = "notes",
    suspended: Collection[str] = (),
) -> Panel:
    """The members to ask, with their newest fingerprints. Refuses if too many are away.

    Those that are `staying` are asked as they were, if they still can be, and the others by their
    reader. Those that are `suspended` are asked if they are there, and not missed if they aren't.
    """
    away = [name for name in names if links.absence(name, "", None)]
    # A node that has only stalled is asked once it is back, and not lost for the whole epoch.
    lost = [name for name in away if name in suspended or links.absence(name, "", None) != STALLED]
    newest = ("" if name in lost else links.by_name[name].newest for name in names)
    fingerprints = [each or _NEVER_REACHED for each in newest]
    linked = ((name, links.by_name[name].channel) for name in names if name not in lost)
    reader = next((e.reader for e in staying if e.reader), READER).removesuffix(OF_REFERENCE)
    readers = {name: reader for name, channel in linked if not channel.runs_0_6}
    if evidence == "reference":  # a node that can't score those declines
        readers = dict.fromkeys(names, reader + OF_REFERENCE)
    for each in staying:
        if each.name in suspended and each.name in lost:
            continue
        if each.name in links.by_name and each.fingerprint in links.by_name[each.name].fingerprints:
            fingerprints[names.index(each.name)] = each.fingerprint
            if not each.reader:
                readers.pop(each.name, None)
    terms = CALIBRATION, names, fingerprints, budget, deadline_ms
    excused = frozenset(away).intersection(suspended)
    panel = Panel(*terms, catalogue=catalogue, readers=readers, suspended=excused)
    if len(lost := [name for name in lost if name not in excused]) > budget:
        raise too_many_down(away, panel, f". {links.advice_on(lost, budget)}")
    return panel


def is_barred(links: NodeLinks, member: Member) -> bool:
    """Whether that scorer holds excluded patients. Its node keeps it only while it serves."""
    snapshots = links.by_name[member.name].snapshots if member.name in links.by_name else ()
    return any(e.is_barred for e in snapshots if e.fingerprint == member.fingerprint)


def scorers_in_use(
    links: NodeLinks, records: Iterable[EpochRecord], names: Collection[str]
) -> list[Member]:
    """Those of these members' that the services use, and that may still score new cases."""
    used = {e.name: e for each in records for e in each.members if e.fingerprint}
    return [
        replace_fields(e, reader=READER)
        for e in used.values()
        if e.name in names and not is_barred(links, e)
    ]


def panel_following(
    links: NodeLinks, leader: EpochRecord, previous: EpochRecord, catalogue: Catalogue | None
) -> Panel:
    """With another service's members, budget and scorers. A node that lacks its scorer is away."""
    names = [each.name for each in leader.members]
    own = {each.name: each for each in previous.members if each.name in names and each.fingerprint}
    for each in leader.members:
        if each.fingerprint not in ("", own[each.name].fingerprint if each.name in own else ""):
            own[each.name] = replace_fields(each, reader=previous.reader or READER)
    terms = leader.budget, previous.deadline_ms, catalogue
    panel = panel_of(links, names, *terms, own.values(), previous.evidence, leader.suspended)
    pairs = zip(names, panel.fingerprints, strict=True)
    agreed = [
        e if name in own and own[name].fingerprint == e else _NEVER_REACHED for name, e in pairs
    ]
    return replace(panel, fingerprints=agreed)


def part_of(panel: Panel, names: Collection[str]) -> Panel:
    """The panel of just these members. It can go on while one of them replies."""
    seats = panel.seats_of(names)
    return replace(
        panel,
        names=[panel.names[seat] for seat in seats],
        fingerprints=[panel.fingerprints[seat] for seat in seats],
        budget=min(len(seats[1:]), panel.budget),
        suspended=frozenset(),
    )


async def hear_witnesses(links: NodeLinks, panel: Panel) -> None:
    """Waits for the lists of all but the budget, which include a witness of each removal."""

    def unheard() -> list[str]:
        return links.pins.witnesses.unheard(e for e in panel.names if e not in panel.suspended)

    if not await links.changes.until(lambda: len(unheard()) <= panel.budget, _PINS_S):
        raise too_many_down(unheard(), panel)


def may_calibrate_alone(epochs: ServiceEpochs, links: NodeLinks, record: EpochRecord) -> bool:
    """If a restore lost anything, an operator must calibrate. Only the nodes can show that."""
    unheard = links.pins.witnesses.unheard(record.serving)
    is_in_doubt = epochs.is_restored(record) and len(unheard) > record.budget
    return not (links.pins.is_behind or is_in_doubt)


def members_of(panel: Panel) -> tuple[Member, ...]:
    """The panel's nodes as a record lists them. One that was away has no fingerprint."""
    return tuple(
        Member(name, "", sends_levels=True)
        if fingerprint == _NEVER_REACHED
        else Member(name, fingerprint, sends_levels=True, reader=panel.readers.get(name, ""))
        for name, fingerprint in zip(panel.names, panel.fingerprints, strict=True)
    )


def differs_from(panel: Panel, previous: EpochRecord) -> bool:
    """A node that is away now is no change. One that was down and is back is."""
    down = previous.down
    before = {m.name: None if m.name in down else m for m in previous.members}
    return (
        (panel.budget, panel.deadline_ms) != (previous.budget, previous.deadline_ms)
        or panel.names != list(before)
        or any(each.fingerprint and each != before[each.name] for each in members_of(panel))
    )


def without_a_row(links: NodeLinks, record: EpochRecord) -> set[str]:
    """The members that were down, or are linked but lack the scorer that was calibrated."""
    linked = (each for each in record.members if each.name in links.by_name)
    lacking = {e.name for e in linked if e.fingerprint not in links.by_name[e.name].fingerprints}
    return lacking | record.down


def only_mends(links: NodeLinks, previous: EpochRecord, draft: EpochRecord) -> bool:
    """Whether the draft brings members back, and changes no scorer that still counts."""
    mended = without_a_row(links, previous) - draft.down
    changed = {each.name for each in set(draft.members) - set(previous.members)}
    return bool(mended) and changed <= mended | draft.down


def changed_unsaid(links: NodeLinks, panel: Panel, previous: EpochRecord) -> list[Member]:
    """The members with a new scorer, of which no snapshot says what notes it has."""
    before = {(each.name, each.fingerprint) for each in previous.members}
    return [
        each
        for each in members_of(panel)
        if each.fingerprint and (each.name, each.fingerprint) not in before
        if (each.fingerprint, True) not in _snapshots_of(links, each.name)
    ]


def beside_a_snapshot(links: NodeLinks, panel: Panel) -> list[Member]:
    """The members whose scorers have a snapshot, and may have other records too."""
    return [e for e in members_of(panel) if (e.fingerprint, False) in _snapshots_of(links, e.name)]


def _snapshots_of(links: NodeLinks, name: str) -> list[tuple[str, bool]]:
    snapshots = links.by_name[name].snapshots if name in links.by_name else ()
    return [(each.fingerprint, each.is_all) for each in snapshots]


def indexed_by(links: NodeLinks, panel: Panel, changed_ms: Mapping[str, int]) -> Indexed:
    """How new each member's notes are: as new as its snapshot, and as any unexplained change."""
    until_ms = {name: changed_ms.get(name, 0) for name in panel.names}
    for name, fingerprint in zip(panel.names, panel.fingerprints, strict=True):
        for each in links.by_name[name].snapshots if name in links.by_name else ():
            if each.fingerprint == fingerprint:
                until_ms[name] = max(until_ms[name], 1000 * (each.notes_until_s or each.made_s))
    return Indexed(until_ms, panel.budget)


def with_new_scorers(panel: Panel, previous: Epoch | None) -> list[str]:
    """The members whose scorers the previous epoch has not used in this way."""
    if previous is None or previous.calibration.catalogue != panel.catalogue:
        return panel.names
    return [each.name for each in members_of(panel) if each not in previous.record.members]


def given_up_on(previous: EpochRecord | None) -> set[str]:
    """The nodes that an operator has muted, or that have already been waited for in vain."""
    muted = previous.muted if previous else ()
    return {each.name for each in muted if each.cause == "operator" or each.detail == FITTING}


@asynccontextmanager
async def catalogue_prepared(
    links: NodeLinks, panel: Panel, abandoned: Callable[[], bool], given_up: Collection[str]
) -> AsyncIterator[list[str]]:
    """Have the nodes ready for the panel's catalogue, if it has one, for the length of a block.

    It gives those that were still preparing when the wait ended. That is soon for one that is
    `given_up`, or doesn't say that it is at work.
    """
    if panel.catalogue is None:
        yield []
        return
    members = members_of(panel)

    def absences() -> dict[str, str]:
        reasons = {
            each.name: links.absence(each.name, fingerprint, None, panel.catalogue_digest)
            for each, fingerprint in zip(members, panel.fingerprints, strict=True)
        }
        return {name: reason for name, reason in reasons.items() if reason}

    def none_is_preparing() -> bool:
        return UNPREPARED not in absences().values()

    def at_work() -> list[str]:
        waiting = (name for name, reason in absences().items() if reason == UNPREPARED)
        return [e for e in waiting if links.by_name[e].is_preparing and e not in given_up]

    async def until(condition: Callable[[], bool], wait_s: float) -> None:
        end_s = time.monotonic() + wait_s
        while (
            not await links.changes.until(condition, _CALLER_CHECK_S) and time.monotonic() < end_s
        ):
            require_caller(abandoned)

    links.want_catalogue(panel, panel.catalogue, {each.name: each.fingerprint for each in members})
    try:
        started_s = time.monotonic()
        await until(
            lambda: len(absences()) <= panel.may_lack or none_is_preparing(), _LONGEST_PREPARE_S
        )
        absent = {name: reason for name, reason in absences().items() if reason != STALLED}
        if len(absent) > panel.may_lack:  # a stall is left to the scoring, which waits for it
            name, reason = next(iter(absent.items()))
            raise too_many_down(list(absent), panel, f". As for {name}, {reason}")
        await until(none_is_preparing, time.monotonic() - started_s + _LAST_PREPARE_S)
        if names := at_work():
            log.info("waiting for %s to prepare the catalogue", ", ".join(names))
            await until(lambda: not at_work(), started_s + _LONGEST_PREPARE_S - time.monotonic())
        yield [name for name, reason in absences().items() if reason == UNPREPARED]
    finally:
        links.forget_catalogue(panel)
