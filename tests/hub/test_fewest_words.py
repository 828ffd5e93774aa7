"""The length below which drawn cases vouch for no question lasts as long as they have effect."""

import hashlib
import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.files.documents import ReadOptions
from concordance.files.questions import read_questions
from concordance.files.streams import UnreadableFile
from concordance.hub.cases.spot_checks import unseen
from concordance.hub.epochs.prepared import summarise
from concordance.hub.ledger.confirmations import Sample
from concordance.hub.ledger.standing import StandingOrders
from concordance.node.first_cases import write_cases
from concordance.wire.api import LAST_MS, LabelledQuestion
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.clinic import Clinic
from tests.hub.made_up_epochs import record_for
from tests.hub.test_editions import reopened, with_confirmed
from tests.hub.test_stored_cases import OLD, after, cases_in, labelled


def cut_at(*lengths):
    return [LabelledQuestion(f"note {n}", "gout", fewest_words=e) for n, e in enumerate(lengths)]


def test_it_stays_until_a_file_of_typed_questions_replaces_the_cases(tmp_path):
    typed = after(None, questions=labelled("flu"), catalogue=OLD)
    stored = reopened(after(typed, questions=cut_at(3, 24, 24, 24, 24, 60), add=True))
    assert (typed.unasked.fewest_words, stored.unasked.fewest_words) == (0, 24)
    export = msgspec.json.Encoder().encode_lines(each.case for each in cases_in(stored))
    (path := tmp_path / "cases.jsonl").write_bytes(export)
    for later in (
        after(stored),
        after(stored, questions=labelled("ague", "flu"), add=True),
        after(stored, questions=read_questions(path, None).questions),
        after(stored, typed, questions=labelled("ague")),  # a file that raced the drawn cases
    ):
        assert later.unasked.fewest_words == 24
    assert after(stored, questions=labelled("flu")).unasked.fewest_words == 0
    checks = [LabelledQuestion("hot " * words, "flu") for words in (23, 24)]
    assert unseen(SimpleNamespace(guide="off"), stored, checks) == checks[1:]


def test_drawn_cases_keep_the_limit_through_files_of_any_version(tmp_path):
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
    assert stored.unasked.fewest_words == 12
    out.write_bytes(msgspec.json.Encoder().encode_lines(each.case for each in cases_in(stored)))
    assert after(stored, questions=read_questions(out, None).questions).unasked.fewest_words == 12
    out.write_text('{"question": "A hot toe", "answer": "gout", "group": "cut at 12 words"}')
    assert {(e.group, e.fewest_words) for e in read_questions(out, None).questions} == {(None, 12)}


def test_confirmed_cases_keep_the_limit_under_which_they_were_drawn(tmp_path):
    sample = Sample(StandingOrders(tmp_path))
    for time_ms in range(1, 200):
        sample.take(f"hub-{time_ms:x}-0", '[0.25,"",24,"",0]')  # as 0.6.0 drew it
    stored = after(None, questions=labelled("flu"), catalogue=OLD)
    assert with_confirmed(stored, sample.between(0, LAST_MS))[0].unasked.fewest_words == 24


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
    assert stored.unasked.fewest_words == 24
    assert stored.unasked.has_typed_extras == (sample == "typed-extras")


def notes_of(words, numbers):
    texts = (" ".join(f"w{n}x{at}" for at in range(words)) for n in numbers)
    return [LabelledQuestion(text, "gout", fewest_words=words) for text in texts]


def test_longer_cases_raise_it_once_they_are_a_quarter_however_they_are_added():
    stored, limits = after(None, questions=notes_of(8, range(20)), catalogue=OLD), []
    for first in 20, 23, 26:
        stored = after(stored, questions=notes_of(16, range(first, first + 3)), add=True)
        limits.append(stored.unasked.fewest_words)
    assert limits == [8, 8, 16]


@pytest.mark.parametrize("words", [0, 8])
def test_extra_cases_keep_it_only_if_they_were_drawn(words):
    catalogue = [*OLD, Condition("pox", stratum="rare")]
    extra = [LabelledQuestion("spots all over", "pox", fewest_words=words)]
    stored = after(
        None, questions=notes_of(8, range(4)), catalogue=catalogue, extra_questions=extra
    )
    same = [LabelledQuestion(each.question, each.answer) for each in notes_of(8, range(4))]
    typed = after(reopened(after(stored)), questions=same)
    assert (len(typed.extra), typed.unasked.fewest_words) == (1, words)
    others = after(reopened(after(stored)), questions=labelled("flu"))  # new patients idle them
    assert (len(others.extra), len(others.unasked.fates.doubted_extra)) == (0, 1)
    assert others.unasked.fewest_words == 0


@pytest.mark.parametrize("teachers", [0, 400])
def test_p1_the_shortest_questions_that_typed_cases_let_by_are_covered(teachers):
    """Neither a few stray short cases nor a guide's teachers stand for short questions."""
    clinic, cases = Clinic(0, words=6), Clinic(1, words=24).patients(800)
    if teachers:
        clinic.calibrate(questions=clinic.patients(teachers), catalogue=clinic.catalogue())
        clinic.calibrate(questions=cases, add=True, new_guide=True)
    else:
        clinic.calibrate(questions=cases + clinic.patients(3), catalogue=clinic.catalogue())
    assert clinic.shortfalls()
    clinic.words = max(6, summarise(*clinic.epochs[-1]).fewest_words)
    assert not clinic.shortfalls()


@pytest.mark.parametrize(("terse", "limit"), [(0, 15), (5, 0)])
def test_varied_lengths_leave_a_margin_and_terse_cases_no_limit(terse, limit):
    texts = [f"case{n} " * (20 + n % 20) for n in range(200)] + ["chest pain"] * terse
    stored = after(None, questions=[LabelledQuestion(e, "flu") for e in texts], catalogue=OLD)
    assert summarise(record_for(stored), stored).fewest_words == limit
