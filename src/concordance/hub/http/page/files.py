"""Serves the page's files. They hold no data, so they need no token."""

from importlib.resources import files

from concordance.hub.http.bodies import Request, Response

_HEADERS = {
    # Trusted Types makes the browser itself refuse to parse any string as markup.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
        "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def _read(name: str, media_type: str) -> Response:
    content = files(__package__).joinpath(name).read_bytes()
    return Response(content, f"{media_type}; charset=utf-8", headers=_HEADERS)


PAGE_FILES = {
    "/": _read("page.html", "text/html"),
    "/page.css": _read("page.css", "text/css"),
    "/page.js": _read("page.js", "text/javascript"),
}


async def page_file(request: Request) -> Response:
    return PAGE_FILES[request.head.path]
