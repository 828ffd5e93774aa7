"""A restarted plug-in counts only once it has repeated every stored case."""

import asyncio
import hashlib

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import rank_in, terms_of_cohort
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.hub.nodes import drift
from concordance.hub.nodes.catches import Rows
from concordance.hub.nodes.drift import DRIFTED, DriftCheck, replay_key
from concordance.hub.nodes.links import UNCHECKED
from concordance.hub.nodes.replays import Sweep
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from concordance.merge.rank import rank
from concordance.wire.cohorts import Cohort
from tests.epoch.builders import make_calibration, make_draft
from tests.hub.benches import NAMES, make_bench, until
from tests.hub.test_drift import CANDIDATES
from tests.replies import pack

SOUND, LOST = pack([9, 1] + [0] * (len(CANDIDATES) - 2)), pack([0, 9] + [0] * (len(CANDIDATES) - 2))
ASKED = [CalibrationQuestion(f"case {at}", CANDIDATES, 0) for at in range(1_000)]
CALIBRATION = Calibration(tuple(ScoredQuestion(each, (SOUND,) * 4) for each in ASKED))
COHORT = Cohort("text", 1, None, len(CANDIDATES), 1_000, 1)
RECORD = replace(make_draft(CALIBRATION, NAMES, 1), number=1, alpha=0.05, cohorts=(COHORT,))


class Night:
    """Each verdict that a node gets is noted, with how many cases it had then been asked."""

    def __init__(self, folder):
        self.bench, self.nodes, self.verdicts = make_bench(folder), {}, {}
        self.check = DriftCheck(self.bench.links, self.bench.fanout)
        self.check._random.seed(0)
        self.running = asyncio.create_task(self.check.run())
        record = self.bench.links.record_verdict

        def noting(link, key, verdict):
            name = link.channel.peer.name
            self.verdicts[name].setdefault(verdict, len(self.nodes[name].asked))
            record(link, key, verdict)

        self.bench.links.record_verdict = noting

    async def begin(self):
        await self.check.include(RECORD, CALIBRATION)
        return self

    def restart(self, name, losing=(), stalls_after=1e9):
        def support(question):
            if len(self.nodes[name].asked) > stalls_after:
                return "failed"
            return LOST if question.text in losing else SOUND

        self.verdicts[name] = {}
        self.nodes[name] = self.bench.connect(name, support)

    def absence(self, name):
        return self.bench.links.absence(name, "fingerprint", replay_key(RECORD))


@pytest.fixture(autouse=True)
def _brisk(monkeypatch):
    monkeypatch.setattr(drift, "_TICK_S", 0.005)


def in_a_night(test):
    async def main(folder):
        await test(await Night(folder).begin())

    def run(tmp_path):
        asyncio.run(main(tmp_path))

    return run


@in_a_night
async def test_p1_an_unchanged_plug_in_counts_only_after_every_case(night):
    night.restart("a")
    night.restart("b", stalls_after=400)
    await until(lambda: night.absence("a") is None and len(night.nodes["b"].asked) > 400)
    assert night.verdicts["a"][None] >= 1_000
    assert night.verdicts["a"].keys() <= {UNCHECKED, None}
    assert night.absence("b") and None not in night.verdicts["b"]


@in_a_night
async def test_p1_one_that_has_changed_on_one_case_never_counts_and_holds_up_no_other(night):
    night.restart("a", losing=["case 617"])
    night.restart("b")
    await until(lambda: night.absence("a") == DRIFTED and night.absence("b") is None)
    assert night.verdicts["a"].keys() <= {UNCHECKED, DRIFTED}


@pytest.mark.parametrize("way", ["another service", "a restart while it was scored"])
def test_p1_repeating_one_calibration_excuses_no_row_that_it_never_gave(tmp_path, way):
    others = [CalibrationQuestion(f"other {at}", CANDIDATES, 0) for at in range(1_000)]
    calibration = Calibration(tuple(ScoredQuestion(each, (SOUND,) * 4) for each in others))
    record = replace(make_draft(calibration, NAMES, 1), number=2)

    async def main(record):
        night = await Night(tmp_path).begin()
        night.restart("a", losing=["other 617"])
        await until(lambda: night.absence("a") is None)
        if way == "another service":
            record = replace(record, service="lists")
        else:
            night.check.scored_by({"a": b"its last process"}, record, calibration)
        await night.check.include(record, calibration)
        verdicts = night.bench.links.by_name["a"].verdicts
        await until(lambda: verdicts.get(replay_key(record), UNCHECKED) != UNCHECKED)
        assert verdicts[replay_key(record)] == DRIFTED

    asyncio.run(main(record))


def test_a_stored_kit_opens_unless_it_would_let_one_count_sooner(tmp_path):
    write_workload(tmp_path / "workload", hospitals=4, documents=100, seed=0, plain=True)
    Cluster.create(tmp_path / "cluster", Recipe(tmp_path / "workload"))
    path = tmp_path / "cluster/kits/hub-0/hub.toml"
    settings = path.read_text()
    assert "reserve" not in settings
    path.write_text("reserve_for_restarts = false\n" + settings)
    assert read_settings(path, HubConfig).name == "hub-0"
    path.write_text("reserve_for_restarts = true\n" + settings)
    with pytest.raises(ConcordanceError, match="take out `reserve_for_restarts`"):
        read_settings(path, HubConfig)


def test_p5_a_stored_epoch_with_a_reserve_keeps_its_ranks():
    record = replace(RECORD, cohorts=(COHORT, replace(COHORT, form="findings")))
    stored = replace(record, reserve=0.025)
    assert 0 < rank_in(stored, 1_000) <= rank(1_000, 0.025)
    assert terms_of_cohort(record, 1).record.rank == rank_in(record, 1_000)
    assert terms_of_cohort(stored, 1).record.rank == 0


def test_a_row_keeps_its_stored_name_and_naming_all_reads_each_trimmed_case_once():
    reads = []

    class Counted(ScoredQuestion, frozen=True):
        def __getattribute__(self, name):
            reads.append(name)
            return super().__getattribute__(name)

    whole = make_calibration("first", 3)
    trimmed = [Counted(whole.cutoff[0].asked, (), bytes([at, 9, 7, at])) for at in range(200)]
    cases = (*trimmed[:50], *whole.cutoff, *trimmed[50:])
    record = make_draft(whole, NAMES, 1)
    rows = Rows(record, replace(whole, cutoff=cases[:100], extra=cases[100:]))
    names = [rows.name(seat) for seat in range(4)]
    assert len(reads) <= 2 * len(trimmed)
    for seat, member in enumerate(record.members):
        row = [each.replies[seat] if each.replies else each.levels[seat] for each in cases]
        named = member.fingerprint, [each.asked.as_read for each in whole.cutoff], row
        assert names[seat] == hashlib.sha256(msgspec.msgpack.encode(named)).digest()[:16]


@pytest.mark.parametrize(
    "is_in_use, took_s, width", [(True, 0.3, 4), (False, 0.3, 64), (False, 0.4, 4)]
)
def test_delays_narrow_a_sweep_only_near_its_deadline_or_beside_answers(is_in_use, took_s, width):
    sweep = Sweep()
    for each_s in 0.01, *[took_s] * 6:
        sweep.pace(each_s, 1.5, is_whole=True, is_in_use=is_in_use)
    assert sweep.width == width
