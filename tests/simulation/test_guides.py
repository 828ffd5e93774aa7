"""A guide's freeze, its floor and its renewal, while hubs and nodes fail."""

import asyncio
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Refusal
from concordance.hub.calibration import promoting
from concordance.hub.cases import windows
from concordance.hub.epochs.tables import Tables
from concordance.hub.guide import shown, shown_file
from concordance.hub.guide.spool import taught_from
from concordance.hub.ledger import confirmations
from concordance.lab.chaos.history import Fault
from concordance.measure.load.recheck import recheck
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from tests.clusters import eventually
from tests.faults.trials import load, recovers
from tests.hub.guide import rare
from tests.hub.guide.rare import CATALOGUE, DISEASES

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def labelled(count, seed):
    found = rare.cases(count, seed)
    return [LabelledQuestion(each.question, CATALOGUE.texts[each.answer]) for each in found]


@pytest.fixture
def network(make_consortium, tmp_path):
    """Seven hospitals, each with a few patients for every disease, and so with a poor scorer."""
    dice = random.Random(0)

    def write(name, rows):
        (tmp_path / f"{name}.jsonl").write_text("\n".join(map(json.dumps, rows)))

    for node in range(7):
        places = 2 * [*range(DISEASES)]
        texts = (f"{rare.patient(dice, at)} Diagnosis: {CATALOGUE.texts[at]}." for at in places)
        write(f"hospital-{node:02}", ({"id": str(at), "text": e} for at, e in enumerate(texts)))
    write("catalogue", ({"text": each.text, "id": each.id} for each in CATALOGUE.conditions))
    for part, count in ("calibration", 1_000), ("heldout", 300):
        row = {"group": "common", "candidates": list(CATALOGUE.texts)}
        rows = ({"question": e.question, "answer": e.answer} for e in labelled(count, part))
        write(part, (row | each for each in rows))
    return make_consortium(tmp_path, bridge_s=5)


def first(network, **terms):
    return CalibrationRequest(network.cases, catalogue=network.history.catalogue, **terms)


def sets_that_cover(client):
    """Gives their mean size."""
    heldout = labelled(300, "held out")
    answers = [client.ask(each.question, trace=True) for each in heldout]
    assert sum(a.holds(b.answer) for a, b in zip(answers, heldout, strict=True)) >= 285
    assert recheck(answers, client.epoch, CATALOGUE) == (len(answers), [])
    assert all(client.explain(each.answer_id).matches for each in answers[:5])
    return sum(len(each.answers) for each in answers) / len(answers)


def test_p1_no_node_sees_a_first_case_until_a_majority_has_the_guide(network, monkeypatch):
    monkeypatch.setattr(shown, "_PIECE_BYTES", 2_000)
    away = network.inject(Fault("kill", ("hub-2",)))
    with network.client("hub-0") as client:
        with network.hung_disk("hub-1"), pytest.raises(Refusal, match="no node was shown"):
            client.calibrate(first(network, trial=True))
        assert "calibrating on" not in network.cluster.processes["hub-0"].log.read_text()
        eventually(lambda: network.cluster.status("hub-1").voting)
        tried = client.calibrate(first(network, trial=True)).guide
    injection = network.cut_power("hub-0", "hub-1")
    (network.cluster.config("hub-0").data_dir / shown_file.FILE).unlink()
    network.mend(away)
    network.mend(injection)
    network.cluster.wait_ready(*network.hubs, *network.nodes)
    with network.client("hub-2") as client:
        time.sleep(5)
        found = client.calibrate(first(network, guide=True)).guide
    assert found.is_used and (found.size, found.secret_cases) == (tried.size, 667 * 5 // 7)


def test_a_calibration_that_is_interrupted_in_its_lesson_spends_no_secrecy(network, monkeypatch):
    lessons, compute = [], Tables.compute

    async def slowly(tables, work, *terms):
        if work is taught_from:
            lessons.append(work)
            await asyncio.sleep(20)
        return await compute(tables, work, *terms)

    monkeypatch.setattr(Tables, "compute", slowly)
    with ThreadPoolExecutor() as pool, network.client("hub-0") as client:
        pool.submit(client.calibrate, first(network, guide=True))
        eventually(lambda: lessons)
        time.sleep(5)
    with network.client("hub-1") as client:
        found = client.calibrate(first(network, guide=True)).guide
    assert len(lessons) == 2
    assert found and (found.is_used, found.secret_cases) == (True, 667 * 5 // 7)


def test_p8_sets_hold_the_floor_through_lies_a_muting_a_waiver_and_a_revert(network):
    liars = network.nodes[:2]
    network.cluster.restart(*liars, lie="hide")
    with network.client() as client:
        report = client.calibrate(first(network, guide=True))
        assert report.guide.is_used and report.size_bound == report.guide.attacked
        assert client.status().epoch.floor == 0.8 and report.rank > 100
        assert sets_that_cover(client) <= report.size_bound < report.guide.attacked_without
        network.command("mute", liars[0])
        assert client.status().epoch.floor == 0.8 and client.status().epoch.bridges
        assert "floor is waived" in network.command("calibrate", "--no-floor").stdout
        sets_that_cover(client)
        assert client.calibrate(CalibrationRequest()).guide.is_used
        assert not client.status().epoch.floor
        client.calibrate(CalibrationRequest(back_to=report.epoch))
        assert client.status().epoch.floor == 0.8
        sets_that_cover(client)


def test_p1_sets_cover_though_liars_poison_their_tables(network):
    liars = network.nodes[:2]
    network.cluster.restart(*liars, lie="hide+widen")
    with network.client() as client:
        report = client.calibrate(first(network, guide=True))
        assert report.guide.is_used and report.guide.size < DISEASES / 3
        assert sets_that_cover(client) <= report.size_bound
    for name in liars:
        assert "poisons its table" in network.cluster.processes[name].log.read_text()


def test_p6_a_guide_comes_and_goes_under_load_while_a_node_is_paused(network):
    network.calibrate("hub-0", first(network))
    with load(network, rate_per_s=10):
        with network.during(Fault("pause", (network.nodes[0],))):
            for terms in {"guide": True}, {"new_guide": True}, {"guide": False}:
                done = network.calibrate("hub-1", CalibrationRequest(**terms))
                assert done.outcome == "acknowledged", done
                time.sleep(2)
        recovers(network)
    assert {answer.guided for _, answer in network.history.answers()} == {False, True}


def test_p1_questions_that_are_asked_after_the_freeze_prove_a_guide(network, monkeypatch):
    monkeypatch.setattr(confirmations, "HIGHEST_CHANCE", 1)
    monkeypatch.setattr(confirmations, "SAMPLED_A_DAY", 10_000)
    monkeypatch.setattr(promoting, "_POLL_S", 2)
    monkeypatch.setattr(windows, "SIZES", (400,))
    with network.client() as client:
        client.calibrate(replace(first(network), questions=network.cases[:400]))
        tokens = [network.command("token", "issue", f"ward-{n}").stdout.strip() for n in range(10)]

        def ask_and_confirm(count, seed):
            for at, token in enumerate(tokens):
                with Client(replace(client.profile, token=token)) as ward:
                    for case in labelled(count // len(tokens), f"{seed} {at}"):
                        ward.confirm(ward.ask(case.question).answer_id, case.question, case.answer)
            time.sleep(5)

        ask_and_confirm(200, "before")
        assert "waits for secret cases" in network.command("calibrate", "--new-guide").stdout
        time.sleep(10)
        assert client.status().epoch.guide == "unused"
        network.cluster.kill("hub-0")  # so that another replica has to act
        ask_and_confirm(400, "after")
        eventually(lambda: client.status().epoch.guide == "used", 60)
        before = {each.question for n in range(10) for each in labelled(20, f"before {n}")}
        cases = client.cases(client.status().epoch.number)
        assert before.isdisjoint(each.case.question for each in cases)
        sets_that_cover(client)
        bound = client.status().epoch.size_bound

        report = client.calibrate(CalibrationRequest(new_guide=True))  # the proven one serves on
        assert report.guide.is_used and "waits for secret cases" in " ".join(report.notes)
        assert report.size_bound < 1.1 * bound
