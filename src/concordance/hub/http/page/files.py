"""Serves the page's files, and lets the page of one hub call the others.

The files hold no data, so they need no token. They name the hubs' URLs and the sign-on
providers', which are public.
"""

import html
import json
import re
from collections.abc import Callable, Mapping, Sequence
from importlib.resources import files
from pathlib import PurePath
from urllib.parse import urlsplit

from concordance.hub.http.bodies import ReceivedRequest, Response
from concordance.hub.http.parsing import Head
from concordance.hub.ledger.callers.sign_on import SignOn
from concordance.wire.calls import CALL_HEADER, QUESTION_HEADER

_MEDIA_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
_FILES = {
    "/" if file.name == "page.html" else f"/{file.name}": (file.read_bytes(), media_type)
    for file in files(__package__).iterdir()
    if (media_type := _MEDIA_TYPES.get(PurePath(file.name).suffix))
}
PAGE_PATHS = list(_FILES)
_CALLED_PATHS = (
    "/v1/answers",
    "/v1/reasons",
    "/v1/checks",
    "/v1/status",
    "/metrics",
    "/v1/catalogue",
    "/v1/confirmations",
    "/v1/confirmation-revisions",
)
_IN_A_SERVICE = re.compile("^/v1/services/[^/]+/")
_DEFAULT_PORTS = {"http": ":80", "https": ":443"}
_REPLY_HEADERS = {"Access-Control-Expose-Headers": f"Retry-After, {CALL_HEADER}"}
_ID_HEADERS = f"{CALL_HEADER}, {QUESTION_HEADER}"
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Methods": "GET, POST, DELETE",
    "Access-Control-Allow-Headers": f"Authorization, Content-Type, {_ID_HEADERS}",
    "Access-Control-Max-Age": "600",
}


class Page:
    """The page, for a consortium whose hubs are now at `hub_urls()`."""

    def __init__(self, hub_urls: Callable[[], Sequence[str]], sign_on: SignOn) -> None:
        self._hub_urls = hub_urls
        self._sign_on = sign_on

    async def file(self, request: ReceivedRequest) -> Response:
        """Serves one of the page's files, which may reach only the hubs and sign-on providers."""
        content, media_type = _FILES[request.head.path]
        urls = self._hub_urls()
        content = content.replace(b"{{hubs}}", html.escape(" ".join(urls)).encode())
        offered = [
            (
                each.name,
                client_id,
                each.issuer.url,
                found.authorization_endpoint,
                found.token_endpoint,
            )
            for each in self._sign_on.providers()
            if (client_id := each.issuer.page_client_id) and (found := each.endpoints)
        ]
        content = content.replace(b"{{issuers}}", html.escape(json.dumps(offered)).encode())
        urls = [*urls, *(token_endpoint for *_, token_endpoint in offered)]
        headers = {
            # Trusted Types makes the browser itself refuse to parse any string as markup.
            "Content-Security-Policy": (
                "default-src 'none'; script-src 'self'; style-src 'self'; "
                f"connect-src 'self' {' '.join(map(_origin_of, urls))}; "
                "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
                "require-trusted-types-for 'script'"
            ),
            "X-Content-Type-Options": "nosniff",
            "Referrer-Policy": "no-referrer",
            "Cache-Control": "no-cache",
        }
        return Response(content, f"{media_type}; charset=utf-8", headers=headers)

    def cross_origin_headers(self, head: Head) -> Mapping[str, str]:
        """Empty, unless the request is one that the page makes, and comes from a hub's origin."""
        path = _IN_A_SERVICE.sub("/v1/", head.path)
        if path in _CALLED_PATHS or head.path.startswith("/v1/confirmations/"):
            for origin in map(_origin_of, self._hub_urls()):
                if origin == head.headers["origin"]:
                    more = _PREFLIGHT_HEADERS if head.method == "OPTIONS" else _REPLY_HEADERS
                    return {"Access-Control-Allow-Origin": origin, "Vary": "Origin", **more}
        return {}


def _origin_of(url: str) -> str:
    """As a browser writes it."""
    parts = urlsplit(url.lower())
    return f"{parts.scheme}://{parts.netloc.removesuffix(_DEFAULT_PORTS.get(parts.scheme, ''))}"
