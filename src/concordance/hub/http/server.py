"""Serves the API: plain HTTP on loopback, TLS anywhere else."""

import asyncio
import ipaddress
import logging
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import uvicorn

from concordance.hub.http.connection import Connection
from concordance.hub.http.routes import make_app
from concordance.hub.http.services import Services
from concordance.hub.listening import Acceptor
from concordance.wire.tls import NO_PASSWORD, stamp_of

log = logging.getLogger(__name__)

_DRAIN_S = 10
_KEEP_ALIVE_S = 120  # above that of clients and load balancers, so that they close first


class Server(uvicorn.Server):
    def __init__(self, hub: Services) -> None:
        config = hub.config
        self._acceptor = Acceptor(config.http_listen)
        plain = ipaddress.ip_address(self._acceptor.socket.getsockname()[0]).is_loopback
        self._certificate, self._key = config.https_files
        self._stamp = stamp_of(self._certificate, self._key)
        super().__init__(
            uvicorn.Config(
                make_app(hub),
                http="httptools",
                ws="none",
                lifespan="off",
                log_config=None,
                log_level="warning",
                access_log=False,
                proxy_headers=False,
                server_header=False,
                timeout_keep_alive=_KEEP_ALIVE_S,
                timeout_graceful_shutdown=_DRAIN_S,
                ssl_certfile=None if plain else self._certificate,
                ssl_keyfile=None if plain else self._key,
                ssl_keyfile_password=NO_PASSWORD,
            )
        )
        self.config.load()

    async def serve_until(self, stopping: asyncio.Event) -> None:
        """Then stop listening, and finish the requests in progress."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.serve(sockets=[]))
            accepting = tasks.create_task(self._acceptor.run(self._take))
            await stopping.wait()
            accepting.cancel()
            self.should_exit = True

    async def _take(self, connection: socket.socket, host: str) -> None:
        config = self.config
        protocol = Connection(config, self.server_state, app_state={})
        connecting = asyncio.get_running_loop().connect_accepted_socket(
            lambda: protocol, connection, ssl=config.ssl
        )
        with suppress(OSError):  # a failed handshake is the caller's to report
            # Cancelled, uvloop would close a plain connection without telling its protocol.
            await (connecting if config.ssl else asyncio.shield(connecting))

    def refresh_certificate(self) -> None:
        try:
            if self.config.ssl is None:
                return
            if (stamp := stamp_of(self._certificate, self._key)) != self._stamp:
                self._stamp = stamp
                # Tried on a spare context first: a failure would leave the live one half changed.
                spare = type(self.config.ssl)(self.config.ssl.protocol)
                for context in (spare, self.config.ssl):
                    context.load_cert_chain(self._certificate, self._key, NO_PASSWORD)
        except OSError as error:
            log.warning("keeping the old HTTPS certificate: %s", error)

    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        yield  # the process handles them
