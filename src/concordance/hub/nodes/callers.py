"""Tells nodes who asked each question, for their own records.

A name follows its question only once that is settled. Beside the question, it would show a liar
which ones are spot checks. It is a token's or an issuer's, and never a person's.
"""

import asyncio

from concordance.hub.nodes.links import NodeLinks
from concordance.wire.messages import Callers

_EVERY_S = 1.0


class CallerNames:
    """The names that are yet to be told."""

    def __init__(self, links: NodeLinks, loop: asyncio.AbstractEventLoop) -> None:
        self._links = links
        self._loop = loop
        self._ids: dict[str, list[int]] = {}
        self._timer: asyncio.TimerHandle | None = None

    def note(self, account: str, id: int) -> None:
        """No reply can now change this question's answer. A calibration's has no account."""
        if account:
            if not self._ids:
                self._timer = self._loop.call_later(_EVERY_S, self._tell)
            self._ids.setdefault(account, []).append(id)

    def tell_if_due(self) -> None:
        """Call it just before a batch leaves. Names that go with it wake no node by themselves."""
        if self._timer and self._timer.when() - self._loop.time() < _EVERY_S / 4:
            self._timer.cancel()
            self._tell()

    def _tell(self) -> None:
        self._timer = None
        callers, self._ids = Callers(self._ids), {}
        for name, link in list(self._links.by_name.items()):
            if link.keeps_record and name not in self._links.quarantined:
                link.channel.send(callers)
