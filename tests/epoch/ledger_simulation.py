"""Real `Ledger`s under random faults, with callers whose requests are copied, late or unanswered.

Unlike in the explorer, a disk lags behind its memory, the map's items travel apart from the votes
and in any order (but a head only with all the rest), and any message may be lost, repeated or
overtaken.

    python -m tests.epoch.ledger_simulation 1000    # so many seeds, and what happened in them
"""

import random
import sys
from collections import Counter

from concordance.epoch.protocol import VoteRequest
from concordance.hub.ledger.core import NO_REVISION, Command, Ledger
from tests.epoch.ledger_checks import (
    RECORDS,
    ROOT,
    MemoryMap,
    ancestry,
    check_chain,
    keeps,
    name_of,
    records_in,
)
from tests.epoch.observer import Violation


class Hub:
    def __init__(self, name):
        self.name, self.disk, self.lost_writes = name, {}, False
        self.checked = self.observed = None, None, None  # so that no check is repeated

    def sync(self):
        self.disk, self.stored = dict(self.map.entries), len(self.map.log)


class Simulation:
    last = ("ledger/head",)

    def __init__(self, seed, hubs=3, ledger=Ledger):
        self.random, self.new_ledger = random.Random(seed), ledger
        self.hubs = [Hub(f"hub-{index}") for index in range(hubs)]
        self.counts, self.cut, self.network = Counter(), set(), []
        self.commands, self.removals, self.backups = {}, set(), [{}]
        self.records, self.saved, self.acknowledged = RECORDS, set(), {}
        self.records.clear()
        self.copies, self.refused, self.ended = Counter(), Counter(), {}
        for hub in self.hubs:
            self._start(hub)

    def run(self, steps=4000):
        events = {
            self._deliver: 500, self._sync: 150, self._copy_items: 100, self._ask: 120,
            self._reserve: 15, self._request: 10, self._send_late_copy: 8, self._give_up: 2,
            self._back_up: 2, self._restart: 1.5, self._partition: 2, self._save_holds: 3,
        }  # fmt: skip
        for event in self.random.choices(list(events), list(events.values()), k=steps):
            event(self.random.choice(self.hubs))
            self._observe()
            self._check_disks()
        self._finish()
        return self.counts

    def _start(self, hub):
        hub.map, names = MemoryMap(sorted(hub.disk.items())), [each.name for each in self.hubs]
        hub.stored = len(hub.map.log)
        hub.ledger = self.new_ledger(hub.name, names, self.random.randbytes(4).hex(), hub.map)
        hub.ledger.step()

    def _sync(self, hub):
        hub.sync()

    def _back_up(self, hub):
        self.backups.append(hub.disk)

    def _partition(self, _):
        self.cut = set(self.random.sample(self.hubs, self.random.choice([0, len(self.hubs) // 2])))

    def _restart(self, hub):
        backup = self.random.choice(self.backups)
        others = sum(each.lost_writes for each in self.hubs if each is not hub)
        if self.random.random() < 0.7 and others < len(self.hubs) // 2:
            hub.disk, hub.lost_writes = self.random.choice([{}, backup]), True
            self.counts["lost disks"] += 1
        elif self.random.random() < 0.5:
            (restored := MemoryMap(hub.disk)).merge(backup)
            hub.disk = restored.entries
            self.counts["restores"] += 1
        self._start(hub)

    def _copy_items(self, hub):
        other = self.random.choice(self.hubs)
        if (hub in self.cut) == (other in self.cut):
            share = self.random.choice([0.5, 1, 1])
            items = [e for e in hub.map.entries.items() if share == 1 or e[0] not in self.last]
            other.map.merge({k: item for k, item in items if self.random.random() < share})
            other.ledger.step()

    def _post(self, sender, receiver, message):
        self.network.append((sender, sender.ledger, sender.ledger.must_store, receiver, message))

    def _ask(self, hub):
        if hub.ledger.has_work or not hub.ledger.replica.voting:
            for other in self.hubs:
                self._post(hub, other, hub.ledger.ask())

    def _deliver(self, _):
        if not self.network:
            return
        at = self.random.randrange(len(self.network))
        sender, ledger, must_store, receiver, message = self.network[at]
        if must_store:  # it has yet to leave its hub
            if ledger is not sender.ledger:
                del self.network[at]
            elif sender.stored >= must_store:
                self.network[at] = sender, ledger, 0, receiver, message
            return
        if self.random.random() > 0.05:
            del self.network[at]
        if self.random.random() <= 0.1 or (sender in self.cut) != (receiver in self.cut):
            return
        if receiver.ledger.receive(sender.name, message) and type(message) is VoteRequest:
            self._post(receiver, sender, receiver.ledger.reply(message))

    def _reserve(self, hub):
        if hub.ledger.needs_number and (not hub.ledger.is_contended or self.random.random() < 0.3):
            hub.ledger.reserve(self.random.choice([0, 0, 50]))

    def _request(self, hub):
        request, key = f"request-{len(self.commands)}", self.random.choice(["a", "b", "confirmed"])
        seen = NO_REVISION if self.random.random() < 0.15 else hub.ledger.revision
        value = self.random.choice(["x", "y", "z" if key == "confirmed" else None])
        receipt = "" if key == "confirmed" else f"receipt/{request}"
        self.commands[request] = Command(request, {key: value}, seen, receipt)
        if value is None:
            self.removals.add(request)
        if self.random.random() < 0.8:  # or even its first copy is late
            self._take(hub, self.commands[request])

    def _save_holds(self, hub):
        if hub.map.holds.open:
            command = hub.ledger.saving_holds(f"holds-{len(self.commands)}")
            self.commands[command.request] = command
            self._take(hub, command)

    def _send_late_copy(self, hub):
        if self.commands:
            self.counts["late copies"] += 1
            self._take(hub, self.commands[self.random.choice(list(self.commands)[-8:])])

    def _take(self, hub, command):
        self.copies[command.request] += 1
        if command.request in self.removals and not hub.ledger.is_overtaken(command):
            command = hub.ledger.restrict(command)
            self.ended |= {k: max(self.ended.get(k, -1), command.expects) for k in command.values}
            self.counts["removals"] += 1
        hub.ledger.waiting.append(command)
        hub.ledger.step()

    def _give_up(self, hub):
        """The reply is lost, or says that nothing was changed."""
        if hub.ledger.waiting:
            command = hub.ledger.waiting.pop(0)
            self.refused[command.request] += not hub.ledger.is_undecided(command)
            self.counts["given up"] += 1

    def _observe(self):
        for hub in self.hubs:
            ledger = hub.ledger
            hub.lost_writes &= not (ledger.replica.voting and hub.stored >= ledger.must_store)
            self.saved.add(name_of(ledger.saved))
            if hub.observed == (ledger, len(hub.map.log), ledger.waiting):
                continue
            hub.observed = ledger, len(hub.map.log), list(ledger.waiting)
            for command in list(ledger.waiting):
                if version := ledger.saved_as(command):
                    self.acknowledged[command.request] = version
                elif ledger.is_refused(command):
                    self.refused[command.request] += 1
                    self.counts["conflicts"] += 1
                    ledger.release(command)
                else:
                    continue
                ledger.waiting.remove(command)

    def _check_disks(self):
        newest = max(self.saved)
        keepers = sum(hub.lost_writes or self._keeps(hub, newest) for hub in self.hubs)
        if newest != ROOT and 2 * keepers <= len(self.hubs):
            raise Violation(f"lost: {newest} is saved, but a majority vote without it")

    def _keeps(self, hub, name):
        if hub.checked[0] is not hub.disk or hub.checked[1] != name:
            hub.checked = hub.disk, name, keeps(hub.disk, name, self.records)
        return hub.checked[2]

    def _finish(self):
        """With no more faults, every command is decided, and all replicas hold the same values."""
        self.cut, self.network = set(), []
        for turn in range(60):
            proposer = self.hubs[turn // 4 % len(self.hubs)].ledger
            if proposer.needs_number:
                proposer.reserve(0)
            for hub in self.hubs:
                for other in self.hubs:
                    other.map.merge(hub.map.entries)
                    other.ledger.receive(hub.name, ask := hub.ledger.ask())
                    hub.map.merge(other.map.entries)
                    hub.ledger.receive(other.name, other.ledger.reply(ask))
                    self._observe()
        values, requests = check_chain(self.saved, self.records, self.commands, self.ended)
        if any(hub.ledger.has_work or not hub.ledger.replica.voting for hub in self.hubs):
            raise Violation("stuck: a command waits, though every replica is linked")
        written = {
            (key, value, 2 * number)
            for _, number, writes in ancestry(max(self.saved), self.records)
            for each in writes.values()
            for key, value in each.items()
        }

        def is_written(request):
            """One with no receipt may count another's entry, if that is since its revision."""
            command, version = self.commands[request], self.acknowledged[request]
            same = ("confirmed", command.values.get("confirmed"), version) in written
            return request.startswith("holds") or (same and version > command.expects)

        def stands(request):
            """One with no receipt may be refused after it was saved, but only once replaced."""
            return self.commands[request].receipt or request == last_confirmation

        chain = ancestry(max(self.saved), self.records)
        confirmations = [r for _, _, writes in chain for r in writes if "confirmed" in writes[r]]
        last_confirmation = confirmations[-1] if confirmations else None
        if lost := {each for each in self.acknowledged.keys() - requests if not is_written(each)}:
            raise Violation(f"lost: {min(lost)} was acknowledged, and is not in the chain")
        if acted := {e for e in filter(stands, requests) if self.refused[e] == self.copies[e]}:
            raise Violation(
                f"acted: every copy of {min(acted)} was refused, but it is in the chain"
            )
        for hub in self.hubs:
            if records_in(hub.map.entries):
                raise Violation(f"leak: {hub.name} still holds an entry")
            for key in values.keys() & {"a", "b", "confirmed"}:
                held, was_seen = (
                    hub.map.entries[key],
                    self.ended.get(key, -1) >= values[key].version,
                )
                if held != values[key] and not (was_seen and held.value is None):
                    raise Violation(f"undone: {hub.name} holds another {key} than the chain")
        self.counts["acknowledged"] += len(self.acknowledged)


if __name__ == "__main__":
    for size in (3, 5):
        runs = (Simulation(seed, size).run() for seed in range(int(sys.argv[1])))
        print(size, "replicas:", dict(sum(runs, Counter())), flush=True)
