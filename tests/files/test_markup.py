"""Notes in HTML, or as a database dumps them. They and their labels are model-written."""

import csv

import pytest

from concordance.files.documents import read_documents
from concordance.files.markup import plain_text
from tests.reading.notes import weights

FAMILY = "<h3>Family history:</h3>"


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


@pytest.mark.parametrize("header", [["id", "text"], ["note_id", "note_text"]])
def test_a_tables_notes_lose_their_markup(tmp_path, header):
    rows = [header, [1, "<p>No fever</p><p>Gout</p>"], [2, r"No fever\nGout"], [3, "<p> </p>"]]
    with (tmp_path / "a.tsv").open("w", newline="") as file:
        csv.writer(file, delimiter="\t").writerows(rows)
    assert [each.text for each in read_documents([tmp_path])] == ["No fever\nGout"] * 2
