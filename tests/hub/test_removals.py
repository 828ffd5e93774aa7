"""What the hubs and a profile note of a removal, and which cases that takes out of a backup."""

import asyncio
import hashlib
import json
from contextlib import nullcontext
from unittest import mock

import pytest
from msgspec.structs import replace

from concordance.cli import removed_cases
from concordance.client.errors import NotFound, NotSaved, NotSent, Unreachable
from concordance.hub.calibration.proposing import Proposer
from concordance.hub.cases import removals
from concordance.hub.cases.identity import id_from
from concordance.hub.consensus.archive import Epoch
from concordance.hub.ledger.removed_cases import RemovedCases
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.epoch.world import story
from tests.hub.test_stored_cases import after, cases_in, without_ids

ANSWERS = ["dropsy", "flu", "gout"]
OLD = [Condition(text, f"code-{text}") for text in ANSWERS]
BACKUP = after(None, questions=[LabelledQuestion("pain", each) for each in ANSWERS], catalogue=OLD)
REWORDED = after(BACKUP, catalogue=[replace(each, text=f"{each.text}, other") for each in OLD])


def ids_in(stored, answers):
    wanted = {each.id for each in OLD if each.text in answers}
    ids = [each.id for each in cases_in(stored) if each.case.answer in wanted]
    assert len(ids) == len(answers)
    return ids


@pytest.fixture(autouse=True)
def _every_hub_votes(monkeypatch):
    monkeypatch.setattr(removed_cases, "_of_voters", nullcontext)


def restored_client(*epochs):
    """Its newest epoch is the last that is given."""

    def epoch(number):
        raise NotFound(HubRefusal("not_found", "no such epoch").problem)

    status = mock.Mock(return_value=mock.Mock(stored_epoch=len(epochs)))
    client = mock.Mock(status=status, epoch=epoch, profile=mock.Mock(service=None))
    client.cases = lambda number: cases_in(epochs[number - 1])
    return client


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
        removed_cases.remember(profile, keys, 3)
    assert removed_cases.brought_back(restored_client(BACKUP), profile) == gone


def pains(stored, *answers):
    return after(stored, questions=[LabelledQuestion("pain", e) for e in answers], catalogue=OLD)


def left_out_of(backup, stored, ids, folder):
    """What the nodes' tombstones take out of the backup. The profile's alone must take the same."""
    removed = RemovedCases(StandingOrders(folder), b"secret")
    removed.note(removals.names_to_note(stored, ids), 1 << 50)
    profile, request = folder / "client.toml", CalibrationRequest(remove=ids)
    with removed_cases.noting(restored_client(backup, stored), profile, request) as keys:
        removed_cases.remember(profile, keys, 3)
    left_out = removals.brought_back(backup, 1, removed)
    assert set(removed_cases.brought_back(restored_client(backup), profile)) == left_out
    return left_out


@pytest.mark.parametrize("has_ids", [True, False], ids=["with ids", "from version 0.4.0"])
@pytest.mark.parametrize("corrected", [("gout", "flu"), ("flu", "gout")])
def test_a_relabelled_case_of_a_shared_wording_stays_out_of_a_backup(tmp_path, corrected, has_ids):
    backup = pains(None, "dropsy", "flu")
    backup = backup if has_ids else without_ids(backup)
    stored = pains(backup, *corrected)
    left_out = left_out_of(backup, stored, ids_in(stored, ["gout"]), tmp_path)
    assert left_out == set(ids_in(backup, ["dropsy"]))


def test_a_profile_alone_keeps_out_a_shared_case_whose_answer_was_reworded(tmp_path):
    backup = after(
        None,
        questions=[LabelledQuestion("pain", each) for each in ("dropsy", "flu")],
        catalogue=[Condition("dropsy"), Condition("flu")],
    )
    edition = [Condition("oedema"), Condition("flu")]
    reworded = after(backup, catalogue=edition, successors={"dropsy": "oedema"})
    (was,) = (each.id for each in cases_in(backup) if each.case.answer == "dropsy")
    (now,) = (each.id for each in cases_in(reworded) if each.case.answer == "oedema")
    assert left_out_of(backup, reworded, [now], tmp_path) == {was}


@pytest.mark.parametrize("answer", ["oedema", "flu"])
def test_a_shared_case_stays_out_of_a_backup_from_before_an_edition_of_version_0_4(
    tmp_path, answer
):
    backup = without_ids(pains(None, "dropsy", "flu"))
    reworded = without_ids(after(backup, catalogue=[Condition("oedema", "code-dropsy"), *OLD[1:]]))
    (now,) = (each.id for each in cases_in(reworded) if each.id == id_from("pain", answer))
    removed = RemovedCases(StandingOrders(tmp_path), b"secret")
    removed.note(removals.names_to_note(reworded, [now]), 1 << 50)
    was = "dropsy" if answer == "oedema" else answer
    assert removals.brought_back(backup, 1, removed) == set(ids_in(backup, [was]))


def test_a_case_that_was_reworded_in_an_export_stays_out_under_its_first_wording(tmp_path):
    first, *others = cases_in(BACKUP)
    stored = after(BACKUP, questions=[replace(first.case, question="an ache")], add=True)
    assert len(stored.cutoff) == 1 + len(others)
    assert left_out_of(BACKUP, stored, [first.id], tmp_path) == {first.id}


def test_a_patient_who_left_and_came_back_as_a_new_case_stays_out_as_the_earlier_one(tmp_path):
    backup, other = pains(None, "dropsy"), [LabelledQuestion("a cough", "flu")]
    stored = pains(after(backup, questions=other), "gout")
    (now,), (was,) = ids_in(stored, ["gout"]), ids_in(backup, ["dropsy"])
    assert now != was and left_out_of(backup, stored, [now], tmp_path) == {was}


def test_what_version_0_4_noted_of_a_shared_wording_still_counts(tmp_path):
    backup, (gone,) = without_ids(BACKUP), ids_in(BACKUP, ["flu"])
    removed = RemovedCases(StandingOrders(tmp_path), b"secret")
    removed.note(["pain \0 flu"], 1 << 50)
    assert removals.brought_back(backup, 1, removed) == {gone}
    wording, answer, id = (
        hashlib.sha256(each).hexdigest() for each in (b"pain", b"code-flu", b"pain\nflu")
    )
    for key in id[:12], f"{wording[:16]}-{id[:12]}", f"{wording[:16]}-{answer[:16]}":
        (tmp_path / "client.removed-cases.json").write_text(json.dumps({key: 2}))
        assert removed_cases.brought_back(restored_client(backup), tmp_path / "client.toml") == [
            gone
        ]


def test_a_profile_forgets_only_the_case_that_it_has_given_again(tmp_path):
    profile, gone = tmp_path / "client.toml", ids_in(BACKUP, ANSWERS[:2])
    removed_cases.remember(profile, gone, 2)
    removed_cases.forget_given(restored_client(pains(None, *ANSWERS[1:])), profile, 1)
    assert removed_cases.brought_back(restored_client(BACKUP), profile) == gone[:1]


def not_saved(cause):
    return NotSaved(HubRefusal("not_saved", "in any words", cause=cause).problem)


@pytest.mark.parametrize(
    ("failure", "may_have_acted"),
    [
        (not_saved("undecided"), True),
        (Unreachable("the hub died"), True),
        (not_saved(None), False),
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


@pytest.mark.parametrize("is_written", [True, False])
def test_a_refusal_is_undecided_exactly_if_the_tombstones_were_made(is_written):
    async def run():
        hub, plan = mock.Mock(), mock.Mock(request=CalibrationRequest())
        with pytest.raises(HubRefusal) as refusal:
            async with Proposer._noting_removals(hub, plan) as on_written:
                if is_written:
                    on_written()
                raise HubRefusal("not_saved", "in any words")
        assert hub._links.pins.removed_cases.note.called == is_written
        assert refusal.value.problem.cause == ("undecided" if is_written else None)

    asyncio.run(run())


@pytest.mark.parametrize("wording", ["chest pain", "a hot and swollen toe since Monday night"])
def test_a_removal_takes_only_a_detailed_wording_out_of_another_service(tmp_path, wording):
    def service_with(answers):
        cases = [LabelledQuestion(wording, each) for each in answers]
        return after(None, questions=[*cases, LabelledQuestion("rash", "flu")], catalogue=OLD)

    own, other = service_with(["gout"]), service_with(["flu", "dropsy"])
    [id] = [each.id for each in cases_in(own) if each.case.question == wording]
    removed = RemovedCases(StandingOrders(tmp_path), b"secret")
    removed.note(removals.names_to_note(own, [id], "ward"), 1 << 50)
    assert len(removals.brought_back(other, 1, removed, "ward")) == 2  # as from an older backup
    assert len(removals.brought_back(other, 1, removed, "triage")) == 2 * (wording != "chest pain")
