"""Asks hubs for what the record lacks: the keys to callers' names, and lines that were not flushed.

A hub's process that dies never gives away the key to its last names. So a node remembers the *tree*
of each process that it has linked to, and shows it to the next, which derives that key.

A run that did not stop in order leaves a *gap*, which begins at its last frame. The record gets a
frame every `MARK_EVERY_S`, so a gap is short however long the node was idle or down. Each hub is
asked for it once, and told which ids the record has, since it has most of them, and all after a
kill. Any other lines that it turns out to have are dropped.

What has yet to be given is in `lacking.json`, beside the record's files.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from concordance.durable import sync_path, write_durably
from concordance.errors import ConcordanceError
from concordance.node.record.entries import Asked, Entry, Event, Named, Refilled
from concordance.node.record.files import FOLDER, RecordFiles, entries_in, files_in, last_time_s
from concordance.node.threads import in_thread
from concordance.wire.channel import Channel
from concordance.wire.messages import (
    MAX_AGO_MS,
    MAX_GAP_MS,
    MAX_GAPS,
    MAX_RUNS,
    MAX_TREES,
    Keys,
    KeysWanted,
    Refill,
    RefillWanted,
    SentLine,
)
from concordance.wire.sealed_names import tree_of

log = logging.getLogger(__name__)

MARK_EVERY_S = 10.0
_FILE = "lacking.json"
_CLOCK_ERROR_S = 5.0  # that a restart of the machine may bring
_LONGEST_WAIT_S = 90.0  # more than the longest deadline, from a question to its answer
_FIRST_UNIQUE_ID = 1 << 32  # a hub whose ids begin at 1 repeats them in each run

_encode = msgspec.msgpack.Encoder().encode


class _Gap(msgspec.Struct):
    file: int  # the number of the one that has its last frame
    since_s: float
    length_s: float
    heard: list[str] = []  # the hubs that have given their lines
    has: tuple[int, ...] = ()  # as in `RefillWanted`


class _Lacking(msgspec.Struct):
    trees: dict[str, list[bytes]] = {}  # by hub
    gaps: list[_Gap] = []


class Refilling:
    """Make it before this run writes to the record. Only the event loop calls it."""

    def __init__(self, data_dir: Path, files: RecordFiles) -> None:
        self._data_dir, self._files, self._path = data_dir, files, data_dir / FOLDER / _FILE
        self._earlier, self._started_s = files_in(data_dir), time.time()
        self._lacking, self._saving = _Lacking(), asyncio.Lock()
        with suppress(OSError, msgspec.DecodeError):  # a node must start on a bad disk too
            self._lacking = msgspec.json.decode(self._path.read_bytes(), type=_Lacking)
        self._lines: dict[Channel, dict[int, list[SentLine]]] = {}  # so far, by the gap's file
        self._given = asyncio.Queue[tuple[str, Keys | tuple[_Gap, list[SentLine]]]]()

    def hear(self, channel: Channel, tree: bytes) -> None:
        """Asks a hub, as it first names its tree on this link. One of 0.6.0 never does."""
        if tree and channel not in self._lines:
            self._lines[channel], hub = {}, channel.peer.name
            if others := [each for each in self._lacking.trees.get(hub, ()) if each != tree]:
                channel.send(KeysWanted(tuple(others)))
            self._lacking.trees[hub] = [*others, tree][-MAX_TREES:]
            self._given.put_nowait((hub, Keys(())))  # so that it is saved
            self._ask(channel)

    def closed(self, channel: Channel) -> None:
        """Forgets a link that has ended."""
        self._lines.pop(channel, None)

    def take(self, channel: Channel, message: Keys | Refill) -> None:
        """Queues what a hub has given."""
        hub = channel.peer.name
        if isinstance(message, Keys):
            self._given.put_nowait((hub, message))
        elif (lines := self._lines.get(channel, {}).get(message.gap)) is None:
            return
        elif message.line:
            lines.append(message.line)
        else:
            for gap in (each for each in self._lacking.gaps if each.file == message.gap):
                self._given.put_nowait((hub, (gap, lines)))
            del self._lines[channel][message.gap]

    async def run(self) -> None:
        """Finds any new gap, and stores what hubs give, until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._find_gap())
            while True:
                hub, given = await self._given.get()
                if isinstance(given, Keys):
                    named = [Named(time.time(), hub, {}, given.keys)] if given.keys else []
                    if await _stored(partial(self._add, named)):
                        opened, trees = set(map(tree_of, given.keys)), self._lacking.trees
                        trees[hub] = [each for each in trees.get(hub, ()) if each not in opened]
                elif await _stored(partial(self._refill, *given)):
                    given[0].heard.append(hub)
                await self._save()

    async def _find_gap(self) -> None:
        with suppress(OSError, ConcordanceError):  # `node log` reports such a file
            gap, gaps = await in_thread(self._last_gap), self._lacking.gaps
            if gap and all(each.since_s != gap.since_s for each in gaps):
                gaps[:] = [*(each for each in gaps if each.file < gap.file), gap][-MAX_GAPS:]
                for channel in self._lines:
                    self._ask(channel)
                await self._save()

    async def _save(self) -> None:
        async with self._saving:
            content = msgspec.json.encode(self._lacking)
            await _stored(partial(write_durably, self._path, content, private=True))

    def _ask(self, channel: Channel) -> None:
        for gap in self._lacking.gaps:
            if channel.peer.name not in gap.heard and gap.file not in self._lines[channel]:
                self._lines[channel][gap.file] = []
                ago_ms = min(max(int(1000 * (time.time() - gap.since_s)), 0), MAX_AGO_MS)
                channel.send(RefillWanted(gap.file, ago_ms, int(1000 * gap.length_s), gap.has))

    def _last_gap(self) -> _Gap | None:
        for path in reversed(self._earlier):
            if (last_s := last_time_s(path)) is not None:
                ending = entries_in(path, last_s - 1, lambda _: None)
                if any(isinstance(each, Event) and each.kind == "stopped" for each in ending):
                    return None
                down_s = max(self._started_s - last_s, 0)
                length_s = min(down_s + 2 * _CLOCK_ERROR_S, MAX_GAP_MS / 1000)
                sync_path(path)  # or a power cut could yet take what a kill has left
                has = _runs_in(entries_in(path, last_s - 2 * _CLOCK_ERROR_S, lambda _: None))
                return _Gap(int(path.stem), last_s - _CLOCK_ERROR_S, length_s, has=has)
        return None

    def _refill(self, gap: _Gap, lines: list[SentLine]) -> None:
        lacking = {(each.hub, each.id, each.reply): each for each in lines}
        for each in self._entries_near(gap) if lines else ():
            if isinstance(each, Refilled):
                lacking.pop((each.line.hub, each.line.id, each.line.reply), None)
            elif isinstance(each, Asked):
                for id, sent in zip(each.ids, each.sent, strict=True):
                    if isinstance(sent, bytes):
                        lacking.pop((each.hub, id, sent), None)
        ordered = sorted(lacking.values(), key=lambda each: each.after_s)
        self._add([Refilled(gap.since_s + each.after_s, each) for each in ordered])

    def _entries_near(self, gap: _Gap) -> Iterator[Entry]:
        since_s, until_s = (
            gap.since_s - _LONGEST_WAIT_S,
            gap.since_s + gap.length_s + _LONGEST_WAIT_S,
        )
        for path in files_in(self._data_dir):
            if int(path.stem) >= gap.file - 1:
                with suppress(FileNotFoundError):  # it was the oldest, and has just been deleted
                    yield from entries_in(path, since_s, lambda _: None, until_s)

    def _add(self, entries: Sequence[Named | Refilled]) -> None:
        if entries:
            self._files.append([(each.time_s, _encode(each)) for each in entries], ())
            self._files.append([], ())  # a mark, since a gap begins at the last frame's time
            self._files.sync()


def _runs_in(entries: Iterable[Entry]) -> tuple[int, ...]:
    """The longest runs of ids that got replies."""
    asked = (zip(e.ids, e.sent, strict=True) for e in entries if isinstance(e, Asked))
    replied = (id for batch in asked for id, sent in batch if isinstance(sent, bytes))
    ids = {id for id in replied if id >= _FIRST_UNIQUE_ID}
    edges = sorted(ids ^ {id + 1 for id in ids})
    runs = sorted(zip(edges[::2], edges[1::2], strict=True), key=lambda run: run[0] - run[1])
    return tuple(sorted(edge for run in runs[:MAX_RUNS] for edge in run))


async def _stored(write: Callable[[], None]) -> bool:
    """If it was not, the next link asks again."""
    try:
        await in_thread(write)
    except (OSError, ConcordanceError) as error:
        log.warning("the node's record can't take what a hub gave it: %s", error)
        return False
    return True
