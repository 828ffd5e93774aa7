"""A guide's tables and its freeze, where they meet liars, another hub and a change of members."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance.client.errors import Refusal
from concordance.hub.guide import spool
from concordance.hub.guide.pulling import Puller
from concordance.hub.guide.shown import ShownCases
from concordance.node.giving import NO_TABLE, Giver
from concordance.wire.api import CalibrationRequest
from concordance.wire.messages import TABLE_PIECE_BYTES, TablePiece
from tests.clusters import eventually
from tests.simulation import test_guides
from tests.simulation.test_guides import first

pytestmark = [pytest.mark.simulated, pytest.mark.long]

network = test_guides.network


def test_p1_cases_that_a_hub_with_a_fast_clock_showed_during_a_pull_are_no_secret(
    network, monkeypatch
):
    honest_piece, true_ms, is_held = Giver._piece, ShownCases.next_ms, True

    async def piece(self, channel, *rest):
        while is_held and channel.peer.name == "hub-1":
            await asyncio.sleep(0.1)
        return await honest_piece(self, channel, *rest)

    def next_ms(self):
        return true_ms(self) + 60_000 * (self._peers.own_name == "hub-0")

    monkeypatch.setattr(Giver, "_piece", piece)
    monkeypatch.setattr(ShownCases, "next_ms", next_ms)
    with ThreadPoolExecutor(1) as pool, network.client("hub-1") as late:
        trial = pool.submit(late.calibrate, first(network, trial=True))
        log = network.cluster.processes["hub-1"].log
        eventually(lambda: "asking for tables" in log.read_text())
        with network.during(network.apart(["hub-1"], ["hub-0", "hub-2"])):
            with network.client("hub-0") as early:
                assert early.calibrate(first(network, trial=True)).guide.secret_cases
            is_held = False
            time.sleep(2)
        assert trial.result().guide is None


def test_liars_tables_that_never_end_or_are_junk_are_left_out_and_a_leavers_is_named(
    network, monkeypatch
):
    honest_piece, (silent, junk, *_, leaver) = Giver._piece, network.nodes

    async def piece(self, channel, pull, find):
        if self._config.name == silent and pull.offset:
            await asyncio.Event().wait()
        if self._config.name in (silent, junk):
            return TablePiece(pull.offset, 2 * TABLE_PIECE_BYTES, bytes(TABLE_PIECE_BYTES))
        return await honest_piece(self, channel, pull, find)

    monkeypatch.setattr(Giver, "_piece", piece)
    with network.client() as client:
        began_s, report = time.monotonic(), client.calibrate(first(network, guide=True))
        assert report.guide.is_used and time.monotonic() - began_s < 60
        assert f"5 of 7 hospitals. Those of {junk} were malformed" in " ".join(report.notes)
        network.command("member", "remove", leaver)
        notes = " ".join(client.calibrate(CalibrationRequest(budget=1)).notes)
        assert "4 of 6 hospitals" in notes and f"still has those of {leaver}" in notes


def test_a_first_guide_with_no_counts_spends_no_secret_and_waits_little_for_a_liar(
    network, monkeypatch
):
    givers, liar = Puller.givers, network.nodes[0]

    async def nothing(self, *_):
        return NO_TABLE

    async def never(self, *_):
        await asyncio.Event().wait()

    def only_the_liar(self, panel):
        return {liar: givers(self, panel)[liar]}

    with network.client() as client:
        for patches in (
            [(Puller, "givers", lambda *_: {})],
            [(Giver, "_piece", nothing)],
            [(Giver, "_piece", never), (Puller, "givers", only_the_liar)],
        ):
            with monkeypatch.context() as patched, pytest.raises(Refusal, match="No node was"):
                for each in patches:
                    patched.setattr(*each)
                began_s = time.monotonic()
                client.calibrate(first(network, guide=True))
            assert time.monotonic() - began_s < 150
        found = client.calibrate(first(network, guide=True)).guide
        assert found.is_used and found.secret_cases == 667 * 5 // 7


def test_tables_come_for_one_service_after_another_has_begun_and_leave_no_file(
    network, monkeypatch
):
    with monkeypatch.context() as patched:
        patched.setattr(Puller, "givers", lambda *_: {})
        for service in "default", "other":
            with network.client("hub-0") as client, pytest.raises(Refusal, match="No node was"):
                client.calibrate(first(network, guide=True), service=service)
    with network.client("hub-0") as client:
        assert client.calibrate(first(network, guide=True)).guide.is_used
    assert not (network.cluster.config("hub-0").data_dir / spool.FOLDER).exists()
