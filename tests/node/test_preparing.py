"""A caller's new candidates cost the built-in scorer time, and must not cost other callers any."""

import asyncio
import threading
import time
from types import SimpleNamespace

from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.node.scorer import OpenScorer
from concordance.node.search.candidates import CandidateReader
from concordance.node.search.profiles import Profiler
from concordance.node.workers import Workers
from concordance.wire.messages import Reply
from tests.search.corpora import scorer_of


def test_familiar_candidates_are_answered_while_new_ones_are_profiled(tmp_path, monkeypatch):
    may_finish, read = threading.Event(), CandidateReader.read

    def read_slowly(self, text):
        assert text != "new" or may_finish.wait(10)
        return read(self, text)

    monkeypatch.setattr(CandidateReader, "read", read_slowly)
    built_in = scorer_of(tmp_path, ["fever flu"] * 5)
    built_in.score("fever", ["flu", "gout"])
    scorer = OpenScorer(built_in, None, "f", ScorerConfig())

    async def run():
        workers, sent = Workers(scorer.config), asyncio.Queue()
        channel = SimpleNamespace(send=sent.put_nowait, peer=SimpleNamespace(name="hub"))
        for number, candidates in enumerate([["flu", "new"], ["flu", "gout"]]):
            expires_s = time.monotonic() + 60
            workers.submit(Job(channel, number, 1, True, scorer, "fever", candidates, expires_s))
        first = await sent.get()
        may_finish.set()
        await workers.drain()
        return first, sent.get_nowait()

    familiar, new = asyncio.run(run())
    assert (type(familiar), familiar.id, type(new), new.id) == (Reply, 1, Reply, 0)
    assert new.support == familiar.support
    assert built_in.is_prepared(["new", "gout"])


def test_a_candidate_is_not_prepared_while_its_profile_is_being_made(tmp_path, monkeypatch):
    profile, seen = Profiler.profile, []

    def watched(self, *listed):
        seen.append(built_in.is_prepared(["flu"]))
        return profile(self, *listed)

    monkeypatch.setattr(Profiler, "profile", watched)
    built_in = scorer_of(tmp_path, ["fever flu"] * 5)
    built_in.score("fever", ["flu"])
    assert (seen, built_in.is_prepared(["flu"])) == ([False], True)


def test_familiar_names_are_not_prepared_in_a_combination_that_needs_a_new_profile(tmp_path):
    built_in = scorer_of(tmp_path, ["fever, avian flu"] * 5 + ["swine flu"] * 5)
    for listed in (["flu", "avian flu", "swine flu"], ["flu", "gout"]):
        built_in.score("fever", listed)
    assert built_in.is_prepared(["swine flu", "gout", "avian flu", "flu"])
    assert not built_in.is_prepared(["flu", "avian flu"])
