"""Rules for missing nodes, under random, evidence-following and targeted silence.

Usage: python journal/experiments/silence/rules.py WORKLOAD_OR_SCORES [DRAWS]

Runs at 87e40e9.

The default, strict and capped rules are exact. The trimmed and peeled rules would need a new
kernel, so they are tried on a pool of groups that includes the honest one. Their coverage and sizes
are therefore lower bounds. A flood is priced against each rule by bisection.
"""

import sys
from collections import defaultdict
from functools import partial
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.lab.compare.trial import make_draw
from concordance.lab.liars.band import Band
from concordance.lab.parallel import in_parallel
from concordance.lab.scores import load_scores
from concordance.lab.scoring import score_workload
from concordance.merge.rank import rank
from concordance.merge.scaling import UNIT

BUDGET = 8
SIZE_QUESTIONS = 200
GROUPS_OF_EACH_SIZE = 24
# (lie, liars, kind of silence, silent nodes)
CASES = [
    (None, 0, "random", 0),
    (None, 0, "random", 1),
    (None, 0, "random", 3),
    (None, 0, "random", 8),
    (None, 0, "targeted", 8),
    ("flood", 8, "random", 0),
    ("flood:sly", 8, "random", 0),
    ("flood", 5, "random", 3),
    ("hide", 7, "targeted", 1),
    ("hide", 5, "random", 3),
    ("hide", 5, "evidence", 3),
    ("hide", 5, "evidence, live only", 3),
    ("hide", 5, "targeted", 3),
]


def silence(kind, count, scored, liars, generator):
    """(questions, nodes): which honest nodes are missing."""
    urge = generator.random(scored.support.shape[:2])
    if kind.startswith("evidence"):
        urge += scored.support.max(axis=2)
    elif kind == "targeted":
        urge += scored.answer_support.T
    urge[:, liars] = -1
    return np.argsort(np.argsort(-urge, axis=1), axis=1) < count


class Exact:
    """A cap is applied by stretching it to a whole unit, which is what a strict rule imputes."""

    def __init__(self, answers, cap):
        self.cap = cap
        self.merger = Merger(self.capped(answers), BUDGET, threads=1)

    def capped(self, support):
        return np.minimum(support, self.cap) * (UNIT // self.cap)

    def keep(self, support, missing, strict):
        pairs = zip(self.capped(support), missing, strict=True)
        return np.array([self.merger.keep(v, np.flatnonzero(m), strict=strict) for v, m in pairs])


def trimmed_sums(support, most):
    """Totals over the last axis without its 0, 1, ... `most` largest values, on a new last axis."""
    running = np.sort(support).cumsum(axis=-1, dtype=np.int32)
    return running[..., : -most - 2 : -1]


class Pooled:
    """Each guess at the liars leaves `spare` of the budget for silence, and gets its own cutoffs.

    Trimmed: one cutoff, on the total without the `spare` strongest nodes.
    Peeled: a cutoff for each count of strongest nodes removed. They share the rank, each taking its
    lowest questions from those that the earlier ones left, so all hold together 95% of the time.
    """

    def __init__(self, answers, liars, first_share, generator):
        self.rank, self.first_share = rank(answers.shape[1]), first_share
        hard = np.argsort(answers.sum(axis=0))[: 3 * self.rank]
        worth = answers[:, hard].mean(axis=1)
        guesses = {tuple(liars)}
        for size in range(BUDGET + 1):
            for noise in np.linspace(0, 0.6, GROUPS_OF_EACH_SIZE):
                noisy = worth + generator.normal(0, noise * worth.std(), len(worth))
                guesses.add(tuple(sorted(np.argsort(-noisy)[:size])))
        self.groups = [(list(left), self.cutoffs(answers, list(left))) for left in guesses]

    def cutoffs(self, answers, left_out):
        spare = BUDGET - len(left_out)
        sums = trimmed_sums(np.delete(answers, left_out, axis=0).T, spare)
        ranks = np.zeros(spare + 1, int)
        if self.first_share is not None and spare:
            ranks[1:] = max(1, int(self.rank * (1 - self.first_share) / spare))
            ranks[0] = self.rank - ranks.sum()
        else:
            ranks[spare] = self.rank
        cutoffs = np.zeros(spare + 1, int)
        for removed in np.flatnonzero(ranks):
            sums = sums[np.argsort(sums[:, removed], kind="stable")]
            cutoffs[removed], sums = sums[ranks[removed] - 1, removed], sums[ranks[removed] :]
        return cutoffs

    def keep(self, support, missing, strict):
        """A missing node gets a whole unit, so each total is at least what it would have been."""
        columns = np.where(missing[:, None], UNIT, support.transpose(0, 2, 1))
        kept = np.zeros(columns.shape[:2], bool)
        for left_out, cutoffs in self.groups:
            fits = np.delete(missing, left_out, axis=1).sum(axis=1) + len(left_out) <= BUDGET
            sums = trimmed_sums(np.delete(columns[fits], left_out, axis=2), len(cutoffs) - 1)
            kept[fits] |= (sums >= cutoffs).all(axis=2)
        return kept


def run(pooled, number, case):
    lie, count, kind, silent = case
    draw, generator = make_draw(pooled, BUDGET, 0, number), np.random.default_rng(number)
    liars = generator.permutation(draw.liars)[:count].tolist()
    calibration, heldout, support = draw.calibration, draw.heldout, draw.heldout.support
    if lie:
        calibration = Band(lie, liars, calibration).calibrate(calibration)
        support = Band("hide", liars, calibration).reply(heldout).support
    answers = calibration.answer_support
    if kind == "evidence":
        answers = answers * ~silence(kind, silent, draw.calibration, liars, generator).T
    missing = silence(kind, silent, heldout, liars, generator)
    whole = Exact(answers, UNIT)
    rules = {
        "default": whole,
        "strict": whole,
        "capped 256": Exact(answers, 256),
        "capped 128": Exact(answers, 128),
        "trimmed": Pooled(answers, liars, None, generator),
        "peeled": Pooled(answers, liars, 0.5, generator),
    }
    on_answer, few = support[np.arange(len(heldout)), :, heldout.answers, None], SIZE_QUESTIONS
    figures = {}
    for name, rule in rules.items():
        strict = name != "default"
        keep = partial(rule.keep, missing=missing[:few], strict=strict)
        if lie and lie.startswith("flood"):
            size = flooded(keep, support[:few].copy(), liars, heldout.is_answer[:few])
        else:
            size = keep(support[:few]).sum(axis=1).mean()
        figures[name] = (rule.keep(on_answer, missing, strict).mean(), size)
    figures["told"] = told(draw, liars, silent, missing)
    return figures


def flooded(keep, support, liars, is_answer):
    low, high = np.full(is_answer.shape, -1), np.full(is_answer.shape, UNIT - 1)
    while (high - low > 1).any():
        middle = (low + high + 1) // 2
        support[:, liars] = middle[:, None]
        kept = keep(support)
        low, high = np.where(kept, low, middle), np.where(kept, middle, high)
    prices = np.sort(np.where(is_answer & (high > 0), 2 * UNIT, high), axis=1)
    return (prices.cumsum(axis=1) <= UNIT).sum(axis=1).mean()


def told(draw, liars, silent, missing):
    """A rule that is told who lies and how many will be silenced, and spends its rank on that."""
    honest = np.delete(draw.calibration.answer_support, liars, axis=0).T
    cutoff = np.sort(trimmed_sums(honest, silent)[:, silent])[rank(len(honest)) - 1]
    heard = np.delete(draw.heldout.support * ~missing[:, :, None], liars, axis=1)
    kept = heard.sum(axis=1) >= cutoff
    return kept[draw.heldout.is_answer].mean(), kept.sum(axis=1).mean()


def main():
    folder, draws = Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 3
    scores = load_scores(folder) if any(folder.glob("*.scores")) else score_workload(folder)
    pooled = scores.pooled()
    for case in CASES:
        by_rule = defaultdict(list)
        for figures in in_parallel(run, [(pooled, number, case) for number in range(draws)]):
            for name, pair in figures.items():
                by_rule[name].append(pair)
        if case == CASES[0]:
            print("lie, liars, silence, silent", *by_rule, sep=" | ")
        cells = ["{:.1%} {:.1f}".format(*np.mean(pairs, axis=0)) for pairs in by_rule.values()]
        print(", ".join(map(str, case)), *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
