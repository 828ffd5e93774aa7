"""A status that is asked to be current never names an epoch that the hub knows to be replaced."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

import pytest

from concordance.hub.http import asking
from concordance.hub.refusal import HubRefusal


@pytest.mark.parametrize(
    ("current", "newest", "is_refused"),
    [("true", 2, True), ("true", 1, False), ("false", 2, False)],
)
def test_a_hub_that_is_still_switching_refuses_a_current_status(current, newest, is_refused):
    epochs = SimpleNamespace(
        active=SimpleNamespace(record=SimpleNamespace(number=1)),
        newest_known=newest,
        wait_for=mock.AsyncMock(side_effect=HubRefusal("epoch_not_ready", "no table yet")),
    )
    request = SimpleNamespace(query_params={"current": current}, path_params={})
    with (
        mock.patch.multiple(asking, status_of=mock.MagicMock(), as_json=mock.Mock()),
        pytest.raises(HubRefusal) if is_refused else nullcontext(),
    ):
        asyncio.run(
            asking.Asking(SimpleNamespace(epochs=epochs), None).status(request, mock.Mock())
        )
