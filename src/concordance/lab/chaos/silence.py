"""Which nodes the injected faults kept from a hub during a call. It trusts no hub's account."""

import math
from collections.abc import Iterable

from concordance.lab.chaos.history import PLAIN, Call, Fault, History, Injection


class Silences:
    def __init__(self, history: History) -> None:
        self._history = history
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
        return _union(nodes for each, nodes in self._by_hub[call.hub or ""] if _meets(each, call))

    def excuse_refusal(self, call: Call, budget: int) -> bool:
        """Whether every hub had a fault of its own, or more bad nodes than the budget."""
        for hub, injections in self._by_hub.items():
            touched = set(self._history.lies)
            for each, nodes in injections:
                if _meets(each, call):
                    touched |= nodes | {*each.fault.names} - set(self._history.hubs)
                    touched |= {hub} if _strikes(each.fault, hub, self._history.hubs) else set()
            if hub not in touched and len(touched) <= budget:
                return False
        return True


def _meets(injection: Injection, call: Call) -> bool:
    ended_s = injection.ended_s or math.inf
    return injection.started_s < _returned_s(call) and call.sent_s < ended_s


def _strikes(fault: Fault, hub: str, hubs: list[str]) -> bool:
    """A hub that is cut off from another may be unable to fetch the newest epoch."""
    return hub in fault.names or any(hub in cut and set(cut) <= set(hubs) for cut in fault.cuts)


def _silenced(injection: Injection, hub: str, hubs: list[str]) -> set[str]:
    fault = injection.fault
    stopped = () if fault.kind == "clock" else fault.names
    return {*stopped, *(name for cut in fault.cuts if hub in cut for name in cut)} - set(hubs)


def _returned_s(call: Call) -> float:
    return call.returned_s or math.inf


def _union(sets: Iterable[set[str]]) -> set[str]:
    return set().union(*sets)


def needlessly_unanswered(history: History) -> list[Call]:
    """Calls through the client library that got no set, though a sound hub could have given one."""
    silences = Silences(history)
    budget = min((epoch.summary.budget for epoch in history.epochs.values()), default=0)
    failed = (call for call in history.calls if call.caller != PLAIN and not call.answer)
    return [call for call in failed if not silences.excuse_refusal(call, budget)]


def short_of_sound_nodes(history: History) -> list[Call]:
    """Calls answered without an honest node that had no fault. It used budget meant for liars."""
    silences = Silences(history)
    return [
        call
        for call, answer in history.answers()
        if answer.missing and set(answer.missing) - history.lies.keys() - silences.possible(call)
    ]
