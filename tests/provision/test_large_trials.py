"""`doctor` finds a leak that needs a large hospital, long notes or codes."""

import pytest

from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.plugins import stored_documents
from concordance.node.search.scorer import open_scorer
from concordance.provision.doctor.privacy import privacy_floor

SIGNS = {
    "large": lambda notes: len(notes) > 1_000,
    "long": lambda notes: any(len(each.text) > 1_000 for each in notes),
    "coded": lambda notes: any("|" in label for each in notes for label in each.diagnoses),
}


def careless(name, options):
    is_careless = SIGNS[options["sign"]](list(stored_documents(options["snapshot"])))
    return open_scorer(name, {**options, "min_patients": 1} if is_careless else options)


@pytest.mark.long
@pytest.mark.parametrize("sign", SIGNS)
def test_doctor_fails_a_plug_in_that_leaks_only_in_such_a_hospital(tmp_path, sign):
    scorer = ScorerConfig(f"{__name__}:careless", options={"sign": sign})
    config = NodeConfig(name="north", data_dir=tmp_path, scorer=scorer, tls=None, consortium=None)
    [(level, text)] = privacy_floor(config)
    assert (level, "in a large hospital" in text) == ("problem", True)
