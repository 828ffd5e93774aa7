"""A service with a vocabulary: its cases and its questions are read alike, in every epoch."""

import json
import re

import pytest
from msgspec.structs import replace

from concordance.client.errors import NotProven
from concordance.reading.findings import Finding
from concordance.reading.questions import read_question
from concordance.wire.api import BRIDGE_S, CalibrationRequest, Term
from tests.clusters import eventually
from tests.packets import feature, packet
from tests.simulation.test_guides import network  # noqa: F401
from tests.simulation.test_restore_meetings import back_up, restore_every_hub

pytestmark = [pytest.mark.simulated, pytest.mark.long]

QUESTIONS = 20
CLAUSE = re.compile(r"(?<![\w-])[a-z]{4,} [a-z]{4,}(?=[,.])")


class Codes(dict):
    """Gives a code to each pair of words that ends a clause."""

    def __missing__(self, name):
        self[name] = f"XO:{len(self):07}"
        return self[name]

    def coded(self, text):
        return CLAUSE.sub(lambda found: self[found[0]], text)

    @property
    def terms(self):
        return [Term(name, [code]) for name, code in self.items()]


def calibrate(consortium, *cases, **fields):
    report = consortium.calibrate("hub-0", CalibrationRequest(*cases, **fields))
    assert report.outcome == "acknowledged"


def sets(consortium, questions):
    with consortium.client("hub-1") as client:
        answers = [client.ask(each) for each in questions]
    assert not any(each.missing for each in answers)
    return [{each.text for each in answer.answers} for answer in answers]


def digest(consortium):
    with consortium.client("hub-1") as client:
        return client.summary().vocabulary_digest


def test_cases_in_codes_give_the_sets_of_cases_in_names_and_a_restore_keeps_that(
    make_consortium, tmp_path
):
    consortium, codes = make_consortium(), Codes()
    names = [each.question for each in consortium.history.questions[:QUESTIONS]]
    catalogue, cases = consortium.history.catalogue, consortium.cases[:600]
    coded = [replace(each, question=codes.coded(each.question)) for each in cases]
    in_codes = list(map(codes.coded, names))
    assert sum(one != other for one, other in zip(names, in_codes, strict=True)) > QUESTIONS / 2

    calibrate(consortium, coded, catalogue=catalogue, vocabulary=codes.terms)
    expected, first_digest = sets(consortium, names), digest(consortium)
    assert first_digest and sets(consortium, in_codes) == expected

    backup = back_up(consortium, tmp_path / "backup.zip")
    restore_every_hub(consortium.cluster, backup)
    consortium.cluster.wait_ready(*consortium.hubs)
    calibrate(consortium)
    assert digest(consortium) == first_digest and sets(consortium, in_codes) == expected
    with consortium.client() as client:
        assert [each.case.question for each in client.cases(client.summary().number)] == [
            e.question for e in coded
        ]
    calibrate(consortium, cases, vocabulary=[])
    assert digest(consortium) is None and sets(consortium, names) == expected


def test_a_guide_learns_from_cases_and_advises_on_questions_as_they_are_reworded(network):  # noqa: F811
    codes = Codes()

    def coded(case):
        return replace(
            case, question=re.sub(r"\b(?!No\b)\w{3,}", lambda e: codes[e[0]], case.question)
        )

    cases, heldout = (list(map(coded, e)) for e in (network.cases, network.history.questions))
    calibrate(
        network, cases, catalogue=network.history.catalogue, vocabulary=codes.terms, guide=True
    )
    with network.client() as client:
        answers = [client.ask(each.question) for each in heldout]
    assert all(each.guided for each in answers)
    assert sum(a.holds(b.answer) for a, b in zip(answers, heldout, strict=True)) >= 285


def test_p6_a_bridge_reads_a_question_by_each_epochs_own_vocabulary(make_consortium):
    consortium, codes = make_consortium(bridge_s=BRIDGE_S), Codes()
    questions = [codes.coded(each.question) for each in consortium.history.questions[:QUESTIONS]]
    consortium.first_epoch(cap=1, vocabulary=codes.terms)
    before = sets(consortium, questions)
    shifted = zip(codes, [*codes.values()][::-1], strict=True)
    calibrate(
        consortium, vocabulary=[Term(name, [code]) for name, code in shifted], if_changed=True
    )
    during = sets(consortium, questions)
    with consortium.client("hub-1") as client:
        answer = client.ask(questions[0])
        eventually(lambda: not client.status().epoch.bridges, 2 * BRIDGE_S)
        assert answer.bridged and client.explain(answer.answer_id).matches
    after = sets(consortium, questions)
    assert any(old - new for old, new in zip(before, after, strict=True))
    assert during == [old | new for old, new in zip(before, after, strict=True)]

    consortium.command("revert")
    eventually(lambda: not consortium.cluster.status("hub-1").epoch.bridges, 2 * BRIDGE_S)
    assert sets(consortium, questions) == before


def test_packets_are_cases_and_questions(consortium, tmp_path):
    codes = Codes()

    def packet_of(case):
        own = (e for e in read_question(case.question).findings if e.mark in ("present", "absent"))
        features = (feature(codes[e.text], excluded=e.mark == "absent") for e in own)
        return packet(*features, disease={"id": "OMIM:1", "label": case.answer})

    (folder := tmp_path / "packets").mkdir()
    for at, case in enumerate(consortium.cases[:300]):
        (folder / f"{at}.json").write_text(json.dumps(packet_of(case), indent=1))
    body = packet_of(case := consortium.history.questions[0])
    body["phenotypicFeatures"].append(feature("XO:9999999"))
    (one := tmp_path / "one.json").write_text(json.dumps(body))
    rows = "".join(f"{code}\t{name}\n" for name, code in codes.items())
    (table := tmp_path / "findings.tsv").write_text(f"code\tname\n{rows}")
    with consortium.client() as client, pytest.raises(NotProven):
        client.ask(phenopacket=body)

    consortium.command("calibrate", folder, "--vocabulary", table)
    assert digest(consortium)[:12] in consortium.command("status").stdout
    with consortium.client() as client:
        answer = client.ask(phenopacket=body)
        assert client.confirm(answer.answer_id, "", case.answer, phenopacket=body).covered
    *known, unknown = answer.reading
    assert all(each.text and each.understood for each in known)
    assert unknown == Finding(code="XO:9999999", understood=False)
    printed = json.loads(consortium.command("ask", "--phenopacket", one, "--json").stdout)
    assert [each["text"] for each in printed["answers"]] == [e.text for e in answer.answers]
