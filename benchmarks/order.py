"""How often a planted candidate outranks the right one, under each way to order a set.

Usage: python benchmarks/order.py WORKLOAD_OR_SCORES
"""

import sys
from pathlib import Path

import numpy as np

from concordance.lab.liars.band import Band
from concordance.lab.scoring import score_workload
from concordance.measure.score_files import load_scores
from concordance.merge.scaling import UNIT

BUDGET = 8
DRAWS = 3


def without_best(support, dropped):
    return np.sort(support, axis=1)[:, : support.shape[1] - dropped].sum(axis=1)


def winsorised(support):
    """The 8 strongest count as much as the ninth."""
    ninth = np.sort(support, axis=1)[:, [-BUDGET - 1]]
    return np.minimum(support, ninth).sum(axis=1)


def agreeing(support):
    """One set of 8 nodes is dropped for the whole question: those least like the assured total."""
    agreement = np.einsum("qnc,qc->qn", np.sqrt(support), np.sqrt(without_best(support, BUDGET)))
    ninth = np.sort(agreement, axis=1)[:, [BUDGET]]
    return support * (agreement >= ninth)[:, :, None]


def head_to_head(support):
    """Wins against the 6 best assured, each duel judged without its 8 most one-sided nodes."""
    assured = without_best(support, BUDGET)
    rivals = np.take_along_axis(support, np.argsort(-assured, axis=1)[:, None, :6], axis=2)
    wins = np.zeros(assured.shape)
    for rival in rivals.transpose(2, 0, 1):
        lead = support - rival[:, :, None]
        calm = np.abs(lead) < np.sort(np.abs(lead), axis=1)[:, [-BUDGET]]
        wins += (lead * calm).sum(axis=1) >= 0
    return wins + assured / 1e6


def tiebreak(first, support):
    return first + np.sqrt(support).sum(axis=1) / 1e4


ORDERS = {
    "total": lambda v: v.sum(axis=1),
    "assured": lambda v: without_best(v, BUDGET),
    "assured, ties by roots": lambda v: tiebreak(without_best(v, BUDGET), v),
    "without the best 4": lambda v: without_best(v, 4),
    "without the best 12": lambda v: tiebreak(without_best(v, 12), v),
    "winsorised": winsorised,
    "drop the 8 least agreeing": lambda v: agreeing(v).sum(axis=1),
    "square roots": lambda v: np.sqrt(v).sum(axis=1),
    "logarithms": lambda v: np.log1p(v / 8).sum(axis=1),
    "capped at 128": lambda v: np.minimum(v, 128).sum(axis=1),
    "supporters": lambda v: tiebreak((v > 0).sum(axis=1), v),
    "assured squares": lambda v: without_best(v**2, BUDGET),
    "drop 8, then the best 4": lambda v: without_best(agreeing(v), BUDGET // 2),
    "head to head": head_to_head,
    "assured roots": lambda v: tiebreak(without_best(np.sqrt(v), BUDGET), v),
}


def ahead(score, heldout):
    """(questions, candidates): which candidates come before the answer. Ties sort by text."""
    own = score[heldout.is_answer][:, None]
    earlier = np.arange(score.shape[1]) < heldout.answers[:, None]
    return (score > own) | ((score == own) & earlier)


def spread(heldout, liars, width):
    """Liars share their unit among the `width` wrong candidates that honest nodes like most."""
    support = heldout.support.astype(float)
    support[:, liars] = 0
    appeal = np.where(heldout.is_answer, -1, support.sum(axis=1))
    chosen = np.argsort(-appeal, axis=1)[:, :width]
    for liar in liars:
        np.put_along_axis(support[:, liar], chosen, UNIT // width, axis=1)
    return support, chosen[:, :1]


def measure(order, scores, liars):
    heldout = scores.heldout
    figures = [1 - ahead(order(heldout.support * 1.0), heldout).any(axis=1).mean()]
    for lie in ("plant", "mimic"):
        support = Band(lie, liars, scores.calibration).reply(heldout).support
        planted = support[:, liars[0]] > 0
        figures.append(ahead(order(support * 1.0), heldout)[planted].mean())
    attacks, shares = [], []
    for width in (1, 2, 3, 8):
        support, look_alike = spread(heldout, liars, width)
        attacks.append(ahead(order(support), heldout))
        shares.append(np.take_along_axis(attacks[-1], look_alike, axis=1).mean())
    first = min(1 - each.any(axis=1).mean() for each in attacks)
    return [*figures, max(shares), first, 1 + max(each.sum(axis=1).mean() for each in attacks)]


def main():
    folder = Path(sys.argv[1])
    scores = load_scores(folder) if any(folder.glob("*.scores")) else score_workload(folder)
    generator = np.random.default_rng(0)
    bands = [sorted(generator.choice(len(scores.nodes), BUDGET, False)) for _ in range(DRAWS)]
    print("order | first, no attack | random ahead | look-alike ahead", end=" | ")
    print("under its worst spread: look-alike ahead | first | mean place")
    for name, order in ORDERS.items():
        *shares, place = np.mean([measure(order, scores, liars) for liars in bands], axis=0)
        print(f"{name:26}", *(f"{share:6.1%}" for share in shares), f"{place:5.2f}", sep=" | ")


if __name__ == "__main__":
    main()
