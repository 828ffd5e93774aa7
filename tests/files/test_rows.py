"""Tables whose writers quote nothing, or write NULL for nothing."""

from itertools import permutations
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.files.documents import read_documents
from concordance.files.ids import as_id
from concordance.files.omissions import Omissions
from concordance.files.rows import CsvRows
from concordance.files.streams import UnreadableFile

NOTES = st.lists(st.sampled_from(["fine", " ", "2", ",", "\t", "|", "\n"]), max_size=4).map("".join)


def rows_of(text, **options):
    lines = iter(text.splitlines(keepends=True))
    return [cells for _, cells in CsvRows(Path("a.tsv"), lines, [("id", "text")], **options)]


@given(
    st.sampled_from("\t|"),
    st.sampled_from(list(permutations(["id", "patient", "text"]))),
    st.lists(st.tuples(NOTES, st.integers(0, 2)), min_size=2, max_size=4),
)
def test_stray_quotes_never_put_one_patients_words_in_anothers_note(delimiter, names, notes):
    """Whatever the notes hold, and however many of its last cells each row has."""
    lines = [[*names, "ward", "diagnoses"]]
    for number, (text, more_cells) in enumerate(notes):
        text = '"' * (number == 0) + f"secret{number} {text}" + '"' * (number == len(notes) - 1)
        row = {"id": "n" * (number + 1), "patient": f"p{number}", "text": text}
        lines.append([*map(row.get, names), *["x"] * more_cells])
    try:
        rows = rows_of("".join(delimiter.join(cells) + "\n" for cells in lines))
    except UnreadableFile:
        return
    assert all("".join(cells).count("secret") <= 1 for cells in rows)


@given(
    st.sampled_from([",", ";", ", ", "; "]),
    st.sampled_from(list(permutations(["id", "patient", "text"]))),
    st.lists(st.sampled_from(["", "cut of 2", "pain, worse; 12,000", "a,b;c"]), min_size=2),
    st.sampled_from(["\n", "\r\n", "\n\n"]),
)
def test_stray_quotes_between_commas_are_refused(delimiter, names, texts, line_end):
    texts = [f"note {text}." for text in texts]
    texts[0], texts[-1] = '"' + texts[0], texts[-1] + '"'
    rows = [
        [{"id": f"ED-{9**number}", "patient": str(number), "text": text}[name] for name in names]
        for number, text in enumerate(texts)
    ]
    with pytest.raises(UnreadableFile, match="line 2: a quote joins"):
        rows_of(
            ",;"[";" in delimiter].join(names) + "\n" + line_end.join(map(delimiter.join, rows))
        )


@pytest.mark.parametrize("names", list(permutations(["id", "patient", "text"])))
@pytest.mark.parametrize(
    "text",
    [
        "HPI:\nfever, cough, rash",
        "Fever,\ncough, rash,\nand pain",
        "WBC 12,000, platelets 250,000\nCK 1,200,000, rising",
        "Seen today.\nDenies n,v,d.\nLungs clear.\nHome.",
    ],
)
def test_prose_in_quotes_is_one_cell(names, text):
    row = ",".join(f'"{text}"' if name == "text" else "7" for name in names)
    assert rows_of(f"{','.join(names)}\n{row}\n")[0][names.index("text")] == text


def test_a_quoted_note_with_tabs_and_lines_needs_the_operators_word():
    text = 'id\ttext\n1\t"Na\t140\nK\t4.1"\n'
    with pytest.raises(UnreadableFile, match="a quote joins lines 2 to 3"):
        rows_of(text)
    assert rows_of(text, quoted=True) == [["1", "Na\t140\nK\t4.1"]]


def test_an_id_is_the_same_with_a_decimal_point_or_comma():
    assert {as_id(each) for each in ("7", "7.0", "7,0")} == {"7"}


def test_an_export_whose_texts_are_all_null_has_no_notes(tmp_path):
    (tmp_path / "a.csv").write_text("id,patient,text\n1,p,NULL\n2,q,\\N\n3,r, NA \n")
    omissions = Omissions()
    assert not list(read_documents([tmp_path / "a.csv"], omissions=omissions))
    assert omissions.counts == {"notes with no text": 3}
