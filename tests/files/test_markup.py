"""Notes in HTML or RTF, or as a database dumps them. They and their labels are model-written."""

import csv
import json

import pytest

from concordance.files.documents import read_documents
from concordance.files.markup import plain_text
from concordance.files.omissions import Omissions
from tests.files.test_exports import attached
from tests.files.test_exports import note as fhir_note
from tests.reading.notes import weights

FAMILY = "<h3>Family history:</h3>"
RTF = r"{\rtf1\ansi{\fonttbl{\f0\fcharset0 Asthma Sans;}}\f0 "
OWN = "<tr><td>Diagnosis<td>Gout</table>"


@pytest.mark.parametrize(
    "note",
    [
        f"{FAMILY}<ul><li>Breast cancer</li><li>Asthma</li></ul><p>Gout</p>",
        f"{FAMILY}\n<ul>\n<li><p>Breast cancer\n<li>Asthma\n</ul>\nGout",
        f"{FAMILY}<ul><li>Aunt<ul><li>Stroke</li><li>Acne</li></ul></li><li>Asthma</li></ul>Gout",
        f"{FAMILY}<div>Breast cancer</div><div>Asthma</div><h3>Today</h3><div>Gout</div>",
        f"{FAMILY}<p>Breast cancer</p><p>Asthma</p><p><br></p><p>Gout</p>",
        f"{FAMILY}<table><tr><td>Stroke</td><td>2001</td></tr><tr><td>Asthma</td></tr></table>Gout",
        f"{FAMILY}<table><tr><td>1</td><td><p>Acne</p></td><tr><td><p>Asthma</table>Gout",
        f"{FAMILY}<div>Stroke</div><div>Asthma</div><div>&nbsp;</div><div>Gout</div>",
        f"{FAMILY}<ul><li>Stroke: mother</li><li>Asthma: father</li></ul>Gout",
        "<div><div>Family history</div><div>Stroke</div><div>Asthma</div></div><div>Gout</div>",
        "<p><b>Family history:</b><br>Stroke<br/>\nAsthma</p><p>Gout</p>",
        "<ul><li>Family history:<ul><li>Stroke</li><li>Asthma</li></ul></li><li>Gout</li></ul>",
        "<dl><dt>Family history</dt><dd>Stroke</dd><dd>Asthma</dd><dt>Now</dt><dd>Gout</dd></dl>",
        "<p>No evidence of acute\r\nasthma</p><p>Gout</p>",
        "<p>No asthma</p><p>Gout flare</p>",
        "<ul><li>No asthma in the last two or three years</li><li>gout</li></ul>",
        "<p><del>asthma</del> <ins>gout</ins></p>",
        "<p><s>asthma <b>attack</b></s> gout</p>",
        '<p><span style="text-decoration: line-through">asthma</span> gout</p>',
        '<div style="display:none"><div>Acne</div>Asthma</div><![oops]>Gout',
        "<table><tr><td>No asthma</td><td>Gout</td></tr></table>",
        "<table><tr><th>Denies</th><td>asthma</td></tr><tr><td>Gout</td></tr></table>",
        "<table><tr><td>Asthma</td><td>N</td><td>Gout</td><td>Y</td></tr></table>",
        "<table><tr><td>☐</td><td>Asthma</td></tr><tr><td>☒</td><td>Gout</td></tr></table>",
        '<input type="checkbox">Asthma<br><input type="checkbox" checked>Gout',
        "<p>Dx: <select><option>Asthma<option selected>Gout</select></p>",
        "<p>No asthma</p><p><a href='x Gout",
        "<pre>No asthma\nGout</pre>",
        "No <b>asthma</b>\nGout",
        f"<table><tr><td>Family history</td><td>Stroke</td></tr><tr><td></td><td>Asthma</td>{OWN}",
        f"<table><tr><th>Family history:<td>Acne<tr><td>&nbsp;<td>Flu<tr><td><td>asthma{OWN}",
        f"<table><tr><th rowspan=3><b>Family</b> history<td>Acne<tr><td>Flu<tr><td>Asthma{OWN}",
        f"<table><tr><td>1<td rowspan='2'>Mother<td>Acne<tr><td>2<td><p>Asthma</p>{OWN}",
        f"<table><tr><td>2020<td>Father<td>Acne<tr><td colspan=2><td>Asthma{OWN}",
        "<table><tr><td>Denies<td>flu<tr><td><td>asthma<tr><td>Has<td>Acne<tr><td><td>Gout</table>",
        "<table><tr><td rowspan=2>Mother<td>Acne<tr><td>Asthma<tr><td>Gout</table>",
        "<table><tr><td>Asthma<td>No<tr><td><td>Asked twice<tr><td>Gout<td>Yes</table>",
        "<table><tr><td>Mother<td>Flu<td>No<tr><td><td>Asthma<td>Yes</table>Gout",
        "<table><tr><th>Family history<th>Own<tr><td><td>Gout</table>",
        "<table><tr><td>Mother<td>Asthma</table><table><tr><td><td>Gout</table>",
        "<table><tr><td>Asthma</td><td>-</td></tr><tr><td>Gout</td><td>Yes</td></tr></table>",
        RTF + r"No asthma\par Gout\par}",
        RTF + r"{\b Family history:}\par Stroke\par Asthma\par\par G\'6fut \u-10179?\u-8704?}",
        RTF + r"\trowd Family history\cell Asthma\cell\row Gout\cell Yes\cell\row}",
        f"Seen today {RTF}No asthma}}\n{RTF}Gout}}\0",
        (RTF + r"No asthma\par Gout}").replace("\\", "\\\\"),
        "<table><tr><th>Family history:<tr><td>Flu<tr><td>Asthma<tr><th>Own<tr><td>Gout</table>",
        "<table><tr><th>Family history:<tr><td>Flu<tr><th>Maternal<tr><td>Asthma</table>Gout",
        f"<table><tr><td>Family history:<td>Stroke<br>Asthma{OWN}",
        f"<table><tr><td>Mother<td><ul><li>stroke<li>asthma</ul>{OWN}",
        "<p>Gout</p><h4>Denies</h4><ul><li>Headache</li><li>Asthma</li></ul>",
        "<style>p .x,#y{text-decoration:line-through}</style><p><i class='a x'>Asthma</i> Gout",
        "<style>.x{display:none} p{display:block}</style><p class=x>Asthma</p>Gout",
        "<style>p>.x{display:none}</style><p><i class=x>Asthma</i> <b><i class=x>Gout</i></b>",
        "<p>Gout</p><h4>Ruled out</h4><ul><li>Headache</li><li>Asthma</li></ul>",
        "<h3>Ruled out</h3><p>flu, asthma</p><p>Treated for gout.</p>",
        "<h3>Denies</h3><p>Asthma</p><p>Gout</p>",
        "<h3>Excluded</h3><table><tr><td>Flu<tr><td>Asthma</table>Gout",
        "<table><tr><th>Family history:<tr><td>Flu<tr><th>Lungs<tr><td>Asthma</table>Gout",
        "ROS: +gout -fever. +nausea -asthma.",
        "+gout, -blood in stool, -asthma",
        "Discharge Summary\n○ Asthma ● Gout",
        "Admitting diagnosis: pain\nROS: -asthma +gout",
        "Asthma: ○ Yes ● No\nGout: ● Yes ○ No",
        "<style>@media print{.x{display:none}}</style><p class=x>Gout</p>",
        "-Gout\n-No asthma",
        "Yes ☐ No ☒ Asthma\r\nYes ☒ No ☐ Gout",
        "Do you have:\n[ ] Y [x] N Asthma  [x] Y [ ] N Gout\n[ ] Y [x] N Flu",
        "Gout.\nAsthma?\nYes ☐ No ☒ If yes, since when",
        "Q: Asthma? A: No\nQ: Gout?\nAnswer: Yes",
        "○ Asthma ● Gout",
        "● Joints\n  ○ Gout",
        "Gout ✓ Asthma ✗",
        "✗ Asthma\n✓ Gout",
        "[ ] Asthma [✗] Gout",
        "Asthma No Gout Yes",
        "Gout No asthma",
        r"Pale.\\nNo asthma.\\nGout.",
        r"Gout.\nNo asthma.",
        r"No asthma\r\nGout",
        r"\"Sore\" gout.\nNo asthma",
        r"gout\nno asthma",
        "Gout. No evidence of_x000D_\nasthma",
        r"Dx:\tGout\tNo asthma, c\\o pain",
        r"<h3>Family history</h3>\n<ul>\n<li>Stroke</li>\n<li>Asthma</li>\n</ul>\nGout",
    ],
)
def test_a_note_is_read_as_its_writer_saw_it(note):
    assert weights(plain_text(note), "asthma", "gout") == [0, 1]


@pytest.mark.parametrize(
    "note",
    [
        "BP <120, a<b and c>d &amp; <name>\n\n  Gout",
        r"Scan in C:\notes\today",
        r"Fever\rash and\or pain\nausea",
        "Vomiting\\nausea\nGout",
    ],
)
def test_plain_text_is_left_as_it_is(note):
    assert plain_text(note) == note


@pytest.mark.parametrize(
    "note",
    [
        "<style>.a{display:none} .a.b{display:block}</style><p class='a b'>Gout</p>",
        "<style>.a{display:none} .b{display:block}</style><p class='a b'>Gout</p>",
        "<style>.a{display:none} :checked~.a{display:block}</style><p class=a>Gout</p>",
        "<style>.a{display:none} @media screen{.a{display:block}}</style><p class=a>Gout</p>",
        "<style>.a{display:none}</style><p class=a>Gout</p><style>.a{display:block}</style>",
        "<style>.a{display:none}</style><p class=a style='display:block'>Gout</p>",
        "<style>.A{display:none}</style><p class=a>Gout</p>",
        "<style>body{display:none}</style><body><p>Gout</p>",
        "<style media=print>.a{display:none}</style><p class=a>Gout</p>",
        "<style>.b .a{text-decoration:line-through}</style><p class=a>Gout</p>",
        "<style>.b + .a{display:none}</style><p class=a>Gout</p>",
        "<style>p{text-line-through:none}</style><p style='text-line-through:none'>Gout</p>",
        "<style>p{visibility:hidden} b{visibility:visible}</style><p><b>Gout</b></p>",
        "<h3>Troponin</h3><h4>Negative</h4><p>Gout</p>",
        "<table><tr><td>No fever<td>gout<br>Pale</table>",
        "Assessment: -gout -review in clinic",
        "Problems -gout -anaemia",
        "-Gout with +crystals",
        "Assessment:\n-Gout, +crystals",
        "Plan\n-Gout\n+allopurinol",
        "● Joints ○ gout ○ review",
        "Assessment: ○ gout ● Plan ○ review",
        "✗ Gout\n☐ Asthma",
        "✓ Seen\nGout ✗ 3 days",
        "Smoker\n☐ Yes ☒ No Assessment: gout",
        "Asthma\nYes ☐ No ☒ Gout Yes ☒ No ☐",
        "Gout No fever Smoker No",
        "Has gout Smoker No Alcohol No",
        "Gout Smoker No Alcohol No",
        "Smoker Yes Gout controlled No",
        "Problem list:\n-gout +crystals",
        "Assessment:\n\nJoints:\n-gout +crystals -review",
        "+cough -fever has gout",
        "+cough -fever -known to have gout",
        "<h3>Denies</h3><p>Fever but has gout</p>",
        "<h3>Denies</h3><p>Smoking, reports gout</p>",
        "<h3>Ruled out</h3><p>Sepsis, diagnosed with gout</p>",
        "✓ alcohol ✗ smoker, has gout",
        "○ gout ● Lungs ○ clear",
        "<h3>Embolism</h3><h4>Ruled out</h4><p>Gout</p>",
        "<h3>Ruled out</h3><p>Asthma. Has gout.</p>",
        "<table><tr><td>Mother<td>Asthma<br>Patient has gout</table>",
        "<table><tr><th>Problems:<tr><td>Flu<tr><th>Seen with mother<tr><td>Gout</table>",
    ],
)
def test_no_layout_hides_or_denies_what_a_note_affirms(note):
    assert weights(plain_text(note), "gout") == [1]


@pytest.mark.parametrize(
    "title", ["Discharge Summary", "Admitting diagnosis: pain", "Care plan:", "A: Cough"]
)
@pytest.mark.parametrize("form", ["Asthma No Gout Yes", "Gout Yes Asthma No", "+gout -asthma"])
def test_a_form_is_read_under_any_title(title, form):
    assert weights(plain_text(f"{title}\n{form}"), "asthma", "gout") == [0, 1]


@pytest.mark.parametrize("note", ["Q: Gout resolved? A: No", "Yes ☐ No ☒ Gout resolved"])
def test_an_answer_about_a_conditions_course_does_not_deny_it(note):
    assert weights(plain_text(note), "gout")[0] > 0


def test_a_first_label_of_two_words_is_not_affirmed_by_no():
    note = plain_text("Heart Failure No Gout Yes")
    assert weights(note, "heart failure", "gout") == [0, 1]


@pytest.mark.parametrize("header", [["id", "text"], ["note_id", "note_text"]])
def test_a_tables_notes_lose_their_markup(tmp_path, header):
    rows = [header, [1, "<p>No fever</p><p>Gout</p>"], [2, r"No fever\nGout"], [3, "<p> </p>"]]
    rows.append([4, RTF + r"No fever\par Gout\par}"])
    with (tmp_path / "a.tsv").open("w", newline="") as file:
        csv.writer(file, delimiter="\t").writerows(rows)
    assert [each.text for each in read_documents([tmp_path])] == ["No fever\nGout"] * 3


@pytest.mark.parametrize("media_type", ["text/rtf", "application/rtf", "text/plain"])
def test_an_attachment_in_rtf_is_read(tmp_path, media_type):
    content = [attached(RTF + r"No fever\par Gout}", media_type)]
    (tmp_path / "a.ndjson").write_text(json.dumps(fhir_note("a", content=content)))
    assert [each.text for each in read_documents([tmp_path])] == ["No fever\nGout"]


@pytest.mark.parametrize(
    ("rest", "cause"),
    [
        (r"\strike Asthma\strike0 Gout}", "struck-out"),
        (r"{\v Asthma}Gout}", "hidden"),
        (r"Asthma was rul", "cut short"),
        (r"Gout \'81 \uc }", "damaged"),
    ],
)
def test_rtf_that_would_be_misread_is_left_out_with_its_cause(tmp_path, rest, cause):
    (tmp_path / "a.tsv").write_text(f"id\ttext\n1\t{RTF}{rest}\n2\tFlu\n")
    omissions = Omissions()
    assert [each.text for each in read_documents([tmp_path], omissions=omissions)] == ["Flu"]
    assert [cause in reason for reason in omissions.counts] == [True]


def test_a_sign_never_gives_a_relatives_condition_to_the_patient():
    assert weights(plain_text("Father +stroke -early heart disease +asthma"), "asthma") == [0]
