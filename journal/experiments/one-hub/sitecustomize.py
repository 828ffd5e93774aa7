"""Lets variants.py change a running hub's gathering, and whether it calls itself quiet."""

import os
import signal
import sys
from pathlib import Path

if "VARIANT_FILE" in os.environ and "hub" in sys.orig_argv and "run" in sys.orig_argv:
    from concordance.hub.answering.answerer import Answerer
    from concordance.hub.nodes.batching import Batching

    usual_wait_s = Batching.wait_s

    def switch(*_):
        is_shared, gather_ms = map(int, Path(os.environ["VARIANT_FILE"]).read_text().split())
        Answerer._is_quiet = lambda _: bool(is_shared)
        Batching.wait_s = (lambda *_: gather_ms / 1000) if gather_ms else usual_wait_s

    signal.signal(signal.SIGUSR1, switch)
