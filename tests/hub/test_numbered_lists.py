"""Candidates go to a node as numbers if it can take them, and are the same list either way."""

import asyncio
import time
from random import Random

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.hub.nodes.outcome import Panel
from concordance.wire.api import Candidate
from concordance.wire.catalogue import without_respellings
from concordance.wire.frames import Violation
from concordance.wire.messages import NumberedTexts, Question, Questions
from concordance.wire.numbering import Numbering, together, unpack
from tests.epoch.clock import SimulatedLoop
from tests.hub.benches import make_bench

texts = st.text("aAé e", min_size=1, max_size=2)


@given(st.lists(st.lists(texts)), st.lists(texts, max_size=3))
def test_a_numbered_list_comes_back_whole_and_needs_no_check_for_respellings(lists, asked):
    numbering = Numbering(lists)
    if (numbers := numbering.pack(asked)) is not None:
        assert unpack(numbers, numbering.texts) == asked
    if numbering.has_each_once(asked):
        assert numbers is not None
        assert without_respellings(asked) == sorted(asked)
        assert not any(map(str.isspace, asked))


@given(st.lists(st.lists(texts), min_size=2, max_size=4))
def test_several_services_number_their_own_candidates_in_one_list(lists):
    alone = [Numbering([each]) for each in lists]
    joined = together(alone)
    assert len({each.digest for each in joined}) == 1
    for own, shared in zip(alone, joined, strict=True):
        assert unpack(shared.pack(own.texts), joined[0].texts) == own.texts
        assert all(shared.has_each_once(each) == own.has_each_once(each) for each in lists)


def test_a_candidate_with_an_id_is_not_taken_for_a_numbered_text():
    assert Numbering([["gout"]]).has_each_once(["gout"])
    assert not Numbering([["gout"]]).has_each_once([Candidate("gout", "M10")])


def test_only_the_commonest_of_very_many_candidates_get_numbers():
    numbering = Numbering([[f"{number:x}" for number in range(100_000)], ["usual"], ["usual"]])
    assert len(msgspec.msgpack.encode(numbering.texts)) <= 128 << 10
    assert unpack(numbering.pack(["usual"]), numbering.texts) == ["usual"]


@pytest.mark.parametrize("numbers", [b"\1\0", b"\0"])
def test_a_number_that_stands_for_nothing_breaks_the_protocol(numbers):
    with pytest.raises(Violation):
        unpack(numbers, ["gout"])


def test_a_node_is_told_each_numbering_once(tmp_path, monkeypatch):
    def as_read(message):
        if type(message) is NumberedTexts:
            return tuple(message.texts)
        [question] = msgspec.msgpack.decode(message.questions, type=list[Question])
        return question.candidates

    async def run():
        bench = make_bench(tmp_path)
        node = bench.connect("a")
        node.stalled = []
        for numbered, asked in (("ab", "b"), ("ab", "ac"), ("bc", "b")):
            panel = Panel(1, ["a"], [""], 0, 400, numbering=Numbering([numbered]))
            await bench.fanout.ask(panel, "why", list(asked))
        return [as_read(each) for each in node.stalled if type(each) in (Questions, NumberedTexts)]

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        monkeypatch.setattr(time, "monotonic", runner.get_loop().time)
        sent = runner.run(run())
    assert sent == [("a", "b"), b"\1\0", ["a", "c"], ("b", "c"), b"\0\0"]
