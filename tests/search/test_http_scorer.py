"""The example plug-in, against a stand-in for a hospital's slow model."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from concordance.client.blocking import Client
from concordance.client.profile import Profile
from concordance.node.config import ScorerConfig
from examples.http_scorer import open_scorer
from tests.clusters import calibrate, concordance, eventually, labelled, node_status

EXAMPLES = Path(__file__).parents[2] / "examples"


class Model(BaseHTTPRequestHandler):
    def do_POST(self):
        server = self.server
        requests = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["requests"]
        server.batches.append(len(requests))
        time.sleep(server.answer_s if requests else 0)
        weights = [
            [self.weight(each["question"], candidate) for candidate in each["candidates"]]
            for each in requests
        ]
        self.send_response(server.status)
        self.end_headers()
        self.wfile.write(json.dumps({"version": server.version, "weights": weights}).encode())

    def weight(self, question, candidate):
        """Shares that fall on a rounding boundary, with noise in their last bits."""
        exact = 79 if self.server.answers.get(question) == candidate else 1
        return exact * (1 + self.server.noise.uniform(-1e-12, 1e-12))

    def log_message(self, *arguments):
        pass


@pytest.fixture
def model():
    with ThreadingHTTPServer(("127.0.0.1", 0), Model) as server:
        server.url = f"http://127.0.0.1:{server.server_port}/score"
        server.version, server.status, server.answer_s = "one", 200, 0
        server.batches, server.answers, server.noise = [], {}, random.Random(0)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


def test_a_batch_is_one_call_and_a_failure_or_a_change_is_no_opinion(model):
    model.answers = {"fever": "flu"}
    scorer = open_scorer("test", {"url": model.url, "min_patients": 5})
    weights = scorer.score_batch([("fever", ["flu", "gout"]), ("toe", ["gout"])])
    assert weights == [pytest.approx([79, 1]), pytest.approx([1])]
    assert (scorer.fingerprint, model.batches) == ("one", [0, 2])
    model.version = "two"
    with pytest.raises(RuntimeError, match="changed"):
        scorer.score("fever", ["flu"])
    model.status = 503
    with pytest.raises(OSError, match="503"):
        scorer.score("fever", ["flu"])


@pytest.mark.long
def test_a_node_with_a_two_second_model_is_counted_and_survives_the_replay(model, make_cluster):
    cluster, name = make_cluster(start=False, deadline_ms=8000), "hospital-00"
    heldout = labelled(cluster)[:24]
    model.answer_s = 2
    model.answers = {q.question: q.answer for q in heldout + labelled(cluster, "calibration")}
    scorer = ScorerConfig("http_scorer:open_scorer", concurrency=4, options={"url": model.url})
    cluster.configure(name, scorer=scorer)
    cluster.set_environment(name, {"PYTHONPATH": str(EXAMPLES)})
    cluster.up()
    calibrate(cluster, questions=300, rate_per_s=20)
    cluster.restart(name)
    eventually(lambda: all(node_status(cluster, name, hub).missing is None for hub in cluster.hubs))
    with Client.from_profile(cluster.profile) as client, ThreadPoolExecutor(24) as pool:
        answers = list(pool.map(lambda each: client.ask(each.question, each.candidates), heldout))
    assert not any(name in [*answer.missing, *answer.muted] for answer in answers)
    assert max(model.batches) > 1


@pytest.mark.long
def test_status_shows_a_node_whose_model_fails_or_hangs_until_it_scores_again(model, make_cluster):
    cluster, name = make_cluster(start=False), "hospital-00"
    case = labelled(cluster)[0]
    model.answers = {each.question: each.answer for each in labelled(cluster, "calibration")}
    scorer = ScorerConfig("http_scorer:open_scorer", concurrency=8, options={"url": model.url})
    cluster.configure(name, scorer=scorer)
    cluster.set_environment(name, {"PYTHONPATH": str(EXAMPLES)})
    for hub in cluster.hubs:
        cluster.configure(hub, automatic_muting=False)
    cluster.up()
    calibrate(cluster, questions=300)
    eventually(lambda: all(node_status(cluster, name, hub).missing is None for hub in cluster.hubs))

    def is_missing_after_a_question():
        client.ask(case.question, case.candidates)
        return node_status(cluster, name, "hub-2").missing

    with Client(Profile([cluster.urls["hub-2"]], cluster.token)) as client:
        for model.status, model.answer_s in (503, 0), (200, 3):
            assert "no scores for its last" in eventually(is_missing_after_a_question, 60)
            shown = concordance("status", "--profile", cluster.profile).stdout
            assert "Budget in use: 1 of 2" in shown and "no scores" in shown
            model.status, model.answer_s = 200, 0
            eventually(lambda: not is_missing_after_a_question(), 60)
