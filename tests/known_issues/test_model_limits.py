"""The model scorer cuts text by characters, and a server's limit is in tokens."""

from concordance.node.models.server import BadReply
from tests.known_issues.showing import known, the_fault
from tests.node.model_server import model_server
from tests.node.test_model_scorer import NAMES, hospital, notes


def with_a_token_for_each_byte(asked):
    return any(len(each.encode()) > 512 for each in asked["input"]) and (500, {}, "too large")


@known("counting bytes would change every such node's scores")
def test_a_long_question_outside_ascii_is_scored(tmp_path):
    with model_server() as server:
        scorer = hospital(tmp_path, notes(), embeddings=server.option()).scorer
        server.fault = with_a_token_for_each_byte
        scorer.score("headache " * 100, NAMES)
        with the_fault(BadReply):
            scorer.score("頭痛 " * 300, NAMES)
