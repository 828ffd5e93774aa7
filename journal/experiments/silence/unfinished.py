"""Rules for unfinished nodes that tolerate 8 liars as well, and what each costs on a calm day.

Usage: python journal/experiments/silence/unfinished.py SCORES [DRAWS]

Runs at cda541e or later.

Only the full unit fits the product's kernel. So that all are judged alike, each is tried on the
same pool of groups, which includes the honest one. Sizes are therefore lower bounds.

Every rule but the first two *reserves* part of the rank for further tests, which a candidate must
also pass when nodes are unfinished. With nobody missing, it is the plain rule at the lower rank.
"""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from concordance.measure.score_files import load_scores
from concordance.merge.rank import rank
from concordance.merge.sharpening import sharpen

BUDGET, UNIT, QUESTIONS, POWER, GROUPS, SIZED = 8, 1024, 2000, 2, 120, 250
RANK = rank(QUESTIONS)


def trimmed(removed):
    return lambda rows: np.sort(rows)[..., : rows.shape[-1] - removed].sum(axis=-1)


def capped(cap):
    return lambda rows: np.minimum(rows, cap).sum(axis=-1)


# name: (further tests with their shares of the rank, whether each sees only what earlier ones left)
RULES = {
    "full unit": ([], True),
    "peeled 6": ([(trimmed(n), 2) for n in (1, 2, 3)], True),
    "peeled 15": ([(trimmed(n), 5) for n in (1, 2, 3)], True),
    "peeled 36": ([(trimmed(n), 12) for n in (1, 2, 3)], True),
    "capped 128, 15": ([(capped(128), 15)], False),
    "capped 128, 36": ([(capped(128), 36)], False),
    "capped 128, 15, peeled": ([(capped(128), 15)], True),
    "capped 64, 15, peeled": ([(capped(64), 15)], True),
}


def pool(answers, honest, dice):
    groups = {tuple(honest)}
    for measure in (trimmed(0), trimmed(3)):
        hard = answers[np.argsort(measure(answers))[: 3 * RANK]]
        worth = (hard if measure(answers).sum() == answers.sum() else hard.clip(0, 200)).mean(0)
        for noise in np.linspace(0, 0.8, GROUPS // 2):
            order = np.argsort(-worth - dice.normal(0, noise * worth.std(), len(worth)))
            groups.add(tuple(sorted(order[BUDGET:])))
    return [list(group) for group in groups]


def keep(answers, groups, columns, further, peel, any_unfinished):
    tests = [(trimmed(0), RANK - sum(share for _, share in further)), *further]
    kept = np.zeros(columns.shape[:-1], bool)
    for group in groups:
        rows, passes = answers[:, group], ~kept
        for measure, share in tests if any_unfinished else tests[:1]:
            scores = measure(rows)
            order = np.argsort(scores, kind="stable")
            passes[passes] = measure(columns[passes][:, group]) >= scores[order[share - 1]]
            rows = rows[order[share:]] if peel else rows
        kept |= passes
    return kept


def main():
    pooled, results = load_scores(Path(sys.argv[1])).pooled(), defaultdict(list)
    for number in range(int(sys.argv[2]) if sys.argv[2:] else 2):
        dice = np.random.default_rng(number)
        order, honest = dice.permutation(len(pooled)), np.sort(dice.permutation(40)[BUDGET:])
        calibration, live = pooled.take(order[:QUESTIONS]), pooled.take(order[QUESTIONS:][:1500])
        answers = calibration.of_answer(sharpen(calibration.support, POWER)).T.astype(np.int32)
        groups, support = pool(answers, honest, dice), sharpen(live.support, POWER)
        on_answer = live.of_answer(support).T.astype(np.int32)
        informed = honest[np.argsort(-on_answer[:, honest], kind="stable")]
        for count in (0, 1, 3):
            failed = np.zeros(on_answer.shape, bool)
            np.put_along_axis(failed, informed[:, :count], True, axis=1)
            columns = np.where(failed[:SIZED, None], UNIT, support[:SIZED].transpose(0, 2, 1))
            for name, rule in RULES.items():
                # Liars that calibrate high and hide leave only the honest group's own set.
                own = keep(answers, [honest], np.where(failed, UNIT, on_answer), *rule, count)
                size = keep(answers, groups, columns.astype(np.int32), *rule, count).sum(1).mean()
                results[name, count].append((own.mean(), size))
    print("rule | the honest group's coverage, and mean size, with 0, 1 and 3 unfinished")
    for name in RULES:
        cells = ["{:.1%} {:.2f}".format(*np.mean(results[name, n], axis=0)) for n in (0, 1, 3)]
        print(name, *cells, sep=" | ")


if __name__ == "__main__":
    main()
