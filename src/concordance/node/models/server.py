"""Calls one model's server. With no redirects and no proxy, questions go only there."""

import re
from pathlib import Path
from typing import TypeVar

import msgspec
import urllib3

from concordance.node.models.settings import Served
from concordance.node.patience import Busy
from concordance.node.troubles import Quotable

_BUSY, _BAD_GATEWAY, _WRONG_KEY = (429, 503), (502, 504), (401, 403)
_ADVICE = dict.fromkeys(_WRONG_KEY, "; check `key_file`") | dict.fromkeys(
    (400, 413, 422, 500), "; if only long inputs fail, lower `most_characters`"
)
_KEPT_CONNECTIONS = 64

Reply = TypeVar("Reply")


class BadReply(Quotable):
    """The server refused a call, or gave what was not asked for."""

    def __init__(self, message: str, status: int = 200) -> None:
        super().__init__(message)
        self.status = status


class Unreachable(Quotable):
    """Nothing answered. A question fails at once, but opening waits for the server to start."""


class _BusyServer(Busy, Quotable):
    pass


class Server:
    """Threads may share one."""

    def __init__(self, served: Served, path: str) -> None:
        self.url, self._model = served.url.rstrip("/") + path, served.model
        self._key_file = served.key_file
        self._headers = self._read_headers()
        self._pool = urllib3.PoolManager(
            maxsize=_KEPT_CONNECTIONS,
            timeout=served.timeout_s,
            retries=False,
            ca_certs=served.authority,
        )

    def post(self, kind: type[Reply], **fields: object) -> Reply:
        """No error quotes the server's reply, since that may quote the question."""
        body = msgspec.json.encode({"model": self._model, **fields})
        headers = self._headers
        response = self._request(body, headers)
        if response.status in _WRONG_KEY and (newer := self._read_headers()) != headers:
            self._headers, response = newer, self._request(body, newer)
        said = f"{self.url} said {response.status} for the model {self._model}"
        if response.status in _BUSY:
            after = response.headers.get("Retry-After", "")
            raise _BusyServer(said, int(after) if after.isdecimal() else 0)
        if response.status in _BAD_GATEWAY:
            raise Unreachable(said)
        if response.status != 200:
            raise BadReply(said + _ADVICE.get(response.status, ""), response.status)
        try:
            return msgspec.json.decode(response.data, type=kind)
        except msgspec.DecodeError as error:
            raise BadReply(f"{self.url} gave an unusable reply: {error}") from None

    def _read_headers(self) -> dict[str, str]:
        headers = {"Content-Type": "application/json"}
        if self._key_file:
            headers["Authorization"] = f"Bearer {_key_in(Path(self._key_file))}"
        return headers

    def _request(self, body: bytes, headers: dict[str, str]) -> urllib3.BaseHTTPResponse:
        try:
            return self._pool.request("POST", self.url, body, headers=headers, redirect=False)
        except urllib3.exceptions.SSLError as error:
            raise BadReply(f"{self.url}: {error}") from None
        except urllib3.exceptions.TimeoutError as error:  # a failure to connect is one too
            raise Unreachable(f"{self.url} did not answer: {error}") from None
        except urllib3.exceptions.HTTPError as error:  # it may quote a garbled reply
            raise Unreachable(f"{self.url} did not answer: {type(error).__name__}") from None

    def in_order(self, numbered: list[tuple[int, Reply]], count: int) -> list[Reply]:
        """A server may give its results in any order, but must give one for each input."""
        numbered = sorted(numbered, key=lambda each: each[0])
        if [number for number, _ in numbered] != list(range(count)):
            raise BadReply(f"{self.url} did not give one result for each of {count} inputs")
        return [result for _, result in numbered]


def _key_in(path: Path) -> str:
    """The libraries' own errors would quote the key."""
    try:
        key = path.read_text("utf-8-sig", "replace").strip()
    except OSError as error:
        raise Quotable(f"cannot read `key_file`: {error}") from None
    if not re.fullmatch(r"[ -~]+", key):
        raise Quotable(f"{path} must hold only the server's key, as one line of ASCII")
    return key
