"""A hospital's table of counts: what it holds, and what no catalogue can make it show."""

import pytest

from concordance.files.documents import Document
from concordance.node.search import stored_models, tables
from concordance.node.search.scorer import table_for
from concordance.node.showing_counts import counts_in
from concordance.shared_model.table import decode_table
from concordance.wire.catalogue import Condition
from tests.search.corpora import snapshot_of
from tests.search.test_fitting import CATALOGUE, hospital

SYPHILIS = Condition("syphilis")


def counts(folder, extra, conditions=(*CATALOGUE, SYPHILIS), floor=5, others=None):
    snapshot = snapshot_of(folder, [*(hospital() if others is None else others), *extra])
    table = decode_table(table_for(snapshot, floor, conditions), len(conditions))
    return list(counts_in(table, conditions, snapshot))


def phrases(shown, condition="syphilis"):
    return {"no " * e.denied + e.phrase: e for e in shown if e.condition == condition and e.phrase}


@pytest.mark.parametrize("coded", [False, True])
def test_counts_are_near_the_true_rates(tmp_path, coded):
    shown = counts(tmp_path, [], others=hospital(coded))
    gout = phrases(shown, "gout")
    assert gout["podagra"].count / gout["podagra"].of == pytest.approx(0.7, abs=0.12)
    assert gout["aura"].count / gout["aura"].of == pytest.approx(0.35, abs=0.1)
    usual = phrases(shown, None)["podagra"]
    assert usual.count / usual.of == pytest.approx((0.7 + 0.35 + 4 * 0.08) / 6, abs=0.05)
    assert "gout" not in gout and not phrases(shown)


def test_a_floor_of_one_counts_exactly_and_by_patients(tmp_path):
    notes = [Document(str(at), "Knee pain, no rash. Diagnosis: syphilis.", "a") for at in range(3)]
    notes.append(Document("3", "Pain in the knee. Diagnosis: syphilis.", "b"))
    found = phrases(counts(tmp_path, notes, floor=1, others=[]))
    assert [(found[e].count, found[e].of) for e in ("knee pain", "no rash")] == [(2, 2), (1, 2)]


def test_nothing_is_shown_of_fewer_patients_than_the_floor(tmp_path):
    def shown(word, name):
        notes = [
            Document(f"{word}{at}", f"{word}, chancre. Diagnosis: {name}.", f"rare {at % 4}")
            for at in range(40)
        ]
        return counts(tmp_path, notes)

    assert not [e for e in shown("Quill", "syphilis") if "quill" in str(e) or "syphilis" in str(e)]
    with_others = counts(tmp_path, ["Quill, chancre. Syphilis."] * 4 + ["chancre. Syphilis."] * 9)
    assert "chancr" in phrases(with_others) and "quill" not in str(with_others)


def test_a_catalogue_of_one_condition_does_not_show_its_stray_words(tmp_path):
    """How usual a word is must be the same whichever conditions are asked about."""
    extra = ["chancre. Diagnosis: syphilis."] * 60 + ["Quill. Diagnosis: syphilis."]
    extra += ["Quill. Diagnosis: gout."] * 60
    usual = [
        [each for each in counts(tmp_path, extra, conditions) if each.phrase == "quill"]
        for conditions in ([SYPHILIS], [Condition("asthma")], [SYPHILIS, Condition("asthma")])
    ]
    assert usual[0] == usual[1] == usual[2] and [each.condition for each in usual[0]] == [None]


def test_a_synonym_cannot_add_one_patient_to_a_condition(tmp_path):
    extra = ["chancre. Syphilis."] * 9 + ["chancre. Quill."]
    probing = Condition("syphilis", None, ("Quill",))
    assert counts(tmp_path, extra, [probing]) == counts(tmp_path, extra, [SYPHILIS])


def test_a_word_that_all_conditions_use_alike_is_left_out_of_phrases(tmp_path):
    notes = [Document(e.id, "apparently " * (int(e.id) % 7 < 3) + e.text) for e in hospital()]
    shown = counts(tmp_path, ["apparently chancre. Syphilis."] * 20, others=notes)
    assert "appar" in {each.filler for each in shown} and "chancr" in phrases(shown)
    assert "podagra" not in {each.filler for each in shown}


@pytest.mark.parametrize("notes", [[], ["Nothing to report."] * 9])
def test_a_hospital_with_no_cases_gives_a_sound_table(tmp_path, notes):
    assert not [each for each in counts(tmp_path, notes, others=[]) if each.condition]


def test_a_table_keeps_its_largest_counts_within_the_limits(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "MOST_CELLS", 4)
    cells = [each for each in counts(tmp_path, []) if each.condition and each.of]
    assert len(cells) == 4 and min(each.count for each in cells) > 100
    monkeypatch.setattr(tables, "MOST_FEATURES", 3)
    assert len([each for each in counts(tmp_path, []) if each.of and not each.condition]) == 3


def test_the_table_is_the_same_from_a_child_in_parts_or_from_the_disk(tmp_path, monkeypatch):
    here, apart, in_parts = (snapshot_of(tmp_path, hospital()) for _ in range(3))
    table = table_for(here, 5, CATALOGUE)
    monkeypatch.setattr(tables, "_TERMS_AT_ONCE", 500)
    assert table_for(in_parts, 5, CATALOGUE) == table
    monkeypatch.setattr(stored_models, "_TERMS_WORTH_A_CHILD", 0)
    monkeypatch.delattr(tables, "table_of")
    assert table_for(apart, 5, CATALOGUE) == table_for(here, 5, CATALOGUE) == table
