"""Times the stages of a hub's questions. kept_cluster.py puts this on the hubs' PYTHONPATH.

On SIGUSR2 it writes to $STAGES the median ms from the last request's arrival to each stage, which
means something only while questions rarely overlap, and the seconds spent in each.
$SWITCH_S replaces the interpreter's switch interval, and sends are at least $SPACING_S apart.
"""

import os
import signal
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

ends, spent, arrived = defaultdict(dict), Counter(), [0.0]


def timed(kind, method, name):
    plain = getattr(kind, method)

    def call(*arguments, **named):
        began = time.monotonic()
        if name == "read":
            arrived[0] = began
        try:
            return plain(*arguments, **named)
        finally:
            ends[name][arrived[0]] = (now := time.monotonic()) - arrived[0]
            spent[name] += now - began

    setattr(kind, method, call)


def report(*_):
    words = (f"{k} {1e3 * median(v.values()):.1f}/{spent[k]:.2f}" for k, v in ends.items())
    Path(os.environ["STAGES"]).write_text(" ".join(words))
    ends.clear()
    spent.clear()


if sys.orig_argv[-3:-1] == ["hub", "run"]:
    from concordance.hub import app
    from concordance.hub.audit.two_disks import TwoDisks
    from concordance.hub.http.connection import Connection
    from concordance.hub.nodes.batching import Batching

    app._SWITCH_INTERVAL_S = float(os.environ.get("SWITCH_S") or app._SWITCH_INTERVAL_S)
    spacing_s, wait_s = float(os.environ.get("SPACING_S") or 0), Batching.wait_s
    Batching.wait_s = lambda self, now_s, *rest, **named: max(
        wait_s(self, now_s, *rest, **named), self._sent_s + spacing_s - now_s
    )
    timed(Connection, "_take", "read")
    timed(app.Fanout, "ask", "checked")
    timed(app.Fanout, "_send_all", "sent")
    timed(app.Fanout, "_take", "replies")
    timed(app.Answerer, "_decide", "decided")
    timed(TwoDisks, "dispatch", "pushed")
    timed(Connection, "_begin_reply", "written")
    signal.signal(signal.SIGUSR2, report)
