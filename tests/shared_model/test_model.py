import hashlib
import pickle

import msgspec
import numpy as np
import pytest

from concordance.shared_model.features import AFFIRMED, as_reading, phrases_in
from concordance.shared_model.model import (
    LEAST_LOG,
    PER_BIT,
    POSTING,
    USE,
    WHOLE,
    BadModel,
    Frozen,
    Model,
)
from concordance.shared_model.table import FORMAT
from tests.shared_model.consortium import findings


def packed_as(dtype, *values):
    return np.array(list(values), dtype).tobytes()


def small(**changes):
    """Fever makes the first of three conditions four times as likely, and the last starts at 2."""
    key = int(phrases_in(as_reading([findings("fever")])).keys[0]) | AFFIRMED
    frozen = Frozen(
        FORMAT,
        b"catalogue",
        (),
        packed_as("<u8", key),
        packed_as("<u4", 0, 1),
        packed_as(USE, (0, WHOLE // 2)),
        packed_as("<u4", 0, 1),
        packed_as(POSTING, (0, 4 * PER_BIT)),
        packed_as("<i4", 0, 0, PER_BIT),
        packed_as("<i4", WHOLE, WHOLE, WHOLE, 0),
    )
    return msgspec.msgpack.encode(msgspec.structs.replace(frozen, **changes))


@pytest.mark.parametrize(
    ("text", "logs"),
    [
        ("", [-256, -256, -128]),
        ("no fever", [-256, -256, -128]),
        ("fever", [-104, -360, -232]),  # 4, 1 and 2 in 7, rounded down
        ("fever, fever", [-104, -360, -232]),
        ("fever, cough, rash, nausea", [-256, -256, -128]),  # the last gain is 0
    ],
)
def test_chances_are_exactly_as_the_format_says(text, logs):
    model = pickle.loads(pickle.dumps(Model(small())))
    assert model.log_chances(findings(text)).tolist() == logs
    assert (model.digest, model.size) == (hashlib.sha256(small()).digest(), 3)


def test_a_chance_has_a_least_value():
    model = Model(small(biases=packed_as("<i4", -(2**31), 2**31 - 1)))
    assert model.log_chances(b"").tolist() == [LEAST_LOG + 1, 0]


@pytest.mark.parametrize(
    "changes",
    [
        {"format": "other"},
        {"keys": b"1234567"},
        {"use_starts": packed_as("<u4", 0, 2)},
        {"use_starts": packed_as("<u4", 1)},
        {"uses": packed_as(USE, (1, WHOLE))},
        {"uses": packed_as(USE, (0, 2**30))},
        {"row_starts": packed_as("<u4", 2, 1)},
        {"row_starts": b""},
        {"postings": packed_as(POSTING, (3, 1))},
        {"biases": b""},
        {"gains": b""},
        {"fillers": (2**40,)},
    ],
)
def test_a_damaged_model_is_refused(changes):
    with pytest.raises(BadModel):
        Model(small(**changes))
