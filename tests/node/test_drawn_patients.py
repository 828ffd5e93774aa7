"""No slip with `--forget-exclusions` or a column lets drawn patients back into an index."""

import json
import shutil
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import ReadOptions
from concordance.files.exclusions import ExclusionFilter, Exclusions, read_exclusions
from concordance.node import snapshots
from tests.node.remembering import build, draw_into, kept_in, remembered
from tests.node.test_excluded_patients import patients_in

SAMPLES = Path(__file__).parents[1] / "samples"
EVERYONE = {f"p{n}" for n in range(40)}


def export(folder, name="p{}".format, text="Breathless for {} days.\nAssessment: heart failure."):
    rows = (
        {"id": f"n{name(n)}", "patient": name(n), "text": text.format(n), "diagnoses": ["I50"]}
        for n in range(40)
    )
    (path := folder / "notes.jsonl").write_text("\n".join(map(json.dumps, rows)))
    return [path]


def listed(*patients):
    return Exclusions(patients=frozenset(patients))


def test_forgetting_drops_the_lists_and_keeps_the_drawn(tmp_path):
    build(tmp_path, notes := export(tmp_path), listed("p1"))
    draw_into(tmp_path, notes, tmp_path / "cases.jsonl", 4)
    drawn, told = remembered(tmp_path).patients - {"p1"}, []
    snapshot = build(tmp_path, notes, forget_exclusions=True, tell=told.append)
    assert patients_in(snapshot) == patients_in(build(tmp_path, notes)) == EVERYONE - drawn
    assert "Ids forgotten: 1. Ids kept, as `node cases` may have drawn them: 4." in told


@pytest.mark.parametrize(("sample", "kept"), [(2, {"p0", "p1"}), (3, {"p0"})])
def test_a_saved_file_keeps_all_who_may_have_been_drawn(tmp_path, sample, kept):
    shutil.copy(SAMPLES / f"exclusions-{sample}" / "exclusions.json", kept_in(tmp_path).path)
    assert patients_in(build(tmp_path, export(tmp_path), forget_exclusions=True)) == EVERYONE - kept


@pytest.mark.parametrize(
    "end", [shutil.rmtree, lambda each: shutil.rmtree(each.parent), snapshots.retire]
)
def test_a_forgetting_ends_with_its_snapshot_unless_the_node_retires_that(tmp_path, end):
    build(tmp_path, notes := export(tmp_path), listed("p1"))
    end(build(tmp_path, notes, forget_exclusions=True))
    for _ in range(2):
        assert ("p1" in patients_in(build(tmp_path, notes))) == (end is snapshots.retire)


def test_a_run_that_fails_at_its_last_step_forgets_nobody(tmp_path, monkeypatch):
    build(tmp_path, notes := export(tmp_path), listed("p1"))
    monkeypatch.setattr(snapshots, "sync_path", lambda path: (path / "nothing").stat())
    with pytest.raises(NotADirectoryError):
        build(tmp_path, notes, forget_exclusions=True)
    assert remembered(tmp_path).patients == {"p1"}


def test_a_draw_by_names_that_the_index_lacks_is_refused(tmp_path):
    build(tmp_path, export(tmp_path))
    with pytest.raises(ConcordanceError, match="no patient of these sources"):
        draw_into(tmp_path, export(tmp_path, "H{}".format), out := tmp_path / "cases.jsonl")
    assert not out.exists() and not remembered(tmp_path).ids


def test_a_draw_by_names_that_are_other_peoples_bars_the_snapshot(tmp_path):
    snapshot = build(tmp_path, export(tmp_path))
    others = export(tmp_path, lambda n: f"H{n}" if n else "p0")
    others[0].write_text(others[0].read_text().replace('["I50"]', "[]", 1))  # so p0 is not drawn
    draw_into(tmp_path, others, tmp_path / "cases.jsonl")
    with pytest.raises(ConcordanceError, match="under other names"):
        snapshots.check_exclusions(snapshot, remembered(tmp_path))


@pytest.mark.parametrize("name", ["H{}".format, lambda n: f"p{39 - n}"])
def test_an_index_by_other_names_is_refused_until_they_are_listed(tmp_path, name):
    draw_into(tmp_path, export(tmp_path, name), tmp_path / "cases.jsonl")
    [drawn] = read_exclusions(tmp_path / "cases.jsonl.exclusions.json", "either").patients
    [own] = [f"p{n}" for n in range(40) if name(n) == drawn]
    notes = export(tmp_path, text="BREATHLESS for {}  days.\r\nAssessment: heart failure.")
    with pytest.raises(ConcordanceError, match=f"under other names.*'{own}'"):
        build(tmp_path, notes)
    assert own not in patients_in(build(tmp_path, notes, listed(own)))


def test_a_stock_text_is_nobodys_own(tmp_path):
    stock = "Breathless.\nAssessment: heart failure."
    draw_into(tmp_path, notes := export(tmp_path, text=stock), tmp_path / "cases.jsonl")
    snapshot = build(tmp_path, notes)
    assert not snapshots.holds_excluded(snapshot, remembered(tmp_path).plus(listed("x")))


def test_every_id_of_this_runs_lists_that_matched_nothing_is_named(tmp_path):
    build(tmp_path, notes := export(tmp_path), listed("a1"))
    build(tmp_path, notes, listed("p3", "p3O", "q4"), tell=(told := []).append)
    assert "2 ids to exclude matched nothing: 'p3O', 'q4'." in told


@pytest.mark.parametrize(("count", "padding"), [(10, ""), (1, "Sleeps badly. " * 30)])
@pytest.mark.parametrize("is_drawn_from", [False, True])
def test_a_second_source_with_other_names_keeps_no_drawn_note(
    tmp_path, count, padding, is_drawn_from
):
    text = padding + "Breathless for {} days.\nAssessment: heart failure."
    archive = export(tmp_path, "H{}".format, text)[0].rename(tmp_path / "archive.jsonl")
    both = [*export(tmp_path, text=text), archive]
    draw_into(tmp_path, both[: 1 + is_drawn_from], tmp_path / "cases.jsonl", count)
    if is_drawn_from:
        drawn = {each[1:] for each in remembered(tmp_path).patients}
        assert drawn.isdisjoint(each[1:] for each in patients_in(build(tmp_path, both)))
    else:
        with pytest.raises(ConcordanceError, match="under other names"):
            build(tmp_path, both)


def test_a_name_that_is_learnt_of_a_drawn_patient_is_drawn_too():
    known = Exclusions(
        patients=frozenset(["Patient/a", "Patient/b"]), drawn=frozenset(["Patient/a"])
    )
    learning = ExclusionFilter(known)
    for id in "ab":
        learning.known_as(f"new-{id}", [f"Patient/{id}"])
    kept = known.plus(learning.learnt()).only_drawn().patients
    assert {each for each in kept if each.startswith("Patient/")} == {"Patient/a", "Patient/new-a"}


@pytest.mark.parametrize("was_indexed", [False, True])
def test_an_export_with_other_names_and_other_wording_is_refused(tmp_path, was_indexed):
    other = export(tmp_path, "H{}".format, "Short of breath for {} days.\nAssessment: CHF.")
    draw_into(tmp_path, other, tmp_path / "cases.jsonl", 10)
    drawn = {f"p{each[1:]}" for each in remembered(tmp_path).patients}
    if was_indexed:
        build(tmp_path, other)
    with pytest.raises(ConcordanceError, match="none of the patients that `node cases` drew"):
        build(tmp_path, notes := export(tmp_path))
    assert patients_in(build(tmp_path, notes, listed(*drawn))) == EVERYONE - drawn
    assert patients_in(build(tmp_path, notes)) == EVERYONE - drawn


def test_a_later_export_may_lack_the_drawn_patients(tmp_path):
    draw_into(tmp_path, notes := export(tmp_path), tmp_path / "cases.jsonl", 4)
    others = patients_in(build(tmp_path, notes))
    rows = notes[0].read_text().splitlines()
    notes[0].write_text("\n".join(each for each in rows if json.loads(each)["patient"] in others))
    assert patients_in(build(tmp_path, notes)) == others


@pytest.mark.parametrize("way", ["together", "vouched", "empty"])
def test_wholly_other_patients_can_be_indexed_after_a_draw(tmp_path, way):
    old = export(tmp_path)[0].rename(tmp_path / "old.jsonl")
    draw_into(tmp_path, [old], tmp_path / "cases.jsonl", 4)
    new = export(tmp_path, "H{}".format, "Short of breath for {} days.")
    if way == "together":
        build(tmp_path, [old, *new])
    if way == "empty":
        new[0].write_text("")
    options = ReadOptions(lists_give_every_name=way == "vouched")
    held = patients_in(
        snapshots.build(tmp_path, new, options=options, kept=kept_in(tmp_path), allow_shrink=True)
    )
    assert len(held) == (0 if way == "empty" else 40)
