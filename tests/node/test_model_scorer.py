"""The model scorer, against a stand-in for its servers. test_small_models.py has real ones."""

import json
import shutil
import socket
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.merge.levels import SUPPORT, entries
from concordance.merge.rank import fewest_questions
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.plugins import Busy
from concordance.node.scorer import open_configured
from concordance.provision.doctor.privacy import privacy_floor
from concordance.reading.questions import packed, read_question
from concordance.wire.catalogue import Catalogue, Condition
from tests.node.model_server import FACTORY, ROLES, completion, model_server
from tests.search.corpora import snapshot_of

# No model can know these names, so only the notes can connect them with a question.
FINDINGS = {"Zorn disease": "Dyspnoea and wheezing", "Quill disease": "Severe cephalalgia"}
NAMES, CATALOGUE = list(FINDINGS), Catalogue(map(Condition, FINDINGS))


@pytest.fixture
def server():
    with model_server() as server:
        yield server


def config_with(folder, **options):
    scorer = ScorerConfig(FACTORY, options=options)
    return NodeConfig(name="north", data_dir=folder, scorer=scorer, tls=None, consortium=None)


def notes(patients=12, notes_each=1, findings=FINDINGS):
    return [
        Document(f"{name} {n} {m}", f"{found}. Diagnosis: {name}.", f"{name} {n}")
        for name, found in findings.items()
        for n in range(patients)
        for m in range(notes_each)
    ]


def hospital(folder, documents, **options):
    return open_configured(config_with(folder, **options), snapshot_of(folder, documents))


def embedded(server):
    """The descriptions that it was sent since the last time."""
    texts = [text for call in server.calls for text in call["input"] if "disease" in text]
    server.calls.clear()
    return sorted(text.partition(" ")[0] for text in texts)


@pytest.mark.parametrize("role", ROLES)
def test_each_kind_of_model_finds_notes_that_share_no_word_with_the_question(
    tmp_path, server, role
):
    opened = hospital(tmp_path, notes(), **{role: server.option()})
    for question, answer in zip(["breathless", "headache"], NAMES, strict=True):
        assert opened.scorer.score(question, NAMES)[NAMES.index(answer)] > 0.7
        [reply] = opened.for_catalogue(CATALOGUE).replies([(question, [])])
        assert SUPPORT[dict(entries(reply))[CATALOGUE.place_of(answer)]] > 650


@pytest.mark.parametrize(
    "question",
    [
        "Headache. No dyspnoea, wheezing or shortness of breath.",
        "Dyspnoea: No Wheezing: No Headache: Yes",
        "A headache. My father had dyspnoea and wheezing.",
    ],
)
def test_what_a_question_denies_is_not_embedded(tmp_path, server, question):
    scorer = hospital(tmp_path, notes(), embeddings=server.option(share=1)).scorer
    assert np.argmax(scorer.score(question, NAMES)) == 1
    assert "wheez" not in str(server.calls[-2:]).lower()


def test_its_profiles_score_the_hubs_findings_and_its_models_the_text(tmp_path, server):
    listed = hospital(tmp_path, notes(), embeddings=server.option(share=0.1))
    text = "Cephalalgia. Rule out dyspnoea and wheezing"
    for opened in listed, listed.for_catalogue(CATALOGUE):
        asked = [
            opened.given(text, packed(read_question(e).findings)) for e in (text, "Cephalalgia")
        ]
        as_read, without, as_text = opened.replies([(each, NAMES) for each in (*asked, text)])
        assert as_read == without != as_text
    assert "Cephalalgia" in str(server.calls)


def test_what_the_notes_deny_does_not_describe_a_condition(tmp_path, server):
    findings = {**FINDINGS, "Zorn disease": "Itchy red rash. No dyspnoea or wheezing"}
    scorer = hospital(tmp_path, notes(findings=findings), embeddings=server.option()).scorer
    description = str(scorer.describe(Condition("Zorn disease")))
    assert "itchy red rash" in description and "dyspnoea" not in description


def test_no_server_is_sent_a_word_or_a_spelling_that_too_few_patients_have(tmp_path, server):
    rare = [
        Document(f"{n} {m}", "Falconer with wheeze. Diagnosis: Zorn disease.", f"falconer {n}")
        for n in range(4)
        for m in range(3)
    ]
    opened = hospital(tmp_path, rare + notes(), **dict.fromkeys(ROLES, server.option()))
    server.calls.clear()  # of the fixed trials at opening
    opened.scorer.score("cough", NAMES)
    opened.for_catalogue(CATALOGUE).replies([("cough", [])])
    sent = json.dumps(server.calls).lower()
    assert "wheezing" in sent and "wheeze" not in sent and "falconer" not in sent


def test_four_patients_with_many_notes_say_no_more_than_an_empty_hospital(tmp_path, server):
    request, options = [("Dyspnoea and wheezing", NAMES)], dict.fromkeys(ROLES, server.option())
    empty, four, five, again = (hospital(tmp_path, notes(n, 3), **options) for n in (0, 4, 5, 5))
    assert empty.replies(request) == four.replies(request) != five.replies(request)
    assert len({empty.fingerprint, four.fingerprint, five.fingerprint}) == 3
    assert again.fingerprint == five.fingerprint


@pytest.mark.long
@pytest.mark.parametrize(("roles", "noise"), [(ROLES, 0), (ROLES[:1], 0.01)])
def test_doctor_confirms_its_floor(tmp_path, server, roles, noise):
    server.noise, config = noise, config_with(tmp_path, **dict.fromkeys(roles, server.option()))
    assert [level for level, _ in privacy_floor(config)] == ["ok"]


def test_a_night_embeds_only_what_changed_and_a_restart_nothing(tmp_path, server):
    server.noise, config = 0.001, config_with(tmp_path, embeddings=server.option())
    first = open_configured(config, snapshot_of(tmp_path, notes())).for_catalogue(CATALOGUE)
    assert embedded(server) == ["Quill", "Zorn"]
    snapshot = snapshot_of(tmp_path, notes(findings={**FINDINGS, "Zorn disease": "Dry cough"}))
    second = open_configured(config, snapshot).for_catalogue(CATALOGUE)
    assert embedded(server) == ["Zorn"]
    shutil.rmtree(first.snapshot)
    restarted = open_configured(config, snapshot).for_catalogue(CATALOGUE)
    assert (embedded(server), restarted.fingerprint) == ([], second.fingerprint)


def test_another_model_under_the_same_name_gets_its_own_vectors_and_fingerprint(tmp_path, server):
    config = config_with(tmp_path, embeddings=server.option())
    snapshot, seen = snapshot_of(tmp_path, notes()), []
    for server.model in 0, 1, 0:
        opened = open_configured(config, snapshot).for_catalogue(CATALOGUE)
        seen.append((opened.fingerprint, len(embedded(server))))
    (old, _), (new, _), _ = seen
    assert seen == [(old, 2), (new, 2), (old, 0)] and old != new


def test_a_model_that_stands_in_for_a_while_leaves_none_of_its_vectors_behind(tmp_path, server):
    config, request = config_with(tmp_path, embeddings=server.option()), [("breathless", NAMES)]
    opened = open_configured(config, snapshot_of(tmp_path, notes()))
    server.model = 1
    for use in (lambda: opened.for_catalogue(CATALOGUE), lambda: opened.replies(request)):
        with suppress(ConcordanceError):
            use()
    server.model = 0
    next_night = open_configured(config, snapshot_of(tmp_path, notes())).for_catalogue(CATALOGUE)
    (elsewhere := tmp_path / "elsewhere").mkdir()
    clean = hospital(elsewhere, notes(), embeddings=server.option())
    assert next_night.replies(request) == clean.for_catalogue(CATALOGUE).replies(request)
    assert opened.replies(request) == clean.replies(request)


def test_a_replaced_model_scores_too_few_cases_to_join_a_calibration(tmp_path, server):
    opened = hospital(tmp_path, notes(), embeddings=server.option()).for_catalogue(CATALOGUE)
    before, server.model, failures = opened.replies([("breathless", [])]), 1, []
    for number in range(fewest_questions()):
        try:
            opened.replies([(f"case {number}", [])])
        except ConcordanceError as error:
            failures.append(str(error))
    assert len(failures) > fewest_questions() / 2 and "restart the node" in failures[-1]
    server.model = 0
    assert opened.replies([("breathless", [])]) == before


@pytest.mark.parametrize("value", [0, 1e-60, 1e25, 1e60])
def test_a_vector_out_of_range_is_a_failure_and_is_not_kept(tmp_path, server, value):
    def nonsense(asked):
        rows = [{"index": at, "embedding": [value] * 128} for at in range(len(asked["input"]))]
        return 200, {}, {"data": rows}

    opened = hospital(tmp_path, notes(), embeddings=server.option())
    ready, server.fault = opened.for_catalogue(CATALOGUE), nonsense
    with pytest.raises(ConcordanceError, match="vector"):
        ready.replies([("breathless", [])])
    with pytest.raises(ConcordanceError, match="vector"):
        opened.for_catalogue(Catalogue(map(Condition, [*NAMES, "gout"])))


def test_so_is_a_relevance_out_of_range(tmp_path, server):
    ready = hospital(tmp_path, notes(), reranker=server.option(weight=2)).for_catalogue(CATALOGUE)
    results = [{"index": at, "relevance_score": 1e308} for at in range(2)]
    server.fault = lambda asked: (200, {}, {"results": results})
    with pytest.raises(ConcordanceError, match="out of range"):
        ready.replies([("breathless", [])])


@pytest.mark.parametrize("pattern", ["*.faiss", "*.sample", "words-*"])
def test_a_damaged_file_changes_no_score(tmp_path, server, pattern):
    config, request = config_with(tmp_path, embeddings=server.option()), [("severe cough", [])]
    first = open_configured(config, snapshot_of(tmp_path, notes())).for_catalogue(CATALOGUE)
    [path] = first.snapshot.glob(pattern)
    path.write_bytes(path.read_bytes()[:-30])
    again = open_configured(config, first.snapshot).for_catalogue(CATALOGUE)
    assert again.replies(request) == first.replies(request)
    assert again.fingerprint == first.fingerprint


def test_a_long_question_goes_in_pieces_that_the_model_can_take(tmp_path, server):
    option = server.option(most_characters=100, query_prefix="query: ", document_prefix="text: ")
    hospital(tmp_path, notes(), embeddings=option).scorer.score("tired " * 60 + "headache", NAMES)
    descriptions, pieces, _sample = (call["input"] for call in server.calls[-3:])
    assert all(each.startswith("text: ") for each in descriptions[:-1])  # less the sample
    assert all(each.startswith("query: ") and len(each) <= 100 for each in pieces)
    assert pieces[-1].endswith("headache")


def test_p1_no_question_is_scored_with_a_replaced_embedding_model(tmp_path, server):
    scorer = hospital(tmp_path, notes(), embeddings=server.option()).scorer
    usual = scorer.score("cough", NAMES)
    server.model += 1
    with pytest.raises(ConcordanceError, match="another model"):
        scorer.score("cough", NAMES)
    server.model -= 1
    assert scorer.score("cough", NAMES) == usual


def test_a_new_key_keeps_the_fingerprint(tmp_path, server):
    fingerprints, option = set(), server.option(key_file=str(tmp_path / "key"))
    for key, encoding in ("one", "utf-8"), ("two", "utf-8-sig"):
        Path(option["key_file"]).write_text(f"{key}\r\n", encoding)
        fingerprints.add(hospital(tmp_path, notes(), reranker=option).fingerprint)
        assert server.headers["Authorization"] == f"Bearer {key}"
    assert len(fingerprints) == 1


@pytest.mark.parametrize(
    "content", ["hunter2".encode("utf-16"), b"hunter2\nspare", "\u201chunter2\u201d".encode(), b""]
)
def test_an_unusable_key_file_is_named_and_not_quoted(tmp_path, server, content):
    (path := tmp_path / "key").write_bytes(content)
    with pytest.raises(ConcordanceError) as raised:
        hospital(tmp_path, notes(), reranker=server.option(key_file=str(path)))
    assert "hunter2" not in str(raised.value) and str(path) in str(raised.value)


@pytest.mark.parametrize(
    ("role", "fault", "cause"),
    [
        ("embeddings", (400, {}, {"error": "a private question"}), "said 400"),
        ("embeddings", (307, {"Location": "/v2/embeddings"}, {}), "said 307"),
        ("embeddings", (200, {}, {"data": []}), "one result for each"),
        ("embeddings", (200, {}, {"data": [{"index": 0, "embedding": [1]}]}), "another length"),
        (
            "reranker",
            (200, {}, {"results": [{"index": 0, "relevance_score": 1}] * 2}),
            "one result",
        ),
        ("language_model", (200, {}, {"choices": [{"logprobs": None}]}), "logprobs"),
        ("language_model", (200, {}, completion([{"token": "<think>", "logprob": 0}])), "letter"),
    ],
)
def test_a_bad_reply_is_a_failure_and_no_opinion(tmp_path, server, role, fault, cause):
    scorer = hospital(tmp_path, notes(), **{role: server.option()}).scorer
    scorer.score("cough", NAMES)
    server.fault, server.calls = lambda asked: fault, []
    with pytest.raises(ConcordanceError, match=cause) as raised:
        scorer.score("a private question", NAMES)
    assert "private" not in str(raised.value) and len(server.calls) == 1


@pytest.mark.parametrize(("status", "after", "wait_s"), [(429, "2", 2), (503, "soon", 0)])
def test_a_busy_server_is_one_to_wait_for(tmp_path, server, status, after, wait_s):
    scorer = hospital(tmp_path, notes(), reranker=server.option()).scorer
    server.fault = lambda asked: (status, {"Retry-After": after}, {})
    with pytest.raises(Busy) as raised:
        scorer.score("cough", NAMES)
    assert raised.value.retry_after_s == wait_s


def test_so_is_one_that_does_not_listen_yet(tmp_path):
    with socket.socket() as held, pytest.raises(Busy, match="did not answer"):
        held.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{held.getsockname()[1]}/v1"
        hospital(tmp_path, notes(), embeddings={"url": url, "model": "any"})


def test_bad_options_are_refused_by_name(tmp_path, server):
    for options, cause in [
        ({}, "needs `embeddings`"),
        ({"embedding": server.option()}, "unknown field `embedding`"),
        ({"embeddings": server.option(share=2)}, "embeddings.share"),
        ({"reranker": server.option(url="no scheme")}, "reranker.url"),
    ]:
        with pytest.raises(ConcordanceError, match=cause):
            hospital(tmp_path, [], **options)
    assert not server.calls


def test_a_reranker_that_takes_only_texts_gives_the_same_scores(tmp_path, server):
    def reply(asked, key="texts", score="score"):
        return [{"index": at, score: len(each)} for at, each in enumerate(asked[key])][::-1]

    def scores():
        return hospital(tmp_path, notes(), reranker=server.option()).scorer.score("unwell", NAMES)

    server.fault = lambda asked: (
        200,
        {},
        {"results": reply(asked, "documents", "relevance_score")},
    )
    usual = scores()
    server.fault = lambda asked: (
        (200, {}, reply(asked)) if asked.get("raw_scores") else (422, {}, "")
    )
    assert scores() == usual


@pytest.mark.parametrize("mark", "Ġ▁")
def test_a_tokenizers_mark_for_a_space_is_read_as_one(tmp_path, server, mark):
    def opened(space):
        tokens = [{"token": f"{space}B", "logprob": -0.1}, {"token": "A", "logprob": -9}]
        server.fault = lambda asked: (200, {}, completion(tokens))
        node = hospital(tmp_path, notes(), language_model=server.option())
        return node.scorer.score("unwell", NAMES)

    assert opened(mark) == opened(" ")


@pytest.mark.parametrize("others", [-9999, -3.4e38, None, "unlisted"])
def test_a_letter_that_the_model_rules_out_does_not_tie_with_its_choice(tmp_path, server, others):
    tokens = [{"token": "B", "logprob": -0.001}]
    tokens += [{"token": letter, "logprob": others} for letter in "AC" if others != "unlisted"]
    server.fault = lambda asked: (200, {}, completion(tokens))
    node = hospital(tmp_path, notes(), language_model=server.option())
    *rest, best = sorted(node.scorer.score("unwell", NAMES))
    assert rest[0] > 0 and best > 5 * rest[-1]


def test_a_dict_of_weights_is_not_read_as_its_keys(tmp_path, server):
    opened = hospital(tmp_path, notes(), reranker=server.option())
    with pytest.raises(ConcordanceError, match="not dict"):
        opened.reply({0: 9.0, 1: 1.0}, 2)
