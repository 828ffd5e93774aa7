"""A guide's life on a running cluster, in which three hospitals know each disease."""

import json
import random
import shutil

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Refusal
from concordance.measure.load.recheck import recheck
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from tests.clusters import concordance, eventually
from tests.hub.guide import rare
from tests.hub.guide.rare import CATALOGUE, DISEASES


def labelled(count, seed):
    return [
        LabelledQuestion(e.question, CATALOGUE.texts[e.answer]) for e in rare.cases(count, seed)
    ]


@pytest.fixture
def cluster(make_cluster, tmp_path):
    dice = random.Random(0)
    for node in range(rare.NODES):
        known = [at for at in range(DISEASES) if node in rare.KNOWING[at]]
        texts = (f"{rare.patient(dice, at)} Diagnosis: {CATALOGUE.texts[at]}." for at in 20 * known)
        notes = (json.dumps({"id": str(at), "text": text}) for at, text in enumerate(texts))
        (tmp_path / f"hospital-{node:02}.jsonl").write_text("\n".join(notes))
    return make_cluster(workload=tmp_path)


def small_sets_that_cover(client, catalogue):
    heldout = labelled(300, "held out")
    answers = [client.ask(each.question, trace=True) for each in heldout]
    assert all(each.guided for each in answers)
    assert sum(len(each.answers) for each in answers) < len(answers) * DISEASES / 3
    assert sum(a.holds(b.answer) for a, b in zip(answers, heldout, strict=True)) >= 285
    assert recheck(answers, client.epoch, catalogue) == (len(answers), [])
    return answers


@pytest.mark.long
def test_a_guide_is_frozen_at_a_trial_turned_on_later_kept_after_a_removal_and_renewed(cluster):
    def calibrate(*options):
        return concordance("calibrate", "--profile", cluster.profile, *options, check=False)

    first = {"questions": labelled(1_000, 1), "catalogue": list(CATALOGUE.conditions)}
    with Client.from_profile(cluster.profile) as client:
        cluster.stop("hub-2")
        trial = client.calibrate(CalibrationRequest(**first, trial=True))
        assert any("--guide` may halve" in note for note in trial.notes)
        cluster.restart("hub-2")
        cluster.restart("hub-0", "hub-1")
        report = client.calibrate(CalibrationRequest(**first))
        assert (report.guide.size, report.guide.secret_cases) == (trial.guide.size, 533)
        assert not (report.guide.is_used or client.ask(", ".join(rare.TYPICAL[0])).guided)
        assert "these give 0" in " ".join(calibrate("--new-guide", "--force").stderr.split())
        assert "floor alone fills the sets" in calibrate("--guide", "--if-changed").stdout
        assert not client.ask(", ".join(rare.TYPICAL[0])).guided
        assert "The guide is in use" in calibrate("--no-floor", "--if-changed").stdout

        cluster.kill(*cluster.nodes[:2])
        answers = small_sets_that_cover(client, CATALOGUE)
        entry = client.audit_entry(answers[0].answer_id)
        for url in client.profile.hubs:
            with Client(replace(client.profile, hubs=[url])) as one:
                explanation = one.recompute(entry)
            assert explanation.matches and explanation.answers == answers[0].answers
        cluster.restart(*cluster.nodes[:2])

        teacher = next(each.id for each in client.cases(answers[0].epoch) if each.teaches)
        report = client.calibrate(CalibrationRequest(remove=[teacher]))
        assert report.guide.is_used and report.guide.teaching_cases == 332
        renewal = CalibrationRequest(labelled(700, 2), add=True, new_guide=True, force=True)
        client.calibrate(replace(renewal, trial=True))
        nightly = client.calibrate(CalibrationRequest())
        assert nightly.guide.teaching_cases == 332
        report = client.calibrate(renewal)
        # One of the new cases reads like a stored one.
        assert (report.guide.teaching_cases, report.guide.secret_cases) == (999, 559)
        small_sets_that_cover(client, CATALOGUE)
        assert not client.calibrate(CalibrationRequest(guide=False, if_changed=True)).guide.is_used


@pytest.mark.long
def test_a_guide_needs_a_catalogue_and_relies_on_no_case_that_was_shown_before(cluster):
    cases, listed = labelled(1_100, 1), list(CATALOGUE.texts)
    with Client.from_profile(cluster.profile) as client:
        client.note_shown([each.question for each in cases[900:]])
        with pytest.raises(Refusal, match="but not both"):
            client.calibrate(
                CalibrationRequest(cases, default_candidates=listed, guide=False, new_guide=True)
            )
        request = CalibrationRequest(cases[:900], new_guide=True, force=True, floor=False)
        with pytest.raises(Refusal, match="needs a catalogue"):
            client.calibrate(replace(request, default_candidates=listed))
        request.catalogue = list(CATALOGUE.conditions)
        assert client.calibrate(request).guide.secret_cases == 480
        report = client.calibrate(CalibrationRequest(cases[900:], add=True))
        assert (report.guide.is_used, report.guide.secret_cases) == (True, 480)
        small_sets_that_cover(client, CATALOGUE)


@pytest.mark.long
def test_a_shown_case_is_not_secret_once_it_is_reworded_or_its_record_is_lost(cluster, tmp_path):
    backup, catalogue = tmp_path / "backup.zip", list(CATALOGUE.conditions)
    first, second = labelled(500, 1), labelled(500, 2)
    with Client.from_profile(cluster.profile) as client:
        epoch = client.calibrate(CalibrationRequest(first, catalogue=catalogue, guide=True)).epoch
        reordered = [replace(e, question="; ".join(e.question.split()[::-1])) for e in first]
        edited = [
            replace(e, question=f"Seen today. {e.question}", lasting_id=stored.id)
            for e, stored in zip(first, client.cases(epoch), strict=True)
        ]
        retold = [replace(each, lasting_id=None) for each in edited]
        for cases in (reordered, edited, retold):
            with pytest.raises(Refusal, match="these give 0"):
                client.calibrate(CalibrationRequest(cases, new_guide=True, force=True))
        concordance("hub", "backup", cluster.config_path("hub-0"), backup, check=False)
        assert (
            client.calibrate(
                CalibrationRequest(second, trial=True, new_guide=True, force=True)
            ).guide.secret_cases
            == 267
        )

    cluster.stop(*cluster.hubs)
    for hub in cluster.hubs:
        shutil.rmtree(cluster.config(hub).data_dir)
        concordance("hub", "restore", cluster.config_path(hub), backup, check=False)
    cluster.restart(*cluster.hubs)
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: all(getattr(e, "voting", False) for e in client.statuses().values()))
        with pytest.raises(Refusal, match="--new-guide --force"):
            client.calibrate(CalibrationRequest(second, new_guide=True))
        # The backup's guide was frozen before any node saw those, and they teach no other.
        kept = client.calibrate(CalibrationRequest(second, trial=True)).guide
        assert (kept.teaching_cases, kept.secret_cases) == (0, 400)
        # Lots leave out a third of those, as they did of the first: 533, and six deviations.
        assert 480 < client.calibrate(CalibrationRequest(second, add=True)).guide.secret_cases < 586
        vouched = CalibrationRequest(labelled(500, 3), new_guide=True, force=True)
        assert client.calibrate(vouched).guide.secret_cases == 267


@pytest.mark.long
def test_p1_patients_whom_nodes_may_have_met_in_other_words_are_no_secret(cluster):
    first, asked, tried = (labelled(500, seed) for seed in (1, 2, 4))
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(first, catalogue=list(CATALOGUE.conditions)))
        for at, each in enumerate(asked):
            client.ask(each.question + (["\n", " ", "\r\n"][at % 3] if at % 10 else ""))
        client.calibrate(CalibrationRequest(tried, trial=True))
        client.calibrate(CalibrationRequest(labelled(500, 5)))
        client.prune(1)
        retold = [
            [replace(e, question=f"Seen today. {e.question}") for e in cases]
            for cases in (first, asked, tried)
        ]
        for cases in (asked, *retold):
            for terms in {"guide": True}, {"new_guide": True}:
                with pytest.raises(Refusal, match="in other words"):
                    client.calibrate(CalibrationRequest(cases, **terms))
        fresh = CalibrationRequest(labelled(500, 3), new_guide=True, force=True)
        assert client.calibrate(fresh).guide.secret_cases == 267
        assert client.calibrate(CalibrationRequest(retold[0], add=True)).guide.secret_cases == 267
