"""The answers that were drawn to be confirmed, and the diagnoses that callers have confirmed.

Both are entries in a map like that of the standing orders, with its own file, exchange and ledger.
So a confirmation is saved on a majority, recovered and backed up as an order is. No node pins this
map, and so a hub that lacks a part of it goes on answering.

    sampled/ID     Written once, by the hub that took the question. These are the denominator.
    confirmed/ID   Written by any replica, and again to correct it. An erasure has the highest
                   version there is, so no stale disk, backup or late request can undo it.
                   Those of answers that were not sampled expire: see expiry.py.

Each question is drawn by the system's random source, whether it was answered or refused, since
liars can choose which are refused. The chance depends only on how many questions the whole
consortium took in the last day, which the draws themselves tell: one that had a chance of 1 in 50
stands for 50 questions. Each service has a sample and a chance of its own. An answer's id names it.

A caller may send one question many times, and sees only one of the answers. Such *copies* share a
*ticket*, a keyed hash of the caller's id for the question. The ticket is then the lot, so that all
hubs draw alike. Copies count as one question, which is settled once any of them is confirmed.
"""

import asyncio
import hashlib
import random
from bisect import bisect_left, insort
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from concordance.durable import make_folder
from concordance.epoch.store import DiskError
from concordance.hub.consensus.peers import Peers
from concordance.hub.ledger.early_erasures import EarlyErasures, early_id
from concordance.hub.ledger.erased_times import follow_erased_times
from concordance.hub.ledger.erasure_witness import ErasureWitness
from concordance.hub.ledger.exchange import DRAWS_GATHER_S, ConfirmationExchange
from concordance.hub.ledger.expiry import HORIZON
from concordance.hub.ledger.gate import Confirmation as Confirmation
from concordance.hub.ledger.gate import Draw, read, require_storable
from concordance.hub.ledger.keeper import SHORT_WAIT_S, Attempt, Keeper
from concordance.hub.ledger.removed_cases import RemovedCases
from concordance.hub.ledger.standing import CONFIRMATIONS_FOLDER, StandingOrders, key_of
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import in_turns
from concordance.wire.api import DEFAULT_SERVICE, UNCHANGED, service_of, time_of_answer
from concordance.wire.messages import HIGHEST_VERSION, Order

SAMPLED_A_DAY = 400
HIGHEST_CHANCE = 0.25
REFUSED = "refused"  # in place of a draw's `cases`
LEADS, NOT_PROVEN = "leads", "not proven"  # likewise, but these can be confirmed
_MOST_LASTING = 500_000  # entries that never expire. Beyond it, only what is held can be erased.
_MOST_WEIGHT = 2  # of one question against another, so that an ordinary week loses no draws
_MOST_COPIES = 8  # of one ticket. A caller who sends more is reusing an id.
_HOUR_MS = 3_600_000
_DRAWS_AT_ONCE = 128
_TURNED_AWAY = " turned away"  # ends the key of an empty draw
_UNDECIDED = "it may still take effect"
_SAMPLED, _CONFIRMED = key_of("sampled", ""), key_of("confirmed", "")


class Sampled(NamedTuple):
    """One of the sample's answers. They sort by time."""

    time_ms: int
    answer_id: str
    cases: str
    chance: float = HIGHEST_CHANCE
    fewest_words: int = 0
    ticket: str = ""
    ahead_ms: int = 0


class Drawn(NamedTuple):
    """What became of a sampled question."""

    time_ms: int
    confirmation: Confirmation | None
    was_refused: bool = False
    fewest_words: int = 0
    was_lost: bool = False  # its diagnosis came, but was turned away or erased
    ahead_ms: int = 0
    was_not_proven: bool = False  # so it had no set or leads for its diagnosis to lie outside

    @property
    def time_at_nodes_ms(self) -> int:
        """By the clocks that date snapshots."""
        return self.time_ms - self.ahead_ms


Draws = list[Drawn]


class Sample:
    """Draws answers, and reads the map. It knows no clock and no other hub."""

    def __init__(self, entries: StandingOrders) -> None:
        self.ahead_ms: Callable[[], int] = int  # of this hub's clock, against the nodes'
        self._entries = entries
        self._read = 0  # a place in the map's log
        self._sampled = defaultdict[str, list[Sampled]](list)  # by service
        self._copies: dict[str, list[Sampled]] = {}  # by ticket, oldest first
        self._counted: dict[str, Sampled] = {}  # the one of those that is in `_sampled`
        self._answers_by_hour = defaultdict[tuple[str, int], float](float)  # and by service
        self._chances: dict[str, tuple[int, int, float]] = {}  # each for an hour and a revision
        self._random = random.SystemRandom()

    @property
    def revision(self) -> int:
        """It rises with every draw, confirmation and erasure."""
        return len(self._entries.log)

    def chance(self, now_ms: int, service: str = DEFAULT_SERVICE) -> float:
        """That of being sampled, for every answer that is given now."""
        hour = now_ms // _HOUR_MS
        if self._chances.get(service, ())[:2] != (hour, self.revision):
            self._follow()
            hours = ((service, hour - back) for back in range(-1, 25))
            chance = SAMPLED_A_DAY / (sum(self._answers_by_hour.get(e, 0) for e in hours) + 1)
            self._chances[service] = hour, self.revision, min(HIGHEST_CHANCE, chance)
        return self._chances[service][2]

    def draw(self, answer_id: str, cases: str, now_ms: int, ticket: str = "") -> bool:
        """Whether this new answer is sampled. If so, the map has that from now on."""
        chance, copies = self.chance(now_ms, service_of(answer_id)), self._copies.get(ticket, [])
        if copies and cases == copies[-1].cases == REFUSED:
            return False  # the map has that already
        if len(copies) >= _MOST_COPIES:
            ticket, copies = "", []
        if not copies and (_lot_of(ticket) if ticket else self._random.random()) >= chance:
            return False
        ahead_ms = 0 if cases == REFUSED else self.ahead_ms()  # or liars could shed its charge
        self.take(answer_id, _encode(Draw(chance, cases, 0, ticket, ahead_ms)))
        return True

    def take(self, answer_id: str, draw: str) -> None:
        """Puts an encoded draw in the map."""
        self._entries.merge({_SAMPLED + answer_id: Order(0, draw)})

    def draw_of(self, answer_id: str) -> str | None:
        """The answer's encoded draw, if it was sampled."""
        return self._entries.of("sampled").get(answer_id)

    def has(self, answer_id: str) -> bool:
        """Whether the answer was sampled."""
        return answer_id in self._entries.of("sampled")

    def answers(self, service: str = DEFAULT_SERVICE) -> Sequence[Sampled]:
        """One answer or refusal for each sampled question, oldest first."""
        self._follow()
        return self._sampled[service]

    def between(self, since_ms: int, until_ms: int, service: str = DEFAULT_SERVICE) -> Draws:
        """The period's sampled questions, oldest first, thinned where they crowd out others."""
        period = [each for each in self.answers(service) if since_ms <= each.time_ms < until_ms]
        return list(map(self.fate_of, _evened(period)))

    def confirmed_questions(self, service: str = DEFAULT_SERVICE) -> dict[str, str]:
        """By answer id, all that any period may bring. One period's thinning is not another's."""
        own = (each for each in self._entries.of("sampled") if service_of(each) == service)
        found = ((each, self.confirmation(each)) for each in own)
        return {id: each.question for id, each in found if each and each.question}

    def copies_of(self, answer_id: str) -> Sequence[Sampled]:
        """The draws that share this one's ticket, oldest first."""
        self._follow()
        return self._copies.get(self._ticket_of(answer_id), ())

    def confirmation(self, answer_id: str) -> Confirmation | None:
        """The answer's confirmation, whether or not it was sampled."""
        value = self._entries.of("confirmed").get(answer_id)
        found: Confirmation | None = read(_CONFIRMED + answer_id, value)
        return found

    def fate_of(self, sampled: Sampled) -> Drawn:
        """If the last copy was refused, the caller may have seen no answer to confirm."""
        confirmation = self.confirmation(sampled.answer_id)
        last = self._copies.get(sampled.ticket, [sampled])[-1]
        was_refused = last.cases == REFUSED and not confirmation
        ids = {
            sampled.answer_id,
            *(each.answer_id for each in self._copies.get(sampled.ticket, ())),
        }
        has_come = any(
            e in self._entries.of("confirmed") or self.has(e + _TURNED_AWAY) for e in ids
        )
        was_lost = has_come and not (confirmation or was_refused)
        terms = was_refused, sampled.fewest_words, was_lost, sampled.ahead_ms
        return Drawn(sampled.time_ms, confirmation, *terms, sampled.cases == NOT_PROVEN)

    def _ticket_of(self, answer_id: str) -> str:
        draw: Draw | None = read(_SAMPLED + answer_id, self.draw_of(answer_id))
        return draw.ticket if draw else ""

    def _follow(self) -> None:
        for key in self._entries.log[self._read :]:
            if key.startswith(_SAMPLED) and (draw := read(key, self._entries.entries[key].value)):
                answer_id = key.removeprefix(_SAMPLED)
                terms = draw.cases, draw.chance, draw.fewest_words, draw.ticket, draw.ahead_ms
                sampled = Sampled(time_of_answer(answer_id), answer_id, *terms)
                if draw.ticket:
                    insort(self._copies.setdefault(draw.ticket, []), sampled)
                    self._count_once(draw.ticket)
                else:
                    self._count(sampled)
            elif (ticket := self._ticket_of(key.removeprefix(_CONFIRMED))) in self._copies:
                self._count_once(ticket)
        self._read = self.revision

    def _count(self, sampled: Sampled) -> None:
        insort(self._sampled[service := service_of(sampled.answer_id)], sampled)
        self._answers_by_hour[service, sampled.time_ms // _HOUR_MS] += 1 / sampled.chance

    def _count_once(self, ticket: str) -> None:
        """The first copy that is confirmed stands for all, or else the first that was answered."""
        if former := self._counted.get(ticket):
            own = self._sampled[service := service_of(former.answer_id)]
            del own[bisect_left(own, former)]
            self._answers_by_hour[service, former.time_ms // _HOUR_MS] -= 1 / former.chance
        copies, confirmed = self._copies[ticket], self._entries.of("confirmed")
        best = min(copies, key=lambda e: (not confirmed.get(e.answer_id), e.cases == REFUSED))
        self._counted[ticket] = best._replace(chance=copies[0].chance)
        self._count(self._counted[ticket])


def _lot_of(name: str) -> float:
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:6]) / (1 << 48)


def _evened(period: Sequence[Sampled]) -> list[Sampled]:
    """Leaves no draw much likelier than one within the next day. Lots come from the ids alone.

    The chance falls only once traffic has risen, so a busy day's first minutes get most draws.
    """
    kept, ahead = [], deque[Sampled]()  # each is older and likelier than those to its left
    for each in reversed(period):
        while ahead and ahead[-1].chance >= each.chance:
            ahead.pop()
        ahead.append(each)
        while ahead[0].time_ms > each.time_ms + 24 * _HOUR_MS:
            ahead.popleft()
        lot = _lot_of(f"{each.ticket} again" if each.ticket else each.answer_id)
        if lot * each.chance < _MOST_WEIGHT * ahead[0].chance:
            kept.append(each)
    return kept[::-1]


class ConfirmationStore:
    """Saves confirmations and erasures on a majority of replicas."""

    def __init__(
        self,
        data_dir: Path,
        peers: Peers,
        removed: RemovedCases | None = None,
        orders: StandingOrders | None = None,
    ) -> None:
        """With `removed`, the nodes keep word of each erasure, which outlasts a restore.

        With `orders`, versions keep to their incarnation.
        """
        make_folder(data_dir / CONFIRMATIONS_FOLDER, 0o700)
        self._entries = StandingOrders(data_dir / CONFIRMATIONS_FOLDER)
        with suppress(DiskError):  # so that a backup can tell having none from a lost file
            self._entries.write(*self._entries.unwritten())
        self._exchange = ConfirmationExchange(self._entries, peers)
        self.keeper = Keeper(self._entries, self._exchange, peers, orders)
        self._peers = peers
        self.sample = Sample(self._entries)
        self.follow_erased_times = partial(follow_erased_times, self._entries)
        self._early = EarlyErasures(self._entries)
        self._witness = None
        if removed and peers.is_replica:
            self._witness = ErasureWitness(self._entries, removed)

    @property
    def problem(self) -> str | None:
        """Why this replica can't vote on confirmations."""
        if self._exchange.disk_error:
            return str(self._exchange.disk_error)
        if not self._peers.is_replica:
            return None
        unheard = self.keeper.unheard
        if not self._exchange.is_recovered:
            unheard = self._exchange.unmatched()
        if unheard and self._peers.lack_of_view:
            return f"recovering: {self._peers.lack_of_view}"
        return f"recovering: waiting to hear from {', '.join(unheard)}" if unheard else None

    def ahead(self) -> list[str]:
        """The replicas that this hub has yet to catch up with on their present links."""
        return self._exchange.ahead()

    def is_rolled_back(self) -> bool:
        """Whether the map's file is other than the last write left it. It blocks."""
        return self._entries.is_rolled_back()

    async def every_draw(self, service: str = DEFAULT_SERVICE) -> Draws:
        """As `Sample.between` for all time, with no long turn of the event loop."""
        kept = await asyncio.to_thread(_evened, [*self.sample.answers(service)])
        return await in_turns(map(self.sample.fate_of, kept), _DRAWS_AT_ONCE)

    async def run(self) -> None:
        """Exchanges the map with the other hubs, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exchange.run())
            tasks.create_task(self.keeper.run())
            tasks.create_task(self._carry_out_early_erasures())
            if self._witness:
                tasks.create_task(self._witness.run())

    async def close(self) -> None:
        """Call once no more answers are given. It lets the last draws reach the disk."""
        await self.write_draws()

    async def write_draws(self) -> bool:
        """Waits a moment for the disk to take or refuse the draws so far. False if it is silent."""
        entries, revision = self._entries, self.sample.revision
        return await entries.changes.until(
            lambda: entries.on_disk.revision >= revision or self._exchange.disk_error,
            4 * DRAWS_GATHER_S,
        )

    async def read_majority(self) -> None:
        """Waits until this hub holds every saved confirmation and erasure."""
        await self.keeper.read_majority()
        await self.keeper.settle()
        if self._witness:
            await self._witness.carry_out()

    async def read_majority_to_disk(self) -> None:
        """Waits until this hub's disk holds every saved confirmation and erasure, or refuses."""
        await self.read_majority()
        entries, revision = self._entries, self.sample.revision
        await self.keeper.require(lambda: entries.on_disk.revision >= revision, UNCHANGED)

    async def try_to_catch_up(self) -> bool:
        """As `read_majority`, but it says at once or soon whether that worked."""
        number = self._exchange.start_round()
        wait_s = SHORT_WAIT_S if self._peers.reach_majority else 0
        until = partial(self._entries.changes.until, timeout_s=wait_s)
        is_answered = partial(self._exchange.is_answered, number)
        return await until(is_answered) and await until(self.keeper.settling())

    def is_erased(self, answer_id: str) -> bool:
        """Whether the answer can no longer be confirmed."""
        is_marked = self._entries.of("confirmed").get(answer_id, "") is None
        return is_marked or bool(self._witness and self._witness.has_ended(_CONFIRMED + answer_id))

    async def confirm(self, answer_id: str, confirmation: Confirmation, attempt: Attempt) -> None:
        """Replaces another only if the attempt names a revision. Call `read_majority` first."""
        key, value = key_of("confirmed", answer_id), _encode(confirmation)
        await self.keeper.check_revision(attempt)
        if self.is_erased(answer_id) or self._early.covers(answer_id, confirmation.asker):
            raise HubRefusal("conflict", "this answer's confirmation was erased, which is final")
        command, held = attempt.command({key: value}), self._entries.entries.get(key)
        if held and held.value == value and not attempt.revision:
            command = command._replace(expects=held.version)  # so a repeat makes an entry too
        attempt.require_caller()
        await self.keeper.commit(command, _UNDECIDED)
        if horizon := self._entries.expiring.horizon_due():
            self._entries.merge({HORIZON: horizon})

    async def turn_away(self, answer_id: str) -> None:
        """Saves that a diagnosis came which hubs can't use, if the answer was sampled."""
        if self.sample.has(answer_id):
            self._entries.merge({key_of("sampled", answer_id + _TURNED_AWAY): Order(0, None)})
            await self._save()

    async def erase(self, answer_id: str) -> list[str]:
        """Returns the hubs whose disks may still hold the confirmation."""
        self._require_room(answer_id)
        if self._witness:
            self._witness.note(_CONFIRMED + answer_id)
        self._mark_erased(answer_id)
        await self.keeper.settle(_UNDECIDED)  # an entry holds the text until it is saved
        if self._peers.answering:
            await self.keeper.tick(_UNDECIDED)  # overtakes an entry that only such a hub has copied
        return await self._save()

    async def erase_if_asked_by(
        self, answer_id: str, caller: str, *, is_admin: bool = False
    ) -> bool:
        """For an answer that is not on record. False if this caller has too many such erasures."""
        if not self.is_erased(kept_id := early_id(answer_id, caller)):
            if not (is_admin or self._early.has_room_for(caller)):
                return False
            self._require_room(kept_id)
            self._mark_erased(kept_id)
        await self._save()
        return True

    def was_erased_early(self, answer_id: str) -> bool:
        """Whether an erasure came when the answer was not on record. Its id may be mistyped."""
        return self._early.has(answer_id)

    async def _carry_out_early_erasures(self) -> None:
        while True:
            answer_id = await self._early.next_changed()
            held = self.sample.confirmation(answer_id)
            if held and self._early.covers(answer_id, held.asker):
                self._mark_erased(answer_id)

    def _mark_erased(self, answer_id: str) -> None:
        self._entries.merge({key_of("confirmed", answer_id): Order(HIGHEST_VERSION, None)})

    def _require_room(self, answer_id: str) -> None:
        require_storable({_CONFIRMED + answer_id: None})
        sampled, confirmed = self._entries.of("sampled"), self._entries.of("confirmed")
        is_known = answer_id in sampled or answer_id in confirmed
        lasting = len(sampled) + len(confirmed) - len(self._entries.expiring)
        if lasting >= _MOST_LASTING and not is_known:
            detail = f"the hubs hold {_MOST_LASTING:,} lasting entries, and take only sampled "
            detail += "answers' erasures now"
            raise HubRefusal("conflict", f"{detail}; they hold no diagnosis for this answer")

    async def _save(self) -> list[str]:
        """Waits until all that this hub holds is saved. Returns the hubs that may yet lack it."""
        exchange, revision = self._exchange, self.sample.revision
        await self.keeper.require(lambda: exchange.is_stored(revision), _UNDECIDED)
        # The other hubs in reach are awaited too, so that an erasure is complete when it returns.
        lacking = partial(exchange.lacking, revision)
        await self._entries.changes.until(
            lambda: not any(map(self._peers.is_connected, lacking())), SHORT_WAIT_S
        )
        return lacking()


def _encode(value: Draw | Confirmation) -> str:
    fields = msgspec.structs.astuple(value)
    if isinstance(value, Confirmation) and not value.set_is_gone:
        fields = fields[:-1]  # so that a repeat equals what an older release stored
    return msgspec.json.encode(fields).decode()
