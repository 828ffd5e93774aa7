"""Charges a hub's processor time to the innermost of some functions. TRIAL='import charges'."""

# ruff: noqa: SIM905

import atexit
import pkgutil
import sys
import threading
from collections import Counter
from time import thread_time_ns

NAMES = """
hub.nodes.fanout:Fanout._send_all hub.nodes.fanout:Fanout._write hub.nodes.fanout:Fanout._follow
hub.nodes.fanout:Fanout._queue hub.nodes.fanout:Fanout._note_woke hub.nodes.batch:Batch._review
hub.nodes.reply_timers:ReplyTimers.refresh hub.nodes.admission:Admission.release
hub.nodes.admission:Admission.enter hub.nodes.admission:Admission.check wire.stream:TlsStream._read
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
spent, calls, local = Counter(), Counter(), threading.local()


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


@atexit.register
def report():
    answers = calls["Answerer._decide"]
    for label, ns in [*spent.most_common(), ("all", spent.total())] * bool(answers):
        print(
            f"charged {ns / answers / 1000:7.0f} us {calls[label] / answers:6.2f} calls {label}",
            file=sys.stderr,
        )
