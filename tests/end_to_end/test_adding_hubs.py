"""`hub add` and `hub remove`, on a real cluster in which nothing else gets an edit or a restart."""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Refusal
from concordance.client.profile import read_profile
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.lab.cluster.ports import claim_port
from concordance.provision.authority import Authority
from concordance.provision.founding import found
from concordance.provision.moving import add_hub, move_hub, remove_hub
from concordance.provision.plan import parse_hub
from concordance.provision.storage import read_certificate
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, concordance, eventually, labelled


@contextmanager
def running(config, log):
    command = [sys.executable, "-P", "-m", "concordance", "hub", "run", config]
    with log.open("ab") as file, subprocess.Popen(command, stderr=file) as process:
        try:
            yield process
        finally:
            process.terminate()


def test_one_command_adds_a_hub_and_one_makes_its_certificate_useless(make_cluster, tmp_path):
    cluster = make_cluster()
    calibrate(cluster, 200)
    operator, case, log = cluster.directory, labelled(cluster)[0], tmp_path / "log"
    caller = shutil.copy(cluster.profile, tmp_path / "caller.toml")
    model = cluster.config("hub-0")  # its kit has a token that the running replicas lack
    cluster.configure("hub-0", tokens=(*model.tokens, replace(model.tokens[0], name="deleted")))
    with claim_port() as first, claim_port() as second:
        link, http = (f"127.0.0.1:{each.getsockname()[1]}" for each in (first, second))
        place = f"extra=127.0.0.1,link_listen={link},http_listen={http}"
        concordance("hub", "add", operator, place, "--caller", caller)
        config, url = operator / "kits/extra/hub.toml", f"http://{http}"
        assert read_profile(caller).hubs == [*cluster.urls.values(), url]
        assert read_settings(config, HubConfig).tokens == model.tokens
        with Client(replace(read_profile(caller), hubs=[url])) as client:

            def answer():
                try:
                    return client.ask(case.question, case.candidates)
                except ConcordanceError:
                    return None

            with running(config, log) as process:
                eventually(answer)
                assert "answering only" in concordance("status", "--profile", caller).stdout
                assert "only answers" in concordance("doctor", config).stdout
                checked = concordance("doctor", cluster.config_path(cluster.nodes[0])).stdout
                assert f"extra at {link} accepts this certificate" in checked
                assert client.issue_token(TokenRequest("through-extra")).remark is None
                process.send_signal(signal.SIGSTOP)  # or a file could vanish while it is copied
                os.waitpid(process.pid, os.WUNTRACED)
                before = shutil.copytree(config.parent / "data", tmp_path / "before")
                process.send_signal(signal.SIGCONT)

                last = answer()
                concordance("hub", "remove", operator, "extra", "--caller", caller)
                assert read_profile(caller).hubs == [*cluster.urls.values()]
                with pytest.raises(Refusal):
                    client.ask(case.question, case.candidates)
                eventually(lambda: log.read_text().count("hung up before its hello") == 3)
            with Client.from_profile(caller) as others:
                assert others.audit_summary(last.answer_id)

            shutil.rmtree(config.parent / "data")  # so that it knows nothing of its removal
            before.rename(config.parent / "data")
            log.unlink()
            with running(config, log):
                eventually(lambda: log.read_text().count("hung up before its hello") == 3)
                assert (
                    "turns this certificate away"
                    in concordance("doctor", config, check=False).stdout
                )
                assert " connected, version" not in log.read_text()
    assert not cluster.status("hub-0").answering_hubs
    again = concordance("hub", "add", operator, place, check=False)
    assert "the name extra is or was in use" in again.stderr


def test_an_unlinked_hubs_last_summaries_outlast_its_removal(make_cluster, tmp_path):
    cluster = make_cluster(answering_hubs=1)
    *replicas, extra = cluster.hubs
    calibrate(cluster, 200)
    case, profile = labelled(cluster)[0], read_profile(cluster.profile)
    with Client(replace(profile, hubs=[cluster.urls[extra]])) as client:
        client.ask(case.question, case.candidates)
        cluster.kill(*replicas)
        last = client.ask(case.question, case.candidates)
    cluster.stop(extra)
    cluster.restart(*replicas)
    remove = "hub", "remove", cluster.directory, extra
    refused = concordance(*remove, check=False)
    assert refused.returncode == 1 and "let it link first" in " ".join(refused.stderr.split())
    assert [each.name for each in cluster.status(replicas[0]).answering_hubs] == [extra]
    assert "hub backup" in concordance(*remove, "--force").stderr

    concordance("hub", "backup", cluster.config_path(extra), backup := tmp_path / "last.zip")
    cluster.stop(replicas[0])
    concordance("hub", "restore", cluster.config_path(replicas[0]), backup)
    cluster.restart(replicas[0])
    with Client(replace(profile, hubs=[cluster.urls[replicas[1]]])) as client:
        eventually(lambda: last.answer_id in [each.answer_id for each in client.audit().answers])
        assert client.ask(case.question, case.candidates).epoch == last.epoch


def test_an_old_kit_is_refused_though_the_replicas_know_of_no_removal(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    shutil.copytree(cluster.directory / "authority", tmp_path / "other/authority")
    other = Authority(tmp_path / "other")
    with claim_port() as first, claim_port() as second:
        link, http = (f"127.0.0.1:{each.getsockname()[1]}" for each in (first, second))
        place = f"extra=127.0.0.1,link_listen={link},http_listen={http}"
        add_hub(other, parse_hub(place), 30, cluster.config_path("hub-0"))
        time.sleep(1)  # certificates count whole seconds
        concordance("hub", "add", cluster.directory, place)

        def is_linked():
            return cluster.status("hub-0").answering_hubs[0].connected

        with running(other.kit("extra") / "hub.toml", tmp_path / "log"):
            log = cluster.processes["hub-0"].log
            eventually(lambda: is_linked() or "an earlier hub of that" in log.read_text(), 90)
            assert not is_linked()
        with running(cluster.directory / "kits/extra/hub.toml", tmp_path / "log"):
            eventually(is_linked, 90)


@pytest.fixture
def founded(tmp_path):
    return found(tmp_path, [parse_hub("hub-0=a.test")])


def test_a_statement_names_only_the_hubs_that_have_moved_or_only_answer(founded):
    def named(addresses):
        return [(place.name, place.link_address) for place in addresses.hubs]

    plan = parse_hub("extra=b.test")
    assert named(add_hub(founded, plan, 1)) == [("extra", "b.test:7400")]
    certificate = read_certificate(founded.kit("extra") / "tls.crt")
    assert named(add_hub(founded, plan, 1)) == [("extra", "b.test:7400")]
    assert read_certificate(founded.kit("extra") / "tls.crt") == certificate
    moved = move_hub(Authority(founded.directory), parse_hub("hub-0=c.test"), 1)
    assert named(moved) == [("hub-0", "c.test:7400"), ("extra", "b.test:7400")]
    moved = move_hub(Authority(founded.directory), parse_hub("extra=d.test"), 1)
    assert named(moved) == [("hub-0", "c.test:7400"), ("extra", "d.test:7400")]
    for _ in range(2):
        assert named(remove_hub(Authority(founded.directory), "extra")) == [
            ("hub-0", "c.test:7400")
        ]
    with pytest.raises(ConcordanceError, match="revoked"):
        Authority(founded.directory).renew("extra", 1)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (lambda at: add_hub(at, parse_hub("hub-0=b.test"), 1), "is or was in use"),
        (lambda at: add_hub(at, parse_hub("extra=a.test"), 1), "hub-0 has that address"),
        (lambda at: add_hub(at, parse_hub("extra=b.test"), 1, at.directory / "no"), "--like"),
        (lambda at: remove_hub(at, "hub-0"), "is the only replica"),
        (lambda at: remove_hub(at, "north"), "not one of the hubs"),
    ],
)
def test_a_mistaken_change_signs_nothing(founded, change, cause):
    with pytest.raises(ConcordanceError, match=cause):
        change(founded)
    assert Authority(founded.directory).book.statement is None
