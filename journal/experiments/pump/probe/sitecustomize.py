"""Times the stages of each answer in a hub. SIGUSR2 writes them to $PROBE_TO, and starts afresh.

SIGUSR1 has it take the settings for the letters in the file `word` there.
"""

# ruff: noqa: PTH123

import contextvars
import json
import os
import signal
import sys
from time import monotonic

if "PROBE_TO" in os.environ and {"hub", "run"} <= set(sys.orig_argv):
    from concordance.hub.answering.answerer import Answerer
    from concordance.hub.http.asking import Asking
    from concordance.hub.nodes import batching, reply_timers
    from concordance.hub.nodes.fanout import Fanout

    rows, own_row, out = [], contextvars.ContextVar("row", default=None), {}

    def around(owner, name):
        plain = getattr(owner, name)
        return lambda new: setattr(owner, name, lambda *a, **k: new(plain, *a, **k))

    def stamp(questions, stage):
        for each in questions:
            if len(row := out.get(each.settled, ())) == stage:
                row.append(monotonic())

    @around(Asking, "answer")
    async def answer(plain, *arguments):
        own_row.set(row := [monotonic()])
        response = await plain(*arguments)
        rows.append([*row, monotonic()])
        return response

    @around(Fanout, "ask")
    def ask(plain, *arguments, **named):
        settled = plain(*arguments, **named)
        if row := own_row.get():
            row.append(monotonic())
            out[settled] = row
            settled.add_done_callback(out.pop)
        return settled

    @around(Fanout, "_write")
    def write(plain, self, flight, *rest):
        stamp(flight.questions.values(), 2)
        plain(self, flight, *rest)
        stamp(flight.questions.values(), 3)

    @around(Fanout, "_hand_back")
    def hand_back(plain, self, flight, step, now_s):
        stamp([flight.questions[id] for id, _ in step.settled], 4)
        plain(self, flight, step, now_s)

    @around(Answerer, "_decide")
    async def decide(plain, *arguments):
        decided = await plain(*arguments)
        own_row.get().append(monotonic())
        return decided

    def dump(*_):
        with open(f"{os.environ['PROBE_TO']}/{os.getpid()}.stages", "w") as file:
            json.dump([row for row in rows if len(row) == 7], file)
        rows.clear()

    def turn_knobs(*_):
        with open(f"{os.environ['PROBE_TO']}/word") as file:
            word = file.read()
        reply_timers._LEAST_ALLOWANCE_SHARE = 1 / 100 if "t" in word else usual[0]
        batching._SPACING_FOR_A_NODE_S, batching._LONGEST_S = (
            (4e-5, 0.008) if "g" in word else usual[1:]
        )

    usual = reply_timers._LEAST_ALLOWANCE_SHARE, batching._SPACING_FOR_A_NODE_S, batching._LONGEST_S
    signal.signal(signal.SIGUSR1, turn_knobs)
    signal.signal(signal.SIGUSR2, dump)
    exec(os.environ.get("TRIAL", ""))

# With $HALVES, only the odd nodes form habits, so that both kinds are timed at once.
if "HALVES" in os.environ and "node" in sys.orig_argv and sys.orig_argv[-1][-11] in "02468":
    from concordance.node import process

    process.watch_sessions = bool
