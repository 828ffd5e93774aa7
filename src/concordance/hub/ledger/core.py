"""One replica's part in the ledger, with no sockets, disks or clocks.

The ledger is a second instance of the epochs' `Replica`. Its records are entries, each the child of
the highest that a majority knew of. So the saved entries form one chain.

A *command* names the *revision* that its caller had seen. It enters the chain only if none of its
keys has been given another value since. A write that is abandoned, stalled or copied therefore
can't undo a later one, whenever it arrives. Even a command that changes nothing makes an entry, so
that it shuts out the earlier ones.

A saved entry's values go into the replica's map, where every other part of the hub reads them, and
the entry is forgotten. A copy of a command knows that it is saved by its *receipt* in the map. One
that leaves none knows it by finding its values there, written since its revision.

A *restriction* only takes trust away, and can't wait for a majority. It goes straight into the map,
and is held there until an entry saves it: see holds.py.

A majority of disks can be lost, and a backup then brings back an older chain. Numbers then go on
in a new incarnation, so a later entry still beats a lost one if that turns up in another backup.

The caller has two duties. It passes the map between replicas, as chain.py says. And the first
`must_store` changes of the map must be on disk before a message is sent, even to this replica.
"""

from collections.abc import Mapping, Sequence
from itertools import islice
from typing import NamedTuple, Protocol

import msgspec

from concordance.epoch.protocol import Replica, VoteReply, VoteRequest
from concordance.epoch.state import Entry, Promise, State
from concordance.hub.ledger.chain import CLAIM, HEAD, PROMISE, Head, Values, version_of
from concordance.hub.ledger.holds import GRANTED, HOLDS, Holds, key_of_hold
from concordance.wire.messages import HIGHEST_VERSION, Order

NO_REVISION = -1  # what a caller expects who names none: that the keys were never written
_MOST_CHARACTERS = 128 << 10  # in a head, and one command more, so that it fits a frame
_HOLDS_AT_ONCE = 100  # likewise
_NOTHING = Order(NO_REVISION, None)


class Map(Protocol):
    """A replica's values. For each key, it keeps the highest version."""

    entries: dict[str, Order]
    log: list[str]  # each key, every time that it changes
    holds: Holds

    def merge(self, entries: Mapping[str, Order]) -> None:
        """Takes each value that beats the one held under its key."""


class Command(NamedTuple):
    """A request to write. Every copy of it has the same id."""

    request: str
    values: Values
    expects: int = NO_REVISION
    receipt: str = ""  # a key of the request's own, which is written with the values, only once


class Ledger:
    """Decides commands. After any change to the map or to `waiting`, call `step`."""

    def __init__(self, name: str, replicas: Sequence[str], run: str, held: Map) -> None:
        """`run` must differ from that of every other start of every replica."""
        self.waiting: list[Command] = []
        self.offered: dict[str, Entry] = {}  # the last entry that each request was put in
        self.must_store = 0
        self.head = Head()
        self.saved = Entry()  # the highest that is known to be
        self.highest_version = 0  # of the values that can still be replaced
        self._name = name
        self._map = held
        self._read = 0  # a place in the map's log
        # Its holder is not stored. A restart makes the number nobody's, which is always safe.
        promised = held.entries[PROMISE].version if PROMISE in held.entries else 0
        self.replica = Replica(name, replicas, run, State(Promise(promised)))
        self._stored = self.replica.state

    @property
    def revision(self) -> int:
        """Every command that is made from now on gets a higher version than this."""
        return version_of(self.saved)

    @property
    def has_work(self) -> bool:
        """Whether a command waits, or an entry is neither saved nor overtaken."""
        return bool(self.head.unsaved) or any(self._is_open(each, {}) for each in self.waiting)

    @property
    def needs_number(self) -> bool:
        """Whether the work can't be done by asking for votes on what is already proposed."""
        state = self.replica.state
        is_offered = state.promise.number == state.written.number > self.saved.number
        return self.has_work and not (self.replica.reserving or is_offered)

    @property
    def is_contended(self) -> bool:
        """Whether a new number would outbid one that another replica may be about to use."""
        return self.replica.state.promise.number > self.head.highest.number

    def saved_as(self, command: Command) -> int:
        """The version that the command was saved with, or 0."""
        if command.receipt:
            return max(self._held(command.receipt).version, 0)
        held = [(self._held(key), value) for key, value in command.values.items()]
        version = min(item.version if item.value == value else 0 for item, value in held)
        return version if version > command.expects else 0

    def is_undecided(self, command: Command) -> bool:
        """Whether this replica has put it in an entry that may yet be saved."""
        return self.offered.get(command.request, Entry()) > self.saved

    def is_refused(self, command: Command) -> bool:
        """Whether this copy of it has no effect, and never will."""
        may_act = self.saved_as(command) or self.is_undecided(command)
        return not may_act and self.is_overtaken(command)

    def is_overtaken(self, command: Command) -> bool:
        """Whether one of its keys has got another value since its revision, or since its entry."""
        command = command._replace(expects=self.saved_as(command) or command.expects)
        return self._conflicts(command, {})

    def restrict(self, command: Command) -> Command:
        """Puts restrictions in force at once. Returns the command that saves them.

        Their keys are written too, just above all that both the caller and this replica have seen.
        That shuts out a write with an earlier revision.
        """
        above = (min(command.expects, version_of(self.follow().highest)) + 1) | 1
        hold, text = key_of_hold(command.request), msgspec.json.encode(command.values).decode()
        if not self.saved_as(command) and hold not in self._map.entries:
            self._map.merge({hold: Order(above, text)})
            for key, value in command.values.items():
                known, version = self._held(key), above
                if known.version <= command.expects and _ends(value, known.value):
                    version = max(above, known.version + 1)  # it may be older than the ledger
                self._map.merge({key: Order(version, value)})
        return command._replace(values={**command.values, hold: None})

    def release(self, command: Command) -> None:
        """Ends the hold of a restriction that has turned out to be late."""
        if (hold := key_of_hold(command.request)) in self._map.holds.open:
            self._map.merge({hold: Order(self._held(hold).version + 1, None)})

    def saving_holds(self, request: str) -> Command:
        """A command that saves open holds. The revision must cover their keys' values."""
        values: dict[str, str | None] = {}
        for hold, imposed in islice(self._map.holds.open.items(), _HOLDS_AT_ONCE):
            values |= {**imposed, hold: None}
        return Command(request, values, self.revision)

    def ticking(self, request: str) -> Command:
        """A command that only needs an entry above all that any replica may have written so far."""
        reserved = Entry(max(self._held(PROMISE).version, self.head.highest.number))
        highest = max(self.highest_version, version_of(reserved))
        return Command(request, {"ledger/tick": None}, highest)

    def reserve(self, floor: int) -> None:
        """Starts on a new number, whose version is above `floor` and all that the map holds."""
        self._merge(State(Promise(max(floor, self.highest_version) // 2)))
        self.replica.reserve()
        self._store()

    def ask(self) -> VoteRequest:
        """The request to send to every replica, and to this one."""
        return self.replica.ask()

    def reply(self, ask: VoteRequest) -> VoteReply:
        """Answers a request that `receive` has taken."""
        return self.replica.reply(ask, has_record=True)

    def receive(self, sender: str, message: VoteRequest | VoteReply) -> bool:
        """False if it must wait until the map has as high an entry as the one that it names."""
        if message.state.written > self.follow().highest:
            return False
        self.replica.receive(sender, message)
        self.step()
        return True

    def step(self) -> None:
        """Reads what is new in the map, applies what is saved, and writes if it has a number."""
        self.follow()
        if self.head.unsaved and self.replica.saved == self.head.highest:
            self._apply()
        if number := self.replica.reserved:
            if version_of(Entry(number)) > self.highest_version:
                self._write(number)
            else:  # a backup has arrived meanwhile
                self.reserve(version_of(Entry(number)) + 2)
        self._store()

    def follow(self) -> Head:
        """Only reads what is new in the map, which an answering-only hub may do too."""
        changed, self._read = set(self._map.log[self._read :]), len(self._map.log)
        for key in changed - {HEAD, PROMISE}:
            if self.highest_version < (version := self._held(key).version) < HIGHEST_VERSION:
                self.highest_version = version
        if HEAD in changed:
            self.head = head = Head.read(self._held(HEAD).value)
            self.saved = max(self.saved, head.base)
            # It was written under a reserved number, so it is as good as its writer's message.
            if head.highest > self.replica.state.written:
                self._merge(State(Promise(head.highest.number), head.highest))
        return self.head

    def _held(self, key: str) -> Order:
        return self._map.entries.get(key, _NOTHING)

    def _apply(self) -> None:
        self._map.merge({**self.head.writes(), HEAD: Head(self.head.highest).item})
        self.follow()

    def _write(self, number: int) -> None:
        ahead, writes = self.head.writes(), dict[str, Values]()
        requests = {request for record in self.head.unsaved for request in record.writes}
        characters = len(self._held(HEAD).value or "")
        for command in self.waiting:
            has_room = characters < _MOST_CHARACTERS and command.request not in requests
            if has_room and self._is_open(command, ahead):
                receipt = {command.receipt: None} if command.receipt else {}
                writes[command.request] = values = {**command.values, **receipt}
                for key in (key for key in values if key.startswith(GRANTED)):  # it only rises
                    before = (ahead.get(key) or self._held(key)).value
                    values[key] = max(values[key] or "0", before or "0", key=int)
                ahead |= {key: Order(version_of(Entry(number)), values[key]) for key in values}
                requests.add(command.request)
                characters += len(repr(values))
        head = self.head.child(number, writes)
        self.offered |= {e.request: head.highest for e in self.waiting if e.request in requests}
        self.replica.write(head.highest)
        self._map.merge({HEAD: head.item})
        self.follow()

    def _is_open(self, command: Command, ahead: Mapping[str, Order]) -> bool:
        return not self.saved_as(command) and not self._conflicts(command, ahead)

    def _conflicts(self, command: Command, ahead: Mapping[str, Order]) -> bool:
        """`ahead` is what the entries that are not yet saved would write."""
        imposed = self._map.holds.imposed
        for key, wanted in command.values.items():
            last = max(self._held(key), ahead.get(key, _NOTHING), key=lambda each: each.version)
            claim = ahead.get(CLAIM + key) or self._held(CLAIM + key)
            if not key.startswith((*HOLDS, GRANTED)) and (
                (last.version > command.expects and last.value != wanted)
                or claim.version > max(command.expects, last.version)
                or (key in imposed and _ends(imposed[key], wanted))
            ):
                return True
        return False

    def _merge(self, state: State) -> None:
        self.replica.receive(self._name, VoteRequest(self.replica.run, state))

    def _store(self) -> None:
        if (state := self.replica.state) != self._stored:
            self._map.merge({PROMISE: Order(state.promise.number, None)})
            self._stored, self.must_store = state, len(self._map.log)


def _ends(restriction: str | None, value: str | None) -> bool:
    return (restriction is None) != (value is None)
