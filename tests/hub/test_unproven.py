"""Only real questions prove coverage: not drawn cases, nor those that release 0.5.0 chose."""

import lzma
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, decode_record, encode_calibration
from concordance.epoch.record import ScoredQuestion
from concordance.files.copies import originals
from concordance.files.questions import read_questions
from concordance.hub.calibration.going_back import _objection
from concordance.hub.cases.case_list import list_of
from concordance.hub.cases.stored_cases import listed
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.unproven import DRAWN, OLDER, why_unproven
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from tests.hub.clinic import COMMON, FILLER, Clinic, replies_to
from tests.hub.test_fair_cases import POPULATIONS, a_file, an_export, confirmed

SAMPLES = Path(__file__).parents[1] / "samples"
UNFAIR = ["longer-extras", "second-file", "stock-phrase", "merged", "broad", "longer-guide"]


def saved_by_the_old_release(name):
    """The samples hold no replies, which the made-up nodes give again."""
    record, data = msgspec.msgpack.decode(
        lzma.decompress((SAMPLES / "calibration-3-unfair" / f"{name}.xz").read_bytes()),
        type=tuple[msgspec.Raw, bytes],
    )
    stored = decode_calibration(data)
    texts = tuple(stored.catalogue.texts)
    cutoff, extra = (
        tuple(ScoredQuestion(each.asked, replies_to(each.asked.question, texts)) for each in part)
        for part in (stored.cutoff, stored.extra)
    )
    return Epoch(decode_record(bytes(record)), replace(stored, cutoff=cutoff, extra=extra))


def as_written(calibration, **changes):
    """Those fields of its stored form that format 3 has too, and no cases."""
    fields = msgspec.msgpack.decode(b"".join(encode_calibration(calibration)))
    fields |= {"format_version": 3, "cutoff": [], "extra": []} | changes
    return decode_calibration(msgspec.msgpack.encode(fields))


@pytest.mark.parametrize(("population", "name"), [*enumerate(UNFAIR)])
def test_p1_what_the_old_release_stored_claims_nothing_until_a_file_replaces_it(population, name):
    clinic, old = Clinic(1, **POPULATIONS[population]), saved_by_the_old_release(name)
    clinic.epochs.append(old)
    assert clinic.shortfalls(if_claimed=False) and why_unproven(*old) == OLDER
    clinic.calibrate()
    assert why_unproven(*clinic.epochs[-1])
    assert {each.id for each in listed(*clinic.epochs[-1])} == {each.id for each in listed(*old)}
    an_export(clinic, 0)
    assert why_unproven(*clinic.epochs[-1])
    clinic.words = clinic.words or 8
    a_file(clinic, extra_questions=[])
    assert not (why_unproven(*clinic.epochs[-1]) or clinic.shortfalls())
    assert "prove no coverage" in _objection(old, clinic.epochs[-1], [])


class WithForms(Clinic):
    """A fifth of its patients come with one of a hundred phrases that tell nothing."""

    def patients(self, count, *terms, **kind):
        forms = self.dice.choices(range(100), k=0 if kind else count // 5)
        vague = [LabelledQuestion(f"{FILLER[n]} " * 12, COMMON[n % 16]) for n in forms]
        return vague + super().patients(count - len(vague), *terms, **kind)


def test_p1_an_old_calibration_that_lost_patients_and_shows_no_sign_of_it_claims_nothing():
    """Release 0.5.0 kept one of the patients who shared a long wording, and counted no other."""
    clinic = WithForms(0, words=12)
    file = clinic.patients(3_000)
    kept = sorted(set(originals([(each.question, each.answer) for each in file])))
    clinic.calibrate(questions=[file[at] for at in kept], catalogue=clinic.catalogue())
    record, stored = clinic.epochs[-1]
    assert clinic.shortfalls(4_000)
    assert why_unproven(record, as_written(stored, unasked={})) == OLDER
    assert not why_unproven(record, as_written(stored, unasked={"fates": {}}))


def test_one_that_release_0_6_0_mended_is_still_an_old_one():
    (path,) = (SAMPLES / "calibration-3-fates").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert stored.is_older and b"".join(encode_calibration(stored)) == path.read_bytes()
    assert [each[1:] for each in list_of(stored)] == [
        ("file", "scored", True, False),
        ("file", "scored", True, True),
        ("extra", "lacking", True, False),
        ("extra", "doubted", True, False),
    ]


def test_drawn_cases_stay_unproven_through_every_command_that_keeps_them(tmp_path):
    clinic = Clinic(0)
    clinic.calibrate(questions=clinic.patients(300), catalogue=clinic.catalogue())
    export = [each.case for each in listed(*clinic.epochs[-1])]
    (path := tmp_path / "cases.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(export))
    for terms in (
        {},
        {"questions": read_questions(path, None).questions},
        {"questions": [replace(each, fewest_words=0) for each in export]},  # known by their ids
        {"questions": Clinic(1, words=8).patients(198), "add": True},
    ):
        clinic.calibrate(**terms)
        assert why_unproven(*clinic.epochs[-1]) == DRAWN


def test_p1_typed_cases_prove_an_epoch_at_once_and_no_drawn_case_joins_them():
    easy, clinic = Clinic(1, telling=(0.9, 0.9)), Clinic(0, words=8)
    extra = easy.patients(300, rare=True)
    clinic.calibrate(
        questions=easy.patients(3_000), extra_questions=extra, catalogue=easy.catalogue()
    )
    assert clinic.shortfalls(if_claimed=False)
    typed = clinic.patients(400)
    for terms in {"questions": typed, "add": True}, {"extra_questions": extra}:
        clinic.calibrate(**terms)
        record, stored = clinic.epochs[-1]
        assert (len(stored.cutoff), stored.extra, record.confirmed) == (400, (), None)
        assert not (why_unproven(record, stored) or clinic.shortfalls())


def test_p1_confirmed_cases_stand_alone_and_never_beside_drawn_ones():
    easy, clinic = Clinic(1, telling=(0.9, 0.9)), Clinic(0, words=8)
    clinic.calibrate(questions=easy.patients(3_000), catalogue=easy.catalogue())
    with pytest.raises(HubRefusal, match="drawn ones can't join them"):
        confirmed(clinic, 0, count=150)
    confirmed(clinic, 0)
    assert len(clinic.epochs[-1].calibration.cutoff) == 600
    assert not (why_unproven(*clinic.epochs[-1]) or clinic.shortfalls())
