"""Charges a hub's processor time to the innermost of some functions. TRIAL='import charges'."""

# ruff: noqa: B006, SIM905

import asyncio
import atexit
import gc
import pkgutil
import sys
import threading
from collections import Counter
from collections.abc import Coroutine
from concurrent.futures.thread import _WorkItem
from functools import partial
from time import thread_time_ns

import uvloop

NAMES = """
hub.nodes.fanout:Fanout._send_all hub.nodes.fanout:Fanout._write hub.nodes.fanout:Fanout._follow
hub.nodes.fanout:Fanout._take_blocks hub.nodes.links:NodeLinks.present
wire.channel:Channel.data_received
hub.nodes.batch:Batch._begin hub.nodes.batch:Batch._count hub.nodes.batch:Batch._settles_at_s
hub.nodes.fanout:Fanout._queue hub.nodes.fanout:Fanout._note_woke hub.nodes.batch:Batch._review
hub.nodes.reply_timers:ReplyTimers.refresh hub.nodes.admission:Admission.release
hub.nodes.admission:Admission.enter hub.nodes.admission:Admission.check
wire.channel:Channel._tick wire.pump:Pump._hand_on hub.answering.answerer:Answerer._decide
hub.answering.answerer:Answerer._observe hub.answering.answerer:Answerer._record
hub.answering.answerer:refuse_identifiers hub.answering.answerer:lack_of_proof
hub.answering.answerer:describe_kept hub.answering.answerer:describe_not_excluded
hub.nodes.outcome:Panel.reading_of epoch.rule:CohortRule.decision epoch.rule:CohortRule.not_excluded
epoch.rule:EpochRule.place_for hub.audit.two_disks:TwoDisks.dispatch
hub.audit.journal:Journal._report hub.audit.journal:Journal._write_queued
hub.consensus.peers:Peers.received hub.http.connection:Connection.buffer_updated
hub.http.connection:Connection._begin_reply hub.http.asking:as_json
hub.answering.live_watch:LiveWatch.observe
""".split()
spent, calls, long_ms, local = Counter(), Counter(), {}, threading.local()


def charged(label, plain):
    def wrapped(*arguments, **named):
        if "Answerer._decide" not in calls and label != "Answerer._decide":
            return plain(*arguments, **named)
        outer, local.inner, began = getattr(local, "inner", 0), 0, thread_time_ns()
        try:
            return plain(*arguments, **named)
        finally:
            took = thread_time_ns() - began
            spent[label] += took - local.inner
            calls[label] += 1
            if took - local.inner > 2e6:
                long_ms.setdefault(label, []).append(round((took - local.inner) / 1e6))
            local.inner = outer + took

    return wrapped


for name in NAMES:
    module, _, path = name.partition(":")
    owner, _, attribute = f"concordance.{name}".rpartition("." if "." in path else ":")
    try:
        owner = pkgutil.resolve_name(owner)
        setattr(owner, attribute, charged(path, getattr(owner, attribute)))
    except (ImportError, AttributeError):
        pass


class Steps(Coroutine):
    """Charges each step of a task."""

    send = throw = __await__ = None

    def __init__(self, work):
        label = work.__qualname__
        if label == "keep_going":
            label = getattr(work.cr_frame.f_locals["work"], "__qualname__", label)
        self.send, self.throw = charged(label, work.send), charged(label, work.throw)
        self.close = work.close

    def __next__(self):
        return self.send(None)


def new_loop():
    loop = uvloop.new_event_loop()
    loop.set_task_factory(lambda loop, work, **named: asyncio.Task(Steps(work), loop=loop, **named))
    return loop


def in_thread(item, plain=_WorkItem.run):
    work = item.fn
    while isinstance(work, partial):
        work = next(filter(callable, work.args), work.func)
    charged(f"thread:{getattr(work, '__qualname__', work)}", plain)(item)


def collection(phase, about, began=[0]):
    if phase == "start":
        began[0] = thread_time_ns()
    elif calls and (took := thread_time_ns() - began[0]) > 2e6:
        long_ms.setdefault("all", []).append(round(took / 1e6))


uvloop.run, _WorkItem.run = partial(uvloop.run, loop_factory=new_loop), in_thread
gc.callbacks.append(collection)


@atexit.register
def report():
    answers = calls["Answerer._decide"]
    for label, ns in [*spent.most_common(), ("all", spent.total())] * bool(answers):
        print(
            f"charged {ns / answers / 1000:7.0f} us {calls[label] / answers:6.2f} calls {label}",
            sorted(long_ms.get(label, ()))[::-1][:12],
            file=sys.stderr,
        )
