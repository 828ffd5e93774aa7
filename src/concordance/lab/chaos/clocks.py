"""Gives each of a cluster's processes a wall clock that can be made to jump, from outside it."""

import os
import shlex
import struct
import subprocess
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.lab.cluster.cluster import Cluster

_SHIFT = struct.Struct("q")
_SOURCE = Path(__file__).with_name("shifted_clock.c")
_LIBRARY = "shifted_clock.so"


class Clocks:
    """A file for each process holds its shift, and a preloaded library adds that to the time."""

    def __init__(self, cluster: Cluster) -> None:
        """Takes effect from each process's next start."""
        self._folder = cluster.directory / "clocks"
        self._folder.mkdir(exist_ok=True)
        _compile(self._folder / _LIBRARY)
        for name in cluster.processes:
            (self._folder / name).write_bytes(_SHIFT.pack(0))
            variables = {
                # LD_PRELOAD can't name a path with a space in it, and LD_LIBRARY_PATH can.
                "LD_LIBRARY_PATH": str(self._folder),
                "LD_PRELOAD": _LIBRARY,
                "CONCORDANCE_CLOCK_FILE": str(self._folder / name),
            }
            cluster.set_environment(name, variables)

    def shift(self, name: str, shift_s: int) -> None:
        """Sets the process's wall clock this far from the true time, at once."""
        with (self._folder / name).open("r+b") as file:  # in place, since the process maps it
            file.write(_SHIFT.pack(shift_s))


def _compile(library: Path) -> None:
    compiler = shlex.split(os.environ.get("CC") or "cc")
    command = [*compiler, "-shared", "-fPIC", "-O2", str(_SOURCE), "-o", str(library), "-ldl"]
    try:
        subprocess.run(command, check=True, capture_output=True, text=True)
    except FileNotFoundError:
        raise ConcordanceError(
            f"shifting clocks needs a C compiler, and {compiler[0]} was not found; set CC"
        ) from None
    except subprocess.CalledProcessError as error:
        raise ConcordanceError(f"{_SOURCE.name} did not compile: {error.stderr}") from None
