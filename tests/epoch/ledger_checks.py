"""What the ledger promises, checked from its stored entries by code that shares none of its own."""

import base64
import json

from concordance.hub.ledger.holds import Holds
from concordance.wire.messages import Order
from tests.epoch.observer import Violation

ROOT = "entry/0000000000000000-"
RECORDS = {}  # every entry that any map has held, however briefly. A name is a digest.


class MemoryMap:
    def __init__(self, entries=()):
        self.entries, self.log = {}, []
        self.holds = Holds(self.entries)
        self.merge(dict(entries))

    def merge(self, entries):
        def rank(item):
            return item.version, item.value is not None, item.value or ""

        before = len(self.log)
        for key, item in entries.items():
            if key not in self.entries or rank(item) > rank(self.entries[key]):
                self.entries[key] = item
                self.log.append(key)
                RECORDS.update(records_in({key: item}))
        self.holds.take(self.log[before:])


def name_of(entry):
    return f"entry/{entry.number:016x}-{entry.digest.hex()}"


def records_in(items):
    """By name, each entry that a map's head holds: its number, its parent's name and its writes."""
    if "ledger/head" not in items:
        return {}
    (parent, unsaved), records = json.loads(items["ledger/head"].value), {}
    for entry, writes in unsaved:
        records[_name(*entry)], parent = (entry[0], _name(*parent), writes), entry
    return records


def _name(number, digest):
    return f"entry/{number:016x}-{base64.b64decode(digest).hex()}"


def ancestry(head, records):
    """The entry's name and record, after those of its ancestors."""
    path = []
    while head != ROOT:
        number, parent, writes = records[head]
        path.append((head, number, writes))
        head = parent
    return path[::-1]


def keeps(items, name, records):
    """Whether a map's chain has this entry, and the map has all that the forgotten ones wrote."""
    if name == ROOT or "ledger/head" not in items:
        return name == ROOT
    forgotten = ancestry(_name(*json.loads(items["ledger/head"].value)[0]), records)
    return (name in records_in(items) or any(name == each for each, _, _ in forgotten)) and all(
        key in items and items[key].version >= 2 * number
        for _, number, writes in forgotten
        for values in writes.values()
        for key in values
    )


def check_chain(saved, records, commands, ended=None):
    """`saved` names every entry that a replica ever took as saved. Returns the values they give.

    `ended` has, for each key, the latest revision that a removal named when it acted with no entry.
    """
    path = ancestry(max(saved, default=ROOT), records)
    if forked := set(saved) - {ROOT, *(name for name, _, _ in path)}:
        raise Violation(f"fork: {min(forked)} was saved, and is not in the chain")
    values, requests = {}, set()
    for _, number, writes in path:
        for request in writes:
            if request in requests:
                raise Violation(f"twice: {request} is in the chain twice")
            requests.add(request)
            command = commands[request]
            for key, value in command.values.items():
                last = values.get(key)
                if last and value is None and ended and ended.get(key, -1) >= last.version:
                    last = None  # that value was no longer in force, so nothing is undone
                if last and last.version > command.expects and last.value != value:
                    raise Violation(f"undone: {request} replaced a write that it had not seen")
                values[key] = Order(2 * number, value)
    return values, requests
