"""The model scorer on llama.cpp, with real small models. They are downloaded on first use."""

import shutil
from contextlib import ExitStack
from functools import cache

import numpy as np
import pytest

from concordance.node.models import settings
from concordance.node.models.descriptions import Description
from concordance.node.models.judges import LanguageModel, Reranker
from concordance.provision.doctor.privacy import privacy_floor
from tests.node.test_model_scorer import NAMES, config_with, hospital, notes

small_models = pytest.importorskip("examples.small_models", reason="needs the `small-models` extra")
pytestmark = [
    pytest.mark.long,
    pytest.mark.small,
    pytest.mark.skipif(not shutil.which("llama-server"), reason="needs llama.cpp's llama-server"),
]


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    folder = tmp_path_factory.mktemp("models")
    with ExitStack() as servers:

        @cache
        def option(role):
            try:
                small_models.downloaded(small_models.MODELS[role])
            except Exception as error:  # each HTTP library has errors of its own
                pytest.skip(f"{small_models.MODELS[role]} can't be downloaded: {error!r}")
            return servers.enter_context(small_models.serving(role, folder))

        yield option
    shutil.rmtree(folder)


def test_embeddings_connect_everyday_words_with_the_notes(tmp_path, served):
    scorer = hospital(tmp_path, notes(), embeddings=served("embeddings")).scorer
    questions = "I can't breathe", "my head hurts", "my head hurts, " * 200 + "頭" * 600
    assert [np.argmax(scorer.score(each, NAMES)) for each in questions] == [0, 1, 1]


def test_doctor_confirms_the_floor(tmp_path, served):
    config = config_with(tmp_path, embeddings=served("embeddings"))
    assert [level for level, _ in privacy_floor(config)] == ["ok"]


def test_a_reranker_and_a_language_model_weigh_the_candidates(served):
    both = [Description("gout", "swollen toe"), Description("migraine", "headache")]
    judge = Reranker(settings.Reranker(**served("reranker"))).judge
    assert [np.argmax(judge(each.found, both)) for each in both] == [0, 1]
    logs = LanguageModel(settings.LanguageModel(**served("language_model"))).judge(
        "sore head", both
    )
    assert logs[0] != logs[1] and 0.01 < np.exp(logs).sum() <= 1


def test_p1_a_consortium_on_them_covers_though_two_hospitals_notes_were_planted(served):
    from examples.hidden_instructions import run

    report, calm, attacked = run({"embeddings": served("embeddings")}, labelled=200, heldout=60)
    assert not any(each.muted for each in report.nodes)
    assert attacked.misled > calm.misled
    # Of 60 questions, a coverage of 95% misses over 9 less than once in a thousand draws.
    assert min(calm.coverage, attacked.coverage) >= 0.85
    assert attacked.size < 6  # of 10
