"""The rule as docs/guarantees.md defines it, written without sight of the product's code."""

import ctypes
import functools
import itertools
import math
import subprocess
import tempfile
from pathlib import Path

import numpy as np

WORK_LIMIT = 2_000_000_000
FITTING_GROUPS = 330_000_000  # the fewest at any of the sizes that the docs say a table allows
UNIT, FULL_REACH, UNNAMED = 1024, 160, 255

with tempfile.TemporaryDirectory() as scratch:
    source = Path(__file__).with_name("scan.c")
    options = ["-O3", "-march=native", "-shared", "-fPIC"]
    subprocess.run(["cc", *options, source, "-o", f"{scratch}/scan.so"], check=True)
    scan = ctypes.CDLL(f"{scratch}/scan.so").keep
scan.argtypes = [ctypes.c_void_p, *[ctypes.c_int] * 4, ctypes.c_long]


@functools.cache
def ways_to_miss(questions, twentieths):
    """For each k, P(Binomial(n, twentieths / 20) < k) times 20^n, while that chance is 1/1000."""
    below = [0]
    for k in itertools.count():
        ways = math.comb(questions, k) * twentieths**k * (20 - twentieths) ** (questions - k)
        if (below[-1] + ways) * 1000 > 20**questions:
            return below
        below.append(below[-1] + ways)
    return None


@functools.cache
def highest_paid_rank(questions, honest, muted, parts, twentieths=1):
    """No higher rank keeps the risk of every group within one of `parts` of 1/1000.

    With nobody muted, it is the rank itself. An epoch's rank is at most that of each group with no
    more of the `honest` nodes muted, so all those groups together must be able to afford it.
    """
    whole = 20**questions
    below = [1000 * parts * each for each in ways_to_miss(questions, twentieths)]
    first = max(r for r in range(len(below)) if 100 * below[r] <= (100 if r < 10 else 96) * whole)
    if not muted:
        return first
    groups = sum(math.comb(honest, k) for k in range(muted + 1)) - 1
    return max(r for r in range(first + 1) if groups * below[r] <= whole - below[first])


@functools.cache
def chances(whole):
    """By level, its chance in so many parts, rounded down."""
    roots = [math.isqrt(math.isqrt(math.isqrt(whole**8 // 2**at))) for at in range(FULL_REACH)]
    return np.pad(roots, (0, UNNAMED + 1 - FULL_REACH))


def unpacked(reply, candidates):
    """A level for each candidate."""
    named, row = np.frombuffer(reply, "<u2,u1"), np.full(candidates, UNNAMED, np.uint8)
    row[named["f0"]] = named["f1"]
    return row


def cutoff(calibration, r):
    return np.partition(calibration.sum(0), r - 1)[r - 1]


def table_fits(nodes, spare):
    return sum(math.comb(nodes, k) for k in range(spare + 1)) <= FITTING_GROUPS


def keep(calibration, live, spare, r):
    """For each candidate 1, 0, or -1 if undecided. A group may leave out `spare` of the rows.

    Past the size of a table, it tries only the one group that is likeliest to keep the candidate.
    """
    lowest = cutoff(np.sort(calibration, 0)[: len(calibration) - spare], r)
    hardest = calibration[:, np.argsort(calibration.sum(0))[: 2 * r]].mean(1)
    verdicts = []
    for support in live.T:
        if support.sum() < lowest:
            verdicts.append(0)
            continue
        order = np.argsort(support - hardest)
        if not table_fits(len(live), spare):
            group = order[spare:]
            verdicts.append(1 if support[group].sum() >= cutoff(calibration[group], r) else -1)
            continue
        excess = np.ascontiguousarray((calibration - support[:, None])[order], np.int32)
        verdicts.append(scan(excess.ctypes.data, *excess.shape, spare, r, WORK_LIMIT))
    return verdicts


def compare_with_every_group():
    """Check the scan against the definition, word for word, at 11 nodes."""
    dice, kept = np.random.default_rng(0), 0
    for spare in [0, 1, 2, 3] * 10:
        calibration, live = dice.integers(0, 30, (11, 150)), dice.integers(0, 18, (11, 50))
        sizes = range(11 - spare, 12)
        groups = [list(group) for n in sizes for group in itertools.combinations(range(11), n)]
        plain = np.any([live[g].sum(0) >= cutoff(calibration[g], 5) for g in groups], 0)
        if keep(calibration, live, spare, 5) != plain.astype(int).tolist():
            raise SystemExit("the scan disagrees with the definition")
        kept += plain.sum()
    return f"The scan matches the definition on 2000 decisions at 11 nodes, {kept} of them kept."
