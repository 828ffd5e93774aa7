"""Calibrations that release 0.5.0 saved with an unfair sample are doubted, and mended."""

import hashlib
import lzma
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.record import EpochRecord, ScoredQuestion
from concordance.hub.calibration.going_back import _objection
from concordance.hub.calibration.mending import mended
from concordance.hub.calibration.planning import without_replies
from concordance.hub.cases.case_list import list_of
from concordance.hub.cases.confirmed_cases import from_files
from concordance.hub.cases.stored_cases import listed
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.doubts import doubt_about
from tests.hub.clinic import Clinic, replies_to
from tests.hub.test_editions import reopened
from tests.hub.test_fair_cases import POPULATIONS, a_file, a_new_guide, an_export
from tests.hub.test_later_editions import plan_for

SAMPLES = Path(__file__).parents[1] / "samples"


def saved_by_the_old_release(name):
    """The samples hold no replies, which the made-up nodes give again."""
    record, data = msgspec.msgpack.decode(
        lzma.decompress((SAMPLES / "calibration-3-unfair" / f"{name}.xz").read_bytes()),
        type=tuple[EpochRecord, bytes],
    )
    stored = decode_calibration(data)
    texts = tuple(stored.catalogue.texts)
    cutoff, extra = (
        tuple(ScoredQuestion(each.asked, replies_to(each.asked.question, texts)) for each in part)
        for part in (stored.cutoff, stored.extra)
    )
    return Epoch(record, replace(stored, cutoff=cutoff, extra=extra))


@pytest.mark.parametrize(
    ("population", "name"),
    [
        *enumerate(
            ["longer-extras", "second-file", "stock-phrase", "merged", "broad", "longer-guide"]
        )
    ],
)
def test_p1_the_mended_epoch_covers_and_loses_no_case(population, name):
    clinic, old = Clinic(1, **POPULATIONS[population]), saved_by_the_old_release(name)
    clinic.epochs.append(old)
    assert clinic.shortfalls() and doubt_about(*old)
    record, stored = mended(*old)
    clinic.epochs.append(new := Epoch(record, reopened(stored)))
    assert not (clinic.shortfalls() or doubt_about(*new))
    assert {each.id for each in listed(*new)} == {each.id for each in listed(*old)}
    assert "earlier release" in _objection(old, new, None, [])
    clinic.calibrate()
    assert not clinic.shortfalls()


@pytest.mark.parametrize("population", [0, 1])
def test_a_sound_one_is_not_doubted_and_counts_as_unchanged(population):
    clinic = Clinic(0, **POPULATIONS[population])
    file = [replace(each, occurrence=n) for n, each in enumerate(clinic.patients(3_200), 1)]
    clinic.calibrate(questions=file[:2_500], catalogue=clinic.catalogue(), guide=True)
    clinic.calibrate(questions=file[2_500:], add=True, new_guide=True)
    record, stored = clinic.epochs[-1]
    older = replace(stored, unasked=replace(stored.unasked, fates=None))
    assert record.guide == "used" and not doubt_about(record, older)
    assert plan_for(older).are_those_of(older)


def test_a_sound_one_with_stock_complaints_and_no_numbers_is_not_doubted():
    a_file(clinic := Clinic(0, **POPULATIONS[1]), guide=True)
    a_new_guide(clinic, 8)
    record, stored = clinic.epochs[-1]
    older = replace(stored, unasked=replace(stored.unasked, fates=None))
    assert not doubt_about(record, older)
    assert plan_for(older).are_those_of(older)


def test_a_calibration_with_fates_opens_and_keeps_its_bytes():
    (path,) = (SAMPLES / "calibration-3-fates").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert [each[1:] for each in list_of(stored)] == [
        ("file", "scored", 8, False),
        ("file", "scored", 0, True),
        ("file", "thinned", 0, False),
        ("extra", "lacking", 0, False),
        ("extra", "doubted", 0, False),
    ]


def test_p1_an_export_does_not_end_the_charge_for_thinned_cases():
    clinic = Clinic(1, **POPULATIONS[2])
    clinic.epochs.append(Epoch(*mended(*saved_by_the_old_release("stock-phrase"))))
    an_export(clinic, 0)
    assert not clinic.shortfalls()


def as_older(epoch):
    record, stored = epoch
    return replace(record, confirmed=None), replace(
        stored, unasked=replace(stored.unasked, fates=None)
    )


def test_thinning_is_doubted_wherever_long_wordings_are_the_exception():
    clinic = Clinic(0, **POPULATIONS[2])
    long = Clinic(0, words=7).patients(24)
    clinic.calibrate(questions=clinic.patients(300) + long, catalogue=clinic.catalogue())
    assert "copies" in doubt_about(*as_older(clinic.epochs[0]))
    assert mended(*as_older(clinic.epochs[0]))[0].rank


def test_two_patients_who_read_alike_among_short_wordings_raise_no_doubt():
    file = (clinic := Clinic(0, words=5)).patients(300)
    clinic.calibrate(questions=file + file[:1], catalogue=clinic.catalogue())
    assert not doubt_about(*as_older(clinic.epochs[0]))


def test_typed_cases_that_joined_drawn_ones_are_not_taken_for_longer_cuts():
    a_file(clinic := Clinic(0))
    typed = [each for words in range(20, 37) for each in Clinic(words, words).patients(20)]
    clinic.calibrate(questions=[replace(each, given_by="north") for each in typed], add=True)
    assert not doubt_about(*as_older(clinic.epochs[-1]))


def test_p1_longer_drawn_extra_cases_are_doubted_though_no_length_piles_up():
    clinic = Clinic(0)
    uncoded = [replace(each, id=None) for each in clinic.catalogue()]
    clinic.calibrate(questions=clinic.patients(500), catalogue=uncoded)
    extra = [each for cut in range(20, 40) for each in clinic.patients(20, cut, rare=True)]
    clinic.calibrate(extra_questions=extra)
    record, stored = as_older(clinic.epochs[-1])
    stored = replace(stored, unasked=replace(stored.unasked, fewest_words=8))
    assert "shorter" in doubt_about(record, stored)
    assert mended(record, stored)[1].unasked.fewest_words == 39


def test_p1_the_charge_for_thinning_takes_the_same_share_of_any_alphas_rank():
    record, stored = saved_by_the_old_release("stock-phrase")
    stored = replace(stored, cutoff=stored.cutoff + stored.cutoff[:300])
    assert mended(replace(record, alpha=0.2), stored)[0].rank < 0.1 * len(stored.cutoff)


def test_doubted_extra_cases_stay_where_the_old_release_keeps_them():
    old = saved_by_the_old_release("merged")
    record, stored = mended(*old)
    new = Epoch(record, reopened(stored))
    assert {each.id for each in listed(*as_older(new))} == {each.id for each in listed(*old)}
    plan = plan_for(without_replies(from_files(new)))
    assert not plan.extra and plan.are_those_of(new.calibration)
