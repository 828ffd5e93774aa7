"""What the hubs and a profile note of a removal, and which cases that takes out of a backup."""

from unittest import mock

import pytest
from msgspec.structs import replace

from concordance.cli import removed_cases
from concordance.client.errors import NotFound, NotSaved, NotSent, Unreachable
from concordance.hub.cases import removals
from concordance.hub.consensus.archive import Epoch
from concordance.hub.consensus.replication import UNDECIDED
from concordance.hub.orders.removed_cases import RemovedCases
from concordance.hub.orders.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.epoch.world import story
from tests.hub.test_stored_cases import after, cases_in

ANSWERS = ["dropsy", "flu", "gout"]
OLD = [Condition(text, f"code-{text}") for text in ANSWERS]
BACKUP = after(None, questions=[LabelledQuestion("pain", each) for each in ANSWERS], catalogue=OLD)
REWORDED = after(BACKUP, catalogue=[replace(each, text=f"{each.text}, other") for each in OLD])


def ids_in(stored, answers):
    wanted = {each.id for each in OLD if each.text in answers}
    ids = [each.id for each in cases_in(stored) if each.case.answer in wanted]
    assert len(ids) == len(answers)
    return ids


def restored_client(*epochs):
    """Its newest epoch is the last that is given."""

    def epoch(number):
        raise NotFound(HubRefusal("not_found", "no such epoch").problem)

    status = mock.Mock(return_value=mock.Mock(stored_epoch=len(epochs)))
    return mock.Mock(status=status, cases=lambda number: cases_in(epochs[number - 1]), epoch=epoch)


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("stored", [BACKUP, REWORDED], ids=["as backed up", "reworded"])
def test_a_removal_takes_no_other_patient_of_its_wording_out_of_a_backup(tmp_path, stored, count):
    ids, gone = (ids_in(each, ANSWERS[:count]) for each in (stored, BACKUP))
    removed = RemovedCases(StandingOrders(tmp_path), b"secret")
    removed.note(removals.names_to_note(stored, ids), 1 << 50)
    assert removals.brought_back(BACKUP, 1, removed) == set(gone)
    assert len(removals.less_removed(BACKUP, 1, removed, ()).cutoff) == 3 - count

    profile, request = tmp_path / "client.toml", CalibrationRequest(remove=ids)
    with removed_cases.noting(restored_client(BACKUP, stored), profile, request) as keys:
        removed_cases.remember(profile, request, keys, 3)
    assert removed_cases.brought_back(restored_client(BACKUP), profile) == gone


def not_saved(detail):
    return NotSaved(HubRefusal("not_saved", detail).problem)


@pytest.mark.parametrize(
    ("failure", "may_have_acted"),
    [
        (not_saved(UNDECIDED.format(2)), True),
        (Unreachable("the hub died"), True),
        (not_saved("nothing was saved"), False),
        (NotSent("no connection"), False),
    ],
)
def test_a_profile_notes_a_removal_that_may_still_take_effect(tmp_path, failure, may_have_acted):
    client, profile = restored_client(BACKUP), tmp_path / "client.toml"
    request = CalibrationRequest(remove=ids_in(BACKUP, ANSWERS[:1]))
    with pytest.raises(type(failure)), removed_cases.noting(client, profile, request):
        raise failure
    assert removed_cases.brought_back(client, profile) == (request.remove if may_have_acted else [])


@pytest.mark.parametrize("is_written", [True, False])
def test_a_proposer_is_told_of_a_write_that_may_take_effect(tmp_path, is_written):
    @story()
    async def check(world):
        a, *others = world.hubs
        await a.calibrate()
        await world.agreed()
        offer, told = a.replication.offer, mock.Mock()

        def cut_off_and_offer(entry):
            world.cut(a, others)
            return offer(entry)

        async def change(newest):
            return Epoch(replace(newest.record, deadline_ms=7), newest.calibration)

        if not is_written:
            world.cut(a, others)
        with (
            mock.patch.object(a.replication, "offer", cut_off_and_offer),
            pytest.raises(HubRefusal, match="may still" if is_written else "nothing was"),
        ):
            await a.epochs.propose(change, told)
        assert told.called == is_written

    check(tmp_path)
