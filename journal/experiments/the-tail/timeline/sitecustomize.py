"""Times each question's stages in a hub. tail.py puts this on the hubs' PYTHONPATH.

On SIGUSR2 it takes the constants in the JSON file $TIMELINE, and writes there what it has timed.
"""

import asyncio
import gc
import json
import os
import signal
import sys
from pathlib import Path
from time import monotonic

if sys.orig_argv[-3:-1] == ["hub", "run"]:
    from concordance.hub.answering.answerer import Answerer
    from concordance.hub.http.connection import Connection
    from concordance.hub.nodes.batch import Batch
    from concordance.hub.nodes.fanout import Fanout

    rows, collections, by_task, by_outcome = [], [], {}, {}

    def around(kind):
        def wrap(wrapper):
            plain = getattr(kind, wrapper.__name__)
            setattr(kind, wrapper.__name__, lambda *a, **k: wrapper(plain, *a, **k))

        return wrap

    @around(Connection)
    def _take(plain, self, *rest):
        self.came_s = monotonic()
        plain(self, *rest)

    @around(Fanout)
    def ask(plain, *arguments, **named):
        by_task[id(asyncio.current_task())] = [monotonic()]
        return plain(*arguments, **named)

    @around(Batch)
    def _settle(plain, self, run, now_s):
        settled = plain(self, run, now_s)
        for _, outcome in settled:
            by_outcome[id(outcome)] = self.due_s, self.sent_s, monotonic()
        return settled

    @around(Answerer)
    def _decide(plain, *arguments):
        times = by_task[id(asyncio.current_task())]
        times += *by_outcome.pop(id(arguments[-1])), monotonic()
        answer = plain(*arguments)
        times.append(monotonic())
        return answer

    @around(Connection)
    def _begin_reply(plain, self, head, response):
        keeps_alive = plain(self, head, response)
        if len(times := by_task.pop(id(asyncio.current_task()), ())) == 6:
            rows.append((self.came_s, *times, monotonic()))
        return keeps_alive

    def report(*_):
        path = Path(os.environ["TIMELINE"])
        for name, value in json.loads(path.read_text()).items():
            module, _, constant = name.rpartition(".")
            setattr(sys.modules[f"concordance.{module}"], constant, value)
        path.write_text(json.dumps([rows, collections]))
        del rows[:], collections[:]

    gc.callbacks.append(lambda *_: collections.append(monotonic()))
    signal.signal(signal.SIGUSR2, report)
