import gzip

import pyarrow
import pyarrow.parquet
import pytest

from concordance.files.documents import (
    MAX_DOCUMENT_CHARACTERS,
    Document,
    ReadOptions,
    read_documents,
)
from concordance.files.omissions import Omissions
from concordance.files.plain import Columns
from concordance.files.streams import UnreadableFile

CLEAN = [Document("1", 'Fièvre, "high";\nthen cough', "7"), Document("2", "Gout")]
QUOTED = '"Fièvre, ""high"";\nthen cough"'
FIRST_LINE = r'{"id": 1, "text": "Fièvre, \"high\";\nthen cough", "patient": 7, "ward": "B"}'


def read(folder, name, content, **options):
    (folder / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return list(read_documents([folder / name], ReadOptions(**options)))


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.jsonl", FIRST_LINE + '\n{"id": "2", "text": "Gout"}'),
        (
            "a.JSONL",
            "\ufeff" + FIRST_LINE + '\r\n\r\n{"id": 2, "text": "Gout", "patient": null}\r\n',
        ),
        ("a.csv", f"id,text,patient\n1,{QUOTED},7\n2,Gout,\n"),
        ("a.csv", f"\ufeffID; Text ;Patient\r\n1;{QUOTED};7\r\n;;\r\n\r\n2;Gout;\r\n"),
        ("a.csv", f"Notes, March\n\nward,patient,text,id\nB,7,{QUOTED},1\nB,,Gout,2\n"),
        ("a.csv", f"id,text,patient\n1,{QUOTED},7\nid,text,patient\n2,Gout,\n"),
        ("a.csv", f'id, text, patient\n1, {QUOTED}, "7"\n2, Gout,\n'),
        ("a.csv", f'id,text,patient\n1,{QUOTED},7\n\ufeff"ID","Text","Patient",\n2,Gout,NULL\n'),
        ("a.csv", f"Notes,all\nid,text,patient\n1,{QUOTED},7\nNotes,all\nid,text,patient\n2,Gout,"),
        ("a.csv.gz", gzip.compress(f"id,text,patient\n1,{QUOTED},7\n2,Gout,\n".encode(), mtime=0)),
        ("a.jsonl", FIRST_LINE + '\n\ufeff{"id": "2", "text": "Gout"}'),
        ("a.tsv", f"text\tid\tpatient\n{QUOTED}\t1\t7\nGout\t2\t\\N\n"),
        ("a.tsv", f"id\ttext\tpatient\n1\t{QUOTED}\t7\n2\tGout\t\n"),
    ],
)
def test_files_as_people_save_them_give_the_clean_result(tmp_path, name, content):
    assert read(tmp_path, name, content) == CLEAN


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.jsonl", '{"id": 1, "text": "a"}\n{"id": 2}', "line 2: .*`text`"),
        ("a.jsonl", '{"id": 1, "text": "a"', "line 1: .*truncated"),
        ("a.jsonl", '{"id": 1, "text": "a", "Patient": "p"}', "rename 'Patient' to 'patient'"),
        ("a.csv", "id,text,patient_id\n1,a,p", "rename 'patient_id' to 'patient'"),
        ("a.csv", "id,note\n1,a", "no header row"),
        ("a.csv", "id,text,text\n1,a,b", "named twice"),
        ("a.csv", "id,text\n1,fever, cough", "line 2: 3 cells"),
        ("a.tsv", "id\ttext\tpatient\tdiagnoses\n1\tBP:\t120/80\tp7\t", "line 2: 5 cells"),
        ("a.tsv", "id\ttext\tpatient\tward\n1\tBP:\t120/80\tp7\n2\tWell\tp8", "line 3: 3 cells"),
        ("a.csv", "id,text,patient\n1,Fever\nand cough,p7", "line 2: 2 cells"),
        ("a.csv", "id,text,patient,,\n1,Hb 9,5,p7,,", "line 2: 6 cells"),
        ("a.csv", 'id,text\n1,"open\n2,b', "line 2: unexpected end"),
        ("a.csv", "id,text\n,a", "line 2: the id is empty"),
        ("a.csv", "id,text\n1,Fièvre".encode("cp1252"), "not UTF-8"),
        ("a.txt", "Fièvre".encode("utf-16"), "not UTF-8"),
        pytest.param("a.txt", "a" * (MAX_DOCUMENT_CHARACTERS + 1), "over 1,000,000", id="long"),
        pytest.param("a.csv", "a" * (MAX_DOCUMENT_CHARACTERS + 2), "no header", id="long line"),
        pytest.param("a.jsonl", '{"id": 1, "a": ' + "[" * 100_000, "line 1", id="deep"),
        ("a.txt", "Fever".encode("utf-16-le"), "not UTF-8"),
        ("a.csv", "id,text\n1,a\ntext,id\nb,2", "line 3: a second header"),
        ("a.tsv", 'id\ttext\n1\t"Fine" he said', "line 2: .*--no-quotes"),
        pytest.param("a.csv.gz", gzip.compress(b"id,text\n1,a")[:-5], "cut short", id="cut"),
        ("a.parquet", "id,text", "Parquet"),
        ("a.xlsx", "", "expected .jsonl"),
    ],
)
def test_an_unreadable_file_is_named_with_the_cause(tmp_path, name, content, cause):
    with pytest.raises(UnreadableFile, match=f"{name}.*{cause}"):
        read(tmp_path, name, content)


def test_in_a_folder_a_subfolder_is_a_patient_and_hidden_files_are_skipped(tmp_path):
    for name in ("p1/b.txt", "p1/2030/a.txt", "c.txt", "._c.txt", ".git/d.txt"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text("note")
    assert list(read_documents([tmp_path])) == [
        Document("c", "note"),
        Document("p1/2030/a", "note", "p1"),
        Document("p1/b", "note", "p1"),
    ]


def test_a_missing_source_is_found_before_any_is_read(tmp_path):
    (tmp_path / "a.txt").write_text("note")
    with pytest.raises(UnreadableFile, match="no such file"):
        next(read_documents([tmp_path / "a.txt", tmp_path / "b.txt"]))


@pytest.mark.parametrize(
    "cell", ["I50.9 | 428.0", "I50.9;428.0", '"I50.9, 428.0"', "\"['I50.9', '428.0']\""]
)
def test_diagnoses_are_read_from_json_lines_and_csv(tmp_path, cell):
    expected = [Document("a", "t", "", ("I50.9", "428.0"))]
    assert read(tmp_path, "a.csv", f"id,text,diagnoses\na,t,{cell}\n") == expected
    line = '{"id": "a", "text": "t", "diagnoses": ["I50.9", " 428.0"]}'
    assert read(tmp_path, "a.jsonl", line) == expected


def test_a_comma_does_not_split_the_name_of_a_diagnosis(tmp_path):
    (found,) = read(tmp_path, "a.csv", 'id,text,diagnoses\na,t,"anaemia, aplastic"\n')
    assert found.diagnoses == ("anaemia, aplastic",)


@pytest.mark.parametrize(
    "ids", [("n9", "n10", "n11"), ("0af3", "be71", "c2c2"), ("7", "ED-1", "x y")]
)
@pytest.mark.parametrize("delimiter", "\t,;|")
@pytest.mark.parametrize("header", ["id patient text", "id text patient", "text id patient"])
def test_stray_quotes_never_merge_rows(tmp_path, delimiter, header, ids):
    notes = [
        Document(ids[0], '"Fine he said', "p1"),
        Document(ids[1], "Has HIV", "p2"),
        Document(ids[2], 'A lump of 2"', "p3"),
    ]
    rows = [header.split(), *([getattr(note, name) for name in header.split()] for note in notes)]
    content = "".join(delimiter.join(row) + "\n" for row in rows)
    with pytest.raises(UnreadableFile, match="line 2: a quote joins lines 2 to 4"):
        read(tmp_path, "a.csv", content)
    assert read(tmp_path, "a.csv", content, quoted=False) == notes
    assert len(read(tmp_path, "a.csv", content, quoted=True)) == 1


def test_a_quoted_note_with_commas_on_every_line_is_one_note(tmp_path):
    text = "Fever on day\n2, then rash on day\n3, better"
    assert read(tmp_path, "a.csv", f'id,text\n1,"{text}"\n') == [Document("1", text)]


def test_columns_of_any_name_are_read_from_csv_json_and_parquet(tmp_path):
    columns, expected = Columns("N", "Body", "PAT_ID", "dx"), [Document("1", "t", "7", ("I50",))]
    line = '{"N": 1, "Body": "t", "PAT_ID": 7, "dx": "I50"}'
    assert read(tmp_path, "a.jsonl", line, columns=columns) == expected
    assert read(tmp_path, "a.csv", "n,body,pat_id,DX\n1,t,7,I50", columns=columns) == expected
    table = pyarrow.table({"N": [1], "body": ["t"], "pat_id": [7.0], "dx": [["I50"]]})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    assert list(read_documents([tmp_path / "a.parquet"], ReadOptions(columns))) == expected
    for name in ("a.jsonl", "a.csv", "a.parquet"):
        with pytest.raises(UnreadableFile, match="typo"):
            list(read_documents([tmp_path / name], ReadOptions(Columns("N", "Body", "typo"))))


def test_whatever_is_left_out_is_counted(tmp_path):
    (tmp_path / "a.csv").write_text("id,text,patient\n1,Gout,p\n2, ,p\n3,Flu,\n")
    (tmp_path / ".b.csv").write_text("")
    (tmp_path / "more").symlink_to(tmp_path)
    omissions = Omissions()
    found = read_documents([tmp_path], ReadOptions(without_patient="skip"), omissions)
    assert list(found) == [Document("1", "Gout", "p")]
    assert omissions.counts == {
        "hidden files and folders": 1,
        "links to folders": 1,
        "notes with no text": 1,
        "notes with no patient": 1,
    }


@pytest.mark.parametrize("header", ["id patient text", "id text patient", "text id patient"])
def test_a_quoted_note_is_one_note_if_its_other_quote_is_in_no_row(tmp_path, header):
    text = "HPI: cough\nNa 140,K 4.0,Cl 100\nPlan"
    cells = {"id": "1", "patient": "p1", "text": f'"{text}"'}
    content = f"{header.replace(' ', ',')}\n{','.join(map(cells.get, header.split()))}\n"
    assert read(tmp_path, "a.csv", content) == [Document("1", text, "p1")]


@pytest.mark.parametrize("between", ["", "since noon\n", "ED-10,p2,HIV\n"])
def test_stray_quotes_are_refused_among_short_rows_and_broken_lines(tmp_path, between):
    rows = f'ED-9,p1,"worst headache\n{between}ED-11,p3,cut of 2",S61\n'
    with pytest.raises(UnreadableFile, match="line 2: a quote joins"):
        read(tmp_path, "a.csv", "id,patient,text,diagnoses\n" + rows)


def test_a_padded_header_does_not_hide_a_moved_cell(tmp_path):
    padded = 'id,text,patient,diagnoses,,\n1,"fever, cough",p7,,,\n'
    assert read(tmp_path, "a.csv", padded) == [Document("1", "fever, cough", "p7")]
    with pytest.raises(UnreadableFile, match="line 3 may be part of a text"):
        read(tmp_path, "a.csv", padded + "2,fever, HIV,p8,,\n")
    with pytest.raises(UnreadableFile, match="line 2: cell 4 is in a column with no name"):
        read(tmp_path, "a.tsv", "id\ttext\tpatient\t\n1\tBP:\t120/80\tp7\n")
