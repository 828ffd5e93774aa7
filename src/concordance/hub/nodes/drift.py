"""Replays calibration questions, to catch a node that has drifted behind an unchanged fingerprint.

This guards against accidents, such as a model swapped behind a hospital's service. A liar can
recognise a replay and pass it, and is then the rule's business.
"""

import asyncio
import hashlib
import logging
import random
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice
from weakref import WeakKeyDictionary

import msgspec

from concordance.epoch.record import Calibration, EpochRecord, ScoredQuestion
from concordance.files.askable import is_askable
from concordance.hub.faults import contained
from concordance.hub.ledger.removed_cases import names_of
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import SILENT, UNCHECKED, Link, NodeLinks
from concordance.hub.nodes.noise import WINDOW, NoiseWatch, hardest
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.repeats import Lean, differs
from concordance.hub.nodes.replay_file import Catch
from concordance.hub.waiting import to_next_tick_s
from concordance.merge.levels import FULL_REACH
from concordance.wire.bucket import Bucket
from concordance.wire.catalogue import Catalogue

log = logging.getLogger(__name__)

DRIFTED = "it no longer repeats its calibration scores"
UNCHECKABLE = "it can't be checked, as hubs now refuse the stored cases; calibrate with others"
UNREADABLE = "this hub failed as it judged its replays; see the log"

_PROBES = 4
_DRAWS = 64
_MOST_ROUNDS = 16  # of probes in one check, while a node's replies are near but not the same
# A node that was caught must repeat this many in a row, and twice as many after each relapse.
_FEWEST_OWED, _MOST_OWED = WINDOW, 1_024
# A plug-in may be wrong on only some calls from the start, so each link is asked that many too.
# It counts only after them, unless its process has passed as many before. A slow one then counts
# after the first of these times, and rests for so many times as long.
_FIRST_CHECK_S, _REST_RATIO = 0.25, 10
_SHORTEST_DEADLINE_MS = 1_500
_LONGEST_WAIT_S = 120.0  # that one node can hold up an epoch, beyond the first round of probes
_TICK_S = 0.1  # checks fall due with time, and heartbeats come back without notice
_AGAIN_AFTER_S = {
    None: 30.0,
    DRIFTED: 1.0,
    SILENT: 0.25,
    UNCHECKED: 0.25,
    UNCHECKABLE: 1.0,
    UNREADABLE: 1.0,
}


def replay_key(record: EpochRecord) -> bytes:
    """Names what a node must repeat. New fingerprints can give the very same calibration."""
    fingerprints = msgspec.msgpack.encode(record.members)
    return hashlib.sha256(record.calibration_digest + fingerprints).digest()


@dataclass
class _Standing:
    """What replays have shown of one member, over all its links."""

    lean: Lean = field(default_factory=Lean)
    watch: NoiseWatch | None = None  # if it is noisy, and so can't be judged by one reply
    # A node must pass the question that it failed, and not just a luckier draw.
    failed: ScoredQuestion | None = None
    # It may be wrong on only some calls, as when one backend in four has another model.
    owed: int = 0
    run_length: int = 0

    def caught(self, probe: ScoredQuestion) -> None:
        if not self.owed:
            self.run_length = min(max(2 * self.run_length, _FEWEST_OWED), _MOST_OWED)
        self.failed, self.owed = None if self.watch else probe, self.run_length
        if self.watch:
            self.watch_afresh(self.watch.noise)  # what it owes fills a new window

    def watch_afresh(self, noise: int) -> None:
        self.watch = NoiseWatch(noise)
        self.lean = self.watch.lean


@dataclass(eq=False)
class _Subject:
    """One calibration, and the state of the checks against it."""

    record: EpochRecord
    questions: list[ScoredQuestion]
    catalogue: Catalogue | None
    heeded: tuple[int, ...] = ()  # the removals that it knew of
    hard: set[str] = field(default_factory=set)  # questions, if any node is noisy
    due_s: dict[Link, float] = field(default_factory=dict)
    repeated: WeakKeyDictionary[Link, int] = field(default_factory=WeakKeyDictionary)  # probes
    standings: dict[int, _Standing] = field(
        default_factory=lambda: defaultdict(_Standing)
    )  # by seat

    @cached_property
    def key(self) -> bytes:
        return replay_key(self.record)

    @cached_property
    def seats(self) -> dict[str, int]:
        return {member.name: seat for seat, member in enumerate(self.record.members)}

    @property
    def deadline_ms(self) -> int:
        return max(_SHORTEST_DEADLINE_MS, 2 * self.record.deadline_ms)

    def is_wrong(self, seat: int, probe: ScoredQuestion, reply: bytes) -> bool:
        """Whether this replay shows a change. For a noisy node, it does so with those before."""
        recorded = probe.replies[seat] or b""
        if watch := self.standings[seat].watch:
            watch.note(reply, recorded, probe, probe.asked.question in self.hard)
            return watch.has_changed
        return differs(reply, recorded, probe.asked, self.record.members[seat].sends_levels)

    def leans(self, seat: int) -> bool:
        """Whether its right answers keep falling, by themselves or with other nodes'."""
        standing = self.standings[seat]
        if standing.watch:
            everyone = [each.watch for each in self.standings.values() if each.watch]
            if standing.watch.falls_with(everyone, self.record.budget):
                return True
        return bool(standing.lean.suspects())


class DriftCheck:
    """Keeps a verdict on each link for every calibration that is in use or about to be."""

    def __init__(
        self,
        links: NodeLinks,
        fanout: Fanout,
        caught: Mapping[str, Catch] | None = None,
        cleared: Mapping[str, bytes] | None = None,
    ) -> None:
        self.caught = dict(caught or {})  # by name
        # By name: the process that passed its first replays.
        self.cleared = dict(cleared or {})
        self._links = links
        self._fanout = fanout
        self._subjects: dict[bytes, _Subject] = {}
        self._random = random.Random()
        # For each member, so that one that keeps changing its verdict hides no other's.
        self._log_limits: dict[str, Bucket] = defaultdict(lambda: Bucket(1 / 60, burst=6))

    async def include(self, record: EpochRecord, calibration: Calibration) -> bool:
        """Check nodes against this calibration, and wait for the first verdicts, if it is new."""
        key = replay_key(record)
        if key in self._subjects:
            return False
        heeded, sample = calibration.unasked.heeded, calibration.sample(len(calibration.cutoff))
        subject = _Subject(record, sample, calibration.catalogue, heeded)
        self._subjects[key] = subject
        if noises := dict(calibration.noises):
            subject.hard = hardest(sample, record.ramp, record.steps, record.budget)
        for seat, member in enumerate(record.members):
            standing = subject.standings[seat]
            if (catch := self.caught.get(member.name)) and catch.replay_key == key:
                standing.owed = standing.run_length = catch.run_length
            if member.name in noises:
                standing.watch_afresh(noises[member.name])
        if subject.catalogue:  # a node can't be checked, or asked, before it has prepared that
            fingerprints = {member.name: member.fingerprint for member in record.members}
            self._links.want_catalogue(key, subject.catalogue, fingerprints)
        self._links.changes.notify()
        await self._links.changes.until(
            lambda: all(key in link.verdicts for _, link in self._reachable(subject)),
            subject.deadline_ms / 1000 + _TICK_S,
        )

        def can_serve_or_is_checked() -> bool:
            verdicts = [link.verdicts.get(key, UNCHECKED) for _, link in self._reachable(subject)]
            passed, needed = verdicts.count(None), len(record.members) - record.budget
            is_awaited = passed < needed <= passed + verdicts.count(UNCHECKED)
            return key not in self._subjects or not is_awaited  # a later epoch may have ended it

        # Slow plug-ins that have just started need longer, and no question could do without them.
        longest_s = _MOST_ROUNDS * record.deadline_ms / 1000
        await self._links.changes.until(can_serve_or_is_checked, longest_s)
        return True

    async def wait_for_all(self, record: EpochRecord) -> None:
        """Waits a while longer for the slowest checks, where a whole vote can fill a set."""
        key = replay_key(record)

        def need_not_wait() -> bool:
            if self._links.shown and self._links.shown.number >= record.number:
                return True  # no earlier epoch can be served, so a liar could stop this hub
            links = self._reachable(self._subjects[key]) if key in self._subjects else ()
            return all(link.verdicts.get(key, UNCHECKED) != UNCHECKED for _, link in links)

        longest_s = _MOST_ROUNDS * record.deadline_ms / 1000
        await self._links.changes.until(need_not_wait, min(longest_s, _LONGEST_WAIT_S))

    def keep_only(self, records: Iterable[EpochRecord]) -> None:
        """Stops checking nodes against any calibration but these epochs'."""
        for key in self._subjects.keys() - set(map(replay_key, records)):
            del self._subjects[key]
            self._links.forget_verdicts(key)
            self._links.forget_catalogue(key)

    async def run(self) -> None:
        """Replays questions to each node whenever it is due, until cancelled."""
        for subject in self._subjects.values():
            subject.due_s.clear()  # a failure of this duty has cancelled any that were under way
        async with asyncio.TaskGroup() as checks:
            while True:
                for subject in self._subjects.values():
                    for seat, link in self._due(subject):
                        checks.create_task(self._check(subject, seat, link))
                await self._links.changes.next(to_next_tick_s(_TICK_S))

    def _reachable(self, subject: _Subject, only: Sequence[str] = ()) -> list[tuple[int, Link]]:
        catalogue = subject.catalogue.digest if subject.catalogue else b""
        members = subject.record.members
        return [
            (seat, self._links.by_name[name])
            for name in only or subject.seats
            if (seat := subject.seats.get(name)) is not None
            and self._links.absence(name, members[seat].fingerprint, None, catalogue) is None
        ]

    def _due(self, subject: _Subject) -> list[tuple[int, Link]]:
        now_s, linked = time.monotonic(), self._links.by_name
        if not (names := [n for n, link in linked.items() if subject.due_s.get(link, 0) <= now_s]):
            return []
        for link in subject.due_s.keys() - linked.values():
            del subject.due_s[link]
        witnesses = self._links.pins.witnesses
        if len(witnesses.unheard(subject.seats)) > subject.record.budget:
            return []  # this hub may have been restored, and only those may know of a removal
        due = [
            (seat, link)
            for seat, link in self._reachable(subject, names)
            if witnesses.is_heard(link.channel.peer.name)
        ]
        subject.due_s.update((link, float("inf")) for _, link in due)
        return due

    async def _check(self, subject: _Subject, seat: int, link: Link) -> None:
        key, started_s = subject.key, time.monotonic()
        verdict: str | None = UNREADABLE
        with contained("judging a node's replays"):
            verdict = await self._judge(subject, seat, link, link.verdicts.get(key, SILENT) is None)
        took_s = time.monotonic() - started_s
        name = link.channel.peer.name
        if verdict is None and name in self.caught and self.caught[name].replay_key == key:
            del self.caught[name]  # it has repeated all that it owed
        if verdict == DRIFTED:
            self.cleared.pop(name, None)
        was_silent = verdict == SILENT
        if verdict in (SILENT, UNCHECKABLE, UNCHECKED):  # says nothing new about drift
            verdict = link.verdicts.get(key, verdict)
        if verdict != link.verdicts.get(key) and self._log_limits[name].take(time.monotonic()):
            log.warning("%s: %s", name, verdict or "it passes the replay check")
        if key in self._subjects:
            self._links.record_verdict(link, key, verdict)
        wait_s = _AGAIN_AFTER_S[verdict] * self._random.uniform(0.5, 1)
        is_untried = subject.repeated.get(link) and self._is_untried(subject, link)
        watch = subject.standings[seat].watch
        if verdict is None and (was_silent or is_untried or (watch and watch.wanted)):
            wait_s = min(wait_s, _REST_RATIO * max(took_s, _TICK_S))
        subject.due_s[link] = time.monotonic() + wait_s

    def _is_untried(self, subject: _Subject, link: Link) -> bool:
        return link.runs_plugin and subject.repeated.get(link, 0) < _FEWEST_OWED

    async def _judge(
        self, subject: _Subject, seat: int, link: Link, has_passed: bool
    ) -> str | None:
        """Asks on while there is doubt. Until a link has passed, any difference is cause for it."""
        standing, until_s = subject.standings[seat], time.monotonic() + _FIRST_CHECK_S
        name, must_go_on = link.channel.peer.name, False
        for _ in range(_MOST_ROUNDS):
            probes = self._probes(subject, seat)
            if not probes and any(each.replies[seat] is not None for each in subject.questions):
                return UNCHECKABLE
            replies = await self._replay(subject, seat, probes)
            repeated = subject.repeated.get(link, 0) + len(replies) - replies.count(None)
            subject.repeated[link] = repeated
            has_more = bool(probes) and self._is_untried(subject, link)
            must_go_on = has_more and self.cleared.get(name) != link.process
            is_in_doubt = must_go_on or (has_more and not has_passed and time.monotonic() < until_s)
            for probe, reply in zip(probes, replies, strict=True):
                if reply is None:
                    continue
                recorded = probe.replies[seat] or b""
                if subject.is_wrong(seat, probe, reply):
                    standing.caught(probe)
                    catch = Catch(subject.key, standing.run_length)
                    self.caught[name] = catch
                    return DRIFTED
                standing.owed = max(standing.owed - 1, 0)
                if standing.watch:
                    is_in_doubt |= standing.watch.wanted > 0 and has_passed
                else:
                    is_in_doubt |= standing.lean.note(reply, recorded, probe)
                    is_in_doubt |= reply != recorded and not has_passed
            telling = replies[:1] if standing.failed else replies
            if probes and all(reply is None for reply in telling):
                return SILENT
            standing.failed = None
            if subject.leans(seat):
                return DRIFTED
            if repeated >= _FEWEST_OWED and not standing.owed:
                self.cleared[name] = link.process
            if not (is_in_doubt or standing.owed):
                break
        return DRIFTED if standing.owed else UNCHECKED if must_go_on else None

    async def _replay(
        self, subject: _Subject, seat: int, probes: list[ScoredQuestion]
    ) -> list[bytes | None]:
        member = subject.record.members[seat]
        panel = Panel(
            -subject.record.number,
            [member.name],
            [member.fingerprint],
            0,
            subject.deadline_ms,
            catalogue=subject.catalogue,
            reaches=[FULL_REACH * member.sends_levels],
        )
        outcomes = await asyncio.gather(
            *(self._fanout.ask(panel, p.asked.question, list(p.asked.candidates)) for p in probes)
        )
        return [outcome.replies[0] for outcome in outcomes]

    def _probes(self, subject: _Subject, seat: int) -> list[ScoredQuestion]:
        """A few questions that the node answered, preferring those that it found evidence for.

        Cases that hubs refuse, and removed ones that a restore brought back, are not sent again.
        """
        drawn = self._random.sample(subject.questions, min(_DRAWS, len(subject.questions)))
        answered = [each for each in drawn if each.replies[seat] is not None]
        if len(answered) < _PROBES:  # it was down for most of the calibration
            answered = [each for each in subject.questions if each.replies[seat] is not None]
            answered = self._random.sample(answered, min(_DRAWS, len(answered)))
        names = (name for each in answered for name in names_of(each.asked))
        gone = self._links.pins.removed_cases.among(names, subject.record.number, subject.heeded)
        answered = [each for each in answered if gone.isdisjoint(names_of(each.asked))]
        answered.sort(key=lambda each: not any(each.replies[seat] or b""))
        clean = (e for e in answered if is_askable(e.asked.question, e.asked.candidates))
        standing = subject.standings[seat]
        again = [standing.failed] if standing.failed else []
        again += standing.lean.suspects()[: _PROBES // 2]
        return [*again, *islice(clean, _PROBES - len(again))]
