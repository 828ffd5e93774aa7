"""Samples a hub's loop from inside, weighted by its own time. TRIAL='import sampler'.

SIGUSR1 starts, and a second one writes collapsed stacks to $PROBE_TO/stacks.
"""

import os
import signal
from collections import Counter
from pathlib import Path
from time import thread_time_ns

stacks, last = Counter(), [0]


def sample(_, frame):
    took, codes = thread_time_ns() - last[0], []
    while frame:
        codes.append(frame.f_code)
        frame = frame.f_back
    stacks[tuple(codes)] += took
    last[0] = thread_time_ns()


def switch(*_):
    last[0] = thread_time_ns()
    if signal.setitimer(signal.ITIMER_REAL, 0.0007, 0.0007)[1]:
        signal.setitimer(signal.ITIMER_REAL, 0)
        lines = (f"{';'.join(e.co_qualname for e in k[::-1])} {n}\n" for k, n in stacks.items())
        Path(os.environ["PROBE_TO"], "stacks").write_text("".join(lines))
        stacks.clear()


signal.signal(signal.SIGALRM, sample)
signal.signal(signal.SIGUSR1, switch)
