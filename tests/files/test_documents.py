import pytest

from concordance.files.documents import (
    MAX_DOCUMENT_CHARACTERS,
    Document,
    read_documents,
)
from concordance.files.rows import UnreadableFile

CLEAN = [Document("1", 'Fièvre, "high";\nthen cough', "7"), Document("2", "Gout")]
QUOTED = '"Fièvre, ""high"";\nthen cough"'
FIRST_LINE = r'{"id": 1, "text": "Fièvre, \"high\";\nthen cough", "patient": 7, "ward": "B"}'


def read(folder, name, content):
    (folder / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return list(read_documents([folder / name]))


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
        ("a.csv", f"Notes, March\n\nward,patient,text,id\nB,7,{QUOTED},1\nB,,Gout,2,,\n"),
        ("a.csv", f"id,text,patient\n1,{QUOTED},7\nid,text,patient\n2,Gout,\n"),
        ("a.csv", f'id, text, patient\n1, {QUOTED}, "7"\n2, Gout,\n'),
        ("a.tsv", f"id\ttext\tpatient\n1\t{QUOTED}\t7\n2\tGout\n"),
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
        ("a.csv", 'id,text\n1,"open\n2,b', "line 2: unexpected end"),
        ("a.csv", "id,text\n,a", "line 2: the id is empty"),
        ("a.csv", "id,text\n1,Fièvre".encode("cp1252"), "not UTF-8"),
        ("a.txt", "Fièvre".encode("utf-16"), "not UTF-8"),
        pytest.param("a.txt", "a" * (MAX_DOCUMENT_CHARACTERS + 1), "over 1,000,000", id="long"),
        pytest.param("a.csv", "a" * (MAX_DOCUMENT_CHARACTERS + 2), "no header", id="long line"),
        pytest.param("a.jsonl", '{"id": 1, "a": ' + "[" * 100_000, "line 1", id="deep"),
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


def test_diagnoses_are_read_from_json_lines_and_csv(tmp_path):
    lines, table = tmp_path / "a.jsonl", tmp_path / "a.csv"
    lines.write_text('{"id": "a", "text": "t", "diagnoses": ["I50.9", " gout"]}\n')
    table.write_text("id,text,diagnoses\na,t,I50.9 | gout\n")
    assert list(read_documents([lines, table])) == [Document("a", "t", "", ("I50.9", "gout"))] * 2
