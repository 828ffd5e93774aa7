"""Gives each of a cluster's processes a wall clock that can be made to jump, from outside it."""

import struct
from importlib.util import find_spec
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.lab.cluster.cluster import Cluster

_SHIFT = struct.Struct("q")


class Clocks:
    def __init__(self, cluster: Cluster) -> None:
        """Takes effect from each process's next start."""
        library = find_spec(f"{__package__}._clock")
        if library is None or library.origin is None:
            raise ConcordanceError("this install was built without the library that shifts clocks")
        self._folder = cluster.directory / "clocks"
        self._folder.mkdir(exist_ok=True)
        # LD_PRELOAD can't name a path with a space in it, and LD_LIBRARY_PATH can.
        origin = Path(library.origin)
        for name in cluster.processes:
            (self._folder / name).write_bytes(_SHIFT.pack(0))
            cluster.environments[name] = {
                "LD_LIBRARY_PATH": str(origin.parent),
                "LD_PRELOAD": origin.name,
                "CONCORDANCE_CLOCK_FILE": str(self._folder / name),
            }

    def shift(self, name: str, shift_s: int) -> None:
        with (self._folder / name).open("r+b") as file:  # in place, since the process maps it
            file.write(_SHIFT.pack(shift_s))
