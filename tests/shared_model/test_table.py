import numpy as np
import pytest

from concordance.shared_model.features import ALONE, Features
from concordance.shared_model.table import MOST_BYTES, BadTable, decode_table
from tests.shared_model.consortium import SIZE, table


def with_first(values, value):
    changed = values.copy()
    changed[0] = value
    return changed


def test_a_table_comes_back_as_it_was_sent():
    sent = table(0)
    got = decode_table(sent.encode(), SIZE)
    assert got[:2] == sent[:2]
    assert all(map(np.array_equal, [*got.features, *got[3:]], [*sent.features, *sent[3:]]))


FLAWS = {
    "floor of 1": lambda t: {"floor": 0},
    "possible number of": lambda t: {"everyone": 2**62},
    "possible numbers": lambda t: {"having": with_first(t.having, 2**32 - 1)},
    "count for each feature": lambda t: {"users": t.users[1:]},
    "row for each condition": lambda t: {"patients": t.patients[1:]},
    "place for each cell": lambda t: {"rows": t.rows[1:]},
    "cells within it": lambda t: {"conditions": t.conditions + 1},
    "distinct cells": lambda t: {"rows": with_first(t.rows, t.rows[1])},
    "patients in each cell": lambda t: {"counted": with_first(t.counted, 0)},
    "only words as fillers": lambda t: {"fillers": np.array([ALONE])},
    "distinct fillers": lambda t: {"fillers": np.array([9, 9])},
    "2,000 fillers": lambda t: {"fillers": np.arange(3, 3000)},
    "known kinds": lambda t: {"features": t.features._replace(kinds=t.features.kinds + 4)},
    "word for each": lambda t: {"features": t.features._replace(words=t.features.words * 0)},
    "distinct features": lambda t: {"features": Features(*(e[::-1] for e in t.features))},
}


@pytest.mark.parametrize("flaw", FLAWS)
def test_a_flawed_table_is_refused_with_its_flaw(flaw):
    with pytest.raises(BadTable, match=flaw):
        decode_table(table(0)._replace(**FLAWS[flaw](table(0))).encode(), SIZE)


def test_other_bytes_are_refused():
    sent = table(0).encode()
    others = b"", sent[:-1], sent + b"\0", sent.replace(b"phrases-1", b"phrases-0"), b"\x91" * 9999
    for each in (*others, bytes(MOST_BYTES + 1)):
        with pytest.raises(BadTable):
            decode_table(each, SIZE)
