"""Cases stand for no question that is far shorter than they are."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance import Client
from concordance.client.errors import InvalidRequest
from concordance.lab.synth.workload import write_workload
from concordance.merge.binomial import binomial_at_most
from tests.clusters import concordance, labelled


def terse(question, count):
    """The patient, and so many of their findings."""
    patient, _, rest = question.partition(" with ")
    findings = rest.partition(", for ")[0].split(", ")
    random.Random(question).shuffle(findings)
    return f"{patient} with {', '.join(findings[:count])}" if count else question


@pytest.mark.long
@pytest.mark.parametrize(("words", "answered"), [(24, 0.8), (None, 0.4)])
def test_p1_drawn_cases_cover_each_length_that_is_answered(make_cluster, tmp_path, words, answered):
    """The default length refuses more, since many of these notes are shorter than it."""
    cut = ("--words", words) if words else ()
    write_workload(tmp_path, hospitals=4, documents=3_000, heldout=10)
    cluster = make_cluster(workload=tmp_path, hubs=1, budget=1, start=False)
    catalogue, lines = tmp_path / "catalogue.jsonl", []
    for node in cluster.nodes[:3]:  # the fourth codes no notes
        arguments = cluster.config_path(node), tmp_path / f"{node}.jsonl"
        options = "--out", (out := tmp_path / f"{node}.cases"), "--catalogue", catalogue
        concordance("node", "cases", *arguments, *options, "--count", 270, *cut)
        concordance("node", "index", *arguments)
        lines += out.read_text().splitlines()
    (file := tmp_path / "cases.jsonl").write_text("\n".join(lines[::4] + lines[1::4] + lines[2::4]))
    kept_back = list(map(json.loads, lines[3::4]))
    cluster.up()
    report = concordance("calibrate", file, "--catalogue", catalogue, "--profile", cluster.profile)

    with Client.from_profile(cluster.profile) as client, ThreadPoolExecutor(4) as threads:

        def outcomes(count):
            """Whether each answered case was covered, if only so many of its findings are typed."""

            def ask(case):
                try:
                    answer = client.ask(terse(case["question"], count))
                except InvalidRequest as refusal:
                    assert "too short" in str(refusal)
                    return None
                return answer.holds(case["answer"])

            return [each for each in threads.map(ask, kept_back) if each is not None]

        by_length = {count: outcomes(count) for count in (1, 2, None)}
    for count, covered in by_length.items():
        if covered:
            assert binomial_at_most(sum(covered), len(covered), 0.95) > 1e-4, (count, sum(covered))
    assert len(by_length[None]) > answered * len(kept_back)
    assert f"Questions of under {words or 32} words are refused" in report.stdout


def test_p1_a_question_far_shorter_than_typed_cases_is_refused(shared_cluster):
    shortest = min(labelled(shared_cluster), key=lambda each: len(each.question.split()))
    with Client.from_profile(shared_cluster.profile) as client:
        assert client.ask(shortest.question, shortest.candidates).epoch
        with pytest.raises(InvalidRequest, match="too short: it has 3 words"):
            client.ask("fever and cough", shortest.candidates)
