"""A client's profile: where the hubs are, and the tokens to show them."""

import os
import re
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import urlsplit

from msgspec import Struct
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.wire.api import SERVICE_NAMES, SERVICE_PATTERN

PROFILE_VARIABLE = "CONCORDANCE_PROFILE"


class ProfileError(ConcordanceError, ValueError):
    """The profile can't be used as it is."""


class Profile(Struct, frozen=True, forbid_unknown_fields=True):
    """The contents of a client.toml."""

    hubs: list[str]
    token: str | None = None
    admin_token: str | None = None
    ca_file: Path | None = None  # None: the system's authorities
    service: str | None = None  # for calls that name none. None: the default one.

    def __post_init__(self) -> None:
        if not self.hubs:
            raise ProfileError("`hubs` must list at least one URL")
        for url in self.hubs:
            check_url(url)
        tokens = [token for token in (self.token, self.admin_token) if token]
        if not tokens:
            raise ProfileError("a profile needs `token` or `admin_token`")
        for token in tokens:
            check_token(token)
        check_service(self.service)

    def __repr__(self) -> str:
        """Leaves out the tokens, which would otherwise reach logs and tracebacks."""
        return f"Profile(hubs={self.hubs!r})"


def profile_path(path: str | os.PathLike[str] | None = None) -> Path:
    """With no path, the file that CONCORDANCE_PROFILE names."""
    path = path or os.environ.get(PROFILE_VARIABLE)
    if not path:
        raise ProfileError(f"no profile: pass --profile FILE, or set {PROFILE_VARIABLE}")
    return Path(path)


def read_profile(path: str | os.PathLike[str] | None = None, service: str | None = None) -> Profile:
    """With no path, reads the file that CONCORDANCE_PROFILE names. A `service` replaces its own."""
    check_service(service)
    path = profile_path(path)
    try:
        profile = read_settings(path, Profile)
    except OSError as error:
        raise ProfileError(f"can't read the profile {path}: {error.strerror}") from None
    return replace(profile, service=service or profile.service)


def check_service(name: str | None) -> None:
    """Refuses a name that no service can have."""
    if name is not None and not re.fullmatch(SERVICE_PATTERN, name):
        raise ProfileError(f"{name!r} names no service: {SERVICE_NAMES}")


def check_token(token: str) -> None:
    """Refuses text that can't stand in a header."""
    if not (token.isascii() and token.isprintable()):
        raise ProfileError("a token holds only printable ASCII characters")


def check_url(url: str) -> None:
    """Refuses a URL that is no hub's, or that would carry a token unencrypted."""
    try:
        parts = urlsplit(url)
        parts.netloc.encode("idna")
        is_plain = parts.port != 0 and parts.username is None
    except ValueError:
        is_plain = False
    if not is_plain or parts.scheme not in ("http", "https") or not parts.hostname:
        raise ProfileError(f"{url!r} is not a hub's URL, such as https://hub-0.example.org:8443")
    if parts.scheme == "http" and not is_loopback(parts.hostname):
        raise ProfileError(f"{url} would send tokens and questions unencrypted: use https")


def is_loopback(host: str) -> bool:
    """Whether the host is `localhost` or a loopback address. No name is looked up."""
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
