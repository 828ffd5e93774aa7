"""Each test breaks one thing in a stopped cluster's files, and `doctor` must name it."""

import shutil
import socket
import time
from datetime import timedelta
from functools import cache
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.stats import binom

from concordance.node import snapshots
from concordance.node.config import BUILT_IN_SCORER, NodeConfig, ScorerConfig
from concordance.node.plugins import Condition, labels, stored_documents, words
from concordance.node.search.scorer import open_scorer
from concordance.provision.authority import Authority
from concordance.provision.doctor import planting
from concordance.provision.doctor.examination import examine
from concordance.provision.doctor.privacy import privacy_floor
from concordance.wire import certificates
from concordance.wire.consortium import split_address
from tests.clusters import concordance

NODE = "hospital-00"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(start=False, hubs=2)


def kit(cluster, name):
    return cluster.config_path(name).parent


def found(cluster, name, subject, level="problem"):
    findings = examine(cluster.config_path(name))
    return " ".join(
        each.text for each in findings if (each.subject, each.level) == (subject, level)
    )


class Failing:
    fingerprint = "failing"

    def __init__(self, name, options):
        pass

    def score(self, question, candidates):
        return [float("nan")] * len(candidates)


class Hanging(Failing):
    def score(self, question, candidates):
        time.sleep(5)


class Remote(Failing):
    """Like a client of some service, it takes no notice of the snapshot."""

    def score(self, question, candidates):
        return [len(each) for each in candidates]


class BatchDependent(Remote):
    def score_batch(self, requests):
        return [[len(requests), *[1] * (len(each) - 1)] for _, each in requests]


class Wild(Remote):
    def score_batch(self, requests):
        return [[len(requests) ** 4, *[1] * (len(each) - 1)] for _, each in requests]


def with_floor(name, options):
    return open_scorer(name, options)


def without_floor(name, options):
    return open_scorer(name, {**options, "min_patients": 1})


def with_low_floor(name, options):
    return open_scorer(name, {**options, "min_patients": options["min_patients"] - 1})


class CountingNamesTogether:
    def __init__(self, name, options):
        self.snapshot, self.floor = options["snapshot"], options["min_patients"]
        self.fingerprint = "counting"

    def weights(self, conditions):
        places = labels(self.snapshot, conditions, 1)[1].tolist()
        return [1 + 9 * (places.count(place) >= self.floor) for place in range(len(conditions))]

    def score(self, question, candidates):
        return self.weights(list(map(Condition, candidates)))

    def for_catalogue(self, conditions):
        best = range(len(conditions)), self.weights(conditions)
        return SimpleNamespace(best=lambda question, count: best)


class Retrieval:
    """Ordinary retrieval: a condition needs the floor's patients, and its likest notes count."""

    fingerprint = "retrieval"
    counted = slice(-5, None)

    def __init__(self, name, options):
        self.notes = [words(each.text) for each in stored_documents(options["snapshot"])]
        self.of = cache(lambda text: labels(options["snapshot"], [Condition(text)])[0])

    def score(self, question, candidates):
        likeness = np.array([len(words(question) & each) for each in self.notes])
        groups = (np.sort(likeness[self.of(each)])[self.counted] for each in candidates)
        return [np.exp(each.mean()) if len(each) else 1 for each in groups]


class FifthLikest(Retrieval):
    counted = slice(-5, -4)


class RetrievalInOpenEpochs:
    def __init__(self, name, options):
        self.built_in, self.retrieval = open_scorer(name, options), Retrieval(name, options)
        self.fingerprint = "both"

    def score(self, question, candidates):
        return self.built_in.score(question, candidates)

    def for_catalogue(self, conditions):
        texts = [each.text for each in conditions]
        return SimpleNamespace(
            best=lambda asked, count: (range(len(texts)), self.retrieval.score(asked, texts))
        )


def test_a_hub_that_has_not_started_has_no_problem(cluster):
    assert "problem" not in concordance("doctor", cluster.config_path("hub-0")).stdout


def test_a_node_that_reaches_no_hub_fails_with_one_line(cluster):
    done = concordance("doctor", cluster.config_path(NODE), check=False)
    assert done.returncode == 1
    [line] = done.stderr.splitlines()
    assert "hub-0" in line
    assert "can't be reached" in line


@pytest.mark.parametrize(
    ("name", "source", "file", "subject", "cause"),
    [
        (NODE, "hospital-01", "tls.key", "identity", "is not the key of"),
        (NODE, "hospital-01", "tls.crt", "identity", "is for node 'hospital-01'"),
        ("hub-0", "hub-1", "signing.key", "signing", "is not the signing key"),
    ],
)
def test_a_file_from_another_kit(cluster, name, source, file, subject, cause):
    shutil.copy(kit(cluster, source) / file, kit(cluster, name))
    assert cause in found(cluster, name, subject)


def test_another_consortiums_authority(cluster, authority):
    shutil.copy(authority.certificate_path, kit(cluster, NODE))
    assert "was not signed by" in found(cluster, NODE, "identity")


def test_missing_damaged_and_exposed_files(cluster):
    (kit(cluster, NODE) / "tls.crt").write_text("<html>")
    assert "is not a certificate" in found(cluster, NODE, "identity")
    (kit(cluster, "hub-0") / "secret").unlink()
    assert "secret" in found(cluster, "hub-0", "signing")
    (kit(cluster, "hub-1") / "tls.key").chmod(0o644)
    assert "chmod 600" in found(cluster, "hub-1", "permissions")


def test_expiry_and_a_clock_that_is_behind(cluster, monkeypatch):
    authority = Authority(cluster.directory)
    authority.renew(NODE, days=5)
    assert "expires on" in found(cluster, NODE, "expiry", "warning")
    monkeypatch.setattr(certificates, "BACKDATING", timedelta(days=2))
    authority.renew(NODE, days=-1)
    assert "expired on" in found(cluster, NODE, "expiry")
    monkeypatch.setattr(certificates, "BACKDATING", timedelta(days=-2))
    authority.issue(NODE, certificates.new_key().public_key(), 100)  # a renewal keeps its start
    assert "clock behind" in found(cluster, NODE, "expiry")


def test_https_is_checked_with_the_files_that_the_hub_would_load(cluster, tmp_path):
    other, both = kit(cluster, "hub-1"), tmp_path / "both.pem"
    both.write_bytes((other / "tls.crt").read_bytes() + (other / "tls.key").read_bytes())
    cluster.configure("hub-0", http_certificate=both)
    assert "does not load with" in found(cluster, "hub-0", "https")
    cluster.configure("hub-0", http_key=both)
    assert "is valid until" in found(cluster, "hub-0", "https", "ok")
    cluster.configure("hub-0", http_certificate=None)
    assert "does not load with" in found(cluster, "hub-0", "https")


def test_a_port_that_is_taken(cluster, monkeypatch):
    monkeypatch.setattr("concordance.provision.doctor.network._TIMEOUT_S", 0.1)
    with socket.create_server(split_address(cluster.config("hub-0").http_listen)):
        assert "can't listen on http_listen" in found(cluster, "hub-0", "ports")


def test_a_data_folder_that_cannot_be_made(cluster):
    cluster.configure(NODE, data_dir=cluster.profile / "data")
    assert "can't write in" in found(cluster, NODE, "disk")


def test_a_damaged_snapshot_that_is_not_the_newest(cluster):
    config = cluster.config(NODE)
    older, _ = (snapshots.build(config.data_dir, [config.corpus]) for _ in range(2))
    (older / "terms.bin").write_bytes(b"")
    assert f"{older} is unusable" in found(cluster, NODE, "scorer")


def test_the_scorer_and_the_privacy_floor(cluster, monkeypatch):
    config = cluster.config(NODE)
    assert "min_patients is 1" in found(cluster, NODE, "privacy", "warning")
    cluster.configure(NODE, corpus=None)
    assert "node index" in found(cluster, NODE, "scorer")
    snapshots.build(config.data_dir, [config.corpus])
    assert "scored a trial question" in found(cluster, NODE, "scorer", "ok")
    cluster.configure(NODE, scorer=ScorerConfig(f"{__name__}:Failing"))
    assert "failed on a trial question" in found(cluster, NODE, "scorer")
    monkeypatch.setattr("concordance.provision.doctor.scoring._SCORER_LIMIT_S", 0.1)
    cluster.configure(NODE, scorer=ScorerConfig(f"{__name__}:Hanging"))
    assert "no scores within" in found(cluster, NODE, "scorer")


@pytest.mark.parametrize(
    ("factory", "level", "said"),
    [
        (BUILT_IN_SCORER, "ok", "of 200 planted patients"),
        ("with_floor", "ok", "of 200 planted patients"),
        ("without_floor", "problem", "only 1 of the patients"),
        ("with_low_floor", "problem", "only 4 of the patients"),
        ("CountingNamesTogether", "problem", "names together"),
        ("Retrieval", "problem", "gave away the diagnoses of"),
        ("RetrievalInOpenEpochs", "problem", "gave away the diagnoses of"),
        ("FifthLikest", "problem", "scores single notes"),
        ("Remote", "warning", "privacy is unchecked"),
        ("Failing", "warning", "privacy is unchecked"),
    ],
)
def test_a_scorers_floor_is_tried_and_not_assumed(tmp_path, factory, level, said):
    scorer = ScorerConfig(factory if ":" in factory else f"{__name__}:{factory}")
    config = NodeConfig(name="north", data_dir=tmp_path, scorer=scorer, tls=None, consortium=None)
    [(found_level, text)] = privacy_floor(config)
    assert found_level == level, text
    assert said in text


def test_the_command_fails_a_scorer_that_gives_patients_away(cluster):
    cluster.configure(NODE, min_patients=5, scorer=ScorerConfig(f"{__name__}:Retrieval"))
    assert "planted patients" in found(cluster, NODE, "privacy")


def test_chance_alone_fails_a_scorer_under_once_in_100_000():
    assert binom.sf(planting.MOST_RIGHT, planting.PLANTED, 1 / planting.CHOICES) < 1e-5


def test_a_scorer_whose_results_depend_on_its_batch(cluster):
    factory = f"{__name__}:BatchDependent"
    cluster.configure(NODE, corpus=None, scorer=ScorerConfig(f"{__name__}:Wild"))
    assert "batch_size = 1" in found(cluster, NODE, "scorer")
    cluster.configure(NODE, scorer=ScorerConfig(factory))
    assert "batch_size = 1" in found(cluster, NODE, "scorer", "warning")
    cluster.configure(NODE, scorer=ScorerConfig(factory, batch_size=1))
    assert not found(cluster, NODE, "scorer")


def test_a_port_that_only_the_service_may_use_is_no_problem(cluster, monkeypatch):
    def refuse(address):
        raise PermissionError

    monkeypatch.setattr("concordance.provision.doctor.network.listen_on", refuse)
    assert "CAP_NET_BIND_SERVICE" in found(cluster, "hub-0", "ports", "warning")
    assert not found(cluster, "hub-0", "ports")
