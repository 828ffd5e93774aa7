"""Liars who choose which honest nodes are suspended, and know every score."""

import numpy as np

from concordance.merge.votes import Votes


def steered_coverage(cases: Votes, questions: Votes, rank: int, count: int) -> float:
    """The lowest coverage that they reach by leaving out up to so many, the most useful first.

    Both arrays have the honest nodes' votes for the right answers. The liars then hide those.
    """

    def covered(out: list[int]) -> float:
        cutoff = np.partition(all_cases - cases[out].sum(axis=0), rank - 1)[rank - 1]
        return float(np.mean(all_questions - questions[out].sum(axis=0) >= cutoff))

    all_cases, all_questions = cases.sum(axis=0), questions.sum(axis=0)
    out: list[int] = []
    for _ in range(count):
        out = min(([*out, node] for node in range(len(cases)) if node not in out), key=covered)
    return min(covered(out[:some]) for some in range(count + 1))
