"""Promises of the manual that need real processes, and little else."""

import json
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client import errors
from concordance.files.catalogue import read_catalogue
from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import CalibrationRequest, Issuer
from tests.clusters import at_length, concordance, eventually, labelled
from tests.end_to_end import test_confirming
from tests.end_to_end.test_sign_on import outcomes
from tests.providers import provider, sign_on

pytestmark = pytest.mark.long
cluster, client = test_confirming.cluster, test_confirming.client  # each module gets its own


def test_no_log_holds_a_token_a_note_or_an_identifier_that_was_refused(
    cluster, client, small_workload
):
    client.ask(at_length("fever"))
    for asked in (["Cough. MRN K4417702"], ["Cough", ["MRN K4417702"]]):
        with pytest.raises(errors.InvalidRequest, match="record number"):
            client.ask(*asked)
    with pytest.raises(errors.Unauthorized):
        client.ask("fever", token="a-mistyped-token")
    logs = "".join(each.log.read_text() for each in cluster.processes.values())
    files = list(small_workload.rglob("hospital-*.jsonl"))
    notes = {json.loads(line)["text"][:40] for e in files for line in e.read_text().splitlines()}
    assert notes and "POST /v1/answers" in logs
    secrets = "K4417702", "a-mistyped-token", cluster.token, cluster.admin_token, *notes
    assert not [each for each in secrets if each in logs]


def test_with_a_catalogue_no_node_gets_the_callers_list(cluster, client):
    question = labelled(cluster)[0].question.ljust(777, ".")

    def on_record():
        client.ask(question, [client.catalogue()[0].text])
        printed = concordance("node", "log", cluster.config_path(cluster.nodes[0]), "--json").stdout
        return [e for e in map(json.loads, printed.splitlines()) if e.get("characters") == 777]

    assert not any("candidates" in each for each in eventually(on_record))


def test_a_traced_answer_is_never_sampled(cluster, client):
    questions = [each.question for each in labelled(cluster)[:100]]
    assert not any(client.ask(each, trace=True).sampled for each in questions)
    assert any(client.ask(each).sampled for each in questions)


def test_a_bar_outlasts_its_issuers_removal(cluster, client):
    with provider() as url:
        client.add_issuer("south", Issuer(url, "concordance"))
        client.bar("south/cy")
        client.remove_issuer("south")
        client.add_issuer("south", Issuer(url, "concordance"))
        assert outcomes(cluster, sign_on(url, "cy")) == {"unauthorized"}
        assert outcomes(cluster, sign_on(url, "di")) == {"answered"}


def test_the_page_may_load_nothing_from_elsewhere(cluster):
    with urlopen(cluster.urls["hub-0"]) as reply:
        rules = [each.split() for each in reply.headers["Content-Security-Policy"].split(";")]
    sources = {name: allowed for name, *allowed in rules if name.endswith("-src")}
    del sources["connect-src"]  # the hubs, and the providers' token endpoints
    assert sources.pop("default-src") == ["'none'"]
    assert set().union(*sources.values()) <= {"'self'", "data:"}


def test_only_its_owner_can_read_a_backup(cluster, tmp_path):
    concordance("hub", "backup", cluster.config_path("hub-0"), tmp_path / "backup.zip")
    assert (tmp_path / "backup.zip").stat().st_mode & 0o077 == 0


def test_an_erasure_that_misses_a_hub_fails_and_names_it(cluster, client):
    case = labelled(cluster)[0]
    answer_id = client.ask(case.question).answer_id
    client.confirm(answer_id, case.question, case.answer)
    cluster.kill("hub-2")
    done = concordance("confirm", answer_id, "--erase", "--profile", cluster.profile, check=False)
    cluster.restart("hub-2")
    assert done.returncode == 1 and "hub-2" in done.stdout + done.stderr


def test_a_hub_runs_one_calibration_at_a_time(cluster):
    with client_of(cluster, "hub-0") as client, ThreadPoolExecutor(1) as thread:
        thread.submit(client.calibrate, CalibrationRequest(rate_per_s=1))
        try:
            eventually(lambda: cluster.status("hub-0").calibrating)
            with pytest.raises(errors.Conflict, match="already running"):
                client.calibrate(CalibrationRequest())
        finally:
            client.close()  # which abandons the first


def test_the_client_gives_the_default_list(make_cluster, small_workload):
    cluster = make_cluster(hubs=1)
    texts = [each.text for each in read_catalogue(small_workload / "catalogue.jsonl")]
    cases = [replace(each, candidates=texts) for each in labelled(cluster)[:200]]
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(cases, default_candidates=texts, force=True))
        assert sorted(client.default_candidates()) == sorted(texts)
