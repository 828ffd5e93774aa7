"""Lets a busy hub use more cores. Child processes read its questions, and apply its rule.

A *helper* does only the jobs of deciding.py, which change nothing. The hub keeps its sockets, its
tokens, admission and the audit record, and sends each node one batch however many helpers it has.
So no promise rests on a helper: whatever one fails at, or is slow over, the hub does itself.

    Starting   A job costs more at a helper than here. So there are none until jobs take a good part
               of a core, and then as many as leave each half idle. They end after a quiet minute.
    Epochs     Each one in use is copied into a file in memory, which every helper maps.
    Stalls     Time is counted in steps of a timer, so that a pause of the hub is not a helper's.

journal/helpers.md has the measurements, and the designs that lost.
"""

import asyncio
import logging
import math
import os
import socket
import subprocess
import time
import weakref
from collections import deque
from copy import copy
from dataclasses import dataclass, field
from itertools import count
from typing import Any, cast, overload

import msgspec

from concordance.epoch.record import Calibration
from concordance.hub.answering import helper
from concordance.hub.answering.deciding import Concluded, Concluding, Examined, Examining
from concordance.hub.answering.helper import MOST_FRAME_BYTES, Job, Report, Result
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.parcels import packed
from concordance.hub.waiting import Changes
from concordance.hub.worker import start_child
from concordance.wire.frames import FrameReader, frame

log = logging.getLogger(__name__)

_MOST_BY_DEFAULT = 6  # the hub's own part of a question keeps no more than these busy
_OWN_CORES = 2  # for the loop, and for its threads
_BUSY_FROM, _BUSY_UNTIL, _SHARE_OF_EACH = 0.2, 0.1, 0.5  # of a core, for jobs
_LOOK_S = 0.5
_LOOKS_TO_START, _LOOKS_TO_END = 3, 120
_MOST_JOBS = 128  # at one helper. The hub does any more, and its queue then sheds load.
_MOST_IN_AN_ORDER = 16  # so that a helper at work reports often
_STEP_S = 0.025
_STEPS_TO_STALL, _STEPS_TO_KILL = 3, 400

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Report).decode

Done = asyncio.Future[Result | None]


def most_helpers() -> int:
    """The default, for the cores that this process may use. Only Linux has files in memory."""
    if not hasattr(os, "memfd_create"):
        return 0
    return min(max(len(os.sched_getaffinity(0)) - _OWN_CORES, 0), _MOST_BY_DEFAULT)


@dataclass(slots=True)
class _Order:
    done: list[Done] = field(default_factory=list)
    keys: frozenset[int] | None = None  # of the epochs that it tells the helper to hold

    def give_back(self) -> None:
        """Has the hub do its jobs."""
        for done in self.done:
            if not done.done():
                done.set_result(None)


class _Helper(asyncio.Protocol):
    """The link to one process."""

    def __init__(self, process: subprocess.Popen[bytes]) -> None:
        self.process = process
        self.told = self.keys = frozenset[int]()  # the epochs that it is to hold, and does
        self.jobs = 0  # with no result yet
        self.spent_s = 0.0
        self.is_stalled = self.has_ended = False
        self._loop = asyncio.get_running_loop()
        self._reader = FrameReader(MOST_FRAME_BYTES)
        self._unsent: list[tuple[int, Job]] = []
        self._next = _Order()
        self._orders = deque[_Order]()
        self._steps = 0  # since its last report
        self._is_stepping = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def hold(self, paths: dict[int, str]) -> None:
        self._flush()
        self.told = frozenset(paths)
        self.keys &= self.told
        self._send(frame(_encode(paths)), _Order(keys=self.told))

    def do(self, key: int, job: Job) -> Done:
        """All of this turn's jobs leave together."""
        if not self._unsent:
            self._loop.call_soon(self._flush)
        self._unsent.append((key, job))
        self._next.done.append(done := self._loop.create_future())
        self.jobs += 1
        if len(self._unsent) >= _MOST_IN_AN_ORDER:
            self._flush()
        return done

    def data_received(self, data: bytes) -> None:
        for payload in self._reader.feed(data):
            report, order = _decode(payload), self._orders.popleft()
            self._steps, self.spent_s = 0, self.spent_s + report.took_s
            self.jobs -= len(order.done)
            self.is_stalled &= bool(self._orders)
            if order.keys is not None:
                self.keys = order.keys & self.told
            for done, result in zip(order.done, report.results, strict=True):
                if not done.done():
                    done.set_result(result)

    def connection_lost(self, exc: Exception | None) -> None:
        self.has_ended = True
        self._give_back()

    def end(self) -> None:
        self._transport.abort()
        self.process.kill()
        self._give_back()

    def _flush(self) -> None:
        if self._unsent:
            jobs, order, self._unsent, self._next = self._unsent, self._next, [], _Order()
            try:
                framed = frame(_encode(jobs))
            except Exception as error:  # whose text may quote a question
                log.warning("no helper can be sent a job: %s", type(error).__name__)
                self.jobs -= len(jobs)
                order.give_back()
            else:
                self._send(framed, order)

    def _send(self, framed: bytes, order: _Order) -> None:
        """Reports are matched to orders by their place, so only one that leaves may take one."""
        self._orders.append(order)
        if not self._transport.is_closing():
            self._transport.write(framed)
        if not self._is_stepping:
            self._is_stepping = True
            self._loop.call_later(_STEP_S, self._step)

    def _step(self) -> None:
        self._steps = self._steps + 1 if self._orders else 0
        if self._steps >= _STEPS_TO_KILL:
            self.end()
        elif self._steps >= _STEPS_TO_STALL:
            self._give_back()
        self._is_stepping = bool(self._orders) and not self.has_ended
        if self._is_stepping:
            self._loop.call_later(_STEP_S, self._step)

    def _give_back(self) -> None:
        self.is_stalled = True
        for order in *self._orders, self._next:
            order.give_back()


class Helpers:
    """Does each job at a helper, or else here."""

    def __init__(self, most: int = 0) -> None:
        self._most = most
        self._helpers: list[_Helper] = []
        self._is_busy = False
        self._spent_s = 0.0  # on jobs here
        self._keys = weakref.WeakKeyDictionary[PreparedEpoch, int]()  # 0 until it is copied
        self._files: dict[int, int] = {}  # descriptors, by key
        self._numbers = count(1)
        self._changes = Changes()  # to the epochs

    @property
    def count(self) -> int:
        """How many are running."""
        return len(self._helpers)

    @overload
    async def do(self, epoch: PreparedEpoch, job: Examining, is_small: bool) -> Examined: ...
    @overload
    async def do(self, epoch: PreparedEpoch, job: Concluding, is_small: bool) -> Concluded: ...
    async def do(self, epoch: PreparedEpoch, job: Job, is_small: bool) -> Any:
        """A job that is not small is done on the loop, whose queue charges its caller for that."""
        if not (is_small and self._most):
            return job.do(epoch)
        done = self._hand_out(epoch, job) if self._is_busy else None
        if done and (result := await done):
            return result
        began_s = time.thread_time()
        result = job.do(epoch)
        self._spent_s += time.thread_time() - began_s
        return result

    async def run(self) -> None:
        """Starts and ends helpers, and keeps them supplied with epochs, until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                for duty in (self._follow_load, self._follow_epochs) if self._most else ():
                    tasks.create_task(duty())
        finally:
            self._is_busy = False
            for each in self._helpers:
                each.end()
            self._helpers = []
            self._drop_files()

    def _hand_out(self, epoch: PreparedEpoch, job: Job) -> Done | None:
        if (key := self._keys.get(epoch)) is None:
            self._keys[epoch] = 0
            self._changes.notify()
        idlest, fewest = None, _MOST_JOBS
        for each in self._helpers:
            if each.jobs < fewest and key in each.keys and not each.is_stalled:
                idlest, fewest = each, each.jobs
        return idlest.do(key, job) if idlest and key else None

    async def _follow_load(self) -> None:
        shares = deque([0.0], _LOOKS_TO_END)
        while True:
            began_s, self._spent_s = time.monotonic(), 0.0
            for each in self._helpers:
                each.spent_s = 0.0
            await asyncio.sleep(_LOOK_S)
            spent_s = self._spent_s + sum(each.spent_s for each in self._helpers)
            shares.append(spent_s / (time.monotonic() - began_s))
            least = min(list(shares)[-_LOOKS_TO_START:])
            self._is_busy = shares[-1] > (_BUSY_UNTIL if self._is_busy else _BUSY_FROM)
            for each in [each for each in self._helpers if each.has_ended]:
                log.warning("a helper has ended, or stalled for too long")
                await self._end(each)
                least, shares = 0, deque([0.0], _LOOKS_TO_END)  # or it might restart without rest
            if self._wanted(least) > self.count:
                await self._start()
            elif len(shares) == _LOOKS_TO_END and self._wanted(2 * max(shares)) < self.count:
                await self._end(self._helpers[-1])
            self._changes.notify()

    def _wanted(self, share: float) -> int:
        """A second is of use at once, since the hub soon has twice the time for its own part."""
        return min(1 + math.ceil(share / _SHARE_OF_EACH), self._most) if share > _BUSY_FROM else 0

    async def _start(self) -> None:
        ours, theirs = socket.socketpair()
        with theirs:
            started = _Helper(await asyncio.to_thread(start_child, helper.__name__, theirs))
        await asyncio.get_running_loop().connect_accepted_socket(lambda: started, ours)
        self._helpers.append(started)
        log.info("started a helper for the load, which makes %d", self.count)

    async def _end(self, ended: _Helper) -> None:
        self._helpers.remove(ended)
        ended.end()
        await asyncio.to_thread(ended.process.communicate)
        if not self._helpers:
            self._drop_files()

    async def _follow_epochs(self) -> None:
        while True:
            seen = self._changes.count
            if self._helpers:
                await self._copy_epochs()
                keys = set(self._keys.values()) & self._files.keys()
                paths = {key: f"/proc/{os.getpid()}/fd/{self._files[key]}" for key in keys}
                for each in (each for each in self._helpers if each.told != keys):
                    each.hold(paths)
                if all(each.keys == keys for each in self._helpers):  # so none is about to open one
                    for key in self._files.keys() - keys:
                        os.close(self._files.pop(key))
            await self._changes.until(lambda: self._changes.count != seen)  # noqa: B023

    async def _copy_epochs(self) -> None:
        for epoch in [epoch for epoch, key in self._keys.items() if key not in self._files]:
            descriptor = await asyncio.to_thread(_file_of, _slimmed(epoch))
            self._keys[epoch] = key = next(self._numbers)
            self._files[key] = descriptor

    def _drop_files(self) -> None:
        while self._files:
            os.close(self._files.popitem()[1])


def _slimmed(epoch: PreparedEpoch) -> PreparedEpoch:
    """Without the cases, which are large, and without what only the hub's own loop changes."""
    slim, calibration = copy(epoch), epoch.calibration
    slim.calibration = Calibration((), calibration.default_candidates, calibration.catalogue)
    slim.panel = copy(epoch.panel)
    slim.panel.patience = None
    slim.earlier = [each._replace(epoch=_slimmed(each.epoch)) for each in epoch.earlier]
    return slim


def _file_of(epoch: PreparedEpoch) -> int:
    with os.fdopen(os.memfd_create("epoch"), "wb") as file:
        file.writelines(packed(epoch))
        file.flush()
        return os.dup(file.fileno())
