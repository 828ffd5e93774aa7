"""The index and its kernel against BM25 and mentions written the plain way."""

import math
import random
from collections import Counter

import pytest

from concordance.node.search.format2.index import Format2Index
from tests.search.corpora import snapshot_of
from tests.search.format2 import writer

VOCABULARY = [f"w{number}" for number in range(60)]


def random_words(rng, most):
    return rng.choices(VOCABULARY, [1 / rank for rank in range(1, 61)], k=rng.randint(1, most))


def plain_scores(corpus, question):
    mean = sum(map(len, corpus)) / len(corpus)
    holding = Counter(word for text in corpus for word in set(text))
    return [
        sum(
            math.log((len(corpus) + 1) / (holding[word] + 0.5))
            * text.count(word)
            / (text.count(word) + 1.2 * (0.1 + 0.9 * len(text) / mean))
            for word in set(question)
        )
        for text in corpus
    ]


def plain_mentions(text, phrases):
    spans = [
        (start, start + len(phrase), number)
        for number, phrase in enumerate(phrases)
        for start in range(len(text))
        if text[start : start + len(phrase)] == phrase
    ]
    return {
        number
        for start, end, number in spans
        if not any(a <= start and end <= b and b - a > end - start for a, b, _ in spans)
    }


def indexed(folder, corpus, **options):
    """Each text ends with a word of its own, by which a test can tell that it was found."""
    for number, text in enumerate(corpus):
        text.append(f"n{number}")
    index = Format2Index(
        snapshot_of(folder, map(" ".join, corpus), writer.write_format_2), 1, **options
    )
    return index, [index.phrase(text[-1]) for text in corpus]


@pytest.mark.parametrize("seed", range(10))
def test_within_the_budget_the_search_is_exact(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(writer, "_BLOCK_WORDS", 7 + 50 * seed)
    rng = random.Random(seed)
    corpus = [random_words(rng, 30) for _ in range(300)]
    index, labels = indexed(tmp_path, corpus)
    for _ in range(10):
        question = random_words(rng, 8)
        expected = plain_scores(corpus, question)
        found = index.mentions(" ".join(question), labels, 10)
        best = [score for score in sorted(expected, reverse=True)[:10] if score]
        assert [score for _, _, score in found] == pytest.approx(best, rel=1e-5)
        assert [expected[number] for number, _, _ in found] == pytest.approx(best, rel=1e-5)


def test_past_the_budget_scores_are_whole_and_a_rare_word_is_still_found(tmp_path):
    rng = random.Random(0)
    corpus = [random_words(rng, 30) for _ in range(3000)]
    corpus[1234] = ["rare", "w1", "w2", "w3"]
    index, labels = indexed(tmp_path, corpus, budget=100)
    expected = plain_scores(corpus, corpus[1234][:4])
    found = index.mentions("rare w1 w2 w3", labels, 10)
    assert len(found) == 10
    assert found[0][0] == 1234
    assert all(score == pytest.approx(expected[number], rel=1e-5) for number, _, score in found)


def test_a_corpus_sorted_by_department_is_sampled_throughout(tmp_path):
    index, labels = indexed(tmp_path, [["fever"] for _ in range(2000)], budget=100)
    found = index.mentions("fever", labels, 40)
    assert {number // 500 for number, _, _ in found} == {0, 1, 2, 3}


def test_mentions_equal_the_plain_definition(tmp_path):
    rng = random.Random(0)
    corpus = [[f"n{number}", *rng.choices("abc", k=12)] for number in range(100)]
    index = Format2Index(snapshot_of(tmp_path, map(" ".join, corpus), writer.write_format_2), 1)
    for text in corpus:
        phrases = [rng.choices("abc", k=rng.randint(1, 4)) for _ in range(8)]
        found = index.mentions(text[0], [index.phrase(" ".join(each)) for each in phrases], 1)
        assert {number for number, _, _ in found} == plain_mentions(text, phrases)
