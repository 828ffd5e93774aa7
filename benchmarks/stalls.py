"""Pauses nodes by a fixed schedule: 1 to 3 at every moment, each for 50 ms to 2 s.

    python benchmarks/stalls.py NUMBER PID --start UNIX_TIME [--seconds 60] [--hospitals 40]

Run that on each hospital's host, with its node's process. The hosts' clocks must agree.
"""

import argparse
import math
import os
import random
import signal
import threading
import time
from contextlib import contextmanager

STALL_S = 0.05, 2.0
LANES = 3


def follow(lane, lanes, pids, start_s, stopping):
    """Each lane pauses its own share of the nodes, one at a time. The first never rests."""
    dice, share, until_s = random.Random(lane), pids[lane::lanes], start_s
    stopping.wait(start_s - time.time())
    while not stopping.is_set():
        pid = dice.choice(share) if not lane or dice.random() < 0.5 else None
        until_s += math.exp(dice.uniform(*map(math.log, STALL_S)))
        if until_s < time.time():
            continue
        if pid:
            os.kill(pid, signal.SIGSTOP)
        stopping.wait(until_s - time.time())
        if pid:
            os.kill(pid, signal.SIGCONT)


@contextmanager
def stalling(pids, start_s=None, lanes=LANES):
    """None in `pids` stands for a node on another host."""
    stopping = threading.Event()
    terms = lanes, pids, start_s or time.time(), stopping
    threads = [threading.Thread(target=follow, args=(lane, *terms)) for lane in range(lanes)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stopping.set()
        for thread in threads:
            thread.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("number", type=int)
    parser.add_argument("pid", type=int)
    parser.add_argument("--start", type=float, required=True)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--hospitals", type=int, default=40)
    options = parser.parse_args()
    pids = [options.pid if n == options.number else None for n in range(options.hospitals)]
    with stalling(pids, options.start):
        time.sleep(options.start + options.seconds - time.time())


if __name__ == "__main__":
    main()
