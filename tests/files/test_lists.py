"""Catalogues, lists of candidates and lists of ids give the clean file's result, or an error."""

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.files.exclusions import read_exclusions
from concordance.files.questions import read_candidates
from concordance.files.streams import UnreadableFile
from concordance.wire.catalogue import Condition

CANDIDATES = ["aortic stenosis", "anémie, aplastic", "47,XXY syndrome"]
CONDITIONS = [Condition("heart failure", "I50", ("CHF", "HF")), Condition("Fabry", "7", (), "rare")]


@pytest.fixture
def saved(tmp_path):
    def save(content):
        (tmp_path / "list").write_bytes(content.encode() if isinstance(content, str) else content)
        return tmp_path / "list"

    return save


@pytest.mark.parametrize(
    "content",
    [
        "\n".join(CANDIDATES),
        "\r".join(CANDIDATES),
        '\ufeffDiagnosis name\r\naortic stenosis\r\n"anémie, aplastic"\r\n"47,XXY syndrome"\r\n',
        'candidates,,\naortic stenosis,,\n,,\n"anémie, aplastic",,\n"47,XXY syndrome",,\n',
        'id,text\nI35.0,aortic stenosis\nD61,"anémie, aplastic"\nQ98,"47,XXY syndrome"\n',
        '[\n "aortic stenosis",\n "anémie, aplastic",\n "47,XXY syndrome"\n]\n',
    ],
)
def test_each_way_of_saving_gives_the_same_candidates(saved, content):
    header = False if content.startswith(CANDIDATES[0]) else None
    assert read_candidates(saved(content), header=header) == CANDIDATES


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("I35.0,aortic stenosis\nM10,gout\n", "line 1: .*several columns.*header"),
        ("I35.0, aortic stenosis\nM10, gout\n", "line 1: .*several columns"),
        ("flu\ncroup\nI35.0;aortic stenosis\n", "line 3: .*several columns"),
        ("number,illness\n1,flu\n2,gout\n", "line 1: .*several columns"),
        ("flu\tJ11\n", "line 1: .*several columns"),
        ("flu, gout, croup\n", "line 1: .*several columns"),
        ("flu\ngout\n".encode("utf-16-le"), "line 1: a NUL .*UTF-16"),
        ("flu\ngout\n".encode("utf-16"), "line 1: not UTF-8"),
        ("name\nMénière disease\nmeniere disease\n", "listed twice"),
        ("Our list\n\nCandidate\nflu\ngout\n", "line 3: 'Candidate' is no item"),
        ('flu\n"heart\nfailure"\ngout\n', "line 2: .* is no item"),
        ("candidates\n", "0 candidates"),
        ("", "0 candidates"),
    ],
)
def test_a_list_that_would_be_misread_is_refused(saved, content, cause):
    with pytest.raises(UnreadableFile, match=cause):
        read_candidates(saved(content))


@pytest.mark.parametrize(
    "content",
    [
        '{"id": "I50", "text": "heart failure", "synonyms": ["CHF", "HF"]}\n'
        '{"ID": 7, "text": "Fabry ", "stratum": "rare", "ward": "B"}\n',
        '[{"id": "I50", "text": "heart failure", "synonym": "CHF; HF"},\n'
        ' {"id": "7", "text": "Fabry", "strata": "rare"}]',
        "id,text,synonyms,stratum\nI50,heart failure,CHF|HF,\n7,Fabry,,rare\n",
        "id,text,stratum,synonyms\nI50,heart failure,,CHF|HF\n7,Fabry,rare\n",
        "Ours\n\nText;ID;Synonym 1;Synonym 2;Stratum\nheart failure;I50;CHF;HF;NA\nFabry;7;;;rare",
        "id,text,synonyms,stratum\nI50,heart failure,\"['CHF', 'HF']\",\n7,Fabry,[],rare\n",
    ],
)
def test_each_way_of_saving_gives_the_same_catalogue(saved, content):
    assert read_catalogue(saved(content)) == CONDITIONS


def test_a_plain_list_is_a_catalogue(saved):
    assert read_catalogue(saved("gout\ntext\n"), header=False) == [
        Condition("gout"),
        Condition("text"),
    ]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("id,text\n1,gout\n2,\n", "line 3: the text is empty"),
        ("id,text\n1,gout\n1,flu\n", "two conditions have the id '1'"),
        ("id,text,\nD61,anaemia,aplastic\nM10,gout,", "line 2: cell 3 is in a column with no name"),
        ("id,text,synonyms,\nD61,anaemia, aplastic,", "line 1 leaves off .* line 2 may"),
        ("id,text,synonyms\nD61,anaemia, aplastic,", "line 2: 4 cells, but the header has 3"),
        ("id,text,synonyms\nD61,anaemia, aplastic\nM10,gout", "line 3 leaves off .* line 2 may"),
        ('id,text,synonyms\nD61,"anaemia,\nS61,cut of 2",', "line 2: a quote joins lines 2 to 3"),
        ('text,id,synonyms\n"anaemia,D61,\ncut of 2",S61,', "line 2: a quote joins"),
        ("name\ngout\nGout\n", "would split their support"),
        ('{"id": "1"}', "line 1: .*`text`"),
        ('[\n{"text": "é"},\n{"text": "é"},\n\n{"id": "1"}]', "line 5: .*`text`"),
        ("name\n" + "x" * 1001, "line 2: .*1000"),
    ],
    ids=lambda value: value[:20],
)
def test_a_bad_catalogue_is_refused_with_the_cause(saved, content, cause):
    with pytest.raises(UnreadableFile, match=f"list.*{cause}"):
        read_catalogue(saved(content))


def test_ids_lose_their_header_and_quotes_and_a_table_is_refused(saved):
    assert read_exclusions(saved('\ufeffPatient ID\r\n"p1"\r\np2,\r\n'), "patients").ids == {
        "p1",
        "p2",
    }
    for content in ("p1,p2", "id,reason\np1,labelled\np2,opted out", "p1\np2".encode("utf-16-be")):
        with pytest.raises(UnreadableFile):
            read_exclusions(saved(content), "patients")
