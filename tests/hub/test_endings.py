"""Revoked tokens and erased diagnoses among the nodes' pages of removals."""

import shutil
from pathlib import Path

from concordance.hub.ledger.removed_cases import RemovedCases
from concordance.hub.ledger.standing import StandingOrders
from concordance.node.removals import FILE_NAME, KeptRemovals


def test_a_stored_page_gives_its_ending_which_no_calibration_need_heed(tmp_path):
    shutil.copy(Path(__file__).parents[1] / "samples/removed-cases-1-endings", tmp_path / FILE_NAME)
    removed = RemovedCases(StandingOrders(tmp_path), b"sample")
    assert removed.take(KeptRemovals(tmp_path).sealed)
    assert removed.has_ended("a token") and not removed.has_ended("a case")
    assert removed.among(["a token", "a case"], 1) == {"a case"}
    assert removed.stamps == {1_800_000_000_000_001}
