"""Times every answer of a hub, and every batch of a node, for `breakdown.py`.

Put this folder on PYTHONPATH, and name a folder in PROBE_TO. Each process appends rows to a file
there, as MessagePack.
"""

import contextvars
import os
import sys
from pathlib import Path
from time import monotonic, thread_time, time

import msgspec


def around(owner, name):
    plain = getattr(owner, name)
    return lambda new: setattr(owner, name, lambda *a, **k: new(plain, *a, **k))


def writer(kind):
    name = next(Path(each).parent.name for each in sys.orig_argv if each.endswith(".toml"))
    file = Path(os.environ["PROBE_TO"], f"{name}.{os.getpid()}.{kind}").open("ab")  # noqa: SIM115
    flushed_s = [0.0]

    def write(row):
        packed = msgspec.msgpack.encode(row)
        file.write(len(packed).to_bytes(4) + packed)
        if row[0] > flushed_s[0] + 1:
            flushed_s[0] = row[0]
            file.flush()

    return write


def probe_hub():
    from concordance.hub.answering.answerer import Answerer
    from concordance.hub.http.asking import Asking
    from concordance.hub.nodes.fanout import Fanout

    write, own = writer("answers"), contextvars.ContextVar("stamps", default=None)

    @around(Fanout, "ask")
    def ask(plain, *arguments, **named):
        if (stamps := own.get()) is not None:
            stamps["asked"] = monotonic()
        return plain(*arguments, **named)

    @around(Answerer, "_decide")
    async def decide(plain, self, question, epoch, examined, outcome, *rest):
        began_s, decided = monotonic(), await plain(self, question, epoch, examined, outcome, *rest)
        if (stamps := own.get()) is not None:
            stamps.update(settled=began_s, decided=monotonic(), outcome=outcome)
        return decided

    @around(Asking, "answer")
    async def answer(plain, *arguments, **named):
        own.set(stamps := {})
        began_s, response = monotonic(), await plain(*arguments, **named)
        outcome, asked_s = stamps["outcome"], stamps["asked"]
        nodes_s = outcome.answer_ms / 1000
        stages_s = (
            asked_s - began_s,
            stamps["settled"] - asked_s - nodes_s,
            nodes_s,
            stamps["decided"] - stamps["settled"],
            monotonic() - stamps["decided"],
        )
        write((time(), stages_s, outcome.waits_ms))
        return response


def probe_node():
    from concordance.node.intake import Intake

    write = writer("batches")

    @around(Intake, "take")
    def take(plain, *arguments):
        began_s, used_s = monotonic(), thread_time()
        plain(*arguments)
        write((time(), monotonic() - began_s, thread_time() - used_s))


if "PROBE_TO" in os.environ:
    if {"hub", "run"} <= set(sys.orig_argv):
        probe_hub()
    elif {"node", "run"} <= set(sys.orig_argv) or "concordance.lab.liars" in sys.orig_argv:
        probe_node()
