"""The alerts that watch what P1 assumes, on real clusters."""

from types import SimpleNamespace

import msgspec

from concordance import Client
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.hub.cases.spot_checks import SpotChecks, unseen
from concordance.hub.config import SpotCheckConfig
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from tests.clusters import calibrate, eventually, labelled


def alerts(cluster):
    return [alert.partition(":")[0] for alert in cluster.status("hub-0").alerts]


def test_p1_spot_checks_notice_more_liars_than_the_budget(make_cluster, small_workload):
    cluster = make_cluster(start=False, hubs=1)
    checks = SpotCheckConfig(small_workload / "heldout.jsonl", interval_s=0.01)
    cluster.configure("hub-0", spot_checks=checks, automatic_muting=False)
    cluster.up()
    calibrate(cluster)
    assert "coverage_low" not in alerts(cluster)
    cluster.restart(*cluster.nodes[:6], lie="hide")
    eventually(lambda: "coverage_low" in alerts(cluster), limit_s=60)


def test_p1_lists_that_run_longer_than_at_calibration_raise_an_alert_until_they_stop(make_cluster):
    cluster = make_cluster(hubs=1)
    cases = labelled(cluster, "calibration")
    long, rest = cases[:200], cases[200:500]
    short = [msgspec.structs.replace(each, candidates=[each.answer, "other"]) for each in rest]
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(questions=[*long, *short], force=True))
        for each in short[:40]:
            client.ask(each.question, each.candidates)
        assert "lists_longer" not in alerts(cluster)
        for each in rest[:120]:
            client.ask(each.question, each.candidates)
        assert "lists_longer" in alerts(cluster)
        for each in short[:30]:
            client.ask(each.question, each.candidates)
    assert "lists_longer" not in alerts(cluster)


def test_spot_checks_may_rely_on_the_default_list(make_cluster, tmp_path):
    cluster = make_cluster(start=False, hubs=1)
    known = labelled(cluster)[0]
    path = tmp_path / "checks.jsonl"
    path.write_bytes(msgspec.json.encode({"question": known.question, "answer": known.answer}))
    cluster.configure("hub-0", spot_checks=SpotCheckConfig(path, interval_s=0.01))
    cluster.up()
    calibrate(cluster, 200)
    eventually(lambda: "spot_checks_unusable" in alerts(cluster))
    calibrate(cluster, 201, default_candidates=known.candidates)
    eventually(lambda: "spot_checks_unusable" not in alerts(cluster))


def test_spot_checks_that_are_all_refused_raise_their_alert(make_cluster, small_workload):
    cluster = make_cluster(start=False, hubs=1)
    checks = SpotCheckConfig(small_workload / "heldout.jsonl", interval_s=0.01)
    cluster.configure("hub-0", spot_checks=checks)
    cluster.up()
    cases = labelled(cluster, "calibration")[:200]
    short = [msgspec.structs.replace(each, candidates=[each.answer, "other"]) for each in cases]
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(questions=short, force=True))
    eventually(lambda: "spot_checks_unusable" in alerts(cluster))
    calibrate(cluster, 200)
    eventually(lambda: "spot_checks_unusable" not in alerts(cluster))
    cluster.kill(*cluster.nodes[:3])
    eventually(lambda: "spot_checks_unusable" in alerts(cluster))


def test_spot_checks_keep_patients_who_read_alike_and_skip_identifiers(tmp_path):
    def cases(name):
        own = [f"{name} {number} has had a cough since Monday" for number in range(5)]
        return own + ["chest pain"] * 3

    path, texts = tmp_path / "checks.jsonl", [*cases("man"), "Mrs Okafor has a cough"]
    rows = [LabelledQuestion(text, "gout", ["gout"]) for text in texts]
    path.write_bytes(msgspec.json.Encoder().encode_lines(rows))
    checks = SpotChecks(SpotCheckConfig(path), None, None, None)
    for name, pool in ("woman", 8), ("man", 0):
        used = [ScoredQuestion(CalibrationQuestion(text, ("gout",), 0), ()) for text in cases(name)]
        stored = Calibration(tuple(used))
        assert (
            len(
                unseen(
                    SimpleNamespace(guide="off", cohorts=(), bands=()), stored, checks._questions
                )
            )
            == pool
        )
