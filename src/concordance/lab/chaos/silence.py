"""Which nodes the injected faults kept from a hub during a call. It trusts no hub's account."""

import math
from collections.abc import Iterable

from concordance.lab.chaos.history import Call, History, Injection


class Silences:
    def __init__(self, history: History) -> None:
        self._by_hub = {
            hub: [(each, _silenced(each, hub, history.hubs)) for each in history.injections]
            for hub in history.hubs
        }

    def certain(self, call: Call) -> set[str]:
        """Those that can't have replied: a fault held them from before the call until after it."""
        return _union(
            nodes
            for each, nodes in self._by_hub[call.hub or ""]
            if each.held_s < call.sent_s and _returned_s(call) < (each.mended_s or math.inf)
        )

    def possible(self, call: Call) -> set[str]:
        """Those with a fault, or not yet recovered from one, at any time during the call."""
        return _union(
            nodes
            for each, nodes in self._by_hub[call.hub or ""]
            if each.started_s < _returned_s(call) and call.sent_s < (each.ended_s or math.inf)
        )


def _silenced(injection: Injection, hub: str, hubs: list[str]) -> set[str]:
    fault = injection.fault
    stopped = () if fault.kind == "clock" else fault.names
    return {*stopped, *(name for cut in fault.cuts if hub in cut for name in cut)} - set(hubs)


def _returned_s(call: Call) -> float:
    return call.returned_s or math.inf


def _union(sets: Iterable[set[str]]) -> set[str]:
    return set().union(*sets)
