"""One replica's part in the ledger, with no sockets, disks or clocks.

The ledger is a second instance of the epochs' `Replica`. Its records are entries, each the child of
the highest that a majority knew of. So the saved entries form one chain, and every replica that
reads it makes the same decisions.

A *command* names the *revision* that its caller had seen. It enters the chain only if none of its
keys has been given another value since. A write that is abandoned, stalled or copied therefore
can't undo a later one, whenever it arrives. Even a command that changes nothing makes an entry, so
that it shuts out the earlier ones. A command also has a request id, and enters the chain only once.

A saved entry's values go into the replica's map, where every other part of the hub reads them. A
*restriction* only takes trust away, and can't wait for a majority. It goes straight into the map,
and is held there until an entry saves it: see holds.py.

A majority of disks can be lost, and a backup then brings back an older chain. Numbers keep above
the time, so a later entry still beats a lost one if that turns up in another backup.

The caller has two duties. It passes the map between replicas. And the first `must_store` changes of
the map must be on disk before a message is sent, even to this replica itself.
"""

from collections.abc import Mapping, Sequence
from itertools import islice
from typing import NamedTuple, Protocol

import msgspec

from concordance.epoch.protocol import Replica, VoteReply, VoteRequest
from concordance.epoch.state import Entry, Promise, State
from concordance.hub.ledger.chain import (
    ENTRY,
    PROMISE,
    SAVED,
    Chain,
    Record,
    Values,
    Write,
    encode,
    entry_named,
    key_of_entry,
    version_of,
)
from concordance.hub.ledger.holds import HOLDS, Holds, key_of_hold
from concordance.wire.messages import HIGHEST_VERSION, Order

NO_REVISION = -1  # what a caller expects who names none: that the keys were never written
_MOST_CHARACTERS = 128 << 10  # in an entry, and one command more, so that it fits a frame
_HOLDS_AT_ONCE = 100  # likewise
_UNKNOWN = object()  # a claimed value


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
    is_private: bool = False  # the chain gets only its keys, and its caller then stores the values


class _Ahead:
    """What the entries that are not yet saved would write."""

    def __init__(self) -> None:
        self.requests: set[str] = set()
        self.values: dict[str, tuple[int, object]] = {}  # each with its version

    def add(self, entry: Entry, write: Write) -> None:
        self.requests.add(write.request)
        self.values |= {key: (version_of(entry), value) for key, value in write.values.items()}
        self.values |= dict.fromkeys(write.claims, (version_of(entry), _UNKNOWN))


class Ledger:
    """Decides commands. After any change to the map or to `waiting`, call `step`."""

    def __init__(self, name: str, replicas: Sequence[str], run: str, held: Map) -> None:
        """`run` must differ from that of every other start of every replica."""
        self.waiting: list[Command] = []
        self.offered: dict[str, Entry] = {}  # the last entry that each request was put in
        self.must_store = 0
        self.chain = Chain()
        self._name = name
        self._map = held
        self._read = 0  # a place in the map's log
        self.highest_version = 0  # of the values that can still be replaced
        # Its holder is not stored. A restart makes the number nobody's, which is always safe.
        promised = held.entries[PROMISE].version if PROMISE in held.entries else 0
        self.replica = Replica(name, replicas, run, State(Promise(promised)))
        self._stored = self.replica.state

    @property
    def revision(self) -> int:
        """Every command that is made from now on gets a higher version than this."""
        return version_of(self.chain.saved)

    @property
    def covers_map(self) -> bool:
        """False before the first entry, and while restrictions or a backup are above the last."""
        return self.revision >= max(self.highest_version, 1)

    @property
    def has_work(self) -> bool:
        """Whether a command waits, or an entry is neither saved nor overtaken."""
        is_undecided = self.chain.highest > self.chain.saved
        return is_undecided or any(self._is_open(each, _Ahead()) for each in self.waiting)

    @property
    def needs_number(self) -> bool:
        """Whether the work can't be done by asking for votes on what is already proposed."""
        state = self.replica.state
        is_offered = state.promise.number == state.written.number > self.chain.saved.number
        return self.has_work and not (self.replica.reserving or is_offered)

    @property
    def is_contended(self) -> bool:
        """Whether a new number would outbid one that another replica may be about to use."""
        return self.replica.state.promise.number > self.chain.highest.number

    def saved_as(self, command: Command) -> int:
        """The version that the command was saved with, or 0."""
        return self.chain.requests.get(command.request, 0)

    def is_undecided(self, command: Command) -> bool:
        """Whether this replica has put it in an entry that may yet be saved."""
        return self.offered.get(command.request, Entry()) > self.chain.saved

    def is_refused(self, command: Command) -> bool:
        """Whether this copy of it has had no effect, and never will."""
        may_act = self.saved_as(command) or self.is_undecided(command)
        return not may_act and self.is_overtaken(command)

    def is_overtaken(self, command: Command, *, or_may_be: bool = False) -> bool:
        """Whether one of its keys has got another value since its revision, or since its entry.

        `or_may_be` also counts the entries that are not yet known to be saved.
        """
        command = command._replace(expects=self.saved_as(command) or command.expects)
        return self._conflicts(command, self._ahead() if or_may_be else _Ahead())

    def restrict(self, command: Command) -> Command:
        """Puts restrictions in force at once. Returns the command that saves them.

        Their keys are written too, just above all that both the caller and this replica have seen.
        That shuts out a write with an earlier revision, and is all that a 0.4.0 hub reads.
        """
        self._follow()
        above = (min(command.expects, version_of(self.chain.highest)) + 1) | 1
        hold, text = key_of_hold(command.request), msgspec.json.encode(command.values).decode()
        if not self.saved_as(command) and hold not in self._map.entries:
            self._map.merge({hold: Order(above, text)})
        for key, value in () if self.saved_as(command) else command.values.items():
            known, version = self._map.entries.get(key), above
            if known and known.version <= command.expects and _ends(value, known.value):
                version = max(above, known.version + 1)  # it may be older than the ledger
            self._map.merge({key: Order(version, value)})
        return command._replace(values={**command.values, hold: None})

    def release(self, command: Command) -> None:
        """Ends the hold of a restriction that has turned out to be late."""
        if (hold := key_of_hold(command.request)) in self._map.holds.open:
            self._map.merge({hold: Order(self._map.entries[hold].version + 1, None)})

    def saving_holds(self, request: str) -> Command:
        """A command that saves open holds. It needs `covers_map`."""
        values: dict[str, str | None] = {}
        for hold, imposed in islice(self._map.holds.open.items(), _HOLDS_AT_ONCE):
            values |= {**imposed, hold: None}
        return Command(request, values, self.revision)

    def reserve(self, now_us: int) -> None:
        """Starts on a new number, whose version is above the time and all that the map holds."""
        self._merge(State(Promise(max(now_us, self.highest_version) // 2)))
        self.replica.reserve()
        self._store()

    def ask(self) -> VoteRequest:
        """The request to send to every replica, and to this one."""
        return self.replica.ask()

    def reply(self, ask: VoteRequest) -> VoteReply:
        """Answers a request that `receive` has taken."""
        return self.replica.reply(ask, has_record=True)

    def receive(self, sender: str, message: VoteRequest | VoteReply) -> bool:
        """False if it must wait until the map has the entry that it names, and the ancestors."""
        self._follow()
        if not self.chain.holds(message.state.written):
            return False
        self.replica.receive(sender, message)
        self.step()
        return True

    def step(self) -> None:
        """Reads what is new in the map, applies what is saved, and writes if it has a number."""
        self._follow()
        self._apply(self.replica.saved)
        if number := self.replica.reserved:
            if version_of(Entry(number)) > self.highest_version:
                self._write(number)
            else:  # a backup has arrived meanwhile
                self.reserve(version_of(Entry(number)) + 2)
        self._store()

    def _follow(self) -> None:
        held = self._map
        for key in held.log[self._read :]:
            item = held.entries[key]
            if key.startswith(ENTRY) and item.value:
                self.chain.add(entry_named(key), item.value)
            elif key != PROMISE and item.version < HIGHEST_VERSION:
                self.highest_version = max(self.highest_version, item.version)
        self._read = len(held.log)
        # An entry was written under a reserved number, so it is as good as its writer's message.
        if (highest := self.chain.highest) > self.replica.state.written:
            self._merge(State(Promise(highest.number), highest))
        if (saved := held.entries.get(SAVED)) and saved.value:
            self._apply(entry_named(saved.value))

    def _apply(self, saved: Entry) -> None:
        if saved > self.chain.saved and self.chain.holds(saved):
            self._map.merge({SAVED: Order(version_of(saved), key_of_entry(saved))})
            for version, values in self.chain.save(saved):
                self._map.merge({key: Order(version, value) for key, value in values.items()})

    def _ahead(self) -> _Ahead:
        ahead = _Ahead()
        for entry, record in self.chain.unsaved(self.replica.state.written):
            for write in record.writes:
                ahead.add(entry, write)
        return ahead

    def _write(self, number: int) -> None:
        ahead, writes, characters = self._ahead(), [], 0
        for command in self.waiting:
            if characters < _MOST_CHARACTERS and self._is_open(command, ahead):
                writes.append(write := _write_of(command))
                ahead.add(Entry(number), write)
                characters += len(repr(write))
        entry, text = encode(Record(number, self.replica.state.written, tuple(writes)))
        self.offered |= {e.request: entry for e in self.waiting if e.request in ahead.requests}
        self.replica.write(entry)
        self._map.merge({key_of_entry(entry): Order(0, text)})
        self._follow()

    def _is_open(self, command: Command, ahead: _Ahead) -> bool:
        is_in_chain = self.saved_as(command) or command.request in ahead.requests
        return not is_in_chain and not self._conflicts(command, ahead)

    def _conflicts(self, command: Command, ahead: _Ahead) -> bool:
        imposed = self._map.holds.imposed
        for key, wanted in command.values.items():
            if key.startswith(HOLDS):
                continue
            if key in imposed and _ends(imposed[key], wanted):
                return True
            held = self._map.entries.get(key)
            version, value = max(
                (held.version, held.value) if held else (NO_REVISION, None),
                (self.chain.claims.get(key, NO_REVISION), _UNKNOWN),
                ahead.values.get(key, (NO_REVISION, None)),
                key=lambda each: each[0],
            )
            if version > command.expects and value != wanted:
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


def _write_of(command: Command) -> Write:
    if command.is_private:
        return Write(command.request, {}, tuple(command.values))
    return Write(command.request, command.values)
