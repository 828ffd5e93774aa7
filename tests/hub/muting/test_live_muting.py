"""Muting on a real cluster of 3 hubs and 7 nodes, with a budget of 2."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import TooManyMissing
from concordance.errors import ConcordanceError
from concordance.measure.load.recheck import recheck
from concordance.wire.api import CalibrationRequest
from tests.clusters import (
    LONGEST_DEADLINE_MS,
    calibrate,
    concordance,
    eventually,
    labelled,
    node_status,
)

LIARS = ["hospital-01", "hospital-04"]


def test_p2_p5_operators_mute_and_unmute_through_the_majority(make_cluster):
    cluster = make_cluster()
    first = calibrate(cluster, 300).epoch
    asked = labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        concordance("mute", LIARS[0], "--profile", cluster.profile)
        client.mute(LIARS[1])
        assert "is muted from epoch" in client.mute(LIARS[1]).message
        with pytest.raises(ConcordanceError, match="at most 2"):
            client.mute("hospital-00")
        with pytest.raises(ConcordanceError, match="not a member"):
            client.mute("nobody")
        answer = client.ask(asked.question, asked.candidates)
        assert (answer.muted, answer.epoch > first) == (LIARS, True)
        eventually(
            lambda: {cluster.status(hub).epoch.number for hub in cluster.hubs} == {answer.epoch}
        )
        assert len({cluster.status(hub).table_checksum for hub in cluster.hubs}) == 1
        assert node_status(cluster, LIARS[0], "hub-2").muted.startswith("operator: ")

        calibrate(cluster, 350, force=True)
        client.mute(LIARS[1], lift=True)
        assert client.ask(asked.question, asked.candidates).muted == LIARS[:1]

        cluster.kill(LIARS[0], "hospital-00")
        assert client.ask(asked.question, asked.candidates).missing == ["hospital-00"]
        cluster.kill("hospital-02")  # a muted node's silence still counts
        with pytest.raises(TooManyMissing):
            client.ask(asked.question, asked.candidates)


def flood_with_no_cap(cluster):
    first = calibrate(cluster, 2000, cap=1).epoch
    cluster.restart(*LIARS, lie="flood")
    return first


@pytest.mark.long
def test_an_operators_muting_shrinks_flooded_sets_which_still_cover(make_cluster):
    flood_with_no_cap(cluster := make_cluster(hubs=1, deadline_ms=LONGEST_DEADLINE_MS))
    concordance("automatic-muting", "off", "--profile", cluster.profile)
    cases = [each for each in labelled(cluster) if each.group != "rare"][:300]
    with Client.from_profile(cluster.profile) as client:

        def sets():
            return [{e.text for e in client.ask(c.question, c.candidates).answers} for c in cases]

        flooded = sets()
        for name in LIARS:
            concordance("mute", name, "--profile", cluster.profile)
        muted = sets()
    assert sum(map(len, muted)) < sum(map(len, flooded))
    assert sum(case.answer in own for case, own in zip(cases, muted, strict=True)) >= 0.95 * 300


def flood_under_the_hubs_ramp(cluster):
    """Liars get past it by spoiling the calibration. Two bands of lengths rule out a discount."""
    cluster.restart(*LIARS, lie="flood:zero")
    cases = [each for each in labelled(cluster, "calibration") if each.group != "rare"]
    cases[::8] = [replace(e, candidates=sorted({e.answer, *e.candidates[:20]})) for e in cases[::8]]
    with Client.from_profile(cluster.profile) as client:
        report = client.calibrate(CalibrationRequest(cases))
        assert report.cap < 1 and not client.epoch(report.epoch).summary.discounted
    return report.epoch


@pytest.mark.long
@pytest.mark.parametrize("start", [flood_under_the_hubs_ramp, flood_with_no_cap])
def test_p4_hubs_mute_a_flood_by_themselves_unless_they_are_told_not_to(make_cluster, start):
    cluster = make_cluster()
    first = start(cluster)
    questions, answers = itertools.cycle(labelled(cluster)), []
    with Client.from_profile(cluster.profile) as client:

        def ask():
            asked = next(questions)
            answers.append(client.ask(asked.question, asked.candidates))
            return answers[-1]

        client.set_automatic_muting(False)
        eventually(lambda: not any(cluster.status(hub).automatic_muting for hub in cluster.hubs))
        flooded = [len(ask().answers) for _ in range(1500)]
        assert {answer.epoch for answer in answers} == {first}

        client.set_automatic_muting(True)
        eventually(lambda: [ask() for _ in range(50)][-1].muted == LIARS, limit_s=120)
        assert sum(len(ask().answers) for _ in range(300)) / 300 < 0.75 * sum(flooded) / 1500
    assert [answer.epoch for answer in answers] == sorted(answer.epoch for answer in answers)
    assert "strike 1" in eventually(lambda: node_status(cluster, LIARS[0]).muted)


@pytest.mark.long
def test_p5_liars_that_give_every_answer_nothing_are_discounted_at_once(make_cluster):
    cluster = make_cluster()
    cluster.restart(*LIARS, lie="flood:zero")
    report = calibrate(cluster, 2000)
    with Client.from_profile(cluster.profile) as client:
        assert list(client.status().epoch.discounted) == LIARS
        answers = [
            client.ask(e.question, e.candidates, trace=True) for e in labelled(cluster)[:300]
        ]
        assert recheck(answers, client.epoch) == (300, [])
    assert {answer.epoch for answer in answers} == {report.epoch}
    assert sum(len(answer.answers) for answer in answers) / 300 < 1.2 * report.expected_set_size
    assert report.expected_set_size < 20  # of 50
    assert "Discounted" in concordance("status", "--profile", cluster.profile, check=False).stdout


@pytest.mark.long
def test_p7_under_a_cap_hubs_stop_waiting_for_late_liars_with_no_new_epoch(make_cluster):
    cluster = make_cluster(hubs=1)
    report = calibrate(cluster, 2000, cap=0.03)
    cluster.restart(*LIARS, lie="late")  # one more than the size bound allows for
    questions = itertools.cycle(labelled(cluster))
    with Client.from_profile(cluster.profile) as client:

        def ask():
            asked = next(questions)
            return client.ask(asked.question, asked.candidates)

        eventually(lambda: ask().missing == LIARS, limit_s=120)
        answers = [ask() for _ in range(300)]
        assert client.status().epoch.size_bound == report.size_bound < 25
    assert all(each.missing == LIARS and each.epoch == report.epoch for each in answers)
    assert sum(len(each.answers) for each in answers) / 300 <= report.size_bound


@pytest.mark.long
def test_a_node_that_stays_down_is_set_aside_where_its_whole_vote_fills_the_sets(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, 1000, cap=1)
    questions = labelled(cluster)[:20]
    with Client.from_profile(cluster.profile) as client:

        def sizes():
            return sum(
                len(client.ask(each.question, each.candidates).answers) for each in questions
            )

        client.set_automatic_muting(False)
        eventually(lambda: not any(cluster.status(hub).automatic_muting for hub in cluster.hubs))
        cluster.kill("hospital-00")
        filled = sizes()
        client.set_automatic_muting(True)
        eventually(lambda: client.status().epoch.muted == ["hospital-00"])  # with no traffic
        assert sizes() < filled / 2
    assert "stayed down" in eventually(lambda: node_status(cluster, "hospital-00").muted)


def test_a_cap_that_an_operator_gave_stays_until_the_questions_are_replaced(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300)
    concordance("calibrate", "--if-changed", "--cap", "0.011", "--profile", cluster.profile)
    with Client.from_profile(cluster.profile) as client:
        assert client.calibrate(CalibrationRequest()).cap == client.status().epoch.cap == 0.011
    assert calibrate(cluster, 301).cap != 0.011


def test_more_questions_pay_for_a_muting_and_a_trial_says_what_they_would_give(
    make_cluster, tmp_path
):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 150, force=True)
    profile = "--profile", cluster.profile
    with Client.from_profile(cluster.profile) as client:
        with pytest.raises(ConcordanceError, match="too few calibration questions"):
            client.mute(LIARS[0])
        trial = client.calibrate(CalibrationRequest(trial=True))
        now, doubled = trial.outlook
        assert (now.questions, doubled.questions) == (150, 300)
        assert (now.usual_size, now.size_under_attack) == (trial.expected_set_size, None)
        assert doubled.size_under_attack

        more = [each for each in labelled(cluster, "calibration") if each.group != "rare"][100:400]
        (tmp_path / "more.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(more))
        concordance("calibrate", "--add", tmp_path / "more.jsonl", "--force", *profile)
        assert client.status().epoch.questions == 400
        client.mute(LIARS[0])
