"""The dialling end of a link to a hub."""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Mapping

from concordance.wire.channel import HUNG_UP, Channel, Handler
from concordance.wire.consortium import HubEntry, split_address
from concordance.wire.frames import Violation
from concordance.wire.sockets import ProxyRefused, open_socket
from concordance.wire.stream import TlsStream
from concordance.wire.tickets import WITH_SIGNER
from concordance.wire.tls import Credentials, Identity

log = logging.getLogger(__name__)

_HANDSHAKE_TIMEOUT_S = 10.0
_RETRY_S = (0.1, 0.5)
_STAND_BY_POLLS = 6  # of the longest wait between retries
# A proxy that refuses a login may lock the account if it is tried often. The wait doubles.
_FIRST_DENIED_WAIT_S = 30.0
_LONGEST_DENIED_WAIT_S = 900.0
# How long before its certificate expires a hub is dialled again, in case it has renewed it. Each
# link draws its own moment, or a node would lose all its hubs at once when their year is up.
_BEFORE_EXPIRY_S = (3_600, 86_400)


async def dial(
    hub: HubEntry,
    credentials: Credentials,
    handler: Handler,
    proxy: str | None = None,
    has_dialled_in: Callable[[], bool] | None = None,
) -> Channel:
    """Connect once. Raises OSError, TimeoutError included."""

    def route(peer: Identity) -> Handler:
        if (peer.role, peer.name) != ("hub", hub.name):
            raise Violation(f"showed the certificate of {peer.role} {peer.name}")
        if handler.terms is WITH_SIGNER and not peer.is_applying:  # it would seat this link
            raise Violation("runs a release that signs no certificates")
        if has_dialled_in and has_dialled_in():
            raise Violation("has dialled in meanwhile")
        return handler

    connection = await open_socket(hub.link_address, proxy)
    channel = Channel(route, dialled=True, introduction=credentials.introduction)
    stream = TlsStream(connection, credentials.client, server_name(hub.link_address))
    await stream.open(channel, _HANDSHAKE_TIMEOUT_S)
    return channel


async def keep_linked(
    name: str,
    hubs: Mapping[str, HubEntry],
    credentials: Credentials,
    handler: Handler,
    proxy: str | None = None,
    has_dialled_in: Callable[[], bool] | None = None,
) -> None:
    """Keep one link up until cancelled. A cause of failure is logged once, not at each retry.

    Each attempt looks the hub up afresh, since it may have moved. With `has_dialled_in`, it is
    the hub that should dial, and this end does only if that one has not for a while.
    """
    logged, denied_wait_s = None, _FIRST_DENIED_WAIT_S
    while True:
        if has_dialled_in:
            await _stand_by(has_dialled_in)
        hub, wait_s = hubs[name], random.uniform(*_RETRY_S)
        try:
            channel = await dial(hub, credentials, handler, proxy, has_dialled_in)
        except OSError as error:
            problem = f"cannot be reached: {str(error) or 'timed out'}"
            if isinstance(error, ProxyRefused) and error.is_denial:
                wait_s = denied_wait_s
                denied_wait_s = min(2 * denied_wait_s, _LONGEST_DENIED_WAIT_S)
        else:
            denied_wait_s = _FIRST_DENIED_WAIT_S
            await _hold(channel)
            problem = ending_of(channel)
            if channel.version is not None:
                logged = None  # the link was up, so its loss is news whatever the cause
        if problem != logged:
            log.warning("%s at %s %s", hub.name, hub.link_address, problem)
            logged = problem
        await asyncio.sleep(wait_s)


def ending_of(channel: Channel) -> str:
    """Why a dialled link ended. A hub that turns a certificate away gives no reason."""
    if channel.version is None and channel.close_reason == HUNG_UP:
        return "hung up before its hello: is this certificate revoked or expired?"
    return str(channel.close_reason)


async def _stand_by(has_dialled_in: Callable[[], bool]) -> None:
    polls = 0
    while polls < _STAND_BY_POLLS:
        await asyncio.sleep(_RETRY_S[1])
        polls = 0 if has_dialled_in() else polls + 1


async def _hold(channel: Channel) -> None:
    """Wait until the link ends."""
    left_s = channel.peer.expires_s - time.time()
    earliest_s, latest_s = left_s - _BEFORE_EXPIRY_S[1], left_s - _BEFORE_EXPIRY_S[0]
    try:
        # A link made within the last day lasts until the expiry itself.
        async with asyncio.timeout(
            random.uniform(earliest_s, latest_s) if earliest_s > 0 else None
        ):
            await channel.ended.wait()
    except TimeoutError:
        channel.close("is being dialled again, as its certificate will soon expire")
    finally:
        channel.close("is no longer dialled: it was removed, or this process is stopping")


def server_name(address: str) -> str:
    """What the handshake names as its server (SNI), by which firewalls and gateways route."""
    return split_address(address)[0].rstrip(".")
