"""A node gives its table of counts only as its hospital has allowed, and records that it did."""

import asyncio
import hashlib
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from concordance.errors import ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.node import giving, table_allowance
from concordance.node.config import NodeConfig, RecordConfig, ScorerConfig
from concordance.node.giving import NO_TABLE, Giver, table_to_give
from concordance.node.links import HubLinks
from concordance.node.record.reading import lines_of
from concordance.node.record.recorder import Recorder
from concordance.node.scorer import OpenScorer
from concordance.node.snapshots import listed
from concordance.wire.catalogue import Catalogue
from concordance.wire.messages import Preparation, TablePull
from tests.clusters import concordance
from tests.epoch.builders import make_consortium
from tests.node.test_catalogues import CATALOGUE, FINGERPRINT, PAIR, ByNumber, Hub
from tests.search.corpora import snapshot_of

NOTES = [f"{sign}. Condition {name}." for sign, name in [("itch", "007"), ("aura", "008")] * 30]


def config_of(folder, **settings):
    settings = {"gives_counts": True, "each_note_is_a_patient": True} | settings
    return NodeConfig(name="north", data_dir=folder, tls=None, consortium=None, **settings)


class Hospital:
    """Its scorer is a plug-in, which needn't know of counts."""

    def __init__(self, folder, gives=True, has_snapshot=True, **settings):
        self.config, self.is_barred = config_of(folder, **settings), False
        self.snapshot = snapshot_of(folder, NOTES) if has_snapshot else None
        self.scorer = OpenScorer(ByNumber(), self.snapshot, FINGERPRINT, ScorerConfig())
        self.recorder = Recorder(folder, RecordConfig())
        versions = SimpleNamespace(find=self.find, fingerprints=(FINGERPRINT,), snapshots=())
        giver = Giver(self.config, self.recorder) if gives else None
        self.links = HubLinks(make_consortium(3)[0], None, versions, None, None, giver=giver)

    def find(self, fingerprint, to_calibrate=False):
        is_refused = fingerprint != FINGERPRINT or (to_calibrate and self.is_barred)
        return None if is_refused else self.scorer

    def given(self):
        return [e for e in lines_of(self.config.data_dir, 0, print) if e.kind == "counts"]

    def linked(self, test):
        async def run():
            await (hub := Hub(self.links)).prepare()

            async def pull(offset=0, preparation=PAIR):
                hub.say(TablePull(preparation, offset))
                return await hub.replies.get()

            return await test(pull)

        return asyncio.run(run())


def test_a_table_leaves_in_pieces_and_is_recorded_once(tmp_path, monkeypatch):
    monkeypatch.setattr(giving, "TABLE_PIECE_BYTES", 500)
    hospital = Hospital(tmp_path)

    async def whole(pull):
        content = (piece := await pull()).data
        assert len(hospital.given()) == 1
        while len(content) < piece.total:
            content += (await pull(len(content))).data
        return content

    table = hospital.linked(whole)
    assert hospital.links.standing().gives_counts
    assert table == table_to_give(hospital.config, hospital.snapshot, CATALOGUE.conditions)
    [line] = hospital.given()
    assert (line.hub, line.sha256) == ("hub-0", hashlib.sha256(table).hexdigest())
    assert line.bytes == len(table) > 1000


def test_four_snapshots_tables_leave_in_a_year_through_restarts_and_any_of_those_again(tmp_path):
    def leaves(night, **settings):
        hospital = Hospital(tmp_path, has_snapshot=False, **settings)
        snapshot = snapshot_of(tmp_path, NOTES + ["cough"] * night)
        hospital.scorer = OpenScorer(ByNumber(), snapshot, FINGERPRINT, ScorerConfig())
        return hospital.linked(lambda pull: pull()) != NO_TABLE

    assert [leaves(night) for night in range(6)] == [True] * 4 + [False] * 2
    assert leaves(2) and leaves(5, records_are_public=True)
    (tmp_path / table_allowance.FILE).write_text("{")
    assert not leaves(2)


def test_the_next_table_may_leave_a_year_after_the_first(tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "samples/tables-given-1", tmp_path / "node")
    allowance, year_on_s = table_allowance.TableAllowance(tmp_path / "node"), 1_821_536_000
    with pytest.raises(ConcordanceError, match="may leave on 2027-09-21"):
        allowance.spend("e5", year_on_s - 1)
    allowance.spend("e5", year_on_s)
    with pytest.raises(ConcordanceError, match="may leave on 2027-10-03"):
        allowance.spend("f6", year_on_s)


def test_the_sample_of_a_tables_line_opens():
    sample = Path(__file__).parents[1] / "samples" / "node-record-2-counts"
    [line] = lines_of(sample, 0, pytest.fail)
    assert (line.kind, line.hub, line.snapshot, line.bytes) == ("counts", "hub-1", "000007", 5)
    assert line.sha256 == hashlib.sha256(b"table").hexdigest()


@pytest.mark.parametrize("settings", [{"gives": False}, {"has_snapshot": False}])
def test_nothing_leaves_without_consent_or_a_snapshot(tmp_path, settings):
    hospital = Hospital(tmp_path, **settings)
    assert hospital.linked(lambda pull: pull()) == NO_TABLE
    assert hospital.links.standing().gives_counts == settings.get("gives", True)
    assert not hospital.given()


def test_nothing_leaves_for_a_catalogue_that_is_not_prepared(tmp_path):
    other = Preparation(FINGERPRINT, bytes(32))
    assert Hospital(tmp_path).linked(lambda pull: pull(preparation=other)) == NO_TABLE


HINDRANCES = {
    "an excluded patient": lambda hospital: setattr(hospital, "is_barred", True),
    "a pause": lambda hospital: hospital.links.withdraw("paused"),
    "a record that can't be written": lambda e: setattr(e.recorder, "is_failing", True),
}


@pytest.mark.parametrize("hindrance", HINDRANCES)
def test_a_table_is_held_back_by_what_happens_while_it_is_made(tmp_path, monkeypatch, hindrance):
    hospital = Hospital(tmp_path)

    async def in_thread(work):
        HINDRANCES[hindrance](hospital)
        return work()

    monkeypatch.setattr(giving, "in_thread", in_thread)
    assert hospital.linked(lambda pull: pull()) == NO_TABLE
    assert not hospital.given()


@pytest.mark.parametrize("hindrance", list(HINDRANCES)[:2])
def test_the_rest_of_a_table_is_held_back_too(tmp_path, monkeypatch, hindrance):
    monkeypatch.setattr(giving, "TABLE_PIECE_BYTES", 500)
    hospital = Hospital(tmp_path)

    async def second_piece(pull):
        assert (await pull()).total > 500
        HINDRANCES[hindrance](hospital)
        return await pull(500)

    assert hospital.linked(second_piece) == NO_TABLE


@pytest.mark.parametrize(
    "low", [{"min_patients": 4}, {"scorer": ScorerConfig(options={"min_patients": 1})}]
)
def test_a_low_floor_is_refused_unless_the_records_are_public(tmp_path, low):
    with pytest.raises(ValueError, match="records_are_public"):
        config_of(tmp_path, **low)
    assert config_of(tmp_path, records_are_public=True, **low).gives_counts
    assert not config_of(tmp_path, gives_counts=None, **low).gives_counts


def test_notes_without_patients_are_not_counted_as_so_many_patients(tmp_path):
    config = config_of(tmp_path, each_note_is_a_patient=False)
    with pytest.raises(ConcordanceError, match="patient"):
        table_to_give(config, snapshot_of(tmp_path, NOTES), CATALOGUE.conditions)


def test_the_command_lists_the_very_table_that_would_leave(tmp_path, make_cluster):
    cluster, notes, catalogue = make_cluster(start=False), tmp_path / "n.csv", tmp_path / "c.csv"
    notes.write_text("id,text\n1,Knee pain. No rash. Diagnosis: gout.\n")
    catalogue.write_text("code,description\nM10,Gout\nJ45,Asthma\n")
    concordance(
        "node",
        "index",
        path := cluster.config_path("hospital-00"),
        notes,
        "--allow-shrink",
        "--offline",
    )
    *lines, ending = concordance("node", "counts", path, catalogue).stdout.splitlines()
    assert {"Gout  knee pain  about 1 of 1", "Gout  no ... rash ...  about 1 of 1"} <= set(lines)
    config, conditions = cluster.config("hospital-00"), Catalogue(read_catalogue(catalogue))
    table = table_to_give(config, listed(config.data_dir)[-1], conditions.conditions)
    assert hashlib.sha256(table).hexdigest() in ending
    as_json = concordance("node", "counts", path, catalogue, "--json").stdout.splitlines()
    assert len(as_json) == len(lines) and as_json[0] == '{"condition":"Gout","count":1}'
