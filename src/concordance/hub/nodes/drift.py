"""Replays calibration questions, to catch a node that has drifted behind an unchanged fingerprint.

This guards against accidents, such as a model swapped behind a hospital's service. A liar can
recognise a replay and pass it, and is then the rule's business.

A plug-in's fingerprint may miss a change, and most changes come with a restart. So its new process
repeats every stored reply before it counts. Each hub asks in its own order and passes the replies
on, so the node scores each case about once, and every hub judges them all. After that, replays are
a sample.
"""

import asyncio
import hashlib
import logging
import math
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache, partial
from itertools import islice
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from concordance.epoch.record import Calibration, EpochRecord, ScoredQuestion
from concordance.epoch.shapes import reading_of
from concordance.hub.faults import contained
from concordance.hub.ledger.removed_cases import names_of
from concordance.hub.nodes.catches import Caught, Rows, bears_on, merged, name_of_case, names_a_row
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import SILENT, UNCHECKED, Link, NodeLinks
from concordance.hub.nodes.noise import WINDOW
from concordance.hub.nodes.outcome import Outcome, Panel
from concordance.hub.nodes.passes import NOBODY, Passed, newest, rows_of
from concordance.hub.nodes.replays import PROBES, Replayed, Sweep, is_recorded
from concordance.hub.waiting import to_next_tick_s
from concordance.reading.identifiers import identifiers_in
from concordance.reading.questions import Read
from concordance.wire.api import DEFAULT_SERVICE
from concordance.wire.bucket import Bucket
from concordance.wire.messages import AboutReplays, Catch, Catches, Pass, Passes, Swept

log = logging.getLogger(__name__)

DRIFTED = "it no longer repeats its calibration scores"
UNCHECKABLE = "it can't be checked, as hubs now refuse the stored cases; calibrate with others"
UNREADABLE = "this hub failed as it judged its replays; see the log"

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


def _now_ms() -> int:
    return time.time_ns() // 1_000_000


def replay_key(record: EpochRecord) -> bytes:
    """Names what a node must repeat. New fingerprints can give the very same calibration."""
    fingerprints = msgspec.msgpack.encode(record.members)
    return hashlib.sha256(record.calibration_digest + fingerprints).digest()


class _Subject(Replayed):
    """One calibration, and the state of the checks against it."""

    def __init__(self, record: EpochRecord, calibration: Calibration) -> None:
        super().__init__(record, calibration)
        self.key, self.catalogue = replay_key(record), calibration.catalogue
        self.heeded = calibration.history.heeded  # the removals that it knew of
        self.seats = {member.name: seat for seat, member in enumerate(record.members)}
        self.deadline_ms = max(_SHORTEST_DEADLINE_MS, 2 * record.deadline_ms)
        self.due_s: dict[Link, float] = {}
        self.has_identifiers = cache(lambda case: identifiers_in(case.question, case.candidates))
        self.repeated = WeakKeyDictionary[Link, int]()  # probes
        self.readings: dict[str, Read] = {}  # by text, once for all the members

    def reading_of(self, case: ScoredQuestion) -> Read:
        """With only what nodes are sent."""
        if (text := case.asked.as_read) not in self.readings:
            self.readings[text] = Read((), (), reading_of(text, self.record.reader).packing)
        return self.readings[text]

    async def read_ahead(self, cases: Iterable[ScoredQuestion]) -> None:
        """Reading is most of a replay's cost. No member can cause it twice, so none need pay."""
        for case in cases:
            if case.asked.as_read not in self.readings:
                self.reading_of(case)
                await asyncio.sleep(0)

    def clearance(self, name: str) -> str:
        """One service's replays show nothing of what a process does in another."""
        service = self.record.service
        return name if service == DEFAULT_SERVICE else f"{name}/{service}"


class DriftCheck:
    """Keeps a verdict on each link for every calibration that is in use or about to be."""

    def __init__(
        self,
        links: NodeLinks,
        fanout: Fanout,
        caught: Caught | None = None,
        cleared: Mapping[str, bytes] | None = None,
        passed: Passed | None = None,
    ) -> None:
        self.caught = dict(caught or {})  # by name
        self.passed = dict(passed or {})  # likewise
        self.tell: Callable[[AboutReplays], None] = lambda news: None  # the other hubs
        self.silent: set[str] = set()  # the nodes that gave no scores at their last check
        # By clearance: the process that passed its first replays.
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
        if subject := self._subjects.get(key):
            subject.record = max(subject.record, record, key=lambda each: each.number)
            return False
        subject = _Subject(record, calibration)
        self._subjects[key] = subject
        for name in self.caught.keys() & subject.seats.keys():
            self._heed(subject, subject.seats[name])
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
            passed, needed = verdicts.count(None), len(record.serving) - record.budget
            is_awaited = passed < needed <= passed + verdicts.count(UNCHECKED)
            return key not in self._subjects or not is_awaited  # a later epoch may have ended it

        # Slow plug-ins that have just started need longer, and no question could do without them.
        longest_s = _MOST_ROUNDS * record.deadline_ms / 1000
        if any(each.pending or each.sweep.left for each in subject.standings):
            longest_s = max(longest_s, _LONGEST_WAIT_S)
        await self._links.changes.until(can_serve_or_is_checked, longest_s)
        return True

    async def wait_for_all(self, record: EpochRecord) -> None:
        """Waits a while longer for the slowest checks, where a whole vote can fill a set."""
        key = replay_key(record)

        def need_not_wait() -> bool:
            if self._is_shown(record):
                return True  # a liar could stop this hub
            links = self._reachable(self._subjects[key]) if key in self._subjects else ()
            return all(link.verdicts.get(key, UNCHECKED) != UNCHECKED for _, link in links)

        longest_s = _MOST_ROUNDS * record.deadline_ms / 1000
        await self._links.changes.until(need_not_wait, min(longest_s, _LONGEST_WAIT_S))

    def _is_shown(self, record: EpochRecord) -> bool:
        """Whether no earlier epoch can be served."""
        return self._links.shown is not None and self._links.shown.number >= record.number

    def keep_only(self, records: Iterable[EpochRecord]) -> None:
        """Stops checking nodes against any calibration but these epochs'."""
        for key in self._subjects.keys() - set(map(replay_key, records)):
            del self._subjects[key]
            self._links.forget_verdicts(key)
            self._links.forget_catalogue(key)

    def findings(self) -> Iterator[AboutReplays]:
        """All that a hub must be told when its link opens."""
        yield from (Catches({name: each}) for name, each in self.caught.items())
        yield from (Passes(name, each) for name, each in self.passed.items())

    def hear(self, news: AboutReplays) -> None:
        """Takes what another hub's replays have shown."""
        if isinstance(news, Catches):
            self.learn(news.caught)
        elif isinstance(news, Passes):
            self._learn_passes(news.name, news.passes)
        else:
            for subject, seat in self._sweeping(news.name):
                sweep = subject.standings[seat].sweep
                if (subject.row(seat), sweep.process) == (news.row, news.process):
                    sweep.heard |= {id(subject.cases[at]): e for at, e in news.replies.items()}

    def learn(self, caught: Caught) -> None:
        """Takes catches, this hub's or another's, and passes on any that are news."""
        for name, catches in caught.items():
            known = self.caught.get(name, ())
            if (joined := merged(known + catches)) != known:
                self.caught[name] = joined
                self.tell(Catches({name: joined}))
                for subject in self._subjects.values():
                    if name in subject.seats:
                        self._heed(subject, subject.seats[name])

    def rescored(self, before: Caught, record: EpochRecord, calibration: Calibration) -> None:
        """Settles catches from before the scoring, of members that it has just scored."""
        rows = Rows(record, calibration)
        for seat, member in enumerate(record.members):
            if catches := [e for e in before.get(member.name, ()) if e.row not in e.settled]:
                settled = {rows.name(seat): _now_ms()}
                self.learn({member.name: tuple(replace(e, settled=settled) for e in catches)})

    def processes(self, names: Iterable[str]) -> dict[str, bytes]:
        """Those of these members that are linked."""
        return {name: link.process for name in names if (link := self._links.by_name.get(name))}

    def scored_by(
        self, before: Mapping[str, bytes], record: EpochRecord, calibration: Calibration
    ) -> None:
        """A process that ran from before the scoring until now need not give its row again."""
        cases, now = calibration.cutoff + calibration.extra, self.processes(before)
        rows = Rows(record, calibration)
        for seat, member in enumerate(record.members):
            if member.name in before and any(is_recorded(each, seat) for each in cases):
                has_stayed = now.get(member.name) == (process := before[member.name])
                self._pass(member.name, rows.name(seat), process if has_stayed else NOBODY)

    def brings_back(self, record: EpochRecord, calibration: Calibration) -> None:
        """Before a `revert`. A process that was cleared since then never gave these rows."""
        rows = Rows(record, calibration)
        for seat, member in enumerate(record.members):
            row = rows.name(seat)
            if all(each.row != row for each in self.passed.get(member.name, ())):
                self._pass(member.name, row, NOBODY)

    def sound_case(self, record: EpochRecord) -> ScoredQuestion | None:
        """A stored case that may be sent, and that as many members as possible have scored."""
        if not (subject := self._subjects.get(replay_key(record))) or self._links.pins.shown:
            return None
        drawn = self._random.sample(subject.questions, min(_DRAWS, len(subject.questions)))
        drawn.sort(key=lambda each: -sum(is_recorded(each, at) for at in subject.seats.values()))
        return next(self._sendable(subject, drawn), None)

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

    def _sweeping(self, name: str) -> list[tuple[_Subject, int]]:
        seated = [
            (each, each.seats[name]) for each in self._subjects.values() if name in each.seats
        ]
        return [(subject, seat) for subject, seat in seated if subject.standings[seat].sweep.left]

    def _pass(self, name: str, row: bytes, process: bytes) -> None:
        known = self.passed.get(name, ())
        if all((each.row, each.process) != (row, process) for each in known):
            self._learn_passes(name, (Pass(known[-1].number + 1 if known else 0, row, process),))

    def _learn_passes(self, name: str, passes: tuple[Pass, ...]) -> None:
        known = self.passed.get(name, ())
        if (joined := newest(known + passes)) == known:
            return
        self.passed[name] = joined
        self.tell(Passes(name, joined))
        for subject, seat in self._sweeping(name):
            sweep = subject.standings[seat].sweep
            is_suspect = self._against(subject, seat, with_row=False)
            if subject.row(seat) in rows_of(sweep.process, joined) and not is_suspect:
                sweep.end()

    def _owes_every_case(self, subject: _Subject, seat: int, link: Link) -> bool:
        """A new row has no passes if an earlier release scored it, or it was made from another."""
        name, row = link.channel.peer.name, subject.row(seat)
        if any(each.row == row for each in self.passed.get(name, ())):
            return row not in rows_of(link.process, self.passed[name])
        return self.cleared.get(subject.clearance(name)) != link.process

    def _against(self, subject: _Subject, seat: int, *, with_row: bool = True) -> list[Catch]:
        catches = self.caught.get(subject.record.members[seat].name, ())
        return [e for e in catches if names_a_row(e) == with_row and bears_on(e, subject.row(seat))]

    def _heed(self, subject: _Subject, seat: int) -> None:
        """Stops counting the member at once, if it has yet to answer for a catch."""
        for old in self._against(subject, seat, with_row=False):
            if old.row == subject.key:
                both = replace(old, settled={old.row: 0}), replace(old, row=subject.row(seat))
                self.learn({subject.record.members[seat].name: both})
        catches, heeded = self._against(subject, seat), subject.standings[seat].heeded
        if all(heeded.get(each.row) == each.time_ms for each in catches):
            return
        subject.owe(seat, catches, [])
        if link := self._links.by_name.get(subject.record.members[seat].name):
            self._record(link, subject.key, self._while_owing(subject, seat))
            if subject.due_s.get(link) != math.inf:
                subject.due_s[link] = 0

    def _while_owing(self, subject: _Subject, seat: int) -> str:
        """One that was caught with another row may since have been scored again."""
        has_failed = any(each.row == subject.row(seat) for each in self._against(subject, seat))
        return DRIFTED if has_failed or subject.standings[seat].owed else UNCHECKED

    def _catch(self, subject: _Subject, seat: int, failed: list[ScoredQuestion]) -> None:
        member, row = subject.record.members[seat], subject.row(seat)
        names = tuple(name_of_case(each.asked) for each in failed)
        catch = Catch(_FEWEST_OWED, row, _now_ms(), names)
        for last in self.caught.get(member.name, ()):
            if last.row != row:
                continue
            catch = replace(catch, time_ms=max(catch.time_ms, last.time_ms + 1))
            if row in last.settled:
                catch = replace(catch, run_length=min(2 * last.run_length, _MOST_OWED))
            else:
                catch = replace(last, cases=names)
        self.learn({member.name: (catch,)})
        subject.owe(seat, self._against(subject, seat), failed)

    def _settle(self, subject: _Subject, seat: int) -> None:
        standing, row = subject.standings[seat], subject.row(seat)
        standing.is_caught, standing.failed = False, []
        catches = self._against(subject, seat) + self._against(subject, seat, with_row=False)
        settled = tuple(replace(each, settled={row: _now_ms()}) for each in catches)
        self.learn({subject.record.members[seat].name: settled})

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
        if self._links.pins.shown:
            return []  # the orders that this hub lacks may revoke the node
        witnesses = self._links.pins.witnesses
        if len(witnesses.unheard(subject.record.serving)) > subject.record.budget:
            return []  # this hub may have been restored, and only those may know of a removal
        due = [
            (seat, link)
            for seat, link in self._reachable(subject, names)
            if witnesses.is_heard(link.channel.peer.name)
        ]
        subject.due_s.update((link, math.inf) for _, link in due)
        return due

    async def _check(self, subject: _Subject, seat: int, link: Link) -> None:
        key, started_s, name = subject.key, time.monotonic(), link.channel.peer.name
        verdict: str | None = UNREADABLE
        with contained("judging a node's replays"):
            judging = self._judge(subject, seat, link, link.verdicts.get(key, SILENT) is None)
            verdict = await self._links.meters[name].errands.paying_for(judging)
        took_s = time.monotonic() - started_s
        if verdict == DRIFTED:
            self.cleared = {k: e for k, e in self.cleared.items() if k.partition("/")[0] != name}
        was_silent = verdict == SILENT
        (self.silent.add if was_silent else self.silent.discard)(name)
        if verdict in (SILENT, UNCHECKABLE, UNCHECKED):  # says nothing new about drift
            verdict = link.verdicts.get(key, verdict)
        if key in self._subjects:
            self._record(link, key, verdict)
        wait_s = _AGAIN_AFTER_S[verdict] * self._random.uniform(0.5, 1)
        is_untried = subject.repeated.get(link) and self._is_untried(subject, link)
        watch = subject.standings[seat].watch
        if verdict is None and (was_silent or is_untried or (watch and watch.wanted)):
            wait_s = min(wait_s, _REST_RATIO * max(took_s, _TICK_S))
        subject.due_s[link] = time.monotonic() + wait_s

    def _record(self, link: Link, key: bytes, verdict: str | None) -> None:
        name = link.channel.peer.name
        if verdict != link.verdicts.get(key) and self._log_limits[name].take(time.monotonic()):
            log.warning("%s: %s", name, verdict or "it passes the replay check")
        self._links.record_verdict(link, key, verdict)

    def _is_untried(self, subject: _Subject, link: Link) -> bool:
        return link.runs_plugin and subject.repeated.get(link, 0) < _FEWEST_OWED

    async def _judge(
        self, subject: _Subject, seat: int, link: Link, has_passed: bool
    ) -> str | None:
        """Asks on while there is doubt. Until a link has passed, any difference is cause for it."""
        name, process, must_go_on = link.channel.peer.name, link.process, False
        errands = self._links.meters[name].errands
        await errands.turn()
        standing, until_s = subject.standings[seat], time.monotonic() + _FIRST_CHECK_S
        # Version 0.5.0 also forgot a catch when another node was scored. It counts meanwhile.
        is_suspect = has_passed and bool(self._against(subject, seat, with_row=False))
        if is_suspect or (link.runs_plugin and self._owes_every_case(subject, seat, link)):
            subject.begin_sweep(seat, process, self._random)
        if standing.sweep.process != process:  # no other process can repeat cases for that one
            standing.sweep = Sweep()
        sweep = standing.sweep
        unread = [e for e in sweep.left.values() if e.asked.as_read not in subject.readings]
        if unread and subject.record.members[seat].reader:
            await asyncio.create_task(subject.read_ahead(unread))  # and so off its account
        for _ in range(_MOST_ROUNDS + len(sweep.left)):
            await errands.turn()
            is_over = self._links.by_name.get(name) is not link or subject.key not in self._subjects
            if self._links.pins.shown or is_over:
                return UNCHECKED
            pending = standing.pending
            must_ask = pending or standing.owed or self._doubted(subject, seat)
            if given := [] if must_ask else sweep.next_heard():
                probes = [probe for probe, _ in given]
                await asyncio.sleep(0)  # live questions share this loop
            else:
                probes = self._probes(subject, seat)
                if not probes and any(is_recorded(each, seat) for each in subject.questions):
                    return UNCHECKABLE
                given = await self._round(subject, seat, link, probes)
                if self._links.by_name.get(name) is not link:  # another may have replied
                    return UNCHECKED
            has_more = bool(probes) and self._is_untried(subject, link)
            must_go_on = has_more and self.cleared.get(subject.clearance(name)) != process
            is_in_doubt = must_go_on or (has_more and not has_passed and time.monotonic() < until_s)
            for probe, reply in given:
                is_wrong, is_same = subject.note(seat, probe, reply)
                if is_wrong:
                    self._catch(subject, seat, [probe, *standing.lean.suspects()])
                    if watch := standing.watch:  # what it owes fills a new window
                        standing.watch_afresh(watch.noise, was_scored_twice=watch.was_scored_twice)
                    return DRIFTED
                standing.owed = max(standing.owed - bool(probe.replies), 0)
                if standing.watch:
                    is_in_doubt |= standing.watch.wanted > 0 and has_passed
                else:
                    is_in_doubt |= bool(standing.lean.shift(probe)) or not (is_same or has_passed)
            # If a catch came meanwhile, the standing has a new list, and these don't count for it.
            done = {id(probe) for probe, _ in given}
            owed_cases, pending[:] = len(pending), [e for e in pending if id(e) not in done]
            sweep.note(probes, [probe for probe, _ in given])
            if (probes and not given) or 0 < owed_cases == len(pending):
                return SILENT
            if not standing.pending and (fallen := subject.fallen(seat)) is not None:
                self._catch(subject, seat, fallen)
                return DRIFTED
            is_unfinished = bool(sweep.left or self._doubted(subject, seat))
            if standing.watch and (standing.is_caught or not has_passed):
                is_unfinished |= standing.watch.is_wide
            must_go_on |= is_unfinished
            if is_unfinished or standing.pending or (standing.owed and probes):
                continue
            if standing.is_caught or is_suspect:
                self._settle(subject, seat)
            if subject.repeated.get(link, 0) >= _FEWEST_OWED:
                self.cleared[subject.clearance(name)] = process
                self._pass(name, subject.row(seat), process)
            if not is_in_doubt:
                break
        if standing.is_caught:
            return self._while_owing(subject, seat)
        return UNCHECKED if must_go_on else None

    async def _round(
        self, subject: _Subject, seat: int, link: Link, probes: list[ScoredQuestion]
    ) -> list[tuple[ScoredQuestion, bytes]]:
        """The probes that got replies, with those. Other hubs hear any that belong to a sweep."""
        sweep, sent_s = subject.standings[seat].sweep, time.monotonic()
        is_shared = bool(sweep.left) and not subject.standings[seat].pending
        replies = await self._replay(subject, seat, probes)
        given = [(p, each) for p, each in zip(probes, replies, strict=True) if each is not None]
        took_s, name = time.monotonic() - sent_s, link.channel.peer.name
        is_whole, is_in_use = None not in replies, None in link.verdicts.values()
        sweep.pace(took_s, subject.deadline_ms / 1000, is_whole=is_whole, is_in_use=is_in_use)
        whole = sum(bool(probe.replies) for probe, _ in given)
        subject.repeated[link] = subject.repeated.get(link, 0) + whole
        if is_shared and given and self._links.by_name.get(name) is link:
            placed = {subject.places[id(probe)]: reply for probe, reply in given}
            self.tell(Swept(name, subject.row(seat), link.process, placed))
        return given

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
            readers={member.name: member.reader} if member.reader else {},
        )

        def ask(probe: ScoredQuestion) -> asyncio.Future[Outcome]:
            asked, read = probe.asked, subject.reading_of(probe) if member.reader else None
            return self._fanout.ask(panel, asked.as_read, list(asked.candidates), read=read)

        return [(await each).replies[0] for each in [*map(ask, probes)]]

    def _probes(self, subject: _Subject, seat: int) -> list[ScoredQuestion]:
        """The cases that the node owes, or else a few of each kind that it answered."""
        standing, again = subject.standings[seat], list[ScoredQuestion]()
        for owed in standing.pending, self._doubted(subject, seat):
            while owed and not again:
                again = owed[:PROBES] = list(self._sendable(subject, owed[:PROBES]))
        again = again or standing.sweep.next_to_ask(partial(self._sendable, subject))
        again = again or standing.lean.suspects()[: PROBES // 2]
        drawn = max(-len(again) % PROBES if again else PROBES, standing.sweep.is_stuck)
        again += islice(self._drawn(subject, seat, subject.questions), drawn) if drawn else ()
        extra = () if standing.sweep.left else subject.extra  # a sweep has them all
        return [*again, *islice(self._drawn(subject, seat, extra), 1)]

    def _doubted(self, subject: _Subject, seat: int) -> list[ScoredQuestion]:
        watch = subject.standings[seat].watch
        return [*self._sendable(subject, [*watch.doubted])] if watch and watch.doubted else []

    def _drawn(
        self, subject: _Subject, seat: int, cases: Sequence[ScoredQuestion]
    ) -> Iterator[ScoredQuestion]:
        """Some that the node answered, and first those that it found evidence for."""
        drawn = self._random.sample(cases, min(_DRAWS, len(cases)))
        answered = [each for each in drawn if is_recorded(each, seat)]
        if len(answered) < PROBES:  # it was down for most of the calibration
            answered = [each for each in cases if is_recorded(each, seat)]
            answered = self._random.sample(answered, min(_DRAWS, len(answered)))
        answered.sort(key=lambda each: not (each.replies and any(each.replies[seat] or b"")))
        return self._sendable(subject, answered)

    def _sendable(self, subject: _Subject, cases: list[ScoredQuestion]) -> Iterator[ScoredQuestion]:
        """Cases with identifiers, and removed ones that a restore brought back, are not sent."""
        service = subject.record.service
        names = (name for each in cases for name in names_of(each.asked, service))
        gone = self._links.pins.removed_cases.among(names, subject.record.number, subject.heeded)
        kept = (e for e in cases if not gone or gone.isdisjoint(names_of(e.asked, service)))
        return (each for each in kept if not subject.has_identifiers(each.asked))
