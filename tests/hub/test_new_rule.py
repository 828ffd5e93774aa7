"""The successor that an upgraded hub makes of each released format's epoch."""

from pathlib import Path

import msgspec
import pytest

from concordance.epoch.codec import decode_calibration
from concordance.epoch.record import EpochRecord, digest, encode_record
from concordance.epoch.rule import EpochRule, questions_for_table, rank_in
from concordance.hub.calibration.new_rule import with_whole_votes
from concordance.hub.epochs.prepared import PreparedEpoch

SAMPLES = Path(__file__).parents[1] / "samples"
OLD = sorted(SAMPLES.glob("epochs-[1-4]/record-*"))


def epoch_in(path):
    record = msgspec.msgpack.decode(path.read_bytes(), type=EpochRecord)
    assert path.name.endswith(digest(record).hex())
    stored = next(SAMPLES.glob(f"epochs-*/calibration-{record.calibration_digest.hex()}"))
    return record, decode_calibration(stored.read_bytes())


@pytest.mark.parametrize("path", OLD, ids=lambda path: f"{path.parent.name}-{path.name[15:17]}")
def test_p1_the_successor_keeps_the_settings_and_has_a_rank_that_pays_for_its_choices(path):
    old, calibration = epoch_in(path)
    new = with_whole_votes(old, calibration, 0)
    assert (old.rule, new.rule, new.format_version) == ("spare-places", "whole-votes", 5)
    for setting in ("members", "budget", "alpha", "deadline_ms", "muted", "bands", "confirmed"):
        assert getattr(new, setting) == getattr(old, setting)
    assert new.cases_are_checked == (old.format_version > 2)
    if path.parent.name in ("epochs-1", "epochs-4"):  # too few cases to pay for a choice
        assert (new.cap, new.power, new.rank) == (old.cap, old.power, old.rank)
    else:
        assert new.rank == rank_in(new, questions_for_table(new, calibration)) > 0
    assert msgspec.msgpack.decode(encode_record(new), type=EpochRecord) == new
    if path.parent.name != "epochs-1":  # whose cases are too few for its rank
        assert PreparedEpoch(new, calibration, EpochRule(new, calibration)).summary.rule == new.rule


def test_a_cap_that_an_operator_gave_stays():
    old, calibration = epoch_in(OLD[-2])
    given = msgspec.structs.replace(old, cap=0.3, cap_is_fixed=True, risk_parts=1)
    assert with_whole_votes(given, calibration, 0).cap == 0.3


def test_format_5_opens():
    [path] = SAMPLES.glob("epochs-5/record-*")
    record, _ = epoch_in(path)
    assert (record.format_version, record.rule) == (5, "whole-votes")


def test_a_calibration_of_format_3_opens_with_its_trimmed_case():
    [path] = SAMPLES.glob("calibration-3/*")
    cutoff = decode_calibration(path.read_bytes()).cutoff
    assert [len(each.replies) for each in cutoff] == [3, 0]
    assert [list(each.answer_levels) for each in cutoff] == [[90, 255, 254]] * 2
