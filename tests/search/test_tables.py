"""A hospital's table of counts: what it holds, and what no catalogue can make it show."""

import shutil
from collections import Counter
from pathlib import Path

import pytest

from concordance.files.documents import Document
from concordance.node.search import stored_models, tables
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest
from concordance.node.search.scorer import table_for
from concordance.node.showing_counts import counts_in
from concordance.shared_model.table import decode_table
from concordance.wire.catalogue import Condition
from tests.search.corpora import snapshot_of
from tests.search.test_fitting import CATALOGUE, hospital
from tests.search.test_privacy import crowd

SAMPLES = Path(__file__).parents[1] / "samples"
SYPHILIS = Condition("syphilis")


def counts(folder, extra, conditions=(*CATALOGUE, SYPHILIS), floor=5, others=None):
    snapshot = snapshot_of(folder, [*(hospital() if others is None else others), *extra])
    table = decode_table(table_for(snapshot, floor, conditions), len(conditions))
    return list(counts_in(table, conditions, snapshot))


def phrases(shown, condition="syphilis"):
    return {"no " * e.denied + e.phrase: e for e in shown if e.condition == condition and e.phrase}


@pytest.mark.parametrize("coded", [False, True])
def test_counts_are_near_the_true_rates(tmp_path, coded):
    """One table's cells are rounded by lot in steps of over a tenth, so this takes eight."""
    nights = [counts(tmp_path, ["well"] * night, others=hospital(coded)) for night in range(8)]
    for sign, rate in ("podagra", 0.7), ("aura", 0.35):
        cells = [phrases(each, "gout")[sign] for each in nights]
        assert sum(each.count / each.of for each in cells) / 8 == pytest.approx(rate, abs=0.08)
        assert [each.count / each.of for each in cells] == pytest.approx([rate] * 8, abs=0.15)
    gout = phrases(shown := nights[0], "gout")
    usual = phrases(shown, None)["podagra"]
    assert usual.count / usual.of == pytest.approx((0.7 + 0.35 + 4 * 0.08) / 6, abs=0.05)
    assert "gout" not in gout and not phrases(shown)


def test_a_floor_of_one_counts_exactly_and_by_patients(tmp_path):
    notes = [Document(str(at), "Knee pain, no rash. Diagnosis: syphilis.", "a") for at in range(3)]
    notes.append(Document("3", "Pain in the knee. Diagnosis: syphilis.", "b"))
    found = phrases(counts(tmp_path, notes, floor=1, others=[]))
    assert [(found[e].count, found[e].of) for e in ("knee pain", "no rash")] == [(2, 2), (1, 2)]


def test_ages_numbers_and_sexes_are_shown_in_words(tmp_path):
    notes = ["Man, aged 45. Weight 45. Pulse 45. Diagnosis: syphilis."]
    found = phrases(counts(tmp_path, notes, floor=1, others=[]))
    assert {"man", "aged about 45", "about 45", "weight"} <= found.keys()
    assert "bradycardia" in found


def test_two_tables_seldom_show_the_patient_who_tips_a_rounded_count(tmp_path):
    """A fit's sizes differ at these counts under any lots, and at no others."""

    def sizes(patients):
        snapshot = snapshot_of(tmp_path, [*crowd(), *["chancre. Syphilis."] * patients])
        index = Index(snapshot, read_manifest(snapshot))
        parts = tables.cases_in(index, [SYPHILIS], 5), tables.sample_of(index)
        return Counter(tables.table_from(*parts, 1, 5, lots).patients[0] for lots in range(60))

    assert sizes(4) == {0: 60}
    for tipping in (5, 10, 20):
        assert (sizes(tipping - 1) & sizes(tipping)).total() >= 36, tipping


def test_a_cell_is_rounded_by_lot_to_large_steps_and_keeps_its_mean(tmp_path):
    """The lots are the same beside any other conditions, or catalogues could average them away."""
    notes = ["chancre. Syphilis."] * 30 + ["Syphilis."] * 70
    snapshot = snapshot_of(tmp_path, [*hospital(), *notes])
    index = Index(snapshot, read_manifest(snapshot))

    def cells(conditions):
        parts = tables.cases_in(index, conditions, 5), tables.sample_of(index), len(conditions)
        made = (tables.table_from(*parts, 5, lots) for lots in range(30))
        return [phrases(counts_in(each, conditions, snapshot)).get("chancr") for each in made]

    alone = cells([SYPHILIS])
    shown = list(filter(None, alone))
    assert sum(each.count / each.of for each in shown) / 30 == pytest.approx(0.3, abs=0.05)
    assert min(each.count for each in shown) >= 16
    assert cells([*CATALOGUE, SYPHILIS]) == alone


@pytest.mark.parametrize("sample", sorted(SAMPLES.glob("snapshot-[234]*/")), ids=lambda e: e.name)
def test_a_snapshot_of_any_release_gives_a_table(tmp_path, monkeypatch, sample):
    monkeypatch.setattr(tables, "_COMMON", 1)  # they have only a few notes
    snapshot = shutil.copytree(sample, tmp_path / "snapshot")
    table = decode_table(table_for(snapshot, 1, CATALOGUE), len(CATALOGUE))
    assert len(list(counts_in(table, CATALOGUE, snapshot))) >= len(table.users) > 0


def test_nothing_is_shown_of_fewer_patients_than_the_floor(tmp_path):
    def shown(word, name):
        notes = [
            Document(f"{word}{at}", f"{word}, chancre. Diagnosis: {name}.", f"rare {at % 4}")
            for at in range(40)
        ]
        return counts(tmp_path, notes)

    assert not [e for e in shown("Quill", "syphilis") if "quill" in str(e) or "syphilis" in str(e)]
    with_others = counts(tmp_path, ["Quill, chancre. Syphilis."] * 4 + ["chancre. Syphilis."] * 40)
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
    extra = ["chancre. Syphilis."] * 39 + ["chancre. Quill."]
    probing = Condition("syphilis", None, ("Quill",))
    assert counts(tmp_path, extra, [probing]) == counts(tmp_path, extra, [SYPHILIS])


def test_a_word_that_all_conditions_use_alike_is_left_out_of_phrases(tmp_path):
    notes = [Document(e.id, "apparently " * (int(e.id) % 7 < 3) + e.text) for e in hospital()]
    shown = counts(
        tmp_path, ["apparently chancre. Syphilis.", "chancre. Syphilis."] * 20, others=notes
    )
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
