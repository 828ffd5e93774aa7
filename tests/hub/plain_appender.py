"""For a hub whose clock or disk is simulated, which no native thread could serve."""

import asyncio
import os
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from concordance.hub import disk
from concordance.hub.audit._appender import MOST_ORDERS


class PlainAppender(ThreadPoolExecutor):
    """The same writes, syncs and reports, through `os` and the loop's `run_in_executor`."""

    def __init__(self):
        super().__init__(1)
        self._orders = deque()

    @property
    def is_full(self):
        return len(self._orders) >= MOST_ORDERS

    def append(self, *order):
        self._orders.append(order)
        if len(self._orders) == 1:
            self._begin()

    def _begin(self):
        orders = []
        for each in self._orders:
            if each[0] != self._orders[0][0]:
                break
            orders.append(each)
        done = asyncio.get_running_loop().run_in_executor(self, disk._timed, _write, orders)
        done.add_done_callback(lambda _: done.cancelled() or self._report(orders, done.result()))

    def _report(self, orders, error):
        for _ in orders:
            self._orders.popleft()
        if self._orders:
            self._begin()
        for *_, on_done in orders:
            on_done(error)


def _write(orders):
    try:
        for descriptor, data, offset, _ in orders:
            done = 0
            while done < len(data):
                done += os.pwrite(descriptor, data[done:], offset + done)
        os.fdatasync(descriptor)
    except OSError as error:
        return error.errno
    return 0
