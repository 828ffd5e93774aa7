"""The driver, between a real policy and stand-ins for the rest of a hub."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.lifecycle import Outcome
from concordance.hub.muting import driver
from concordance.hub.muting.terms import Mutes
from concordance.hub.nodes.tally import Panel, Tally
from concordance.hub.orders.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from tests.hub.muting.stage import LIAR_NAMES, Stage, names


class Epochs:
    """Serves an epoch that has no rule, and whose cutoff questions have no replies or answers."""

    def __init__(self, stage, refusals=()):
        real = stage.consortium.calibration
        texts = [SimpleNamespace(question=each.asked.question) for each in real.cutoff]
        blind = Calibration(tuple(SimpleNamespace(asked=each) for each in texts), real.set_aside)
        self.epoch = SimpleNamespace(record=stage.record, calibration=blind)
        self.active = None
        self.refusals = list(refusals)

    def current(self):
        return self.epoch

    async def propose(self, change):
        draft = await change(Epoch(self.epoch.record, self.epoch.calibration))
        if self.refusals:
            raise self.refusals.pop(0)
        self.epoch.record = replace(draft.record, number=self.epoch.record.number + 1)
        return Outcome(self.epoch.record, acknowledged=True, is_new=True)


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    for pause in ("REVIEW_EVERY_S", "_AFTER_FAILURE_S"):
        monkeypatch.setattr(driver, pause, 0.01)


def flood(stage, epochs, muting):
    asked, members = stage.fresh(100), stage.consortium.names
    for question, replies in zip(
        asked.questions, stage.band("flood").reply(asked).on_the_wire(), strict=True
    ):
        tally = Tally(Panel(1, members, members, 3, 400), asked.support.shape[2])
        tally.ask(members)
        for name, reply in zip(members, replies, strict=True):
            tally.take(name, reply, True, 3.0)
        muting.observe(epochs.epoch, question.question, tally)


def run_until(muting, condition):
    async def main():
        task = asyncio.create_task(muting.run())
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.001)
        task.cancel()
        await asyncio.wait([task])

    asyncio.run(main())


def test_p1_muting_reads_neither_the_cutoff_questions_scores_nor_the_table(tmp_path):
    stage = Stage()
    epochs = Epochs(stage)
    muting = driver.Muting(epochs, StandingOrders(tmp_path), on_by_default=True)
    flood(stage, epochs, muting)
    run_until(muting, lambda: epochs.epoch.record.muted or muting.problem)
    assert names(epochs.epoch.record.muted) == LIAR_NAMES


def test_a_muting_that_cannot_be_saved_is_reported_and_tried_again(tmp_path):
    stage, problems = Stage(), set()
    epochs = Epochs(stage, [HubRefusal("not_saved", "no majority")])
    muting = driver.Muting(epochs, StandingOrders(tmp_path), on_by_default=True)
    flood(stage, epochs, muting)
    run_until(muting, lambda: problems.add(muting.problem) or epochs.epoch.record.muted)
    assert "cannot change who is muted: no majority" in problems


def test_muting_a_node_by_hand_is_no_way_to_unmute_one_that_was_never_calibrated(tmp_path):
    epochs = Epochs(Stage())
    record = epochs.epoch.record
    absent = replace(record.members[0], fingerprint="")
    record = Mutes().muting([absent.name], "down", "", 0).applied_to(record)
    epochs.epoch.record = replace(record, number=1, members=(absent, *record.members[1:]))
    muting = driver.Muting(epochs, StandingOrders(tmp_path), on_by_default=True)
    asyncio.run(muting.mute(absent.name, "admin"))
    with pytest.raises(HubRefusal, match="down at calibration"):
        asyncio.run(muting.lift(absent.name))
