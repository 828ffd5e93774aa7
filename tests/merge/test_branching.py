"""The branching proof gives one result, however its work is cut up and shared."""

import numpy as np
import pytest

from concordance.merge import _kernel, branching
from concordance.merge.branching import BranchingProof
from concordance.merge.merger import Merger
from concordance.merge.workers import BuildThreads
from tests.merge.cases import KINDS, support_of

NODES, BUDGET, RANK = 18, 5, 12
PLENTY = 10**12


@pytest.mark.parametrize("kind", KINDS)
def test_p5_slices_and_threads_change_neither_the_verdict_nor_the_work_left(kind, monkeypatch):
    support = support_of(kind, np.random.default_rng(3), NODES, 200).astype(np.uint16)
    truth = Merger(support, BUDGET, rank=RANK).smallest_cutoff

    def attempts(slice_work, threads, terms):
        monkeypatch.setattr(branching, "SLICE", slice_work)
        with BuildThreads(threads) as workers:
            proof = BranchingProof(support, np.zeros(NODES, np.int32), BUDGET, RANK, workers)
            outcomes = [proof.attempt(*each) for each in terms]
        return [(proved, max(left, -1)) for proved, left in outcomes]

    (holds, left), (fails, left_over) = attempts(PLENTY, 1, [(truth, PLENTY), (truth + 1, PLENTY)])
    assert (holds, fails) == (True, False)
    proving, refuting = PLENTY - left, PLENTY - left_over
    terms = [
        (truth, proving),
        (truth, proving - 1),
        (truth + 1, refuting),
        (truth + 1, refuting - 1),
    ]
    for slice_work, threads in ((PLENTY, 1), (1, 4), (40_000, 3)):
        assert attempts(slice_work, threads, terms) == [
            (True, 0),
            (False, -1),
            (False, 0),
            (False, -1),
        ]


def test_the_kernel_refuses_a_gap_of_a_question_that_it_was_not_given():
    takes, by_take = np.zeros((3, 4), np.int16), np.zeros((3, 4), np.uint16)
    with pytest.raises(ValueError, match="gaps"):
        _kernel.prove(takes, by_take, (np.array([3, 1], np.int32).tobytes(), b"\1" * 4, 1), 1, 10)
