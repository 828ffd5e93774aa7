"""Runs the views of epoch/views.py on a replica's links, disk and clock, and chooses the next.

No promise depends on those choices. A view shrinks when a write waits for a member, or a member has
been away for a while. It doesn't shrink at once, so that after a power cut any majority is whole.
It grows as soon as a replica has caught up. Nobody proposes one that could not form, since that
would end the present one.
"""

import asyncio
import logging
import secrets
from collections.abc import Callable, Sequence, Set
from contextlib import suppress
from itertools import combinations
from pathlib import Path
from typing import Protocol

import msgspec

from concordance.epoch.quorum import Awaited, Quorum
from concordance.epoch.record import EpochRecord
from concordance.epoch.store import DiskError
from concordance.epoch.views import (
    NOBODY,
    Report,
    Setup,
    Stage,
    View,
    Views,
    Witnesses,
    replicas_of,
)
from concordance.hub import disk
from concordance.hub.consensus import views_file
from concordance.hub.consensus.peers import Peers
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.waiting import Changes, to_next_tick_s

log = logging.getLogger(__name__)

_LOOK_S, _FORMING_LOOK_S, _RETRY_S = 0.1, 0.005, 0.5
_TURN_S = 0.1  # for each replica with a lower name to propose first
_SLOW_S = 1.0  # for a linked member's vote
_AWAY_S = 10.0
_FORMING_S = 2.0  # it doubles with each view in a row that fails to form
_SHUNNED_S = 5.0  # a run that was left out for being slow. It doubles each time.
_LONGEST_S = 60.0
_LISTENING_S = 5.0  # any other hub or node that runs has dialled by then


class Store(Protocol):
    """Something that replicas vote on."""

    @property
    def has_copied(self) -> bool:
        """Whether this disk has all that the other members held once they were in the view."""

    @property
    def could_join(self) -> bool:
        """Whether a view would not have to wait long for this replica."""

    @property
    def is_recovered(self) -> bool:
        """Whether it has got back all that the other replicas hold."""

    @property
    def awaited(self) -> Awaited:
        """The members that hold up a step which a majority has voted for."""

    def enter(self, quorum: Quorum) -> None:
        """Goes by this quorum from now on."""


class _Told(msgspec.Struct, frozen=True):
    report: Report
    could_join: bool
    reaches: tuple[str, ...]


_decode = msgspec.msgpack.Decoder(_Told).decode


def witnesses_for(record: EpochRecord | None, able: Set[str]) -> Witnesses | None:
    """Its members. None until enough of them are `able` to keep notes, as none of 0.6.0 is."""
    witnesses = Witnesses.among(record.serving, record.budget) if record else None
    return None if witnesses is None or witnesses.lacking_to_read(able) else witnesses


class Viewing:
    """Tells a replica's stores whose votes to count."""

    def __init__(
        self,
        data_dir: Path,
        peers: Peers,
        pins: OrderPins,
        stores: Sequence[Store],
        wanted: Callable[[], Witnesses | None],
        written_off: Callable[[], Set[str]],
        is_kit_current: bool = True,
    ) -> None:
        """`wanted` gives the witnesses that the newest epoch calls for, or None to keep them.

        Without `is_kit_current`, an empty disk may not know of replicas that were added since.
        """
        self._path = data_dir / views_file.FILE
        self._peers, self._pins, self._stores = peers, pins, stores
        self._wanted, self._written_off = wanted, written_off
        self._on_disk = views_file.read(self._path, peers.replicas)
        self.views = Views(peers.own_name, secrets.token_hex(8), self._on_disk)
        self._is_listening = not (is_kit_current or peers.names or self._path.exists())
        self._changes = Changes()
        self._quorum: Quorum | None = None
        self._told: _Told | None = None
        self._heard: dict[str, _Told] = {}
        self._since_s: dict[object, float] = {}  # for each wait that still lasts, when it began
        self._shunned: dict[str, tuple[float, float]] = {}  # by run: until when, and for how long
        self._patience_s = _FORMING_S
        if peers.is_replica:
            peers.on_view = self._hear
            self._enter()
            self._tell()

    @property
    def is_stuck(self) -> bool:
        """Whether the view needs a replica that is away, and no other can form."""
        has_all = self.views.is_formed and self.views.view.members.isdisjoint(self._peers.away())
        return bool(self._peers.lack_of_view) and not has_all

    async def run(self) -> None:
        """Takes part in each view, and proposes others, until cancelled."""
        views = self.views
        if self._is_listening:
            await asyncio.sleep(_LISTENING_S)
            self._is_listening = False
        if self._peers.is_replica and not self._path.exists():  # or a statement would change it
            with suppress(DiskError):
                await disk.write(views_file.write, self._path, self._on_disk)
        while self._peers.is_replica:
            before = views.report
            self._step()
            self._enter()
            if (kept := views.kept) != self._on_disk:
                try:
                    await disk.write(views_file.write, self._path, kept)
                    self._on_disk = kept
                except DiskError as error:
                    self._peers.lack_of_view = str(error)
                    await asyncio.sleep(_RETRY_S)
                continue
            self._tell()
            self._propose_if_due()
            if views.report == before:
                is_forming = not views.is_formed and views.report.stage != Stage.OUTSIDE
                is_brisk = is_forming and self._waited_s(views.view) < _FORMING_S
                await self._changes.next(_FORMING_LOOK_S if is_brisk else to_next_tick_s(_LOOK_S))

    async def has_wanted_setup(self, wait_s: float, soon: Witnesses | None = None) -> None:
        """Waits for that, unless it needs a replica that is away.

        `soon` are the witnesses that will be wanted once they have stored what they were just told.
        """

        def is_over() -> bool:
            setups, wanted = self.views.kept.terms.setups, self._setup(soon)
            is_witnesses = setups[0].replicas == wanted.replicas
            is_held_up = self._peers.away() if is_witnesses else not self._peers.reach_majority
            return setups == (wanted,) or bool(is_held_up)

        if self._peers.is_replica:
            await self._changes.until(is_over, wait_s)

    def obstacle_to(self, replicas: Set[str]) -> str:
        """Why the replicas can't become these now, in plain words. They change one at a time."""
        views, peers = self.views, self._peers
        present = views.kept.terms.setups[0]
        if replicas == {*peers.replicas}:
            return ""
        if not views.is_formed or present.replicas != peers.replicas:
            return "the replicas have yet to finish their last change"
        if len(replicas ^ {*present.replicas}) > 1:
            return "replicas are added or removed one at a time"
        if peers.own_name not in replicas:
            return "a replica can't remove itself"
        linked = (name for name in peers.linked() if name in replicas and name in self._heard)
        voters = [peers.own_name, *(e for e in linked if self._heard[e].report.is_trusted)]
        wanted = Setup(tuple(sorted(replicas)), present.witnesses, present.statement + 1)
        is_second = len(present.replicas) == 1  # writes must then wait for it
        obstacle = not is_second and self._obstacle(views.draft(voters, wanted))
        return f"nothing could be saved after that change ({obstacle})" if obstacle else ""

    def _hear(self, name: str, payload: bytes) -> None:
        self._heard[name] = told = _decode(payload)
        self.views.hear(name, told.report)
        self._enter()  # at once, since the next message may end a recovery
        self._changes.notify()

    def _step(self) -> None:
        views, pins = self.views, self._pins
        views.hear_notes(pins.notes_shown)
        views.note_read(pins.notes_heard)
        if all(store.is_recovered for store in self._stores):
            views.note_recovered()
        if not views.is_formed:
            self._enter()
            keepers = pins.keepers_of(views.view.notes) | self._written_off()
            views.step(keepers, has_copied=all(store.has_copied for store in self._stores))

    def _enter(self) -> None:
        self.views.stated = Setup(self._peers.replicas, NOBODY, self._peers.statement)
        quorum = self.views.quorum
        if self._is_listening or (quorum != self._quorum and self.views.kept != self._on_disk):
            quorum = quorum._replace(may_vote=False)
        if quorum != self._quorum:
            self._quorum = quorum
            for store in self._stores:
                store.enter(quorum)
            if quorum.is_loaded:
                members = ", ".join(sorted(quorum.members))
                log.info("view %d: writes are saved by %s", self.views.view.number, members)

    def _tell(self) -> None:
        could_join = all(store.could_join for store in self._stores)
        told = _Told(self.views.report, could_join, tuple(self._peers.linked()))
        if told != self._told:
            self._told = self._heard[self._peers.own_name] = told
            self._peers.tell_view(msgspec.msgpack.encode(told))
            self._pins.give_notes(dict(told.report.kept.notes))
            self._changes.notify()

    # Choosing the next view.

    def _propose_if_due(self) -> None:
        views, peers = self.views, self._peers
        is_member = peers.own_name in views.view.members
        stores = self._stores if views.is_formed and (is_member or peers.waiting) else ()
        awaited = {each for store in stores for each in store.awaited}
        waits = {*awaited, *peers.away(), *([] if views.is_formed else [views.view])}
        slow = {name for name, write in awaited if self._waited_s((name, write)) >= _SLOW_S}
        if views.is_formed:
            self._patience_s = _FORMING_S
        elif is_late := self._waited_s(views.view) >= self._patience_s:
            slow = self._laggards()
        draft = self._best_view(slow)
        is_late = not views.is_formed and is_late
        if draft and (is_late or self._is_better(draft, {name for name, _ in awaited}, slow)):
            waits.add(turn := "turn")
            place = sum(name < peers.own_name for name in draft.members)
            if self._waited_s(turn) >= place * _TURN_S or awaited:
                self._shun(slow - draft.members)
                self._patience_s = min(self._patience_s * (1 + is_late), _LONGEST_S)
                views.propose(draft)
                waits.clear()
        now_s = asyncio.get_running_loop().time()
        self._since_s = {each: self._since_s.get(each, now_s) for each in waits}

    def _waited_s(self, wait: object) -> float:
        now_s = asyncio.get_running_loop().time()
        return now_s - self._since_s.get(wait, now_s)

    def _is_better(self, draft: View, awaited: set[str], slow: set[str]) -> bool:
        views, own = self.views, self._peers.own_name
        view, gone = views.view, views.view.members - draft.members
        if views.is_open:
            return draft.setups != views.kept.terms.setups
        if not views.is_formed:
            is_shut_out = views.report.stage == Stage.OUTSIDE and view.number <= views.kept.joined
            is_broken = is_shut_out or not {*view.runs} <= {*draft.runs}
            return not view.runs or (own in view.members and is_broken)
        is_absent = gone & awaited & {*self._peers.away(), *self._peers.stalled}
        is_long_gone = any(self._waited_s(name) >= _AWAY_S for name in gone)
        if gone & slow or (own in view.members and (is_absent or is_long_gone)):
            return True
        has_restart = any(n in view.members for n, _ in {*draft.runs} - {*view.runs})
        is_first = own == min(draft.members)  # one is enough, and another's epoch may be older
        is_stale = is_first and (draft.setups != views.kept.terms.setups or views.is_undercut)
        return has_restart or draft.members > view.members or is_stale

    def _best_view(self, slow: set[str]) -> View | None:
        """The largest that could form now, with none of the `slow` if there is a choice."""
        views, peers, wanted = self.views, self._peers, self._setup()
        present, now_s = views.kept.terms.setups[-1], asyncio.get_running_loop().time()
        replicas = replicas_of([*views.kept.terms.setups, wanted])
        linked = [name for name in peers.linked() if name in self._heard and name in replicas]
        runs = {(name, self._heard[name].report.run) for name in (peers.own_name, *linked)}
        is_full = runs == {*views.view.runs} and len(runs) == len(replicas) and not peers.stalled
        is_best = views.is_open or (views.is_formed and is_full and not (slow or views.is_undercut))
        if (is_best and wanted == present) or peers.own_name not in replicas:
            peers.lack_of_view, peers.expect_view = "", False
            return None

        def is_sound(name: str) -> bool:
            told = self._heard[name]
            is_in = (name, told.report.run) in views.view.runs or views.is_open
            is_shunned = self._shunned.get(told.report.run, (0, 0))[0] > now_s
            is_ready = is_in or (told.could_join and not is_shunned)
            return is_ready and name not in slow and name not in peers.stalled

        def could_join(name: str) -> bool:
            return is_sound(name) or self._heard[name].could_join

        setups = wanted, Setup(wanted.replicas, present.witnesses, wanted.statement)
        everyone = views.draft([peers.own_name, *linked], setups[-1])
        is_needless = views.is_open and not views.is_outdated
        peers.lack_of_view = "" if is_needless else self._obstacle(everyone)
        peers.expect_view = not (is_needless or views.absentees_needed(everyone))
        for is_fit in (is_sound, could_join) if could_join(peers.own_name) else ():
            fit = sorted(filter(is_fit, linked), key=lambda name: name not in views.view.members)
            for count in range(len(fit), -1, -1):
                for others in filter(self._reach_each_other, combinations(fit, count)):
                    drafts = (views.draft([peers.own_name, *others], each) for each in setups)
                    if draft := next((each for each in drafts if not self._obstacle(each)), None):
                        return draft
        return None

    def _reach_each_other(self, others: tuple[str, ...]) -> bool:
        members = {self._peers.own_name, *others}
        return all(members <= {name, *self._heard[name].reaches} for name in others)

    def _obstacle(self, view: View) -> str:
        """Why it could not form, in plain words."""
        replicas = {*view.setups[-1].replicas}
        away = ", ".join(sorted(replicas - view.members or replicas_of(view.setups) - replicas))
        if 2 * len(view.members & replicas) <= len(replicas):
            return f"waiting to hear from {away}"
        if needed := self.views.absentees_needed(view):
            names = ", ".join(sorted(needed))
            return f"waiting to hear from {names}, which may have writes that no other has"
        linked = self._pins.linked | self._written_off()
        if self.views.unread(view) or self.views.unstored(view, linked):
            return f"cannot reach {away}, and too few nodes are linked to go on without"
        return ""

    def _setup(self, soon: Witnesses | None = None) -> Setup:
        """Witnesses begin only once every replica is known to understand them."""
        present, wanted = self.views.kept.terms.setups[-1], self._wanted() or soon
        peers = self._peers
        are_all_heard = all(name in self._heard for name in peers.names)
        if wanted is None or (present.witnesses == NOBODY and not are_all_heard):
            wanted = present.witnesses
        if peers.replicas != present.replicas and peers.statement > present.statement:
            present = Setup(peers.replicas, wanted, peers.statement)
        return Setup(present.replicas, wanted, present.statement)

    def _laggards(self) -> set[str]:
        """The members that have come less far than some other."""
        view = self.views.view
        reports = {name: self._heard[name].report for name in view.members & self._heard.keys()}
        stages = {name: each.stage if each.view == view else -1 for name, each in reports.items()}
        return {name for name, stage in stages.items() if stage < max(stages.values())}

    def _shun(self, names: set[str]) -> None:
        now_s = asyncio.get_running_loop().time()
        for run in (self._heard[name].report.run for name in names & {*self._peers.linked()}):
            _, before_s = self._shunned.get(run, (0, _SHUNNED_S / 2))
            self._shunned[run] = now_s + (for_s := min(2 * before_s, _LONGEST_S)), for_s
