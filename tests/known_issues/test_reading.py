"""Notes, questions and lists that are still misread."""

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.files.markup import plain_text
from concordance.files.streams import UnreadableFile
from tests.reading.notes import weights

pytestmark = pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")


def test_an_unusual_title_is_not_a_condition(tmp_path):
    (path := tmp_path / "list.txt").write_text("Winter pressures\nflu\ngout\n")
    try:
        conditions = read_catalogue(path)
    except UnreadableFile:
        return
    assert [each.text for each in conditions] == ["flu", "gout"]


@pytest.mark.parametrize("question", ["-asthma +gout", "○ Asthma ● Gout", "Asthma No Gout Yes"])
def test_a_form_in_a_question_is_read_as_in_a_note(question):
    assert weights(question, "asthma", "gout") == [0, 1]


@pytest.mark.parametrize(
    "note",
    [
        "Gout. ROS: -fever -asthma",
        "● Gout ○ Asthma",
        "Asthma Attacks No Gout Yes",
        "Gout.\n✗ Asthma",
        "<p>Gout</p><h4>Absent</h4><ul><li>Headache</li><li>Asthma</li></ul>",
        "<style>.a{visibility:hidden}</style><p class=a>Asthma</p>Gout",
    ],
)
def test_a_denial_that_only_a_doubtful_layout_shows_is_read(note):
    assert weights(plain_text(note), "asthma", "gout") == [0, 1]


def test_a_dash_before_a_finding_beside_a_plus_is_not_always_a_denial():
    assert weights(plain_text("-gout +crystals"), "gout") == [1]
