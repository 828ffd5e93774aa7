import asyncio
import math
import random
import threading
import time
from types import SimpleNamespace

import pytest

from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.node.process import Node
from concordance.node.scorer import OpenScorer
from concordance.node.workers import Workers
from concordance.wire.messages import Decline, Reply
from tests.hub.benches import until
from tests.replies import pack


def serve(scorer, questions, *, left_s=60, after_submit=lambda: None, **settings):
    async def run():
        config = ScorerConfig(**settings)
        workers, sent = Workers(config), []
        channel, opened = (
            SimpleNamespace(send=sent.append),
            OpenScorer(scorer, None, "", config),
        )
        for number, text in enumerate(questions):
            expires_s = time.monotonic() + left_s
            workers.submit(Job(channel, number, 1, True, opened, text, ["a", "b"], expires_s))
        after_submit()
        await workers.drain()
        return sorted(sent, key=lambda message: message.id)

    return asyncio.run(run())


def test_p1_a_failure_is_declined_and_never_sent_as_zeros(caplog):
    weights = {"nan": [float("nan"), 1], "negative": [-1, 2], "short": [1], "none": [0, 0]}
    scorer = SimpleNamespace(score=lambda question, candidates: weights[question])
    sent = serve(scorer, ["a private question", *weights])
    assert sent == [*(Decline(n, "failed") for n in range(4)), Reply(4, True, b"")]
    assert "KeyError" in caplog.text
    assert "private" not in caplog.text


def test_an_expired_question_is_not_scored():
    for inline in (True, False):
        scorer = SimpleNamespace(inline=inline, score=lambda question, candidates: [1, 1])
        assert serve(scorer, ["late"], left_s=-1) == []


def test_p2_a_call_that_overruns_the_deadline_sends_no_reply():
    scorer = SimpleNamespace(score=lambda question, candidates: time.sleep(0.06) or [1, 1])
    scorer.inline = True
    assert serve(scorer, ["slow"], left_s=0.05) == []


def test_published_support_is_rounded_down():
    scorer = SimpleNamespace(score=lambda question, candidates: [2, 1])
    assert serve(scorer, ["why"]) == [Reply(0, True, bytes([0, 0, 5, 1, 0, 13]))]


def test_a_slow_scorer_gets_batches_within_its_limits():
    release, sizes, threads = threading.Event(), [], set()

    def score_batch(requests):
        release.wait()
        sizes.append(len(requests))
        threads.add(threading.get_ident())
        return [[1, int(question)] for question, _ in requests]

    questions = [str(number) for number in range(30)]
    scorer = SimpleNamespace(score_batch=score_batch)
    sent = serve(scorer, questions, after_submit=release.set, concurrency=2, batch_size=8)
    assert [reply.support for reply in sent] == [pack([1, number]) for number in range(30)]
    assert max(sizes) == 8
    assert len(threads) <= 2


def test_a_scorer_whose_own_task_was_cancelled_fails_one_question_and_serves_the_next():
    def score(question, candidates):
        if question == "cancelled":
            raise asyncio.CancelledError
        return [0, 0]

    sent = serve(SimpleNamespace(score=score), ["cancelled", "next"], left_s=20)
    assert sent == [Decline(0, "failed"), Reply(1, True, b"")]


@pytest.mark.parametrize("inline", [True, False])
def test_a_scorer_that_fails_at_random_is_tried_again(inline):
    luck = random.Random(0)

    def score(question, candidates):
        if luck.random() < 0.3:
            raise ConnectionResetError
        return [1, 1]

    sent = serve(SimpleNamespace(score=score, inline=inline), ["why"] * 1_000)
    assert sent == [Reply(number, True, pack([1, 1])) for number in range(1_000)]


def test_a_failure_is_declined_at_once_when_another_try_would_be_too_late():
    calls = []

    def score(question, candidates):
        calls.append(question)
        time.sleep(0.3)
        raise TimeoutError

    scorer = SimpleNamespace(score=score, inline=True)
    assert serve(scorer, ["why"], left_s=0.5) == [Decline(0, "failed")]
    assert len(calls) == 1


def test_one_unbearable_question_does_not_fail_the_rest_of_its_batch():
    def score_batch(requests):
        return [[1, int(question)] for question, _ in requests]

    questions = [*map(str, range(31)), "not a number"]
    sent = serve(SimpleNamespace(score_batch=score_batch), questions)
    assert sent == [*(Reply(n, True, pack([1, n])) for n in range(31)), Decline(31, "failed")]


def test_a_scorer_that_is_down_is_hardly_called_more_often_than_it_is_asked():
    calls = []
    scorer = SimpleNamespace(inline=True, score=lambda *_: calls.append(1) or 1 / 0)
    assert serve(scorer, ["why"] * 2_000) == [Decline(n, "failed") for n in range(2_000)]
    assert len(calls) < 2_400


def test_a_call_that_hangs_among_quick_ones_holds_up_none_before_or_behind_it():
    release, sent, config = threading.Event(), [], ScorerConfig(concurrency=4)

    def score(question, candidates):
        return [1, question != "hang" or release.wait()]

    async def run():
        workers, channel = Workers(config), SimpleNamespace(send=sent.append)
        opened = OpenScorer(SimpleNamespace(score=score), None, "", config)
        for texts, replies in (["why"] * 30, 30), (["why", "hang", "why", "hang", "why"], 33):
            for text in texts:
                workers.submit(Job(channel, 0, 1, True, opened, text, [*"ab"], math.inf))
            await until(lambda replies=replies: len(sent) == replies)
        release.set()
        await until(lambda: len(sent) == 35)

    asyncio.run(run())


def test_only_an_inline_scorer_scores_on_arrival_and_only_until_it_fails():
    weights, config = {"a": [1, 2], "c": [2, 1]}, ScorerConfig()

    def at_once(inline):
        scorer = SimpleNamespace(inline=inline, score=lambda question, _: weights[question])
        opened = OpenScorer(scorer, None, "", config)
        node = Node.__new__(Node)
        node._workers = {}
        score = node.at_once_for(opened, True)
        return score([*"abc"], [[*"xy"]] * 3) if score else []

    assert (at_once(True), at_once(False)) == ([pack([1, 2])], [])
