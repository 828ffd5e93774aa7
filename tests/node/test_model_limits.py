"""A server's limit is in tokens, of which a character outside ASCII may take several."""

import pytest

from concordance.node.models.lengths import pieces_of
from tests.node.model_server import model_server
from tests.node.test_model_scorer import NAMES, hospital, notes


def with_a_token_for_each_byte(asked):
    pairs = [asked["query"] + each for each in asked.get("documents", ())]
    chats = [each["content"] for each in asked.get("messages", ())]
    sizes = [len(each.encode()) for each in (*asked.get("input", ()), *pairs, *chats)]
    return max(sizes) > (4096 if chats else 512) and (500, {}, "too large")


@pytest.mark.parametrize("model", ["embeddings", "reranker", "language_model"])
def test_a_long_question_outside_ascii_is_scored(tmp_path, model):
    with model_server() as server:
        scorer = hospital(tmp_path, notes(), **{model: server.option()}).scorer
        server.fault = with_a_token_for_each_byte
        for word in "headache ", "頭痛 ", "🤒":
            assert sum(scorer.score(word * 900, [*NAMES, word * 200])) == pytest.approx(1)


def test_pieces_lose_no_character():
    assert "".join(pieces_of(text := "é頭🤒" * 99, 50)) == text
