"""Running a long-lived process, such as a hub or a node."""

import asyncio
import fcntl
import gc
import json
import logging
import os
import resource
import signal
import socket
import sys
import threading
import traceback
import warnings
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import UTC, datetime
from functools import cache
from typing import Any

import uvloop

LOG_FORMAT = "CONCORDANCE_LOG_FORMAT"  # in the environment, so that child processes follow it
# Questions make little cyclic garbage. At the default of 700, the collector would walk each one
# several times while it waits.
_OBJECTS_PER_COLLECTION = 20_000
_DESCRIPTORS_READY = 1 << 14  # at 8 bytes each
# The loggers whose words are known to be safe. An exporter sees only spans, which hold no text.
_DISCREET = ("concordance.", "opentelemetry.exporter.")


class _Discreet(logging.Formatter):
    """A library's message or an error's words may quote a request, so only their places show."""

    def format(self, record: logging.LogRecord) -> str:
        shown = logging.makeLogRecord(vars(record) | {"exc_text": None})
        if not record.name.startswith(_DISCREET):
            shown.msg = f"{record.name} logged this at {record.filename}:{record.lineno}"
            shown.args = ()
        return super().format(shown)

    def formatException(self, details: Any) -> str:
        lines, error, seen = list[str](), details[1], set[int]()
        while error is not None and id(error) not in seen:
            seen.add(id(error))
            kind = type(error).__name__
            if type(error) is OSError and isinstance(error.errno, int):
                kind += f": {os.strerror(error.errno)}"
            frames = "".join(traceback.format_tb(error.__traceback__))
            lines.append(f"Traceback (most recent call last):\n{frames}{kind}")
            is_group = isinstance(error, BaseExceptionGroup)
            error = error.exceptions[0] if is_group else error.__cause__ or error.__context__
        return "\nThat led to:\n".join(reversed(lines))


class _JsonLines(_Discreet):
    def format(self, record: logging.LogRecord) -> str:
        time = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        message = super().format(record)  # with any traceback
        return json.dumps({"time": time, "level": record.levelname, "message": message})


def start_logging() -> None:
    """Sends the log to stderr, with the time and level on each line."""
    handler, layout = logging.StreamHandler(), "%(asctime)s %(levelname)s %(message)s"
    is_json = os.environ.get(LOG_FORMAT) == "json"
    handler.setFormatter(_JsonLines() if is_json else _Discreet(layout))
    logging.basicConfig(level=logging.WARNING, handlers=[handler])
    logging.getLogger("concordance").setLevel(logging.INFO)
    # Python would print these itself, with their words.
    warnings.showwarning = _log_warning
    threading.excepthook = sys.unraisablehook = _log_uncaught


def _log_warning(
    message: Any, category: type, filename: str, lineno: int, file: Any = None, line: Any = None
) -> None:
    logging.getLogger(__name__).warning("%s at %s:%d", category.__name__, filename, lineno)


def _log_uncaught(details: Any) -> None:
    if details.exc_type is not SystemExit:
        logging.getLogger(__name__).error("an error was not caught", exc_info=details.exc_value)


def raise_descriptor_limit() -> None:
    """Each waiting question holds a descriptor, and the usual soft limit is only 1,024.

    It also makes the kernel's table of them large now. In a process with threads, each doubling
    blocks for many milliseconds, and would come just as a burst of callers does.
    """
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError, OSError):  # macOS reports a hard limit that it won't grant
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(OSError), socket.socket() as spare:
        os.close(fcntl.fcntl(spare, fcntl.F_DUPFD_CLOEXEC, min(limit, _DESCRIPTORS_READY) - 1))


@cache
def prepare_process() -> None:
    """Call it before making anything that must be freed later. It acts only once."""
    os.umask(os.umask(0o077) | 0o007)  # a folder that the operator made may be open to all
    raise_descriptor_limit()
    gc.freeze()  # or every full collection would stall the loop to walk the imported modules
    gc.set_threshold(_OBJECTS_PER_COLLECTION)


def run_service(run: Callable[[asyncio.Event], Awaitable[None]]) -> None:
    """Call `run` with an event that SIGTERM and SIGINT set, and wait for it to return."""

    async def main() -> None:
        stopping = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stopping.set)
        await run(stopping)

    prepare_process()
    uvloop.run(main())
