"""Turns a connection's bytes into a request's head and body, within limits. It does no I/O.

httptools (llhttp) does the parsing. Left to itself it runs on into the next request, and drops the
body of one that offers an upgrade. So each head and each body gets a parser of its own, which is
never fed past its end.
"""

import re
from collections.abc import Mapping
from contextlib import closing, suppress
from functools import lru_cache
from urllib.parse import unquote

import httptools
from msgspec import Struct
from msgspec.structs import replace

from concordance.hub.refusal import HubRefusal
from concordance.wire.calls import CALL_HEADER, QUESTION_HEADER, UNSENT_HEADER

MAX_HEAD_BYTES = 64 << 10
MAX_HEADERS = 100

_USUAL_HEAD_BYTES = 2 << 10
_HEADS_REMEMBERED = 2_048
_BLANK_LINE = b"\r\n\r\n"
# RFC 9112, section 3.2. Two Host headers are joined by a comma and a space, so they fail it too.
_HOST = re.compile(r"(\[[\w.:%~-]+\]|[\w.~%!$&'()*+,;=-]*)(:\d*)?", re.ASCII)
# As the client writes them. They are new in every question.
_IDS = re.compile(
    rf"\r\n(?:{UNSENT_HEADER}: ([\w.,-]+)\r\n)?{QUESTION_HEADER}: ([\w.-]+)"
    rf"\r\n{CALL_HEADER}: (\w+)(?:\r\ntraceparent: ([\w-]+))?(?=\r\n[\w\r])".encode()
)
_CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"


class Head(Struct, frozen=True, gc=False):
    """A request's line and headers."""

    method: str
    path: str  # percent-decoded
    query: str
    headers: Mapping[str, str]  # by lower-case name
    length: int | None  # of the body; None if it comes in chunks
    is_http_1_1: bool
    keep_alive: bool


class HeadParser:
    """Reads one request's line and headers."""

    def __init__(self) -> None:
        self._parser = httptools.HttpRequestParser(self)
        self._target = b""
        self._fields: list[tuple[bytes, bytes]] = []
        self._is_complete = False
        self.size = 0

    def feed(self, buffer: bytearray) -> Head | None:
        """Take what belongs to the head out of `buffer`. Returns the head once it is whole."""
        while not self._is_complete:
            piece = _take_to_blank_line(buffer)
            if not piece:
                return None
            self.size += len(piece)
            if self.size > MAX_HEAD_BYTES:
                detail = f"the request's line and headers are over {MAX_HEAD_BYTES:,} bytes"
                is_target = len(self._target) > MAX_HEAD_BYTES // 2 and not self._fields
                raise HubRefusal("target_too_long" if is_target else "headers_too_large", detail)
            _parse(self._parser, piece)
            if len(self._fields) > MAX_HEADERS:
                raise HubRefusal("headers_too_large", f"there are over {MAX_HEADERS} headers")
        return self._head()

    def close(self) -> None:
        """The parser refers back to this object, so only the collector would free them."""
        del self._parser

    def on_url(self, piece: bytes) -> None:
        """Called by httptools with each piece of the request's target."""
        self._target += piece

    def on_header(self, name: bytes, value: bytes) -> None:
        """Called by httptools with each whole header."""
        self._fields.append((name, value))

    def on_headers_complete(self) -> None:
        """Called by httptools at the blank line that ends the head."""
        self._keep_alive = self._parser.should_keep_alive()  # it forgets once the request ends
        self._is_complete = True

    def _head(self) -> Head:
        headers: dict[str, str] = {}
        for raw_name, raw_value in self._fields:
            name = raw_name.decode("latin-1").lower()
            value = raw_value.strip(b" \t").decode("latin-1")
            headers[name] = f"{headers[name]}, {value}" if name in headers else value
        try:
            url = httptools.parse_url(self._target)
        except httptools.HttpParserInvalidURLError:
            raise HubRefusal("bad_request", "the request's target is not a URL") from None
        if (version := self._parser.get_http_version()) not in ("1.0", "1.1"):
            raise HubRefusal("bad_request", "the request is neither HTTP/1.1 nor HTTP/1.0")
        is_http_1_1 = version == "1.1"
        if (is_http_1_1 and "host" not in headers) or not _HOST.fullmatch(headers.get("host", "")):
            raise HubRefusal("bad_request", "a request needs exactly one valid Host header")
        if "transfer-encoding" in headers and not is_http_1_1:
            raise HubRefusal("bad_request", "HTTP/1.0 has no chunks; send a Content-Length")
        return Head(
            self._parser.get_method().decode(),
            unquote((url.path or b"/").decode("latin-1")),
            (url.query or b"").decode("latin-1"),
            headers,
            _body_length(headers),
            is_http_1_1,
            is_http_1_1 and self._keep_alive,
        )


def take_usual_head(buffer: bytearray) -> tuple[Head, int] | None:
    """Takes a short head that has come whole out of `buffer`, and gives it with its size."""
    end = buffer.find(_BLANK_LINE, 0, _USUAL_HEAD_BYTES) + len(_BLANK_LINE)
    if end < len(_BLANK_LINE) or buffer[0] in _BLANK_LINE:
        return None
    text = bytes(buffer[:end])
    del buffer[:end]
    if not (ids := _IDS.search(text)):
        return _whole_head(text), end
    head = _whole_head(text[: ids.start()] + text[ids.end() :])
    headers = {QUESTION_HEADER: ids[2].decode(), CALL_HEADER: ids[3].decode(), **head.headers}
    if ids[1]:
        headers.setdefault(UNSENT_HEADER, ids[1].decode())
    if ids[4]:
        if "traceparent" in headers:  # two make a list, which is no valid one
            return _whole_head(text), end
        headers["traceparent"] = ids[4].decode()
    return replace(head, headers=headers), end


@lru_cache(_HEADS_REMEMBERED)
def _whole_head(text: bytes) -> Head:
    """One caller's heads differ only in their ids and length, so most have been parsed before."""
    with closing(HeadParser()) as parser:
        if head := parser.feed(bytearray(text)):
            return head
    raise HubRefusal("bad_request", "this is not valid HTTP/1.1")


class BodyParser:
    """Reads one request's body, of a stated length or in chunks, into `content`."""

    def __init__(self, length: int | None, limit_bytes: int) -> None:
        self._length = length
        self._limit_bytes = limit_bytes
        self.size = 0  # taken so far, with the chunks' own lines
        self._chunks: httptools.HttpRequestParser | None = None
        self._is_complete = False
        self.content = bytearray()
        if length is None:
            self._chunks = httptools.HttpRequestParser(self)
            self._chunks.feed_data(_CHUNKED_HEAD)
        else:
            self._check_size(length)

    def feed(self, buffer: bytearray) -> bool:
        """Take what belongs to the body out of `buffer`. Returns whether the body is whole."""
        if self._length is not None:
            wanted = self._length - len(self.content)
            self.content += buffer[:wanted]
            del buffer[:wanted]
            self.size = len(self.content)
            return self.size == self._length
        assert self._chunks is not None
        while not self._is_complete:
            piece = _take_to_blank_line(buffer)
            if not piece:
                return False
            self.size += len(piece)
            _parse(self._chunks, piece)
            # Chunks' own lines and trailers add nothing to the content, and must end too.
            self._check_size(max(len(self.content), self.size // 2))
        return True

    def may_exceed(self, size_bytes: int) -> bool:
        """Whether the body is larger than this, or of unknown length."""
        return self._length is None or self._length > size_bytes

    def close(self) -> None:
        """Let go of the content, which a traceback or the parser would otherwise keep."""
        self.content, self._chunks = bytearray(), None

    def on_body(self, piece: bytes) -> None:
        """Called by httptools with each piece of the body, with any chunking removed."""
        self.content += piece

    def on_message_complete(self) -> None:
        """Called by httptools after the body's last byte."""
        self._is_complete = True

    def _check_size(self, size: int) -> None:
        if size > self._limit_bytes:
            detail = f"the body is over the limit of {self._limit_bytes:,} bytes"
            raise HubRefusal("too_large", detail)


def _take_to_blank_line(buffer: bytearray) -> bytearray:
    """A head and a chunked body both end in a blank line, so this never passes the end of one."""
    if (found := buffer.find(_BLANK_LINE)) >= 0:
        end = found + len(_BLANK_LINE)
    else:  # leave what may be the start of one
        end = len(buffer) - next(n for n in (3, 2, 1, 0) if buffer.endswith(_BLANK_LINE[:n]))
    piece = buffer[:end]
    del buffer[:end]
    return piece


def _parse(parser: httptools.HttpRequestParser, piece: bytearray) -> None:
    try:
        with suppress(httptools.HttpParserUpgrade):  # an offer to upgrade may be ignored
            parser.feed_data(piece)
    except httptools.HttpParserError as error:
        raise HubRefusal("bad_request", f"this is not valid HTTP/1.1: {error}") from None


def _body_length(headers: dict[str, str]) -> int | None:
    if (coding := headers.get("transfer-encoding")) is None:
        # The parser has checked that it fits 64 bits, but allows any number of leading zeros.
        return int(headers.get("content-length", "").lstrip("0") or 0)
    if coding.lower() != "chunked" or "content-length" in headers:
        raise HubRefusal("bad_request", "a body needs either a Content-Length or plain chunks")
    return None
