from types import SimpleNamespace

import pytest

from concordance.hub.answering.set_sizes import SetSizes


@pytest.mark.parametrize(
    ("size", "choices", "usual", "is_raised"),
    [(4, 50, 3, False), (7, 50, 3, True), (50, 50, 30, True), (50, 50, 0, True), (9, 50, 0, False)],
)
def test_large_sets_raise_an_alert_that_ends_with_them(size, choices, usual, is_raised):
    sizes, record = SetSizes(), SimpleNamespace(usual_size=usual)
    for _ in range(200):
        sizes.add(size, choices)
    assert bool(sizes.excess(record)) == is_raised
    for _ in range(500):
        sizes.add(1, choices)
    assert sizes.excess(record) is None
