"""Which nodes the injected faults kept from a hub during a call. It trusts no hub's account."""

import math
from collections import defaultdict
from collections.abc import Callable

from concordance.lab.chaos.history import PLAIN, Call, Fault, History, Injection


class Silences:
    """Looks up which nodes were, or may have been, out of a hub's reach."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._last_s = max((call.returned_s or call.sent_s for call in history.calls), default=0)
        # A run may have a thousand stalls, so each is listed under the seconds that it touches.
        self._by_second = defaultdict[int, list[int]](list)
        for index, each in enumerate(history.injections):
            for second in self._seconds(each.started_s, each.ended_s or math.inf):
                self._by_second[second].append(index)
        self._by_hub = {
            hub: [_silenced(each, hub, history.hubs) for each in history.injections]
            for hub in history.hubs
        }

    def certain(self, call: Call) -> set[str]:
        """Those that can't have replied: a fault held them from before the call until after it."""
        return self._nodes(call, call.hub, _holds)

    def possible(self, call: Call) -> set[str]:
        """Those with a fault, or not yet recovered from one, at any time during the call."""
        return self._nodes(call, call.hub, _meets)

    def has_hub_fault(self, call: Call) -> bool:
        """Whether a fault named the call's own hub while the call was out."""
        return any(call.hub in each.fault.names for _, each in self._met(call))

    def excuse_refusal(self, call: Call, budget: int) -> bool:
        """Whether every hub had a fault of its own, or more bad nodes than the budget."""
        hubs = self._history.hubs
        replicas = [hub for hub in hubs if hub not in self._history.answering]
        faults = [each.fault for _, each in self._met(call)]
        struck = {name for fault in faults for name in fault.names}
        for hub in hubs:
            bad = self._nodes(call, hub, _meets) | self._history.lies.keys() | struck - set(hubs)
            if hub not in struck and len(bad) <= budget and not _is_cut_off(hub, replicas, faults):
                return False
        return True

    def _nodes(
        self, call: Call, hub: str | None, counts: Callable[[Injection, Call], bool]
    ) -> set[str]:
        """With no `hub`, as for a refusal through the library, those of any hub."""
        nodes: set[str] = set()
        for index, each in self._met(call):
            if counts(each, call):
                nodes.update(*(self._by_hub[h][index] for h in ([hub] if hub else self._by_hub)))
                if count := each.fault.count:
                    nodes.update(self._history.evidence[call.question].best_informed[:count])
        return nodes

    def _met(self, call: Call) -> list[tuple[int, Injection]]:
        seconds = self._seconds(call.sent_s, _returned_s(call))
        near = {index for second in seconds for index in self._by_second.get(second, ())}
        injections = self._history.injections
        return [(index, injections[index]) for index in near if _meets(injections[index], call)]

    def _seconds(self, from_s: float, until_s: float) -> range:
        return range(int(min(from_s, self._last_s)), int(min(until_s, self._last_s)) + 1)


def _holds(injection: Injection, call: Call) -> bool:
    return injection.held_s < call.sent_s and _returned_s(call) < (injection.mended_s or math.inf)


def _meets(injection: Injection, call: Call) -> bool:
    ended_s = injection.ended_s or math.inf
    return injection.started_s < _returned_s(call) and call.sent_s < ended_s


def _is_cut_off(hub: str, replicas: list[str], faults: list[Fault]) -> bool:
    """Whether cuts may keep it from the newest epoch. Any sound majority holds a copy of that."""
    cuts = [cut for fault in faults for cut in fault.cuts if hub in cut]
    apart = {name for cut in cuts for name in cut if name in replicas} - {hub}
    in_reach = set(replicas) - apart - {name for fault in faults for name in fault.names}
    return bool(apart) and 2 * len(in_reach) <= len(replicas)


def _silenced(injection: Injection, hub: str, hubs: list[str]) -> set[str]:
    fault = injection.fault
    stopped = () if fault.kind == "clock" else fault.names
    return {*stopped, *(name for cut in fault.cuts if hub in cut for name in cut)} - set(hubs)


def _returned_s(call: Call) -> float:
    return call.returned_s or math.inf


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
