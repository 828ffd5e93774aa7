"""Which nodes the injected faults kept from a hub during a call. It trusts no hub's account."""

import math
from collections.abc import Iterable

from concordance.lab.chaos.history import PLAIN, Call, Fault, History, Injection


class Silences:
    """Looks up which nodes were, or may have been, out of a hub's reach."""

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
        hubs = self._history.hubs
        faults = [each.fault for each in self._history.injections if _meets(each, call)]
        struck = {name for fault in faults for name in fault.names}
        for hub, injections in self._by_hub.items():
            silent = _union(nodes for each, nodes in injections if _meets(each, call))
            bad = silent | self._history.lies.keys() | struck - set(hubs)
            if hub not in struck and len(bad) <= budget and not _is_cut_off(hub, hubs, faults):
                return False
        return True


def _meets(injection: Injection, call: Call) -> bool:
    ended_s = injection.ended_s or math.inf
    return injection.started_s < _returned_s(call) and call.sent_s < ended_s


def _is_cut_off(hub: str, hubs: list[str], faults: list[Fault]) -> bool:
    """Whether cuts may keep it from the newest epoch. Any sound majority holds a copy of that."""
    cuts = [cut for fault in faults for cut in fault.cuts if hub in cut]
    apart = {name for cut in cuts for name in cut if name in hubs} - {hub}
    in_reach = set(hubs) - apart - {name for fault in faults for name in fault.names}
    return bool(apart) and 2 * len(in_reach) <= len(hubs)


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
