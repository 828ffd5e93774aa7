"""Removes each mechanism of the muting policy in turn, and runs a command without it.

    python journal/experiments/muting/without.py [--only NAME...] [-- COMMAND...]

The default command is the offline muting tests, of which some should fail. Run it from the
repository's root, at the commit that last changed it.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

TESTS = [
    sys.executable,
    "-m",
    "pytest",
    "-q",
    "--tb=no",
    "-m",
    "not long",
    "-p",
    "no:cacheprovider",
]
TESTS += [f"tests/hub/muting/test_{name}.py" for name in ("abuse", "policy", "tuning", "driver")]
SIGNS = "        signs -= np.median"
# File, text, and what replaces it.
EDITS = {
    "nothing": ("policy", "import", "import"),
    "turns": ("evidence", "self._batches[caller]", 'self._batches[""]'),
    "keenest": ("evidence", "weights * (callers != keenest)", "weights"),
    "topics": ("evidence", "max(1, 2 * self._shares[topic] * total)", "total"),
    "forgetting": ("evidence", "each[0] > self._reviews - REVIEWS_REMEMBERED", "True"),
    "served": ("evidence", "served=[at", "served=0 * [at"),
    "own-groups": ("estimate", "np.maximum(reach[unsure], own_reach)", "reach[unsure]"),
    "first-signs": ("estimate", SIGNS, f"        signs = signs[3:]\n{SIGNS}"),
    "weaker-signs": ("estimate", SIGNS, f"        signs = signs[:3]\n{SIGNS}"),
    "ranked": ("policy", "[[], *ranked(suspicion, muted)]", "[[]]"),
    "standouts": ("policy", "_STANDS_OUT = 4.0", "_STANDS_OUT = 1e99"),
    "margin": ("policy", "saving - 3 * error > CLEAR_SAVING", "saving > 0"),
    "promise": ("policy", "size <= _BROKEN_PROMISE * self._record.promised_size", "False"),
    "real-rule": ("policy", "whole > self.may_grow * sizes(before)[0]", "False"),
    "rationing": ("policy", "None if self._epochs_allowed.wait_s(now_s) else ", ""),
    "wait-price": ("policy", "_HOLDUP_PRICE = 100", "_HOLDUP_PRICE = 0"),
    "filled": ("policy", "sizes * slowness + filled", "sizes * slowness"),
    "peers": ("stalling", "_TIMES_ITS_PEERS = 5", "_TIMES_ITS_PEERS = 0"),
    "reviews": ("stalling", "_FEWEST_REVIEWS = 3", "_FEWEST_REVIEWS = 1"),
    "distinct": ("stalling", "len(set(each))", "len(each)"),
    "held-caller": ("stalling", "held.most_common(len(asked) > 2)", "()"),
    "long-memory": ("stalling", "= 2 * WINDOW", "= 0"),
    "terms": ("terms", "2 ** min(strikes, 20)", "1"),
}


def run(command, name):
    file, old, new = EDITS[name]
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree("src", folder, dirs_exist_ok=True)
        path = Path(folder, "concordance", "hub", "muting", f"{file}.py")
        if old not in path.read_text():
            raise SystemExit(f"{name}: {file}.py has changed")
        path.write_text(path.read_text().replace(old, new))
        environment = os.environ | {"PYTHONPATH": folder, "OPENBLAS_NUM_THREADS": "1"}
        done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    print(f"without {name}:\n{done.stdout}{done.stderr}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--only", nargs="+", choices=EDITS, default=list(EDITS))
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("command", nargs="*", default=TESTS)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(partial(run, options.command), options.only))
