"""Routes every link of a cluster through relays on loopback, and cuts and heals them."""

import json
from collections import Counter
from collections.abc import Iterable
from contextlib import ExitStack

from concordance.errors import ConcordanceError
from concordance.lab.chaos import relay
from concordance.lab.chaos.history import Cut
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.ports import HOST, claim_port
from concordance.measure.child_process import ChildProcess
from concordance.provision.authority import Authority


class Network:
    """The relays, and the cuts that they now hold."""

    def __init__(self, cluster: Cluster, stack: ExitStack) -> None:
        """Takes effect from each process's next start. The relays end with `stack`."""
        self._cuts: Counter[Cut] = Counter()  # overlapping partitions may share a cut
        self._relays: dict[str, ChildProcess] = {}
        for hub in Authority(cluster.directory).book.hubs.values():
            diallers = [name for name in cluster.processes if name != hub.name]
            ports = {name: stack.enter_context(claim_port()).getsockname()[1] for name in diallers}
            self._relays[hub.name] = ChildProcess(
                stack, relay, hub.link_address, json.dumps(ports), own_session=True
            )
            for name, port in ports.items():
                cluster.route(name, hub.name, f"{HOST}:{port}")
        self._apply()  # returns once they all listen

    def cut(self, cuts: Iterable[Cut]) -> None:
        """Holds back traffic in these directions. Cuts may overlap, and are counted."""
        self._cuts += Counter(cuts)
        self._apply()

    def heal(self, cuts: Iterable[Cut]) -> None:
        """Undoes one `cut`. Traffic flows again where no other cut remains."""
        self._cuts -= Counter(cuts)
        self._apply()

    def _apply(self) -> None:
        for hub, each in self._relays.items():
            unheard = [sender for sender, receiver in self._cuts if receiver == hub]
            deaf = [receiver for sender, receiver in self._cuts if sender == hub]
            each.tell([unheard, deaf])
        if not all(each.output.readline() for each in self._relays.values()):
            raise ConcordanceError("a relay has died, so the run's partitions can't be trusted")
