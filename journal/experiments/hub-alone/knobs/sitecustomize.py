"""On SIGUSR2, a hub takes the constants in the JSON file $KNOBS, and says how its batches went."""

import json
import os
import signal
import sys
from pathlib import Path
from statistics import median

if sys.orig_argv[-3:-1] == ["hub", "run"]:
    from concordance.hub.nodes import batch, batching, reply_timers

    settle, times = batch.Batch._settle, []

    def timed(self, run, now_s):
        times.append((self.sent_s - self.due_s, now_s - self.sent_s))
        return settle(self, run, now_s)

    def turn(*_):
        path = Path(os.environ["KNOBS"])
        for name, value in json.loads(path.read_text()).items():
            setattr(batching if hasattr(batching, name) else reply_timers, name, value)
        medians = (f"{1000 * median(each):.1f}" for each in zip(*times, strict=True))
        path.write_text(f"{len(times)} batches of {'+'.join(medians)} ms")
        times.clear()

    batch.Batch._settle = timed
    signal.signal(signal.SIGUSR2, turn)
