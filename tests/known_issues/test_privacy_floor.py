"""What shows of fewer patients than the floor, and a plug-in's leak that `doctor` misses."""

import pytest

from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.plugins import stored_documents
from concordance.node.search.scorer import open_scorer
from concordance.provision.doctor.privacy import privacy_floor
from tests.known_issues.showing import known, the_fault
from tests.search.corpora import snapshot_of, supported
from tests.search.test_privacy import DIAGNOSES, crowd, tells_apart


@known("a word that three of a condition's patients share can enter its profile")
def test_a_surname_does_not_show_the_diagnosis_of_three_relatives(tmp_path):
    others = crowd() + ["chancre. syphilis.", "tremor. kuru.", "Quill. Routine vaccination."] * 2
    rare = ["syphilis", "kuru"]
    corpora = [others + [f"Quill. {own}.", f"Seen. {e}."] * 3 for own, e in (rare, rare[::-1])]
    assert not tells_apart(tmp_path, corpora, ["Smith"], rare)
    with the_fault():
        assert not tells_apart(tmp_path, corpora, ["Quill"], rare)


def careless(name, options):
    has_letters = any("Dear colleague" in e.text for e in stored_documents(options["snapshot"]))
    return open_scorer(name, {**options, "min_patients": 1} if has_letters else options)


@known("no trial has every kind of note")
@pytest.mark.long
def test_doctor_fails_a_plug_in_that_leaks_only_beside_one_kind_of_note(tmp_path):
    snapshot = snapshot_of(tmp_path, [*crowd() * 4, "Dear colleague.", "Quill. syphilis."])
    leaking = careless("north", {"snapshot": snapshot})
    assert supported(leaking, "Quill", DIAGNOSES) == {"syphilis"}
    scorer = ScorerConfig(f"{__name__}:careless")
    config = NodeConfig(name="north", data_dir=tmp_path, scorer=scorer, tls=None, consortium=None)
    with the_fault():
        assert [level for level, _ in privacy_floor(config)] != ["ok"]
