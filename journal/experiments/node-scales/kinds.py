"""Ways to give each node a step of its own. Sizes are estimates, each at its best step.

python -m journal.experiments.node-scales.kinds SCORES[:SPOIL]...
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.model_halves import write_group
from benchmarks.ramps import tables_in
from concordance.hub.muting.estimate import Estimate
from concordance.merge.ramps import sloped
from concordance.merge.rank import paid_rank
from concordance.merge.votes import votes

QUESTIONS = 200
WHOLE = np.random.default_rng(2).permutation(40)


def cast(levels, middles):
    ramps = (sloped(int(each), 8) for each in middles.clip(0, 156))
    return np.array(list(map(votes, levels, ramps)))


def report(name, levels, menu, aside=0, parts=26, rows=slice(None)):
    """Calm, 3 stalled, 11 whole votes at random, and 11 at the nodes of the worse parity."""
    terms = {"nodes": 40, "budget": 8, "muted": 0, "discounted": 40 - len(WHOLE[rows])}
    rank, found = paid_rank(levels[0].shape[1] - aside, 0.05, parts=parts, **terms), []
    for key, middles in menu.items():
        answers, columns = (cast(each, middles) for each in levels)
        keeps, sizes = Estimate(answers[rows], 8, rank).keeps, []
        for whole in ([], WHOLE[:3], WHOLE[:11], range(0, 22, 2), range(1, 22, 2)):
            (sent := columns.copy())[list(whole)] = 1024
            sizes.append(round(float(keeps(sent[rows]).sum()) / QUESTIONS, 1))
        sizes[3:] = [max(sizes[3:])]
        found.append((np.prod(sizes) * sizes[2], key, sizes))
    print(f"  {name:28}", *min(found)[1:], flush=True)


for argument in sys.argv[1:]:
    scores, _, spoil = argument.partition(":")
    with tempfile.TemporaryDirectory() as folder:
        write_group(Path(scores), "all", spoil, 2500, Path(folder))
        known, heldout = tables_in(Path(folder))
    levels = known.answer_levels, heldout.levels[:QUESTIONS, :, :-1].swapaxes(0, 1).reshape(40, -1)
    print(argument)
    shared = {middle: np.full(40, middle) for middle in range(60, 108, 4)}
    report("one step", levels, shared)
    report("odd nodes discounted", levels, shared, rows=slice(0, None, 2))
    report("even nodes discounted", levels, shared, rows=slice(1, None, 2))
    some = np.sort(known.levels[:64].swapaxes(0, 1).reshape(40, -1))
    breadths = (4, 6, 8, 12, 16, 24, 32, 48, 64)
    report("by breadth", levels, {each: some[:, 64 * each] for each in breadths}, 64, 416)
    for aside in (100, 250):
        some = np.sort(known.answer_levels[:, :aside])
        recalls = (0.7, 0.8, 0.85, 0.9, 0.93, 0.95, 0.97, 0.98)
        menu = {each: some[:, int(aside * each)] for each in recalls}
        report(f"by recall, on {aside}", levels, menu, aside, 416)
