"""A plain list's first line is a title if its writer says so. One that could be is refused."""

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_candidates
from concordance.files.streams import UnreadableFile
from tests.clusters import concordance


@pytest.mark.parametrize("end", ["\n", "\r\n"])
@pytest.mark.parametrize(
    "first", ["Winter pressures", "winter pressures", "Winter vomiting", "Cardiology", "Sheet1"]
)
def test_a_first_line_that_could_be_a_title_is_read_as_its_writer_says(tmp_path, first, end):
    (path := tmp_path / "list.txt").write_bytes(end.join([first, "flu", "gout", ""]).encode())
    with pytest.raises(UnreadableFile, match=r"line 1: .*--header.*--no-header"):
        read_catalogue(path)
    assert read_candidates(path, header=True) == ["flu", "gout"]
    assert read_candidates(path, header=False) == [first, "flu", "gout"]


@pytest.mark.parametrize("title", ["Ours, east;west", "\nWinter\n======\n", "Winter\nDiagnosis"])
def test_a_header_may_look_like_anything(tmp_path, title):
    (path := tmp_path / "list.txt").write_text(f"{title}\nFlu\nGout\n")
    assert read_candidates(path, header=True) == ["Flu", "Gout"]


@pytest.mark.parametrize("header", [True, False])
def test_the_option_vouches_for_no_heading_further_down(tmp_path, header):
    (path := tmp_path / "list.txt").write_text("Cardiology\nangina\nRespiratory\nflu\n")
    with pytest.raises(UnreadableFile, match="line 3"):
        read_catalogue(path, header=header)


def test_the_command_takes_the_option_that_its_refusal_names(tmp_path):
    (path := tmp_path / "list.txt").write_text("Winter pressures\nflu\ngout\n")
    command = "catalogue", path, "--out", tmp_path / "out.jsonl"
    assert "--header" in concordance(*command, check=False).stderr
    concordance(*command, "--header")
    assert [each.text for each in read_catalogue(tmp_path / "out.jsonl")] == ["flu", "gout"]


@pytest.mark.parametrize("top", ["Conditions\n==========", "text\n---"])
def test_a_rule_under_a_columns_name_is_no_condition(tmp_path, top):
    (path := tmp_path / "list.txt").write_text(f"{top}\nflu\ngout\n")
    assert read_candidates(path) == ["flu", "gout"]


@pytest.mark.parametrize(
    "top",
    [
        "List of conditions\nUpdated 3 January 2027",
        "Diagnosis list\nSt Mary's Hospital",
        "Diagnosis list\nwinter pressures",
        "Condition list\nName",
        "Conditions:\n# exported from the registry",
        "Conditions\nVersion 3 (draft)",
        "name\n====\nVersion 3 (draft)",
    ],
)
def test_a_title_under_a_columns_name_is_asked_about(tmp_path, top):
    (path := tmp_path / "list.txt").write_text(f"{top}\nflu\ngout\n")
    with pytest.raises(UnreadableFile, match="a title"):
        read_catalogue(path)


@pytest.mark.parametrize(
    "top",
    ["name\nhospital-acquired pneumonia", "name\ncoronavirus disease 2019", "text\nward fever"],
)
def test_a_condition_under_a_columns_name_is_kept(tmp_path, top):
    (path := tmp_path / "list.txt").write_text(f"{top}\nflu\ngout\n")
    assert read_candidates(path) == [top.split("\n")[1], "flu", "gout"]
