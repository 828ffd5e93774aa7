"""Calls one model's server. With no redirects and no proxy, questions go only there."""

import re
from pathlib import Path
from typing import TypeVar

import msgspec
import urllib3

from concordance.errors import ConcordanceError
from concordance.node.models.settings import Served
from concordance.node.patience import Busy

_BUSY, _BAD_GATEWAY = (429, 503), (502, 504)
_KEPT_CONNECTIONS = 64

Reply = TypeVar("Reply")


class BadReply(ConcordanceError):
    """The server refused a call, or gave what was not asked for."""


class Unreachable(ConcordanceError):
    """Nothing answered. A question fails at once, but opening waits for the server to start."""


class Server:
    """Threads may share one."""

    def __init__(self, served: Served, path: str) -> None:
        self.url, self._model = served.url.rstrip("/") + path, served.model
        headers = {"Content-Type": "application/json"}
        if served.key_file:
            headers["Authorization"] = f"Bearer {_key_in(Path(served.key_file))}"
        self._pool = urllib3.PoolManager(
            headers=headers,
            maxsize=_KEPT_CONNECTIONS,
            timeout=served.timeout_s,
            retries=False,
            ca_certs=served.authority,
        )

    def post(self, kind: type[Reply], **fields: object) -> Reply:
        """No error quotes the server's reply, since that may quote the question."""
        body = msgspec.json.encode({"model": self._model, **fields})
        try:
            response = self._pool.request("POST", self.url, body=body, redirect=False)
        except urllib3.exceptions.SSLError as error:
            raise BadReply(f"{self.url}: {error}") from None
        except urllib3.exceptions.HTTPError as error:
            raise Unreachable(f"{self.url} did not answer: {error}") from None
        said = f"{self.url} said {response.status} for the model {self._model}"
        if response.status in _BUSY:
            after = response.headers.get("Retry-After", "")
            raise Busy(said, int(after) if after.isdecimal() else 0)
        if response.status in _BAD_GATEWAY:
            raise Unreachable(said)
        if response.status != 200:
            raise BadReply(said)
        try:
            return msgspec.json.decode(response.data, type=kind)
        except msgspec.DecodeError as error:
            raise BadReply(f"{self.url} gave an unusable reply: {error}") from None

    def in_order(self, numbered: list[tuple[int, Reply]], count: int) -> list[Reply]:
        """A server may give its results in any order, but must give one for each input."""
        numbered = sorted(numbered, key=lambda each: each[0])
        if [number for number, _ in numbered] != list(range(count)):
            raise BadReply(f"{self.url} did not give one result for each of {count} inputs")
        return [result for _, result in numbered]


def _key_in(path: Path) -> str:
    """The libraries' own errors would quote the key."""
    key = path.read_text("utf-8-sig", "replace").strip()
    if not re.fullmatch(r"[ -~]+", key):
        raise ConcordanceError(f"{path} must hold only the server's key, as one line of ASCII")
    return key
