"""How long a calibration waits for a node that says it is fitting, which a liar can say."""

import asyncio
from types import SimpleNamespace

import pytest

from concordance.hub.calibration import panel
from concordance.hub.calibration.panel import FITTING, catalogue_prepared, given_up_on, panel_of
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.messages import Preparation, Standing
from tests.hub.benches import NAMES, make_bench

CATALOGUE = Catalogue([Condition("gout")])
READY = (Preparation("fingerprint", CATALOGUE.digest),)


def left_out(folder, ready_after_s, given_up=(), **standing):
    async def run():
        bench = make_bench(folder)
        for name in NAMES[1:]:
            bench.connect(name, prepared=READY)
        slow, ready = bench.connect("a", **standing), Standing(None, True, ("fingerprint",), READY)
        asyncio.get_running_loop().call_later(ready_after_s, bench.links.received, slow, [ready])
        asked = panel_of(bench.links, NAMES, 1, 400, CATALOGUE)
        async with catalogue_prepared(bench.links, asked, lambda: False, given_up) as fitting:
            return fitting

    return asyncio.run(asyncio.wait_for(run(), 20))


@pytest.fixture(autouse=True)
def short_waits(monkeypatch):
    monkeypatch.setattr(panel, "_LAST_PREPARE_S", 0)
    monkeypatch.setattr(panel, "_CALLER_CHECK_S", 0.01)


def test_a_node_that_is_at_work_is_waited_for_and_no_other(tmp_path):
    assert left_out(tmp_path, 0.5, is_preparing=True) == []
    assert left_out(tmp_path, 3600) == ["a"]


def test_a_liar_that_fits_for_ever_delays_one_calibration_and_blocks_none(tmp_path, monkeypatch):
    mute = SimpleNamespace(name="a", cause="down", detail=FITTING)
    given_up = given_up_on(SimpleNamespace(muted=[mute]))
    assert left_out(tmp_path, 3600, given_up, is_preparing=True) == ["a"]
    monkeypatch.setattr(panel, "_LONGEST_PREPARE_S", 0.2)
    assert left_out(tmp_path, 3600, is_preparing=True) == ["a"]
