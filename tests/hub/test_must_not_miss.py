"""A catalogue's marks: they come first, and change nothing else."""

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.files.streams import UnreadableFile
from concordance.hub.answering.brief import Listing
from concordance.merge.rule import Decision
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import Catalogue, Condition
from tests.clusters import LONGEST_DEADLINE_MS, calibrate, concordance, labelled


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("c.csv", "text,Must not miss\nsepsis,Yes\ngout,no\nflu,\n"),
        ("c.csv", "id,text,must-not-be-missed\nA41,sepsis,x\nM10,gout,FALSE\nJ11,flu,\n"),
        ("c.jsonl", '{"text":"sepsis","must_not_miss":true}\n{"text":"gout"}\n{"text":"flu"}\n'),
    ],
)
def test_a_file_marks_conditions(tmp_path, name, text):
    (tmp_path / name).write_text(text)
    assert [each.must_not_miss for each in read_catalogue(tmp_path / name)] == [True, False, False]


def test_an_unclear_mark_is_refused_with_its_line(tmp_path):
    (tmp_path / "c.csv").write_text("text,must_not_miss\ngout,no\nsepsis,urgent\n")
    with pytest.raises(UnreadableFile, match=r"3.*yes or no, and not 'urgent'"):
        read_catalogue(tmp_path / "c.csv")


def test_nodes_get_the_same_bytes_with_marks_as_without():
    marked = Catalogue([Condition("sepsis", must_not_miss=True)])
    assert marked.encoded == Catalogue([Condition("sepsis")]).encoded


def test_a_brief_answer_still_lists_a_marked_condition_that_has_no_support():
    catalogue = Catalogue(Condition(e, stratum="rare", must_not_miss=e == "b") for e in "abc")
    stratum = Listing(Decision([], frozenset(), True), [(at, False) for at in range(3)])
    assert stratum.in_brief(catalogue).not_excluded == [(1, False)]
    whole = Listing(Decision([(at, 0) for at in range(3)], frozenset(), True), [])
    assert whole.in_brief(catalogue).decision.kept == [(1, 0)]


def test_marks_come_first_outlast_a_calibration_and_change_no_set(make_cluster):
    cluster = make_cluster(hubs=1, deadline_ms=LONGEST_DEADLINE_MS)
    plain = read_catalogue(cluster.workload / "catalogue.jsonl")
    calibrate(cluster, catalogue=plain)
    with Client.from_profile(cluster.profile) as client:
        asked = ((e.question, client.ask(e.question, details=True)) for e in labelled(cluster))
        question, before = next(each for each in asked if len(each[1].answers) > 1)
        *others, last = before.answers
        marked = [replace(each, must_not_miss=each.text == last.text) for each in plain]
        client.calibrate(CalibrationRequest(catalogue=marked))
        expected = [replace(last, must_not_miss=True), *others]
        assert client.ask(question, details=True).answers == expected
        client.calibrate(CalibrationRequest())
        cluster.restart("hub-0")
        assert client.ask(question, details=True).answers == expected
        assert client.edition().must_not_miss == [last.text]
        assert [e.text for e in client.ask(question).answers] == [e.text for e in before.answers]
        client.calibrate(CalibrationRequest(catalogue=plain))
        assert client.ask(question, details=True).answers == before.answers
        client.calibrate(CalibrationRequest(catalogue=marked))
    lines = concordance("ask", question, "--profile", cluster.profile).stdout.splitlines()
    first = lines[1 + next(at for at, each in enumerate(lines) if "Assured support" in each)]
    assert last.text in first and "(must not be missed)" in first
