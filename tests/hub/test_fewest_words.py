"""The mark of a drawn case, and the length below which real cases stand for no question."""

import hashlib
import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.files.documents import ReadOptions
from concordance.files.questions import read_questions
from concordance.files.streams import UnreadableFile
from concordance.hub.cases.case_list import list_of
from concordance.hub.cases.spot_checks import unseen
from concordance.hub.epochs.prepared import summarise
from concordance.hub.ledger.confirmations import Sample
from concordance.hub.ledger.standing import StandingOrders
from concordance.node.first_cases import write_cases
from concordance.wire.api import LAST_MS, LabelledQuestion
from concordance.wire.catalogue import Catalogue
from tests.hub.clinic import Clinic
from tests.hub.made_up_epochs import record_for
from tests.hub.test_editions import with_confirmed
from tests.hub.test_stored_cases import OLD, after, cases_in, labelled


def test_drawn_cases_keep_their_mark_through_files_of_any_version(tmp_path):
    note = "He has had a red and swollen toe since Monday, and can not walk on it. Assessment: gout"
    rows = (
        {
            "id": f"n{n}",
            "patient": f"p{n}",
            "text": f"Aged {30 + n}. {note}",
            "diagnoses": ["gout"],
        }
        for n in range(20)
    )
    (notes := tmp_path / "notes.jsonl").write_text("\n".join(map(json.dumps, rows)))
    out = tmp_path / "cases.jsonl"
    write_cases(tmp_path / "node", [notes], out, ReadOptions(), Catalogue(OLD), 5, print, words=12)
    stored = after(None, questions=read_questions(out, None).questions, catalogue=OLD)
    assert all(each.is_drawn for each in list_of(stored))
    out.write_bytes(msgspec.json.Encoder().encode_lines(each.case for each in cases_in(stored)))
    elsewhere = after(None, questions=read_questions(out, None).questions, catalogue=OLD)
    assert [each.is_drawn for each in list_of(elsewhere)] == [True] * 5
    out.write_text('{"question": "A hot toe", "answer": "gout", "group": "cut at 12 words"}')
    assert {(e.group, e.fewest_words) for e in read_questions(out, None).questions} == {(None, 12)}


def test_confirmed_cases_keep_the_limit_under_which_they_were_drawn(tmp_path):
    sample = Sample(StandingOrders(tmp_path))
    for time_ms in range(1, 200):
        sample.take(f"hub-{time_ms:x}-0", '[0.25,"",24,"",0]')  # as 0.6.0 drew it
    stored = after(None, questions=labelled("flu"), catalogue=OLD)
    assert with_confirmed(stored, sample.between(0, LAST_MS))[0].history.fewest_words == 24


def test_spot_checks_are_no_shorter_than_the_limit():
    stored = after(None, questions=labelled("flu"), catalogue=OLD)
    stored = replace(stored, history=replace(stored.history, fewest_words=24))
    checks = [LabelledQuestion("hot " * words, "flu") for words in (23, 24)]
    assert unseen(SimpleNamespace(guide="off", cohorts=(), bands=()), stored, checks) == checks[1:]


def test_it_survives_a_review_in_a_spreadsheet(tmp_path):
    (path := tmp_path / "cases.csv").write_text("question,answer,fewest_words\na,b,24\nc,d,\n")
    assert [each.fewest_words for each in read_questions(path, None).questions] == [24, 0]
    path.write_text("question,answer,fewest_words\na,b,many\n")
    with pytest.raises(UnreadableFile, match="no number of words"):
        read_questions(path, None)


@pytest.mark.parametrize("sample", ["drawn", "typed-extras"])
def test_a_calibration_on_drawn_cases_opens_and_keeps_its_bytes(sample):
    (path,) = (Path(__file__).parents[1] / f"samples/calibration-2-{sample}").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert stored.history.fewest_words == 24


def notes_of(words, numbers):
    texts = (" ".join(f"w{n}x{at}" for at in range(words)) for n in numbers)
    return [LabelledQuestion(text, "gout", fewest_words=words) for text in texts]


@pytest.mark.parametrize("teachers", [0, 400])
def test_p1_the_shortest_questions_that_typed_cases_let_by_are_covered(teachers):
    """Neither a few stray short cases nor a guide's teachers stand for short questions."""
    clinic, cases = Clinic(0, words=6), Clinic(1, words=24).patients(800)
    if teachers:
        clinic.calibrate(questions=clinic.patients(teachers), catalogue=clinic.catalogue())
        clinic.calibrate(questions=cases, add=True, new_guide=True)
    else:
        clinic.calibrate(questions=cases + clinic.patients(3), catalogue=clinic.catalogue())
    # They would be missed if they were answered, but teachers' own cohort rules nothing out.
    assert teachers or clinic.shortfalls(if_claimed=False)
    clinic.words = max(6, summarise(*clinic.epochs[-1]).fewest_words)
    assert not clinic.shortfalls()


@pytest.mark.parametrize("terse", [0, 5])
def test_varied_lengths_leave_a_margin_and_a_few_terse_cases_prove_nothing(terse):
    texts = [f"case{n} " * (20 + n % 20) for n in range(200)] + ["chest pain"] * terse
    stored = after(None, questions=[LabelledQuestion(e, "flu") for e in texts], catalogue=OLD)
    assert summarise(record_for(stored), stored).fewest_words == 16
