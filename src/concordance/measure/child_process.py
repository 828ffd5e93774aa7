"""A module as a child process, which is told things a line of JSON at a time."""

import subprocess
import sys
from contextlib import ExitStack
from types import ModuleType
from typing import IO, cast

import msgspec


class ChildProcess:
    """Runs a module with pipes for its input and output."""

    def __init__(
        self, stack: ExitStack, module: ModuleType, *arguments: str, own_session: bool = False
    ) -> None:
        """It is killed when `stack` ends. In its own session, Ctrl-C does not reach it."""
        command, pipe = [sys.executable, "-P", "-m", module.__name__, *arguments], subprocess.PIPE
        process = stack.enter_context(
            subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=own_session)
        )
        stack.callback(process.kill)
        self._input = cast(IO[bytes], process.stdin)
        self.output = cast(IO[bytes], process.stdout)

    def tell(self, value: object) -> None:
        """Sends the child one value, as a line of JSON."""
        self._input.write(msgspec.json.encode(value, enc_hook=str) + b"\n")
        self._input.flush()
