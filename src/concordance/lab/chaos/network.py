"""Routes every link of a cluster through relays on loopback, and cuts and heals them."""

import json
import subprocess
import sys
from collections import Counter
from collections.abc import Iterable
from contextlib import ExitStack
from typing import IO, cast

from concordance.errors import ConcordanceError
from concordance.lab.chaos import relay
from concordance.lab.chaos.history import Cut
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.ports import HOST, claim_port


class Network:
    def __init__(self, cluster: Cluster, stack: ExitStack) -> None:
        """Takes effect from each process's next start. The relays end with `stack`."""
        self._cuts: Counter[Cut] = Counter()  # overlapping partitions may share a cut
        self._relays: dict[str, _Relay] = {}
        for hub in cluster.config(cluster.hubs[0]).consortium.hubs:
            diallers = [name for name in cluster.processes if name != hub.name]
            ports = {name: stack.enter_context(claim_port()).getsockname()[1] for name in diallers}
            self._relays[hub.name] = _Relay([hub.link_address, json.dumps(ports)], stack)
            for name, port in ports.items():
                cluster.route(name, hub.name, f"{HOST}:{port}")
        self._apply()  # returns once they all listen

    def cut(self, cuts: Iterable[Cut]) -> None:
        self._cuts += Counter(cuts)
        self._apply()

    def heal(self, cuts: Iterable[Cut]) -> None:
        self._cuts -= Counter(cuts)
        self._apply()

    def _apply(self) -> None:
        for hub, each in self._relays.items():
            unheard = [sender for sender, receiver in self._cuts if receiver == hub]
            deaf = [receiver for sender, receiver in self._cuts if sender == hub]
            each.tell(json.dumps([unheard, deaf]))
        for each in self._relays.values():
            each.hear()


class _Relay:
    def __init__(self, arguments: list[str], stack: ExitStack) -> None:
        command, pipe = [sys.executable, "-P", "-m", relay.__name__, *arguments], subprocess.PIPE
        process = stack.enter_context(
            subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, start_new_session=True)
        )
        stack.callback(process.kill)
        self._input = cast(IO[str], process.stdin)
        self._output = cast(IO[str], process.stdout)

    def tell(self, line: str) -> None:
        print(line, file=self._input, flush=True)

    def hear(self) -> str:
        if not (line := self._output.readline()):
            raise ConcordanceError("a relay has died, so the run's partitions can't be trusted")
        return line
