"""What a record shows of "Nodes that go together" in docs/silence.md."""

import bisect
from collections import defaultdict

from history import hub_of, statuses

JUST_GONE_S = 1
DEADLINE_S = 0.4  # by then, a hub has settled the questions that a node took before its fault


class Departures:
    """When each node left each hub, as far as the ledger and the answers prove it."""

    def __init__(self, history):
        self.history, self.answers, self.faults = history, defaultdict(list), defaultdict(list)
        for call in sorted(history.answered, key=lambda call: call["sent"]):
            self.answers[hub_of(call)].append(call)
        for fault in history.events["fault"]:
            if fault["cause"] != "plug-in":
                self.faults[fault["name"], fault["hub"]].append(fault)

    def within(self, hub, since, until):
        """The hub's answers that were both asked for and given in that time, latest first."""
        calls = self.answers[hub]
        first, end = (bisect.bisect(calls, t, key=lambda c: c["sent"]) for t in (since, until))
        return (calls[i] for i in reversed(range(first, end)) if calls[i]["done"] < until)

    def is_long_gone(self, name, call):
        """A fault has kept it from every question since one that was answered a second ago."""
        hub, sent = hub_of(call), call["sent"]
        since = min(f["since"] for f in self.faults[name, hub] if f["since"] < sent < f["at"])
        kills = [f["at"] for f in self.faults[hub, hub] if f["cause"] == "killed"]
        since = max([since + DEADLINE_S, *(at for at in kills if at < call["done"])])
        earlier = self.within(hub, since, sent - JUST_GONE_S)
        return any(name in each["answer"]["missing"] for each in earlier)

    def just_gone_and_absent(self, call):
        """The nodes that a traced answer calls absent, though its hub counted them that second."""
        absent = {name for name, status in statuses(call).items() if status == "absent"}
        absent -= set(call["answer"]["muted"])
        away = set(absent)
        for each in self.within(hub_of(call), call["done"] - JUST_GONE_S, call["sent"]):
            away &= {*each["answer"]["missing"], *each["answer"]["muted"]}
        return absent - away


def cut_off_and_unfinished(call):
    """Those that never got the question, and can't be in doubt since they run no plug-in."""
    return set(call["answer"]["unfinished"]) & call["silent"] - call["plug-in"]


def only_nodes_that_go_together_are_unfinished(history, seen):
    """Of those that never got the question: only over 3 at once, for a second, and then all."""
    departures = Departures(history)
    for call in history.answered:
        answer = call["answer"]
        if "unfinished" not in answer or not (spare := history.spare(answer["epoch"])):
            continue
        together = cut_off_and_unfinished(call)
        seen["answers"] += 1
        seen["with nodes that went together"] += bool(together)
        if together and len(answer["unfinished"]) <= spare:
            yield "too few", together, answer["answer_id"]
        if distrusted := together & (call["quarantined"] | call["revoked"]):
            yield "distrusted", distrusted, answer["answer_id"]
        if late := {name for name in together if departures.is_long_gone(name, call)}:
            yield "long gone", late, answer["answer_id"]
        # An older hub has no such rule.
        if answer.get("trace") and not history.is_upgrade:
            left_out = departures.just_gone_and_absent(call)
            seen["traced, with some just gone and absent"] += bool(left_out)
            if len(left_out) > (0 if together else spare):
                yield "left out", left_out, answer["answer_id"]
