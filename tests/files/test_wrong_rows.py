"""Exports that would keep an excluded or deleted patient, or misread a note, are refused."""

import pyarrow
import pyarrow.parquet
import pytest

from concordance import ConcordanceError
from concordance.files.documents import ReadOptions, read_documents
from concordance.files.exclusions import ExclusionFilter, Exclusions
from concordance.files.omissions import Omissions
from concordance.files.streams import UnreadableFile


def write_table(path, patient, kind=None):
    path.parent.mkdir(parents=True, exist_ok=True)
    columns = {"id": ["a"], "text": ["Gout"], "patient": pyarrow.array([patient], kind)}
    pyarrow.parquet.write_table(pyarrow.table(columns), path)
    return path


def read_csv(folder, rows, **options):
    (folder / "notes.csv").write_text(f"id,patient,text\n{rows}\n")
    return list(read_documents([folder / "notes.csv"], ReadOptions(**options)))


@pytest.mark.parametrize(("kind", "limit"), [("float64", 2**53), ("float32", 2**24)])
def test_a_float_is_an_id_only_while_no_other_id_rounds_to_it(tmp_path, kind, limit):
    [note] = read_documents([write_table(tmp_path / "a.parquet", limit - 1.0, kind)])
    assert note.patient == str(limit - 1)
    for patient in (limit, -2 * limit):
        with pytest.raises(UnreadableFile, match=r"'patient' is .* a float"):
            list(read_documents([write_table(tmp_path / "a.parquet", float(patient), kind)]))


@pytest.mark.parametrize(
    "id",
    [
        "4.611686018427388e+18",
        "4.6116860184273879E18",
        "9007199254740992.0",
        "1.23457e+11",
        "1E+11",
        *("-6.249979066121302e+18", "8.088284960829073e17", "1.3190361E12", "1.395e+09"),
    ],
)
def test_a_float_that_was_written_as_text_is_refused_if_it_may_be_rounded(tmp_path, id):
    for row in (f"a,{id},Gout", f"{id},p1,Gout"):
        with pytest.raises(UnreadableFile, match="a float"):
            read_csv(tmp_path, row)
    (tmp_path / "note.csv").write_text(f"note_id,note_text,visit_occurrence_id\n1,Gout,{id}\n")
    with pytest.raises(UnreadableFile, match="a float"):
        list(read_documents([tmp_path / "note.csv"]))


@pytest.mark.parametrize("end", ["7904", "8000", "0000"])
def test_an_excluded_id_that_was_rounded_and_written_in_full_again_is_noticed(tmp_path, end):
    def kept(*patients):
        notes = read_csv(tmp_path, "\n".join(f"n{each},{each},Gout" for each in patients))
        excluding = ExclusionFilter(Exclusions(patients=frozenset([exact])))
        return [each.patient for each in excluding.apply(notes, Omissions())]

    exact, rounded = "4611686018427387912", f"461168601842738{end}"
    assert kept(exact, rounded) == [rounded]
    with pytest.raises(ConcordanceError, match=f"only '{rounded}'"):
        kept(rounded)


def test_a_float_that_is_exact_is_the_id_that_it_stands_for(tmp_path):
    notes = read_csv(tmp_path, "a,1.2345678E7,x\nb,1.2e+07,x\nc,12E3,x\nd,9007199254740991.0,x")
    assert [e.patient for e in notes] == ["12345678", "12000000", "12E3", "9007199254740991"]


@pytest.mark.parametrize("log", ["_delta_log/0.json", "metadata/v1.metadata.json", ".hoodie/a"])
def test_no_part_of_a_table_with_a_log_is_read(tmp_path, monkeypatch, log):
    part = write_table(tmp_path / "table/data/year=2026/0.parquet", "p1")
    (tmp_path / "table" / log).parent.mkdir()
    (tmp_path / "table" / log).touch()
    (tmp_path / "link").symlink_to(part.parent)
    monkeypatch.chdir(part.parent)
    for source in (*part.parents[:3], part, tmp_path / "link", part.relative_to(part.parent)):
        with pytest.raises(UnreadableFile, match="deleted rows"):
            list(read_documents([source]))
    assert list(read_documents([write_table(tmp_path / "plain/0.parquet", "p1")]))


@pytest.mark.parametrize("quoted", [None, True, False])
@pytest.mark.parametrize("text", [r'"Lesion of 2\""', r'"Says \"no\", twice"', r'"\"Fine\""'])
def test_quotes_that_are_escaped_with_backslashes_are_refused_by_name(tmp_path, text, quoted):
    with pytest.raises(UnreadableFile, match="line 2: a backslash"):
        read_csv(tmp_path, f'a,p1,{text}\nb,p2,Itch\nc,p3,"Rash, dry"', quoted=quoted)


def test_a_backslash_at_a_cells_end_is_text_only_on_the_operators_word(tmp_path):
    with pytest.raises(UnreadableFile, match="a backslash"):
        read_csv(tmp_path, 'a,p1,"Height 70\\"\nBP fine,HR fine,RR fine"')
    assert read_csv(tmp_path, r'a,p1,"In C:\scans\"', quoted=True)[0].text == "In C:\\scans\\"
    assert read_csv(tmp_path, r'a,p1,"Says \""no\"" now"')[0].text == r"Says \"no\" now"
