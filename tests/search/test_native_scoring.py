"""The native loops give, to the bit, what the scorer's definition gives in plain Python."""

import math
import random
import zlib
from itertools import islice

import numpy as np
import pytest

from concordance.lab.synth.general import general_notes
from concordance.lab.synth.questions import questions
from concordance.lab.synth.world import make_world
from concordance.merge.levels import FULL_REACH, MOST_NAMED, reply_to
from concordance.node.search import rarity, weighing
from concordance.node.search.layout import term_of
from concordance.node.search.rarity import Rarities
from concordance.node.search.recent import RecentlyUsed
from concordance.node.search.vectors import ENTRY, features_of
from concordance.reading.rules import Reader
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of
from tests.search.test_fitting import NAMES, chances, features, hospital

WORLD = make_world(3, 4000, 0)
READER = Reader(term_of)


class Plain:
    """Scores with the scorer's own profiles, and nothing else of it."""

    def __init__(self, scorer, floor):
        self.scorer, self.floor = scorer, floor
        self.rarities = Rarities(scorer._index, floor)

    def profiles(self, texts):
        read = [self.scorer._read(text) for text in texts]
        terms = [READER.read([text]).terms.tobytes() for text in texts]
        for own, candidate in zip(terms, read, strict=True):
            longer = [c for t, c in zip(terms, read, strict=True) if own and own != t and own in t]
            profile = self.scorer._profiler.profile(candidate, *longer)
            yield profile, dict(np.frombuffer(profile.vector, ENTRY).tolist())

    def vector(self, question):
        features, weights = self.rarities.of(features_of(READER.read([question])))
        common = weights[self.scorer._index.users(features) >= self.floor]
        factor = 1 / math.sqrt(math.fsum(common * common) + rarity._QUESTION_PIVOT)
        return dict(zip(features.tolist(), (weights * factor).tolist(), strict=True))

    def shortfalls(self, question, profiles):
        asked, levels, of_known = self.vector(question), [], []
        for profile, vector in profiles:
            similarity = 0.0
            for feature, weight in vector.items():
                similarity += weight * asked.get(feature, 0)
            scaled = similarity * (weighing._SHARPNESS * 64)
            levels.append(int(scaled + profile.log_prior * 64))
            of_known += [int(scaled)] * profile.is_known
        credit = min(sum(of_known) // (len(of_known) + 1), weighing._MOST_CREDIT)
        levels = np.add(levels, [credit * (not profile.is_known) for profile, _ in profiles])
        return (levels.max() - levels).tolist()


def weights_of(shortfalls):
    return weighing._WEIGHT_OF_SHORTFALL.take(shortfalls, mode="clip").tolist()


@pytest.fixture(scope="module", params=[1, 5])
def plain(request, tmp_path_factory):
    folder, floor = tmp_path_factory.mktemp("plain"), request.param
    return Plain(scorer_of(folder, islice(general_notes(WORLD, 0), 950), min_patients=floor), floor)


@pytest.fixture(scope="module")
def cases():
    rows = list(islice(questions(WORLD, short=True), 30))
    long = " ".join(note.text for note in islice(general_notes(WORLD, 1), 20))
    texts = [*(row["question"] for row in rows[3:]), long, "", "xyzzy 痛风?"]
    return [(text, row["candidates"]) for text, row in zip(texts, rows, strict=True)]


def test_a_list_gets_the_plain_weights_whatever_was_asked_before(plain, cases):
    dice = random.Random(0)
    for question, whole in cases:
        for listed in (whole, [*dice.sample(whole, 20), "xyzzy", "?"], whole[:1] * 2):
            expected = weights_of(plain.shortfalls(question, list(plain.profiles(listed))))
            assert plain.scorer.score(question, listed) == expected
    assert plain.scorer.score("fever", []) == []


def test_a_small_hospitals_catalogue_gets_the_plain_weights_and_ties_fall_by_the_question(
    plain, cases
):
    profiles, size = list(plain.profiles(WORLD.names)), len(WORLD.names)
    ranker = plain.scorer.for_catalogue(list(map(Condition, WORLD.names)))
    every = sorted({feature for _, vector in profiles for feature in vector})
    draws = np.random.PCG64(zlib.crc32(plain.scorer.fingerprint.encode())).random_raw(size)
    shuffled = np.argsort(draws, kind="stable")
    for question, _ in cases:
        asked = plain.vector(question)
        turn = zlib.crc32(np.flatnonzero([each in asked for each in every])) % size
        shortfalls = plain.shortfalls(question, profiles)
        order = sorted(np.roll(shuffled, turn).tolist(), key=shortfalls.__getitem__)
        for count in (1, 50, size + 1):
            best = order[:count]
            assert ranker.best(question, count) == (best, weights_of([shortfalls[p] for p in best]))


@pytest.mark.parametrize("notes", [300, 4000], ids=["profiles", "fitted"])
def test_a_native_reply_is_that_of_the_best_weights(tmp_path, cases, notes):
    scorer = scorer_of(tmp_path, islice(general_notes(WORLD, 0), notes))
    ranker = scorer.for_catalogue(list(map(Condition, WORLD.names)))
    assert bool(ranker._model.fit) == (notes > 1000)
    for question, _ in cases:
        for reach in (1, 60, FULL_REACH):
            expected = reply_to(*ranker.best(question, MOST_NAMED), reach)
            assert ranker.replies(["", question], reach)[1] == expected
            expected = reply_to(range(40), scorer.score(question, WORLD.names[:40]), reach)
            assert scorer.reply_if_prepared(question, [*WORLD.names[:40]], reach) == [expected]
    assert scorer.reply_if_prepared("why", ["a new name"], FULL_REACH) == []


def test_a_fitted_catalogue_gets_the_weights_of_its_definition(tmp_path):
    scorer = scorer_of(tmp_path, hospital())
    ranker = scorer.for_catalogue(list(map(Condition, NAMES)))
    size, _, priors, (lexicon, postings, baselines, gain, profile_gain) = ranker._model
    question = "Wheeze, bad wheeze today. No aura. History of itch."
    squares = {"wheeze": 1 + 1 / 3, "no aura": 0.72, "aura": 0.09, "itch": 0.16}
    stored, starts = (np.frombuffer(each, np.uint64).tolist() for each in postings[:2])
    sums = np.zeros(size + 1)
    for text, square in squares.items():
        for row in [stored.index(each) for each in features(text, lexicon) if each in stored]:
            for owner, weight in np.frombuffer(postings[2], "u4,f4")[starts[row] : starts[row + 1]]:
                sums[owner] += weight * math.sqrt(square)
    (biases, slopes), length = np.frombuffer(baselines, "f4").reshape(2, -1), sums[-1]
    fitted = math.sqrt(30 / (24 + length)) * (sums[:-1] + length * slopes) + biases
    places = np.frombuffer(priors, "f8,u4,u4")["f2"]
    scorer._own_fit = None
    profiled = np.log(scorer.score(question, NAMES))
    expected = gain * fitted[np.argsort(places)] + profile_gain * profiled
    given = np.log(chances(ranker, question))
    assert given - given.max() == pytest.approx(expected - expected.max(), abs=0.05)


def test_a_flood_of_new_keys_is_bounded_and_spares_those_in_use():
    made = []
    recent = RecentlyUsed(lambda key: made.append(key) or key.upper(), room=4)
    for number in range(100):
        assert recent.of(["usual", f"new{number}"]) == ["USUAL", f"NEW{number}"]
        assert recent.held([f"new{max(number - 1, 0)}"])
    assert made.count("usual") == 1
    assert not any(recent.held([f"new{number}"]) for number in range(92))
