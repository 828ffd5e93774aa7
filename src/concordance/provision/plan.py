"""Where each hub will listen, and the addresses at which others will reach it."""

import re
from dataclasses import dataclass, replace
from ipaddress import IPv6Address
from urllib.parse import urlsplit

from concordance.client.profile import check_url, is_loopback
from concordance.errors import ConcordanceError
from concordance.wire.api import NAME_PATTERN
from concordance.wire.consortium import split_address

LINK_PORT = 7400
HTTP_PORT = 7443
_OVERRIDES = ("link_address", "url", "link_listen", "http_listen")
_HOST = r"(\w[\w-]{0,62}(\.\w[\w-]{0,62})*|\[[0-9A-Fa-f:.]+\])"


@dataclass(frozen=True)
class HubPlan:
    """One hub's name, the two addresses that others use, and the two that it listens on."""

    name: str
    link_address: str
    url: str
    link_listen: str
    http_listen: str


def check_name(name: str) -> str:
    """Names become folder names and certificate subjects."""
    if not re.fullmatch(NAME_PATTERN, name):
        raise ConcordanceError(
            f"{name!r} is not a name: use up to 63 letters, digits, dots, dashes and underscores"
        )
    return name


def parse_hub(text: str) -> HubPlan:
    """Read `NAME=HOST`, followed by any overrides, such as `,link_listen=10.0.0.5:9000`."""
    (name, _, host), *rest = (part.strip().partition("=") for part in text.split(","))
    if not re.fullmatch(_HOST, host):
        raise ConcordanceError(f"{text!r} must begin with NAME=HOST, with no port or scheme")
    _check_brackets(text)
    overrides = {key: value for key, _, value in rest}
    for key, value in overrides.items():
        _check_override(key, value)
    local = is_loopback(host.strip("[]"))
    interface = host if local else "[::]" if host.startswith("[") else "0.0.0.0"
    http_listen = overrides.get("http_listen", f"{interface}:{HTTP_PORT}")
    http_host, http_port = split_address(http_listen)
    link_listen = overrides.get("link_listen", f"{interface}:{LINK_PORT}")
    scheme = "http" if local and is_loopback(http_host) else "https"
    plan = HubPlan(
        name=check_name(name),
        link_address=f"{host}:{split_address(link_listen)[1]}",
        url=f"{scheme}://{host}:{http_port}",
        link_listen=link_listen,
        http_listen=http_listen,
    )
    plan = replace(plan, **overrides)
    check_url(plan.url)
    return plan


def _check_brackets(text: str) -> None:
    for inside in re.findall(r"\[(.*?)\]", text):
        try:
            IPv6Address(inside)
        except ValueError as error:
            raise ConcordanceError(f"[{inside}] is not an IPv6 address: {error}") from None


def _check_override(key: str, value: str) -> None:
    if key not in _OVERRIDES:
        raise ConcordanceError(f"{key!r} is not one of a hub's addresses: {', '.join(_OVERRIDES)}")
    if key == "url":
        if not re.fullmatch(rf"https?://{_HOST}(:[0-9]{{1,5}})?(/\S*)?", value):
            raise ConcordanceError(f"url must look like https://HOST:PORT, not {value!r}")
        if value.startswith("http:") and not is_loopback(urlsplit(value).hostname or ""):
            raise ConcordanceError(f"{value} would send tokens in the clear; use https")
    elif not re.fullmatch(rf"{_HOST}:[0-9]+", value) or not 0 < split_address(value)[1] < 65536:
        raise ConcordanceError(f"{key} must look like HOST:PORT, not {value!r}")
