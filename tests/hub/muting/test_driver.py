"""The driver, between a real policy and stand-ins for the rest of a hub."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_record
from concordance.epoch.record import ConfirmedCases
from concordance.epoch.rule import EpochRule
from concordance.hub.consensus.archive import Epoch, WholeEpoch
from concordance.hub.epochs.lifecycle import ProposalOutcome
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.muting import by_operator, driver
from concordance.hub.muting.terms import Mutes
from concordance.hub.nodes.outcome import Asked, NodeState, Outcome, Panel
from concordance.hub.refusal import HubRefusal
from concordance.lab.simulation import SimulatedConsortium
from concordance.merge.rank import paid_rank
from tests.hub.muting.stage import LIAR_NAMES, Stage, labelled, names

ALL_LINKED = SimpleNamespace(away=lambda panel: [])


async def never_overtaken():
    pass


class Epochs:
    """Serves the stage's epoch, and saves drafts at once."""

    def __init__(self, stage, refusals=(), **changes):
        record, calibration = replace(stage.record, **changes), stage.consortium.calibration
        self.epoch = SimpleNamespace(
            record=record,
            calibration=calibration,
            rule=stage.rule(record),
            panel=Panel(1, [], [], 0, 400),
        )
        self.active = None
        self.refusals = list(refusals)
        self.tables_built = 0
        self.tables = self
        self.is_replica = True

    async def study(self, function, *epoch):
        return function(*epoch)

    async def trial(self, record, calibration):
        self.tables_built += 1
        return EpochRule(record, calibration)

    def is_superseded(self, record):
        return False

    def answering(self):
        return self.epoch

    async def propose(self, change):
        draft = await change(Epoch(self.epoch.record, self.epoch.calibration))
        if self.refusals:
            raise self.refusals.pop(0)
        self.epoch.record = replace(draft.record, number=self.epoch.record.number + 1)
        return ProposalOutcome(self.epoch.record, acknowledged=True, is_new=True)

    async def propose_all(self, change):
        async def of_the_only_service(newest):
            return (await change(WholeEpoch([newest])))["default"]

        return {"default": await self.propose(of_the_only_service)}


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    for pause in ("REVIEW_EVERY_S", "_AFTER_FAILURE_S"):
        monkeypatch.setattr(driver, pause, 0.01)


def flood(stage, epochs, muting, gives_sets=False):
    asked, members = stage.fresh(100), stage.consortium.names
    for number, rows in enumerate(stage.band("flood").reply(asked).levels):
        question, replies = asked.questions[number], asked.replies_to(number, rows)
        panel, size = Panel(1, members, members, 3, 400), asked.support.shape[2]
        heard = tuple(replies), (3.0,) * len(members)
        outcome = Outcome(
            panel, size, replies, True, 3.0, *heard, (NodeState.REPLIED,) * len(replies)
        )
        listed = [*question.candidates, *[""] * (size - len(question.candidates))]
        kept = None
        if gives_sets:  # every other answer left before its first three replies came
            counted = tuple(replies) if number % 2 else (None,) * 3 + tuple(replies[3:])
            outcome, kept = (
                replace(outcome, counted=counted),
                epochs.epoch.rule.decide(counted, size),
            )
        muting.observe(epochs.epoch, Asked("ward", question.question, listed, kept), outcome)


def run_until(muting, condition):
    async def main():
        task = asyncio.create_task(muting.run())
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.001)
        task.cancel()
        await asyncio.wait([task])

    asyncio.run(main())


def test_a_review_decides_again_only_where_replies_came_after_the_answer(tmp_path):
    epochs = Epochs(stage := Stage())
    muting = driver.Muting(epochs, ALL_LINKED, StandingOrders(tmp_path), on_by_default=True)
    flood(stage, epochs, muting, gives_sets=True)
    muting._worker, rule = mock.AsyncMock(), epochs.epoch.rule
    with mock.patch.object(rule, "decide", wraps=rule.decide) as decide:
        asyncio.run(muting._consult(epochs.epoch, muting._sampler.take()))
    batch = muting._worker.ask.call_args.args[2]
    assert [each.served for each in batch] == [each.decided_by(rule).served for each in batch]
    assert len(batch) // 2 <= decide.call_count < len(batch)


@pytest.mark.parametrize(("format_version", "is_capped"), [(5, False), (5, True), (6, True)])
@pytest.mark.parametrize("by_hand", [False, True])
def test_p1_every_muting_is_saved_with_the_rank_that_pays_for_it(
    tmp_path, format_version, is_capped, by_hand
):
    stage = Stage(None if is_capped else SimulatedConsortium(labelled(), 3, cap=1))
    parts = stage.record.risk_parts if is_capped else 1
    epochs = Epochs(stage, format_version=format_version, cap_is_fixed=False)
    muting = driver.Muting(epochs, ALL_LINKED, StandingOrders(tmp_path), on_by_default=True)
    if by_hand:
        for name in LIAR_NAMES:
            asyncio.run(by_operator.mute(epochs, name, "admin", never_overtaken))
    else:
        flood(stage, epochs, muting)
        run_until(muting, lambda: epochs.epoch.record.muted or muting.problem)
    record = epochs.epoch.record
    assert (names(record.muted), record.format_version) == (LIAR_NAMES, format_version)
    assert record.rank == paid_rank(2000, 0.05, nodes=13, budget=3, muted=3, parts=parts) < 71
    assert decode_record(record.stored) == record


def test_p1_an_operator_cannot_mute_more_than_the_questions_pay_for():
    epochs = Epochs(Stage(SimulatedConsortium(labelled().take(range(150)), 3)))
    with pytest.raises(HubRefusal, match="too few calibration questions"):
        asyncio.run(by_operator.mute(epochs, LIAR_NAMES[0], "admin", never_overtaken))


def test_an_operator_is_told_if_absences_would_fill_the_sets_after_a_muting():
    stage = Stage(large=True)
    epochs, scored = Epochs(stage), stage.consortium.calibration
    # Five hospitals know these answers: with one muted and three left out, one absence is too many.
    few = (replace(e, replies=(*e.replies[:5], *[None] * 8)) for e in scored.cutoff)
    record = epochs.epoch.record
    muted = Mutes.of(record).muting([record.members[0].name], "operator", "", 0).muted
    rule = EpochRule(replace(record, muted=muted), replace(scored, cutoff=tuple(few)))
    epochs.active = SimpleNamespace(rule=rule, panel=SimpleNamespace(slack=1))
    message, _ = asyncio.run(
        by_operator.mute(epochs, record.members[0].name, "admin", never_overtaken)
    )
    assert "with 1 of the others missing, sets may now hold every candidate" in message


def test_a_muting_that_the_real_rule_does_not_bear_out_is_not_saved(tmp_path):
    class WithZeroCutoffs(Epochs):
        async def trial(self, record, calibration):
            unknown = replace(calibration.cutoff[0], replies=(None,) * len(record.members))
            return await super().trial(record, replace(calibration, cutoff=(unknown,) * 2000))

    stage, reviews = Stage(), itertools.count()
    epochs = WithZeroCutoffs(stage)
    muting = driver.Muting(epochs, ALL_LINKED, StandingOrders(tmp_path), on_by_default=True)
    flood(stage, epochs, muting)
    run_until(muting, lambda: epochs.tables_built and next(reviews) > 300)
    assert (epochs.epoch.record.muted, epochs.tables_built) == ((), 1)


def test_a_flood_is_muted_after_its_trial_gave_way_to_a_calibration_that_saved_nothing(tmp_path):
    class Calibrating(Epochs):
        tries = 0

        async def trial(self, record, calibration):
            self.tries += 1
            return await super().trial(record, calibration) if self.tries > 3 else None

    stage = Stage()
    epochs = Calibrating(stage)
    muting = driver.Muting(epochs, ALL_LINKED, StandingOrders(tmp_path), on_by_default=True)
    flood(stage, epochs, muting)
    run_until(muting, lambda: epochs.epoch.record.muted or muting.problem)
    assert (names(epochs.epoch.record.muted), epochs.tries) == (LIAR_NAMES, 4)


def test_a_muting_that_cannot_be_saved_is_reported_and_tried_again(tmp_path):
    stage, problems = Stage(), set()
    epochs = Epochs(stage, [HubRefusal("not_saved", "no majority")])
    muting = driver.Muting(epochs, ALL_LINKED, StandingOrders(tmp_path), on_by_default=True)
    flood(stage, epochs, muting)
    run_until(muting, lambda: problems.add(muting.problem) or epochs.epoch.record.muted)
    assert "cannot change who is muted: no majority" in problems


def test_muting_a_node_by_hand_is_no_way_to_unmute_one_that_was_never_calibrated():
    epochs = Epochs(Stage())
    record = epochs.epoch.record
    absent = replace(record.members[0], fingerprint="")
    record = Mutes().muting([absent.name], "down", "", 0).applied_to(record, 2000)
    epochs.epoch.record = replace(record, number=1, members=(absent, *record.members[1:]))
    asyncio.run(by_operator.mute(epochs, absent.name, "admin", never_overtaken))
    with pytest.raises(HubRefusal, match="down at calibration"):
        asyncio.run(by_operator.lift(epochs, absent.name, never_overtaken))


def test_nor_one_that_was_linked_but_scored_no_case():
    epochs = Epochs(Stage())
    members = tuple(replace(each, fingerprint="known") for each in epochs.epoch.record.members)
    epochs.epoch.record = replace(epochs.epoch.record, members=members)
    silent, sound = (each.name for each in members[:2])
    calibration = epochs.epoch.calibration
    cutoff = tuple(replace(each, replies=(None, *each.replies[1:])) for each in calibration.cutoff)
    epochs.epoch.calibration = replace(calibration, cutoff=cutoff)
    for name in (silent, sound):
        asyncio.run(by_operator.mute(epochs, name, "admin", never_overtaken))
    asyncio.run(by_operator.lift(epochs, sound, never_overtaken))
    with pytest.raises(HubRefusal, match=r"down at calibration.*`concordance calibrate`"):
        asyncio.run(by_operator.lift(epochs, silent, never_overtaken))
    assert [each.name for each in epochs.epoch.record.muted] == [silent]


def test_a_node_that_counts_as_silent_on_the_confirmed_cases_can_be_lifted():
    epochs = Epochs(Stage())
    record, calibration = epochs.epoch.record, epochs.epoch.calibration
    members = tuple(replace(each, fingerprint="known") for each in record.members)
    most = 3 * len(calibration.cutoff) // 4
    epochs.epoch.record = replace(
        record, members=members, confirmed=ConfirmedCases(0, 1, False, most)
    )
    cutoff = (
        *(each.without([0]) for each in calibration.cutoff[:most]),
        *calibration.cutoff[most:],
    )
    epochs.epoch.calibration = replace(calibration, cutoff=cutoff)
    asyncio.run(by_operator.mute(epochs, members[0].name, "admin", never_overtaken))
    asyncio.run(by_operator.lift(epochs, members[0].name, never_overtaken))
    assert not epochs.epoch.record.muted
