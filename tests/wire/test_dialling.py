"""What a dialler tells its log."""

import asyncio
from types import SimpleNamespace

import pytest

from concordance.wire import dialling
from concordance.wire.consortium import HubEntry


def test_each_lost_link_is_logged_and_a_repeated_failure_to_dial_only_once(monkeypatch, caplog):
    ended = asyncio.Event()
    ended.set()
    lost = SimpleNamespace(ended=ended, version="1", close_reason="fell silent", close=str)
    outcomes = [lost, lost, OSError("refused"), OSError("refused"), asyncio.CancelledError()]

    async def dial(*_):
        if isinstance(outcome := outcomes.pop(0), BaseException):
            raise outcome
        return outcome

    monkeypatch.setattr(dialling, "dial", dial)
    monkeypatch.setattr(dialling, "_RETRY_S", (0, 0))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(dialling.keep_linked(HubEntry("hub-0", "place:1", "", ""), None, None))
    assert [message.removeprefix("hub-0 at place:1 ") for message in caplog.messages] == [
        "fell silent",
        "fell silent",
        "cannot be reached: refused",
    ]
