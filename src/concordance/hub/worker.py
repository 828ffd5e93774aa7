"""A child process for a hub's slow Python, which in a thread would hold the GIL against answers.

Calls and results are pickled over the child's standard streams. It ends when its input closes,
so it can't outlive a hub that was killed.
"""

import asyncio
import os
import pickle
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Literal, TypeVar

Result = TypeVar("Result")
Mode = Literal["run", "hold", "ask"]

_LENGTH_BYTES = 8
_NICENESS = 5


class Worker:
    """Takes one call at a time. If the child dies, that call fails and the next starts another."""

    def __init__(self) -> None:
        self._process: asyncio.subprocess.Process | None = None

    async def run(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Calls the function in the child. It, its arguments and its result must pickle."""
        result: Result = await self._call("run", function, arguments)
        return result

    async def hold(self, factory: Callable[..., object], *arguments: object) -> None:
        """Make an object that stays in the child, in place of the last."""
        await self._call("hold", factory, arguments)

    async def ask(self, method: Callable[..., Result], *arguments: object) -> Result:
        """Call a method of the object that the child holds."""
        result: Result = await self._call("ask", method, arguments)
        return result

    async def aclose(self) -> None:
        """Kills the child, with any state that it holds, and waits for it to end."""
        process, self._process = self._process, None
        if process is not None:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _call(self, mode: Mode, function: object, arguments: tuple[object, ...]) -> Any:
        try:
            result, error = await self._exchange(pickle.dumps((mode, function, arguments)))
        except BaseException:
            await self.aclose()  # half a message may be under way
            raise
        if error is not None:
            raise error
        return result

    async def _exchange(self, call: bytes) -> Any:
        if self._process is None:
            pipe = asyncio.subprocess.PIPE
            # Its matrices are small, and a thread for every core would only take them from answers.
            environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
            self._process = await asyncio.create_subprocess_exec(
                sys.executable, "-P", "-m", __name__, stdin=pipe, stdout=pipe, env=environment
            )
        sending, receiving = self._process.stdin, self._process.stdout
        assert sending is not None and receiving is not None
        sending.write(call)
        length = int.from_bytes(await receiving.readexactly(_LENGTH_BYTES))
        return pickle.loads(await receiving.readexactly(length))


def _serve() -> None:
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)  # the hub may still need it while it drains
    os.nice(_NICENESS)
    held = None
    with os.fdopen(sys.stdout.fileno(), "wb") as output, suppress(EOFError, BrokenPipeError):
        while True:
            mode, function, arguments = pickle.load(sys.stdin.buffer)
            result, error = None, None
            try:
                if mode == "hold":
                    held = function(*arguments)
                else:
                    result = function(held, *arguments) if mode == "ask" else function(*arguments)
            except Exception as raised:
                error = raised
            reply = pickle.dumps((result, error))
            output.write(len(reply).to_bytes(_LENGTH_BYTES) + reply)
            output.flush()


if __name__ == "__main__":
    _serve()
