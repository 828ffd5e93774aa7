"""What a record shows of "Nodes that go together" in docs/silence.md."""

import bisect
import functools
import math
import re
from collections import defaultdict
from datetime import datetime

from history import hub_of, statuses
from rig import HUBS

JUST_GONE_S = 1
DEADLINE_S = 0.4  # by then, a hub has settled the questions that a node took before its fault
LIST_LENGTH = 50
DROPPED = re.compile(r"^(.{23}) \w+ (\S+) sent a (?:malformed|frame of)", re.MULTILINE)


class Departures:
    """When each node left each hub, as far as the ledger and the answers prove it."""

    def __init__(self, history):
        self.history, self.answers, self.faults = history, defaultdict(list), defaultdict(list)
        for call in sorted(history.answered, key=lambda call: call["sent"]):
            self.answers[hub_of(call)].append(call)
        for fault in history.events["fault"]:
            if fault["cause"] != "plug-in":
                self.faults[fault["name"], fault["hub"]].append(fault)
        self.old_until = dict.fromkeys(HUBS, math.inf if history.is_upgrade else -math.inf)
        for event in history.events["signal"] if history.is_upgrade else []:
            if event["signal"] == "SIGTERM":
                self.old_until[event["names"][0]] = event["at"]
        self.distrusts = defaultdict(list)
        for event in history.events["order"]:
            if event["action"] in ("quarantine", "revoke certificate"):
                self.distrusts[event["name"]].append([event["sent"], math.inf])
            elif event["action"] == "lift" and event["acknowledged"]:
                self.distrusts[event["name"]][-1][1] = event["at"]
        self.drops = defaultdict(list)  # a liar's garbage ends its link, which no ledger shows
        for hub in HUBS:
            for when, name in DROPPED.findall(history.written[f"{hub}.log"]):
                at = datetime.fromisoformat(when).timestamp() - history.events["run"][0]["clock_s"]
                self.drops[name, hub].append({"cause": "dropped", "since": at, "at": at})
        self.size_bound = functools.cache(history.size_bound)
        self.back_at = functools.cache(self.back_at)

    def within(self, hub, since, until):
        """The hub's answers that were both asked for and given in that time, latest first."""
        calls = self.answers[hub]
        first, end = (bisect.bisect(calls, t, key=lambda c: c["sent"]) for t in (since, until))
        return (calls[i] for i in reversed(range(first, end)) if calls[i]["done"] < until)

    def has_useful_bound(self, call):
        """None if the epoch was replaced before any hub was seen to serve it."""
        bound = self.size_bound(call["answer"]["epoch"])
        return bound and 2 * bound <= (len(self.history.conditions) or LIST_LENGTH)

    def is_long_gone(self, name, call):
        """A fault has kept it from every question since one that was answered a second ago."""
        hub, sent = hub_of(call), call["sent"]
        since = min(f["since"] for f in self.faults[name, hub] if f["since"] < sent < f["at"])
        kills = [f["at"] for f in self.faults[hub, hub] if f["cause"] == "killed"]
        since = max([since + DEADLINE_S, *(at for at in kills if at < call["done"])])
        earlier = self.within(hub, since, sent - JUST_GONE_S)
        return any(name in each["answer"]["missing"] for each in earlier)

    def back_at(self, name, hub, since):
        """When the hub next counted the node. Some liars never count, but do take questions."""
        calls = self.answers[hub]
        for index in range(bisect.bisect(calls, since, key=lambda c: c["sent"]), len(calls)):
            answer = calls[index]["answer"]
            is_few = len(answer["missing"]) <= self.history.spare(answer["epoch"])
            took = is_few and name in self.history.liars and name in answer.get("unfinished", ())
            if took or name not in answer["missing"] + answer["muted"]:
                return calls[index]["done"]
        return math.inf

    def may_have_just_gone(self, name, call):
        """A fault of its own or of the hub's had begun, and the node is not yet back.

        A plug-in in trouble goes only with its first question, and is in doubt from then on.
        """
        hub = hub_of(call)
        if name in call["troubled"] | call["quarantined"] | call["revoked"]:
            return False
        if name in call["silent"] and self.is_long_gone(name, call):
            return False
        for fault in self.faults[name, hub] + self.drops[name, hub] + self.faults[hub, hub]:
            if fault["since"] - DEADLINE_S < call["done"]:
                is_scorer = fault["cause"] == "troubled"
                until = fault["since"] if is_scorer else self.back_at(name, hub, fault["at"])
                if call["sent"] < until:
                    return True
        return False

    def absent(self, call):
        """With no trace, a node that an order may have shut out is not taken to be absent."""
        answer = call["answer"]
        if answer.get("trace"):
            absent = {name for name, status in statuses(call).items() if status == "absent"}
            return absent - set(answer["muted"])
        return {
            name
            for name in set(answer["missing"]) - set(answer["unfinished"])
            if not any(at < call["done"] and call["sent"] < end for at, end in self.distrusts[name])
        }

    def just_gone(self, names, call):
        """Those of the nodes that the call's hub had counted within its last second."""
        away = set(names)
        for each in self.within(hub_of(call), call["done"] - JUST_GONE_S, call["sent"]):
            if not away:
                break
            away &= {*each["answer"]["missing"], *each["answer"]["muted"]}
        return names - away


def cut_off_and_unfinished(call):
    """Those that never got the question, and can't be in doubt since they run no plug-in."""
    return set(call["answer"]["unfinished"]) & call["silent"] - call["plug-in"]


def wrongly_together(departures, call, together, spare, useful):
    """What is wrong with an answer in which nodes that never got the question are unfinished."""
    answer = call["answer"]
    named = answer["missing" if useful else "unfinished"]
    if sum(departures.may_have_just_gone(name, call) for name in named) <= spare:
        yield "too few", together
    if distrusted := together & (call["quarantined"] | call["revoked"]):
        yield "distrusted", distrusted
    if late := {name for name in together if departures.is_long_gone(name, call)}:
        yield "long gone", late
    left_out = departures.just_gone(absent := departures.absent(call), call)
    if left_out and (not useful or len(absent) > spare):
        yield "left out", left_out
    if any(name > min(together) for name in left_out):
        yield "not the first by name", left_out
    placed = set(answer["missing"]) - set(answer["unfinished"])
    if useful and len(placed - call["quarantined"] - call["revoked"]) < spare:
        yield "spare places left free", together


def only_nodes_that_go_together_are_unfinished(history, seen):
    """Of those that never got the question: only over 3 at once, for a second, and then all.

    With a useful bound, the first of them by name fill the spare places instead.
    """
    departures = Departures(history)
    for call in history.answered:
        answer = call["answer"]
        if "unfinished" not in answer or not (spare := history.spare(answer["epoch"])):
            continue
        seen["answers"] += 1
        together, wrong = cut_off_and_unfinished(call), []
        if call["sent"] < departures.old_until[hub_of(call)]:
            wrong = [("an older hub has no such rule", together)] if together else []
        elif together:
            seen["with nodes that went together"] += 1
            useful = departures.has_useful_bound(call)
            seen["of those, with a useful bound"] += bool(useful)
            # If the bound is not known, the answer must still keep one of the two rules.
            rules = (False, True) if useful is None else (useful,)
            faults = [list(wrongly_together(departures, call, together, spare, e)) for e in rules]
            wrong = min(faults, key=len)
        elif left_out := departures.just_gone(departures.absent(call), call):
            seen["with some just gone and absent"] += 1
            wrong = [("left out", left_out)] if len(left_out) > spare else []
        yield from ((what, names, answer["answer_id"]) for what, names in wrong)
