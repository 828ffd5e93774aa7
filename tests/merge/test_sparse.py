"""Sparse replies, against the dense ones that they stand for."""

import struct

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.merge.errors import RuleError
from concordance.merge.rule import answer_support, sparse_answer_support
from concordance.merge.scaling import pack
from concordance.merge.sparse import compact, expand, fits_sparse, gather, pack_sparse, pairs

CONDITIONS = 20_000
opinions = st.dictionaries(st.integers(0, CONDITIONS - 1), st.floats(0, 1e6), max_size=50)


def sparse(*named):
    return b"".join(struct.pack("<HH", *pair) for pair in named)


@given(opinions, st.integers(1, 16))
def test_a_sparse_reply_is_the_dense_one_without_its_zeros(opinion, step):
    weights = [opinion.get(place, 0.0) for place in range(CONDITIONS)]
    reply = pack_sparse(list(opinion), list(opinion.values()), step)
    assert fits_sparse(reply, CONDITIONS, 50)
    assert expand(reply, CONDITIONS) == pack(weights, step)
    assert compact(pack(weights, step)) == reply


@given(st.lists(st.none() | opinions, max_size=6), st.lists(st.integers(0, CONDITIONS - 1)))
def test_gathering_keeps_exactly_the_columns_that_are_named_or_asked_for(said, also):
    replies = [None if each is None else pack_sparse([*each], [*each.values()]) for each in said]
    places, dense = gather(replies, also)
    assert places == sorted({*also, *(at for each in replies for at, _ in pairs(each or b""))})
    for reply, gathered in zip(replies, dense, strict=True):
        whole = None if reply is None else np.frombuffer(expand(reply, CONDITIONS), "<u2")
        assert gathered == (None if whole is None else whole[places].tobytes())


@pytest.mark.parametrize(
    "reply",
    [
        b"\0\0\1",
        sparse((3, 1), (3, 1)),
        sparse((4, 1), (3, 1)),
        sparse((100, 1)),
        sparse((3, 0)),
        sparse((3, 1000), (4, 25)),
        sparse(*((place, 1) for place in range(51))),
    ],
    ids=["torn", "repeat", "falling", "unknown", "zero", "overspent", "too many"],
)
def test_p1_a_malformed_sparse_reply_does_not_fit(reply):
    assert not fits_sparse(reply, 100, 50)


def test_places_outside_the_list_and_repeated_places_are_refused():
    with pytest.raises(ValueError, match="not a sparse reply"):
        expand(sparse((5, 1)), 5)
    with pytest.raises(ValueError, match="not sparse replies"):
        gather([b"\0\0"], [])
    with pytest.raises(RuleError, match="each once"):
        pack_sparse([1, 1], [1.0, 2.0])


@pytest.mark.parametrize("power", [1, 2, 4])
def test_p5_sparse_replies_give_the_answers_the_support_that_dense_ones_do(power):
    dice = np.random.default_rng(power)
    weights = dice.random((150, 7, 30)) * (
        dice.random((150, 7, 30)) < dice.random((150, 7, 1)) ** 2
    )
    dense = [
        [pack(each) if dice.random() < 0.9 else None for each in row] for row in weights.tolist()
    ]
    dense[:64] = [[None] * 7] * 64
    sparse = [[reply and compact(reply) for reply in row] for row in dense]
    answers = dice.integers(0, 3, 150).tolist()
    expected = answer_support(dense, answers, power)
    assert expected.any()
    assert sparse_answer_support(sparse, answers, power).tolist() == expected.tolist()
