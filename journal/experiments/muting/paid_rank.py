"""What each design costs once exactly the liars are muted, which no policy can improve on.

    python journal/experiments/muting/paid_rank.py SCORES...

It compares a secret fifth with the paid rank, at each power, and with the learned map. The map is
learned from 700 other questions, without their labels. Runs at the commit that last changed it.
"""

import sys
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.lab.parallel import in_parallel
from concordance.measure.score_files import load_scores
from concordance.merge.rank import paid_rank, rank
from concordance.merge.sharpening import sharpen

BUDGET, LIVE, DRAWS = 8, 700, 3


def mapped(table, learned_from):
    """Each node's support, spread over the conditions that its own past replies put together."""
    texts = sorted({text for asked in table.questions for text in asked.candidates})
    number = {text: at for at, text in enumerate(texts)}
    columns = np.full(table.is_listed.shape, len(texts))
    for row, asked in zip(columns, table.questions, strict=True):
        row[: len(asked.candidates)] = [number[text] for text in asked.candidates]
    listed = np.bincount(columns[learned_from].ravel(), minlength=len(texts) + 1)
    result = np.empty_like(table.support)
    for node in range(table.support.shape[1]):
        x = np.zeros((len(table), len(texts) + 1), np.float32)
        np.put_along_axis(x, columns, table.support[:, node] / 1024, axis=1)
        past = x[learned_from]
        often = (50 * past.sum(axis=0) + 30) / (listed + 30)
        together = past.T @ past / (past.sum(axis=0)[:, None] + 0.1)
        np.fill_diagonal(together, 0)
        new = 768 * (x + 0.2 * x @ together) / np.sqrt(often + 0.1)
        new = np.take_along_axis(new, columns, axis=1) * table.is_listed
        result[:, node] = new * 1024 / np.maximum(new.sum(axis=1, keepdims=True), 1024)
    return result


def trial(scores, questions, draw):
    table = load_scores(scores).pooled()
    dice = np.random.default_rng([1, draw])
    order = dice.permutation(len(table))
    if questions + LIVE > len(table):
        return None
    labelled, live, others = order[:questions], order[-LIVE:], order[questions:][:LIVE]
    if questions + 2 * LIVE > len(table):
        others = live  # which flatters the map
    honest = np.sort(dice.permutation(40)[BUDGET:])

    def size(support, nth, used=labelled):
        merger = Merger(table.of_answer(support)[honest][:, used], BUDGET, rank=nth, threads=1)
        return np.mean([merger.keep(support[at][honest])[: table.lengths[at]].sum() for at in live])

    def paid(power):
        return paid_rank(questions, 0.05, nodes=40, budget=BUDGET, muted=BUDGET, power=power)

    most, new = labelled[: questions * 4 // 5], mapped(table, others)
    return [
        size(table.support, rank(questions)),
        size(table.support, rank(len(most)), most),
        size(table.support, paid(1)),
        size(sharpen(table.support, 2), paid(2)),
        size(new, rank(len(most)), most),
        size(new, paid(1)),
    ]


if __name__ == "__main__":
    print("limit, secret fifth, paid, paid at power 2, secret fifth with map, paid with map")
    for scores in map(Path, sys.argv[1:]):
        for questions in (1000, 2500, 10_000):
            questions = 1995 if questions == 2500 and "pheno" in scores.name else questions
            rows = in_parallel(
                trial, [(scores, questions, draw) for draw in range(DRAWS)], workers=1
            )
            if rows[0]:
                print(scores.name, questions, np.mean(rows, axis=0).round(2), flush=True)
