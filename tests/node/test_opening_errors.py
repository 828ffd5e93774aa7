"""What a plug-in says as it fails to open may quote a note, and a node logs the failure."""

from types import SimpleNamespace

import pytest

from concordance.errors import ConcordanceError
from concordance.node.scorer import open_configured


def failing(name, options):
    "Okonkwo, seen at the café".encode("ascii")


def test_only_the_errors_kind_and_place_are_told():
    config = SimpleNamespace(name="a", scoring=(f"{__name__}:failing", {}, 1))
    with pytest.raises(ConcordanceError, match=r"UnicodeEncodeError at .*\.py:\d+") as raised:
        open_configured(config, None)
    assert "Okonkwo" not in str(raised.value)
