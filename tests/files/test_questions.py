"""Question files as people save them give the clean file's result, or name what is wrong."""

import pytest

from concordance.files.questions import read_candidates, read_questions
from concordance.files.streams import UnreadableFile
from concordance.wire.api import LabelledQuestion
from concordance.wire.catalogue import Catalogue, Condition

EXPECTED = [
    LabelledQuestion("fever, rash", "measles", ["measles", "anémie, aplastic"], "child"),
    LabelledQuestion('a "whoop"', "百日咳", ["croup", "百日咳"]),
]
JSON_LINES = (
    '{"question": "fever, rash", "candidates": ["measles", "anémie, aplastic"], '
    '"answer": "measles", "group": "child"}\n'
    '{"question": "a \\"whoop\\"", "candidates": ["croup", "百日咳"], "answer": "百日咳"}\n'
)
HEADER = "question,candidates,answer,group\n"
ROWS = (
    '"fever, rash","measles|anémie, aplastic",measles,child\n"a ""whoop""",croup|百日咳,百日咳,\n'
)
SAVED = {
    "clean.jsonl": JSON_LINES,
    "windows.jsonl": "\ufeff" + JSON_LINES.replace("\n", "\r\n\r\n"),
    "case.txt": JSON_LINES.replace('"question"', '"Question"'),
    "clean.csv": HEADER + ROWS,
    "windows.csv": "\ufeff" + (HEADER + ROWS).replace("\n", "\r\n"),
    "titled.csv": "Cases, spring\n\n" + HEADER.upper() + ",,,\n" + ROWS + "\n,,,\n",
    "joined.csv": HEADER + ROWS.replace("child\n", "child\n" + HEADER),
    "semicolons.csv": (
        'Answer;Question;Candidates;Group\nmeasles;fever, rash;"measles; anémie, aplastic";child\n'
        '百日咳;"a ""whoop""";"croup\n百日咳"\n'
    ),
    "arrays.csv": HEADER + ROWS.replace("croup|百日咳", '"[ ""croup"", ""百日咳""]"'),
    "numbered.csv": (
        "question,answer,group,Candidate #1,candidate no. 2,Candidate (3)\n"
        '"fever, rash",Measles,child,measles,,"anémie, aplastic"\n'
        '"a ""whoop""",百日咳,,croup,百日咳\n'
    ),
    "wide.tsv": (
        "question\tanswer\tgroup\tcandidate 1\tcandidate 2\tcandidate 3\n"
        "fever, rash\tmeasles\tchild\tmeasles\tanémie, aplastic\t\n"
        'a "whoop"\t百日咳\t\tcroup\t百日咳\n'
    ),
}


def saved(folder, name, content):
    path = folder / name
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


@pytest.mark.parametrize("name", SAVED)
def test_each_way_of_saving_gives_the_same_questions(tmp_path, name):
    assert read_questions(saved(tmp_path, name, SAVED[name])).questions == EXPECTED


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.csv", HEADER + ROWS + "q,a|b,c\n", "line 4: the answer 'c' is not among"),
        ("a.csv", HEADER + '"q\nq",a|b,a\nq,a|a,a\n', "line 4: the candidate 'a' is listed twice"),
        ("a.csv", HEADER + 'q,"a,b",a\n', "line 2: separate the candidates with"),
        ("a.csv", HEADER + "q,q,a|b,a,g\n", "line 2: 5 cells, but the header has 4"),
        ("a.csv", HEADER + 'q,"a|b,a\n' + "q,a|b,a\n", "line 2: unexpected end"),
        ("a.csv", HEADER + ",a|b,a\n", "line 2: the question is empty"),
        ("a.csv", HEADER + "q,,a\n", "line 2: the question has no candidates"),
        ("a.csv", HEADER + "q" * 20_001 + ",a|b,a\n", "line 2: the question is over 20,000"),
        ("a.csv", HEADER + "q,Anémie|anemie,anemie\n", "line 2: .*twice, once as 'anemie'"),
        ("a.csv", "question,answer,candidate 1,2nd candidate\nq,a,a,b", "line 1: .*'2nd cand"),
        ("a.csv", "question,answer,candidates,\nq,a,a,b", "line 2: cell 4 is in a column with no"),
        ("a.csv", ROWS, "no header row"),
        ("a.csv", "x" * 200_000, "no header row"),
        ("a.csv", HEADER, "no questions"),
        ("a.csv", (HEADER + "é,a|b,a").encode("cp1252"), "line 2: not UTF-8"),
        ("a.jsonl", JSON_LINES + '{"question": "q"', "line 3: expected one JSON object"),
        ("a.jsonl", '\n{"question": "q"}', "line 2: .*missing required field `answer`"),
        ("a.jsonl", "", "no questions"),
    ],
    ids=lambda value: value[:30] if isinstance(value, str) else "bytes",
)
def test_an_error_names_the_file_the_line_and_the_cause(tmp_path, name, content, cause):
    with pytest.raises(UnreadableFile, match=f"{name}.*{cause}"):
        read_questions(saved(tmp_path, name, content))


def test_a_file_that_was_pasted_twice_counts_once(tmp_path):
    found = read_questions(saved(tmp_path, "a.csv", HEADER + ROWS + ROWS))
    assert (found.questions, found.repeats, found.rows) == (EXPECTED, 2, [0, 1, 0, 1])


def test_letter_case_does_not_split_a_group(tmp_path):
    found = read_questions(saved(tmp_path, "a.csv", HEADER + "p,a|b,a,Rare\nq,a|b,a,rare \n"))
    assert [question.group for question in found.questions] == ["Rare", "Rare"]


def test_rows_without_candidates_are_checked_against_the_default_list(tmp_path):
    defaults = read_candidates(
        saved(tmp_path, "list.txt", "\ufeffa\r\n\r\n b, c \r\n"), header=False
    )
    path = saved(tmp_path, "a.csv", 'question,answer\nq,"b, c"\n')
    assert read_questions(path, defaults).questions == [LabelledQuestion("q", "b, c")]
    with pytest.raises(UnreadableFile, match="not among the default candidates"):
        read_questions(path, ["a"])


def test_with_a_catalogue_an_answer_is_an_id_or_a_text_and_needs_no_candidates(tmp_path):
    catalogue = Catalogue([Condition("heart failure", "84114007"), Condition("gout")])
    lines = '{"question": "q", "answer": 84114007}\n{"question": "q", "answer": "Heart failure"}\n'
    found = read_questions(saved(tmp_path, "a.jsonl", lines), catalogue=catalogue)
    assert (found.questions, found.repeats) == ([LabelledQuestion("q", "heart failure")], 1)
    assert read_questions(tmp_path / "a.jsonl", None).questions[0].answer == "84114007"
    with pytest.raises(UnreadableFile, match="line 2: the answer 'flu' is no id or text"):
        read_questions(saved(tmp_path, "a.csv", "question,answer\nq,flu"), catalogue=catalogue)


def test_cases_that_identify_patients_are_refused_by_line_without_their_words(tmp_path):
    named = "Mr Okafor (DOB 3/4/1961),a|b,a\ncough,a|MRN 4417702,a\n"
    path = saved(tmp_path, "a.csv", HEADER + ROWS + named)
    cause = r"line 4: the case seems to hold a name and a birth date.* 1 more, from lines 5$"
    with pytest.raises(UnreadableFile, match=cause) as refused:
        read_questions(path)
    assert "Okafor" not in str(refused.value)
    assert read_questions(path, skips_identifying=True).questions == EXPECTED
