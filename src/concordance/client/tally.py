"""Counts a connection's replies, since HTTP/1.1 does not number them.

A reply that nobody asked for would pass for the next question's, and so give one patient another's
set. aiohttp has no public way to tell of one, so this listens between it and asyncio's transport.
"""

import asyncio
from contextlib import suppress
from typing import cast

import httptools


class Tally(asyncio.Protocol):
    """Passes everything on to the protocol that it stands before."""

    def __init__(self, behind: asyncio.Protocol) -> None:
        self.requests = 0  # the sender counts these
        self.replies = 0  # whose headers have come, not counting the interim ones
        self._behind = behind
        self._parser = httptools.HttpResponseParser(self)

    @staticmethod
    def of(transport: asyncio.Transport | None) -> "Tally":
        """The transport's own tally, which starts at the first call."""
        if transport is None:  # it has just broken, and aiohttp will say so
            return Tally(asyncio.Protocol())
        if not isinstance(tally := transport.get_protocol(), Tally):
            transport.set_protocol(tally := Tally(cast(asyncio.Protocol, tally)))
        return tally

    def on_headers_complete(self) -> None:
        """The parser calls this."""
        self.replies += self._parser.get_status_code() >= 200

    def data_received(self, data: bytes) -> None:
        """Bytes that are not HTTP are left for aiohttp to report."""
        with suppress(httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._parser.feed_data(data)
        self._behind.data_received(data)

    def eof_received(self) -> bool | None:
        """Passed on."""
        return self._behind.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        """Passed on."""
        self._behind.connection_lost(exc)

    def pause_writing(self) -> None:
        """Passed on."""
        self._behind.pause_writing()

    def resume_writing(self) -> None:
        """Passed on."""
        self._behind.resume_writing()
