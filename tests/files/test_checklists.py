"""Checklists, fields and doubtful layouts. The notes and their labels are model-written."""

import pytest

from concordance.files.markup import plain_text
from concordance.node.plugins import split_denied
from tests.reading.notes import weights
from tests.search.corpora import scorer_of

NO_YES = [["Condition", "No", "Yes"], ["Asthma", "☒", "☐"], ["Gout", "☐", "☒"]]
GRIDS = [
    NO_YES,
    [["Condition", "Yes", "No"], ["Asthma", "☐", "☒"], ["Gout", "☒", "☐"]],
    [["No", "Yes", "Condition"], ["☒", "☐", "asthma"], ["☐", "☒", "gout"]],
    [["Item", "N", "Y", "N/A"], ["Gout", "[ ]", "[x]", "[ ]"], ["Asthma", "[ ]", "[ ]", "[x]"]],
    [["A", "No", "Yes", "B", "No", "Yes"], ["Asthma", "☒", "☐", "Gout", "☐", "☒"]],
    [["Condition", "No", "Yes"], ["Asthma", "X", ""], ["Gout", "", "X"]],
    [["Condition", "Yes", "No", "Notes"], ["Asthma", "", "✓", ""], ["Gout", "✓", "", "Left toe"]],
    [["Item", "Absent", "Present"], ["Asthma", "☒", "☐"], ["Gout", "☐", "☒"]],
    [["Item", "No", "Yes", "Don't know"], ["Asthma", "☒", "☐", "☐"], ["Gout", "☐", "☒", "☐"]],
    [["Item", "Yes", "No"], ["Asthma, COPD", "☐", "☒"], ["Gout?", "☒", "☐"]],
    [["Item", "No", "Yes"], ["Asthma", "☒", ""], ["Gout", "", "☒"]],
    [["Asthma", "Gout"], ["No", "Yes"]],
    [["Flu", "Gout", "Asthma"], ["No", "Yes", "No"]],
    [["☐", "Asthma"], ["☒", "Gout"]],
    [["Asthma", "No"], ["Gout", "Yes"]],
]


def table(grid, cell="<td>{}</td>"):
    rows = ("".join(map(cell.format, row)) for row in grid)
    return "<table>" + "".join(f"<tr>{row}</tr>" for row in rows) + "</table>"


LAYOUTS = {
    "HTML": table,
    "Word": lambda grid: table([[e or "&nbsp;" for e in r] for r in grid], "<td><p>{}</p></td>\n"),
    "tabs": lambda grid: "\r\n".join(map("\t".join, grid)),
    "bars": lambda grid: "\n".join(f"| {' | '.join(row)} |" for row in grid),
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("grid", GRIDS)
def test_a_checklist_is_read_by_its_headings(grid, layout):
    note = plain_text(LAYOUTS[layout](grid))
    assert weights(note, "asthma", "gout") == [0, 1], note
    assert plain_text(note) == note


@pytest.mark.parametrize(
    "note",
    [
        "         No   Yes\nAsthma   [x]  [ ]\nJoints\nGout     [ ]  [x]",
        "         No   Yes\nAsthma   X\nGout          X",
        "Family history\tNo\tYes\nAsthma\t☐\t☒\n\nGout",
        "Item,No,Yes\nAsthma,☒,☐\nGout,☐,☒",
        "No  Yes\nAsthma ☒ ☐\n\nYes  No\nGout ☒ ☐",
        "<p>Asthma: <select><option>No<option>Yes</select><p>Gout",
        "<p>Asthma: <select><option>Yes<option selected>No</select><p>Gout",
        "<p>Asthma: <input value='No'><p>Gout: <input type=text value=Yes>",
        "<p>Gout <input type=hidden value=Asthma><select multiple><option>Asthma</select></p>",
        '<INPUT TYPE="CHECKBOX">Asthma<br><INPUT TYPE="CHECKBOX" CHECKED>Gout',
        "Gout. ROS: -fever -asthma",
        "● Gout ○ Asthma",
        "Asthma Attacks No Gout Yes",
        "Gout.\n✗ Asthma",
        "Absent: flu, asthma\nPresent: gout",
        "<p>Gout</p><h4>Absent</h4><ul><li>Headache</li><li>Asthma</li></ul>",
        "<style>.a{visibility:hidden}</style><p class=a>Asthma</p>Gout",
    ],
)
def test_a_denial_that_only_a_layout_shows_is_read(note):
    assert weights(plain_text(note), "asthma", "gout") == [0, 1]


@pytest.mark.parametrize(
    "note",
    [
        "● Problems ○ Gout",
        "● Assessment ○ Gout",
        "Assessment:\n● Joints ○ Gout",
        "Assessment:\n✗ Gout",
        "✗ smoker, has gout",
        "ROS: -reports gout -tired",
        "ROS: -pain from gout -tired",
        "ROS:\n-gout",
        "Dx\tGout\nYes\tNo\n☒\t☐\tSmoker",
        "No  Yes\nSmoker ☒ ☐\n\nItem  Self  Family\nGout  ☒  ☐",
        "Pulses\nAbsent: left foot\nGout",
        "Reflexes\nAbsent:\nAnkle\n\nGout",
        "<table><tr><td><p>No fever</p></td><td><p>gout</p></td></table>",
        "<style>p{visibility:hidden}</style><p><b style='visibility: visible'>Gout</b></p>",
    ],
)
def test_what_only_looks_like_one_denies_nothing(note):
    assert weights(plain_text(note), "gout") == [1]


@pytest.mark.parametrize("question", ["+tophi -wheeze", "○ Wheeze ● Tophi", "Wheeze No Tophi Yes"])
@pytest.mark.parametrize("floor", [1, 5])
def test_a_form_in_a_question_is_read_as_in_a_note(tmp_path, question, floor):
    notes = ["wheeze. asthma."] * 30 + ["tophi. gout."] * 30
    scorer = scorer_of(tmp_path, notes, min_patients=floor)
    names = ["asthma", "gout"]
    assert scorer.score(question, names) == scorer.score("No wheeze. Tophi.", names)
    said, denied = map(str.lower, split_denied(question))
    assert "tophi" in said
    assert "wheeze" in denied


HABITS = [["Habit", "Yes", "No"], ["Smoker", "", "X"]]
NOW_BEFORE = [["Condition", "Now", "Before"], ["Smoker", "No", "Yes"]]


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "grid",
    [
        [*HABITS, ["Condition", "Past", "Current"], ["Gout", "", "X"]],
        [*NOW_BEFORE, ["Gout", "X", ""]],
        [*NOW_BEFORE, ["Alcohol", "No", "Yes"], ["Gout", "☒", "☐"]],
        [["", "Now", "Before"], ["Smoker", "No", "Yes"], ["Gout", "X", ""]],
    ],
)
def test_a_mark_under_other_headings_is_no_denial(grid, layout):
    assert weights(plain_text(LAYOUTS[layout](grid)), "gout") == [1]


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "above", [[["Item", "Past", "Current"], ["Flu", "X", ""]], [["Seen", "Ward 7", "Bed 2"]]]
)
def test_a_checklist_may_follow_other_rows(above, layout):
    grid = [*above, ["Condition", "No", "Yes"], ["Asthma", "X", ""], ["Gout", "", "X"]]
    assert weights(plain_text(LAYOUTS[layout](grid)), "asthma", "gout") == [0, 1]


@pytest.mark.parametrize(
    "title", ["Active diagnoses", "Alerts:", "Findings\n\n❌ flu\nSeen twice."]
)
def test_a_cross_under_a_title_is_a_bullet(title):
    assert weights(plain_text(f"Tired.\n{title}\n❌ gout"), "gout") == [1]
    assert weights(plain_text(f"{title}\nROS\n❌ gout"), "gout") == [0]


@pytest.mark.parametrize(
    "question",
    [
        "Alerts\n❌ cough",
        "● Unwell ○ Cough",
    ],
)
def test_bullets_in_a_question_deny_nothing(question):
    assert "cough" in split_denied(question)[0].lower()


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_row_of_words_above_a_checklist_hides_no_denial(layout):
    grid = [["Clinic", "General medicine", "Outpatient"], ["Condition", "Yes", "No"]]
    grid += [["Asthma", "", "X"], ["Gout", "X", ""]]
    assert weights(plain_text(LAYOUTS[layout](grid)), "asthma", "gout") == [0, 1]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_an_answer_in_a_word_ends_no_checklist(layout):
    grid = [["Condition", "Yes", "No"], ["Alcohol", "occasionally", ""]]
    grid += [["Asthma", "", "X"], ["Gout", "X", ""]]
    assert weights(plain_text(LAYOUTS[layout](grid)), "asthma", "gout") == [0, 1]


def test_crosses_deny_under_a_system_of_a_review_but_not_under_the_next_title():
    note = "Review of systems\nGeneral\n✗ fever\nRespiratory:\n✗ asthma\nAlerts\n❌ gout"
    assert weights(plain_text(note), "asthma", "gout") == [0, 1]


@pytest.mark.parametrize(
    "items", ["✗ flu\n✗ asthma", "❌ Flu\r\n\r\n❌ Asthma\r", "- flu\n- asthma", "• Flu\n• Asthma"]
)
@pytest.mark.parametrize(
    "heading", ["Denies", "## Patient denies", "Denies the following:", "Absent:", "Negatives:"]
)
def test_a_list_under_a_denial_is_denied_and_what_follows_is_not(heading, items):
    note = f"Tired.\n{heading}\n{items}\n\nHas gout."
    assert weights(plain_text(note), "flu", "asthma", "gout") == [0, 0, 1]
    assert "asthma" in split_denied(note)[1].lower()


@pytest.mark.parametrize(
    "note",
    [
        "Denies\n✗ flu\nAlerts\n❌ gout",
        "Denies\n- flu\n+ gout",
        "Denies\n- flu\n\n- gout",
        "Denies\n- flu\n- Reports:\n- gout",
        "Denies\n- flu\n- has asthma\n- gout",
        "Denies\n  - flu\n- gout",
        "Denies\n- flu\n- gout - yes",
        "* Denies\n* gout",
        "Problems\n❌ flu\nRuled out\n❌ gout",
    ],
)
def test_a_denial_reaches_only_its_own_list(note):
    assert weights(plain_text(note), "gout") == [1]
