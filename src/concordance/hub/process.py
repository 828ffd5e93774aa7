"""A hub replica's process: its listeners and its standing duties."""

import asyncio
import gc
import logging
import sys

from concordance.hub.config import HubConfig
from concordance.hub.http.server import Server
from concordance.hub.links.listener import Listener
from concordance.hub.parts import Hub
from concordance.wire.dialling import keep_linked
from concordance.wire.tls import Credentials

log = logging.getLogger(__name__)

_CERTIFICATE_POLL_S = 1.0
# Each TLS read and write gives up the GIL, and a question takes 80 of them. At the default of
# 5 ms, one busy thread would make the event loop wait that long for each.
_SWITCH_INTERVAL_S = 0.00005


async def run(config: HubConfig, stopping: asyncio.Event) -> None:
    hub = Hub(config)
    credentials = hub.credentials
    listener = Listener(config.link_listen, credentials, hub.route)
    server = Server(hub)
    duties = [
        listener.run(),
        hub.epochs.replication.run(),
        hub.replays.run(),
        hub.muting.run(),
        hub.orders.keep_saved(),
        _follow_certificates(credentials, server),
        *(part.run() for part in (hub.audit, hub.spot_checks) if part is not None),
        # Of each pair of replicas, the one with the lower name dials.
        *(
            keep_linked(peer, credentials, hub.peers)
            for peer in config.consortium.hubs
            if config.name < peer.name
        ),
    ]
    gc.freeze()
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    log.info(
        "%s takes links on %s, HTTP on %s", config.name, config.link_listen, config.http_listen
    )
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(duty) for duty in duties]
        await server.serve_until(stopping)
        for task in tasks:
            task.cancel()
    if hub.audit is not None:
        await hub.audit.flush()
    log.info("stopped")


async def _follow_certificates(credentials: Credentials, server: Server) -> None:
    while True:
        await asyncio.sleep(_CERTIFICATE_POLL_S)
        credentials.refresh()
        server.refresh_certificate()
