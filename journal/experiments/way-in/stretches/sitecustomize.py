"""Times each stretch of a hub's tasks, its links, its threads and its waits for the record.

With this folder on PYTHONPATH, hub-0 appends a table to the file STRETCHES every 5 s.
"""

import asyncio
import gc
import os
import sys
import time
from collections import defaultdict
from collections.abc import Coroutine
from concurrent.futures import thread

took = defaultdict(list)


def timed(owner, name, label):
    function = getattr(owner, name)

    def call(self, *arguments):
        key, began_s = label(self), time.monotonic()
        try:
            return function(self, *arguments)
        finally:
            took[key].append(time.monotonic() - began_s)

    async def wait(self, *arguments):
        began_s = time.monotonic()
        result = await function(self, *arguments)
        took[label(self)].append(time.monotonic() - began_s)
        return result

    setattr(owner, name, wait if asyncio.iscoroutinefunction(function) else call)


class Stretches(Coroutine):
    def __init__(self, inner):
        self.inner = inner

    def send(self, value):
        return self.inner.send(value)

    def throw(self, *error):
        return self.inner.throw(*error)

    def __await__(self):
        raise NotImplementedError


def work_of(item):
    function = (getattr(item.fn, "args", None) or [item.fn])[0]
    return f"thread {getattr(function, '__qualname__', '?')}"


def collected(phase, info, began=[0]):  # noqa: B006
    if phase == "stop":
        took[f"gc {info['generation']}"].append(time.monotonic() - began[0])
    began[0] = time.monotonic()


def report():
    asyncio.get_running_loop().call_later(5, report)
    with open(os.environ["STRETCHES"], "a") as file:  # noqa: PTH123
        print("== count, ms in all, p50, p99, longest", file=file)
        for key, each in sorted(took.items(), key=lambda pair: -sum(pair[1]))[:24]:
            each.sort()
            parts = sum(each), each[len(each) // 2], each[len(each) * 99 // 100], each[-1]
            print(key[-34:], len(each), *(f"{1e3 * part:.2f}" for part in parts), file=file)
    took.clear()


if "run" in sys.orig_argv and "hub-0" in sys.orig_argv[-1]:
    from concordance.hub.app import Hub
    from concordance.hub.audit.journal_file import JournalFile
    from concordance.hub.audit.record import Audit
    from concordance.hub.audit.two_disks import TwoDisks
    from concordance.hub.consensus.peers import Peers
    from concordance.hub.http.asking import Asking
    from concordance.hub.http.connection import Connection
    from concordance.hub.http.queue import FairQueue
    from concordance.hub.nodes.fanout import Fanout
    from concordance.hub.nodes.links import NodeLinks

    async def run(*arguments, run=Hub.run):
        loop = asyncio.get_running_loop()
        loop.set_task_factory(lambda loop, c, **more: asyncio.Task(Stretches(c), loop=loop, **more))
        report()
        await run(*arguments)

    def since_begun(function):
        def call(self, batch):
            took[function.__name__].append(time.monotonic() - batch.began_s)
            function(self, batch)

        return call

    TwoDisks._on_own_disk = since_begun(TwoDisks._on_own_disk)
    TwoDisks._let_leave_if_on_two = since_begun(TwoDisks._let_leave_if_on_two)
    Hub.run = run
    gc.callbacks.append(collected)
    for method in "send", "throw":
        timed(Stretches, method, lambda each: each.inner.__qualname__)
    timed(thread._WorkItem, "run", work_of)
    for kind, method in (
        (Asking, "answer"),
        (Audit, "written"),
        (JournalFile, "append"),
        (TwoDisks, "dispatch"),
        (Peers, "received"),
        (NodeLinks, "received"),
        (Fanout, "_send_all"),
        (FairQueue, "_turn"),
        (Connection, "buffer_updated"),
    ):
        timed(kind, method, lambda _, key=f"{kind.__name__}.{method}": key)
