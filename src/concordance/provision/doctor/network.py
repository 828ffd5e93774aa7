"""Checks of ports, links and clocks. They reach only the addresses in the configuration."""

import asyncio
import http.client
import ssl
import time
from email.utils import parsedate_to_datetime
from urllib.parse import urlsplit

import msgspec

from concordance.hub.config import HubConfig
from concordance.hub.listening import listen_on
from concordance.node.config import NodeConfig
from concordance.node.running import is_running
from concordance.provision.doctor.results import Level, Verdicts
from concordance.version import __version__
from concordance.wire.consortium import HubEntry, split_address
from concordance.wire.dialling import server_name
from concordance.wire.frames import FrameReader, Violation
from concordance.wire.messages import MAX_NODE_FRAME_BYTES, Hello
from concordance.wire.sockets import open_socket
from concordance.wire.tls import Credentials, identify

_TIMEOUT_S = 5.0
_CLOCK_WARNING_S = 60
_LOOPBACK_FOR = {"0.0.0.0": "127.0.0.1", "::": "[::1]"}


def ports(config: HubConfig) -> Verdicts:
    """Checks that the hub can listen on both of its addresses, or is already doing so."""
    for setting, address in (
        ("link_listen", config.link_listen),
        ("http_listen", config.http_listen),
    ):
        try:
            listen_on(address).close()
        except (OSError, OverflowError) as error:
            if _is_running(config):
                yield "ok", f"{setting} {address} is in use, and this hub is running"
            elif isinstance(error, PermissionError):
                advice = "the systemd unit grants it, and this shell lacks it"
                yield "warning", f"{setting} {address} needs CAP_NET_BIND_SERVICE: {advice}"
            else:
                yield "problem", f"can't listen on {setting} {address}: {error}"
        else:
            yield "ok", f"{setting} {address} is free"


def metrics_port(config: NodeConfig) -> Verdicts:
    """Checks that a node that is stopped could serve its metrics, without which it won't start."""
    if (address := config.metrics_listen) and not is_running(config.data_dir):
        try:
            listen_on(address).close()
        except (OSError, OverflowError) as error:
            yield "problem", f"can't listen on metrics_listen {address}: {error}"
        else:
            yield "ok", f"metrics_listen {address} is free"


def link(config: HubConfig | NodeConfig, hub: HubEntry) -> Verdicts:
    """Says no hello, so the link that the running process has is left alone."""
    place = f"{hub.name} at {hub.link_address}"
    # Hubs are set up one after another, so the first finds no other.
    unreachable: Level = "warning" if isinstance(config, HubConfig) else "problem"
    try:
        with _shake_hands(config, hub.link_address) as connection:
            peer = identify(connection.getpeercert() or {})
            if (peer.role, peer.name) != ("hub", hub.name):
                yield "problem", f"{hub.link_address} is {peer.role} {peer.name}, not {hub.name}"
            elif hub.name == config.name:
                yield "ok", f"{place} leads to this hub"
            else:
                yield from _greeting(place, connection)
    except ssl.SSLCertVerificationError as error:
        yield "problem", f"the certificate of {place} fails here: {error.verify_message}"
    except OSError as error:
        yield unreachable, f"{place} can't be reached: {str(error) or 'timed out'}"


def url_and_clock(config: HubConfig, hub: HubEntry) -> Verdicts:
    """Checks that a hub's URL answers as clients need, and that its clock agrees with ours."""
    url = urlsplit(hub.url)
    context = ssl.create_default_context()
    context.load_verify_locations(config.tls.authority)
    connection = (
        http.client.HTTPSConnection(url.netloc, timeout=_TIMEOUT_S, context=context)
        if url.scheme == "https"
        else http.client.HTTPConnection(url.netloc, timeout=_TIMEOUT_S)
    )
    try:
        connection.request("GET", f"{url.path.rstrip('/')}/health/live")
        reply = connection.getresponse()
    except ssl.SSLCertVerificationError as error:
        yield "problem", f"clients will reject {hub.url}: {error.verify_message}"
    except (OSError, http.client.HTTPException) as error:
        yield "warning", f"{hub.url} can't be reached: {error!r}"
    else:
        yield "ok" if reply.status == 200 else "problem", f"{hub.url} replies {reply.status}"
        if date := reply.getheader("Date"):
            skew_s = abs(time.time() - parsedate_to_datetime(date).timestamp())
            if skew_s > _CLOCK_WARNING_S:
                yield "warning", f"this clock and {hub.name}'s differ by {skew_s:,.0f} s"
    finally:
        connection.close()


def _is_running(config: HubConfig) -> bool:
    host, port = split_address(config.link_listen)
    address = f"{_LOOPBACK_FOR[host]}:{port}" if host in _LOOPBACK_FOR else config.link_listen
    try:
        with _shake_hands(config, address) as connection:
            return identify(connection.getpeercert() or {}).name == config.name
    except (OSError, OverflowError):
        return False


def _shake_hands(config: HubConfig | NodeConfig, address: str) -> ssl.SSLSocket:
    context = Credentials(config.tls).client
    proxy = config.proxy if isinstance(config, NodeConfig) else None
    with asyncio.run(open_socket(address, proxy)) as plain:
        plain.settimeout(_TIMEOUT_S)
        return context.wrap_socket(plain, server_hostname=server_name(address))


def _greeting(place: str, connection: ssl.SSLSocket) -> Verdicts:
    try:
        hello = _read_hello(connection)
    except (ConnectionError, ssl.SSLError):
        yield "problem", f"{place} turns this certificate away: is it expired or revoked?"
    except (Violation, msgspec.DecodeError):
        yield "problem", f"{place} does not greet as a hub does"
    else:
        if hello.is_compatible:
            yield "ok", f"{place} accepts this certificate, and runs version {hello.version}"
        else:
            yield "problem", f"{place} runs {hello.version}, which can't talk to {__version__}"


def _read_hello(connection: ssl.SSLSocket) -> Hello:
    reader = FrameReader(MAX_NODE_FRAME_BYTES)
    while data := connection.recv(4096):
        for payload in reader.feed(data):
            return msgspec.msgpack.decode(payload, type=Hello)
    raise ConnectionResetError
