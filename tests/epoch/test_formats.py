"""Every released format of record and calibration opens, and keeps the digest that names it."""

import hashlib
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import (
    decode_calibration,
    decode_record,
    decode_records,
    encode_calibration,
    stored_together,
)
from concordance.epoch.record import FORMAT_VERSION, Bridged, digest
from concordance.epoch.rule import EpochRule
from concordance.epoch.store import DiskError
from concordance.hub.consensus import replication
from concordance.hub.consensus.archive import Epoch
from concordance.hub.refusal import HubRefusal
from tests.epoch.builders import make_calibration, make_draft
from tests.epoch.world import simulate

SAMPLES = Path(__file__).parents[1] / "samples"


def named(path):
    return f"{path.parent.name}-{path.name[-4:]}"


def record_of(sample):
    [path] = SAMPLES.glob(f"{sample}/record-*")
    return decode_record(path.read_bytes())


@pytest.mark.parametrize("path", sorted(SAMPLES.glob("epochs-*/record-*")), ids=named)
def test_p3_a_record_keeps_its_digest_and_a_changed_one_gets_its_own(path):
    record = decode_record(path.read_bytes())
    assert path.name.endswith(digest(record).hex())
    assert (record.rule == "whole-votes") == (path.parent.name >= "epochs-5")
    changed = replace(record, number=99)
    assert decode_record(changed.stored) == changed != record


@pytest.mark.parametrize("path", sorted(SAMPLES.glob("*/calibration-*")), ids=named)
def test_p3_a_calibration_keeps_its_digest_and_loses_nothing_in_the_newest_format(path):
    calibration = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(calibration))).hexdigest())
    anew = b"".join(encode_calibration(replace(calibration)))
    assert msgspec.msgpack.decode(anew)["format_version"] == 4
    assert decode_calibration(anew) == calibration


def test_a_bridge_names_the_epoch_that_it_also_serves():
    earlier = record_of("epochs-6")
    expected = Bridged(earlier.number, digest(earlier), changed=(earlier.members[0].name,))
    assert record_of("epochs-6-bridge").bridged == (expected,)


def test_an_epochs_services_share_its_digest_and_are_written_as_they_were_read():
    [path] = SAMPLES.glob("epochs-6-services/record-*")
    records = decode_records(path.read_bytes())
    assert [(e.service, e.last_change) for e in records.values()] == [("default", 1), ("drugs", 2)]
    assert all(path.name.endswith(digest(each).hex()) for each in records.values())
    assert stored_together([*map(replace, records.values())]) == records
    assert record_of("epochs-5").service == "default"


def test_a_suspension_a_reserve_and_a_service_of_reference_documents_are_read():
    paths = sorted(SAMPLES.glob("epochs-6-suspended/record-*"))
    suspension, reserve = (decode_record(path.read_bytes()) for path in paths)
    assert (suspension.suspended, reserve.reserve) == (("hospital-05", "hospital-06"), 0.025)
    assert set(suspension.readers.values()) == {"findings-1"}
    [path] = SAMPLES.glob("epochs-6-reference/record-*")
    evidence = {name: each.evidence for name, each in decode_records(path.read_bytes()).items()}
    assert evidence == {"default": "notes", "documents": "reference"}


def test_format_5_is_written_byte_for_byte_as_the_last_release_wrote_it():
    assert replace(record := record_of("epochs-5")).stored == record.stored


@pytest.mark.parametrize(
    "path",
    [
        e
        for sets in sorted(SAMPLES.glob("epochs-*/sets.json"))
        for e in sorted(sets.parent.glob("record-*"))
    ],
    ids=named,
)
def test_p5_an_epoch_with_cohorts_bands_steps_or_a_muting_gives_the_sets_that_it_gave(path):
    """They are from the release that stored it, with nobody missing and then with one node."""
    [stored] = path.parent.glob("calibration-*")
    record, calibration = decode_record(path.read_bytes()), decode_calibration(stored.read_bytes())
    assert record.cohorts or replace(record).stored == record.stored
    rule, sets = EpochRule(record, calibration), []
    for each in calibration.sample(len(calibration.cutoff)):
        own, choices = (
            rule.proven_for(each.asked.question, each.asked.candidates),
            len(each.asked.candidates),
        )
        found = (own.decide(each.without(missing).replies, choices) for missing in ((), (3,)))
        sets.append([[at for at, _ in kept] for kept in found])
    assert sets == msgspec.json.decode((path.parent / "sets.json").read_bytes())[str(record.number)]


def test_p5_an_epoch_with_a_model_and_a_floor_gives_the_sets_that_it_gave():
    [stored] = SAMPLES.glob("epochs-6-guide/calibration-*")
    calibration = decode_calibration(stored.read_bytes())
    rule = EpochRule(record_of("epochs-6-guide"), calibration)
    sets = [
        rule.decision(each.replies, 50, rule.advice(each.asked.question, ())).kept
        for each in calibration.sample(400)
    ]
    assert hashlib.sha256(repr(sets).encode()).hexdigest()[:16] == "204aaab4a7b03622"
    assert calibration.successor.frozen_ms == 2


def test_a_calibration_of_format_3_opens_with_its_trimmed_case():
    [path] = SAMPLES.glob("calibration-3/*")
    cutoff = decode_calibration(path.read_bytes()).cutoff
    assert [len(each.replies) for each in cutoff] == [3, 0]
    assert [list(each.answer_levels) for each in cutoff] == [[90, 255, 254]] * 2


def test_a_later_format_is_refused_whatever_its_fields():
    data = msgspec.msgpack.encode({"format_version": FORMAT_VERSION + 1, "number": 9})
    with pytest.raises(DiskError, match="epoch 9 has the unknown format"):
        decode_record(data)


def test_the_newest_format_is_saved_only_once_every_linked_hub_reads_it(tmp_path, monkeypatch):
    take = replication.Replication._take_gossip
    older = {"hub-2"}

    def take_gossip(self, peer, gossip):
        take(self, peer, replace(gossip, reads_format=5) if peer in older else gossip)

    monkeypatch.setattr(replication.Replication, "_take_gossip", take_gossip)

    async def main(world):
        hub, calibration = world.hubs[0], make_calibration("old")
        draft = replace(make_draft(calibration, world.members, world.budget), format_version=5)
        await world.until(lambda: hub.epochs.older_hubs() == ["hub-2"])

        async def as_stored(newest):
            return Epoch(draft, calibration)

        await hub.propose(as_stored)
        muting = (await hub.derive(hub.epochs.active, usual_size=2.0)).record
        assert msgspec.msgpack.decode(muting.stored)["format_version"] == 5
        with pytest.raises(HubRefusal, match="hub-2 could not read"):
            await hub.calibrate()
        assert await world.agreed() == muting
        await world.hubs[2].kill()
        await world.until(lambda: not hub.epochs.older_hubs())  # one that is gone is no bar
        older.clear()
        await world.hubs[2].restart()
        await world.until(lambda: not hub.epochs.older_hubs())
        assert (await hub.calibrate()).record.format_version == FORMAT_VERSION

    simulate(main, tmp_path)
