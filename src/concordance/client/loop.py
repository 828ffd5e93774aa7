"""The event loop of the blocking client, which a process may fork after using.

uvloop looks up addresses on libuv's pool of threads. Once that has started, a forked child crashes
as it exits, joining threads that it lacks. Python's own pool takes no work once the main thread
has ended. So each look-up of a name gets a thread of its own.
"""

import asyncio
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

import uvloop


class ForkSafeLoop(uvloop.Loop):
    """uvloop, without its pool of threads."""

    async def getaddrinfo(
        self,
        host: bytes | str | None,
        port: bytes | str | int | None,
        *,
        family: int = 0,
        type: int = 0,
        proto: int = 0,
        flags: int = 0,
    ) -> Any:
        """As `socket.getaddrinfo`."""
        with suppress(socket.gaierror):
            numeric = flags | socket.AI_NUMERICHOST
            return socket.getaddrinfo(host, port, family, type, proto, numeric)
        found: Future[Any] = Future()

        def look_up() -> None:
            if found.set_running_or_notify_cancel():
                try:
                    found.set_result(socket.getaddrinfo(host, port, family, type, proto, flags))
                except Exception as error:
                    found.set_exception(error)

        threading.Thread(target=look_up, name="concordance-look-up", daemon=True).start()
        return await asyncio.wrap_future(found)
