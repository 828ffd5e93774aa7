"""The bare rule raises the library's own error for input of the wrong type."""

import pytest

from concordance import ConcordanceError, Merger, scale

SUPPORT = [[500] * 200] * 4


@pytest.mark.parametrize(
    "call",
    [
        lambda: Merger(SUPPORT, 1, alpha="0.05"),
        lambda: Merger(SUPPORT, 1).keep(SUPPORT, 3),
        lambda: Merger.load("no such file"),
        lambda: scale(["a"]),
        lambda: scale([10**400]),
    ],
)
def test_it_is_a_concordance_error(call):
    with pytest.raises(ConcordanceError):
        call()
