"""A quick stand-in for the rule: each group's cutoff is taken to be linear in its members."""

import os

import numpy as np

from concordance import Merger

BUDGET, LIARS, SIZED = 8, np.arange(0, 40, 5), 500
DEVIATIONS = float(os.environ.get("DEVIATIONS", 3))
MISSED = float(os.environ.get("MISSED", 0.0355))  # the rank, as a share
POWERS = [int(each) for each in os.environ.get("POWERS", "1")]


def support(weights, step=8):
    shares = 1024 * weights / np.maximum(weights.sum(-1, keepdims=True), 1e-30)
    return np.floor(shares / step) * step


def sharpened(shares, power):
    return shares if power == 1 else support(shares**power, 1)


def sizes(answers, rows):
    """(no attack, flood, smallest cutoff). `rows` is (nodes, some questions, candidates)."""
    nodes, asked = answers.shape
    rank = int(asked * MISSED)
    near = np.argsort(answers.sum(0))[rank // 2 : 2 * rank]
    usual = answers[:, near].mean(1)
    rng = np.random.default_rng(0)
    groups = np.ones((60, nodes), np.float32)
    for group in groups:
        group[rng.choice(nodes, BUDGET, replace=False)] = 0
    spread = np.partition(groups @ answers, rank, axis=1)[:, rank] - groups @ usual
    offset = spread.mean() - DEVIATIONS * spread.std()
    margins = rows - usual[:, None, None].astype(np.float32)
    best = np.partition(margins, BUDGET, axis=0)[BUDGET:].sum(0)
    honest = np.delete(margins, LIARS, 0)
    short = offset + usual[LIARS].sum() - np.partition(honest, BUDGET, axis=0)[BUDGET:].sum(0)
    bought = np.sort(np.maximum(short, 0), axis=1).cumsum(1) <= BUDGET * 1024
    return (
        (best >= offset).sum(1).mean(),
        bought.sum(1).mean(),
        offset + np.sort(usual)[:-BUDGET].sum(),
    )


def exact_size(answers, rows):
    merger = Merger(
        answers[:, len(answers[0]) // 8 : len(answers[0]) * 5 // 8].astype(int),
        budget=BUDGET,
        threads=1,
    )
    return np.mean([merger.keep(each).sum() for each in rows.astype(int).swapaxes(0, 1)])


def forecast(found):
    size, _, cutoff, power = found
    return (size + 0.1 * BUDGET * 1024 / max(cutoff, 1)) * {1: 1, 2: 1.04, 4: 1.08}[power]


def judge(work, weigh, listed=True, powers=POWERS):
    """The sizes at the power that a hub would choose."""
    kept = {power: ([], []) for power in powers}
    at = np.arange(len(work.answers))
    place = (work.lists == work.answers[:, None]).argmax(1) if listed else work.answers
    for number, hospital in enumerate(work.hospitals):
        weights = weigh(work, hospital, work.lists if listed else None)
        if not listed:
            weights *= 1 + 1e-3 * np.random.default_rng(number).random(weights.shape, np.float32)
            weights *= weights >= np.partition(weights, -50, axis=1)[:, -50, None]
        shares = support(weights)
        for power, (answers, rows) in kept.items():
            sharp = sharpened(shares, power)
            answers.append(sharp[at, place])
            rows.append(sharp[-SIZED:].copy())
    found = [(*sizes(np.array(a), np.array(r)), power) for power, (a, r) in kept.items()]
    size, flood, _, power = min(found, key=forecast)
    return exact_size(*map(np.array, kept[power])) if "EXACT" in os.environ else size, flood, power
