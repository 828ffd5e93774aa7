"""A hospital of under 1,000 patients, at a privacy floor of 1, reads no forms in questions."""

import pytest

from concordance.files.documents import Document
from concordance.node.search.scorer import open_scorer
from tests.search.corpora import snapshot_of


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it keeps its earlier fingerprint")
def test_a_small_hospital_takes_an_empty_circle_in_a_question_for_a_denial(tmp_path):
    notes = ["wheeze. asthma."] * 30 + ["tophi. gout."] * 30
    snapshot = snapshot_of(tmp_path, [Document(str(id), text) for id, text in enumerate(notes)])
    scorer, names = (
        open_scorer("test", {"snapshot": snapshot, "min_patients": 1}),
        ["asthma", "gout"],
    )
    assert scorer.score("○ Wheeze ● Tophi", names) == scorer.score("No wheeze. Tophi.", names)
