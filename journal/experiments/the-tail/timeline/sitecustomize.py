"""Times each question's stages in a hub. tail.py puts this on the hubs' PYTHONPATH.

On SIGUSR2 it takes the constants in the JSON file $TIMELINE, and writes there what it has timed.
"""

import asyncio
import gc
import json
import os
import signal
import sys
import threading
from pathlib import Path
from queue import SimpleQueue
from time import monotonic

if sys.orig_argv[-3:-1] == ["hub", "run"]:
    from concordance.hub.answering.answerer import Answerer
    from concordance.hub.audit.copies import Copies
    from concordance.hub.audit.journal_file import JournalFile
    from concordance.hub.http.connection import Connection
    from concordance.hub.nodes.batch import Batch
    from concordance.hub.nodes.fanout import Fanout

    rows, collections, appends, by_task, by_outcome = [], [], [], {}, {}
    TRIALS = dict.fromkeys(["no sync", "to all", "writers", "switch"], 0)  # see variants.py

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

    @around(JournalFile)
    def append(plain, *arguments):
        began_s = monotonic()
        plain(*arguments)
        appends.append(monotonic() - began_s)

    @around(os)
    def fdatasync(plain, descriptor):
        if not TRIALS["no sync"]:
            plain(descriptor)

    @around(Copies)
    def push(plain, self, batch, to_all):
        plain(self, batch, to_all=to_all or TRIALS["to all"])

    class Collecting:
        def __init__(self, socket, writes):
            self.socket, self.writes = socket, writes

        def send(self, data):
            self.writes.append((self.socket, data))
            return len(data)

    def drain(writes, busy):
        with busy:
            for socket, data in writes:
                socket.send(data)  # a trial, which trusts that the socket has room

    def help_sending():
        while True:
            drain(*lots.get())

    @around(Fanout)
    def _write(plain, self, flight, names):
        if not TRIALS["writers"]:
            return plain(self, flight, names)
        writes, streams = [], [flight.links[name].channel._transport for name in names]
        for each in streams:
            each._socket = Collecting(each._socket, writes)
        plain(self, flight, names)
        writes, locks = iter(writes), [threading.Lock() for _ in range(TRIALS["writers"])]
        for each in locks[1:]:
            lots.put((writes, each))
        for each in locks:
            drain(writes, each)
        for each in streams:
            each._socket = each._socket.socket
        return None

    lots = SimpleQueue()
    for _ in range(2):
        threading.Thread(target=help_sending, daemon=True).start()

    def report(*_):
        path = Path(os.environ["TIMELINE"])
        for name, value in json.loads(path.read_text()).items():
            module, _, constant = name.rpartition(".")
            (vars(sys.modules[f"concordance.{module}"]) if module else TRIALS)[constant] = value
        sys.setswitchinterval(TRIALS["switch"] or sys.getswitchinterval())
        path.write_text(json.dumps([rows, collections, appends]))
        del rows[:], collections[:], appends[:]

    gc.callbacks.append(lambda *_: collections.append(monotonic()))
    signal.signal(signal.SIGUSR2, report)
