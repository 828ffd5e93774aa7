"""Checks that a question which is tried again across a change of epoch keeps its guarantee."""

import checks
import rule
from history import statuses, texts
from rig import BUDGET, HUBS

BRIDGE_S = 60
LATE_S = 30  # "A replica can only be late", so this much is allowed after the minute.


def first_tries(history):
    """By epoch, when the last question that it answered was sent. 0.6.0's hubs build no bridge."""
    since = max((e["at"] for e in history.events["stop"] if e["name"] in HUBS), default=0)
    calls = sorted(history.answered, key=lambda call: call["sent"])
    return {c["answer"]["epoch"]: c["sent"] for c in calls if c["sent"] > since}


def is_exposed(history, earlier, later):
    """By the suspension of more than the budget."""
    between = (number for number in history.records if earlier < number <= later)
    return any(len(history.suspended(n) - history.suspended(earlier)) > BUDGET for n in between)


def in_epoch(history, call, epoch):
    """The call with the replies that this epoch's scorers gave, or None if it has none of those.

    Another rule's won't do, since a node that replied may be absent for that one.
    """
    trace = call["answer"]["trace"]
    traces = {int(number): each for number, each in trace.get("bridged", {}).items()}
    found = [traces.get(epoch), *(e for n, e in traces.items() if history.has_same_rule(epoch, n))]
    found += [trace] * history.has_same_scorers(epoch, call["answer"]["epoch"])
    replies = next(filter(None, found), None)
    return replies and call | {"answer": call["answer"] | {"epoch": epoch, "trace": replies}}


def owed(history, tries, call):
    """The earlier epochs in which this question could have had its first try."""
    epoch = call["answer"]["epoch"]
    recent = (n for n, sent in tries.items() if n < epoch and sent > call["done"] - BRIDGE_S)
    return [number for number in recent if not is_exposed(history, number, epoch)]


def retries_keep_the_earlier_set(history, seen):
    """By when callers saw each epoch, and not by which ones a record says that it bridges."""
    tries = first_tries(history)
    for call in history.traced:
        for number in owed(history, tries, call):
            if not (first := in_epoch(history, call, number)):
                if history.is_upgrade and "hub" not in call:
                    seen["whose earlier replies the old library dropped"] += 1
                else:
                    yield "no replies for", number, checks.brief(call)
                continue
            seen["pairs"] += 1
            if lacking := checks.lacking_from_honest_set(history, first):
                yield number, lacking, checks.brief(call)
    seen["traced answers"] = len(history.traced)


def rules_of(history, call):
    earlier = history.records[call["answer"]["epoch"]]["bridged"]
    return [call, *(in_epoch(history, call, each["number"]) for each in earlier)]


def bridged_sample(history):
    calls = filter(history.is_bridged, checks.sample(history))
    return [call for call in calls if "bridged" in call["answer"]["trace"]][
        : checks.RECOMPUTED // 3
    ]


def absent(history, call):
    """Those whose replies its rule lacks. Strata count the discounted ones too."""
    names = history.groups(call, rare=True)[0]
    return [name for name in names if statuses(call).get(name) != "replied"]


def lacks_many(history, call):
    return any(len(absent(history, each)) > BUDGET for each in rules_of(history, call))


def is_past_an_old_budget(history, call, earlier):
    """An earlier rule then keeps everything, in a bridge whose calibration is from 0.7.0."""
    is_old = not history.cohort(call["answer"]["epoch"]).get("reader")
    return is_old and len(absent(history, earlier)) > BUDGET


def bridges_add_only_their_rules(history, seen):
    """With whole votes from all that are missing for a rule, however many."""

    def possible(call):
        kept = set()
        for each in rules_of(history, call):
            if not rule.table_fits(len(history.groups(each)[0]), BUDGET):
                return None
            if is_past_an_old_budget(history, call, each):
                return None
            kept |= {text for text, verdict in checks.verdicts(history, each).items() if verdict}
        return kept

    for call, kept in checks.in_parallel(possible, bridged_sample(history)):
        seen["sets" if kept is not None else "with no limit"] += 1
        seen["with over the budget absent for a rule"] += lacks_many(history, call)
        if kept is not None and (beyond := set(texts(call)) - kept):
            yield beyond, checks.brief(call)


def bridges_end(history, seen):
    """Once a minute has passed with no change, and no fault of a hub."""
    began = {}
    for call in sorted(history.answered, key=lambda call: call["done"]):
        began.setdefault(call["answer"]["epoch"], call["done"])
    faults = [fault for fault in history.events["fault"] if fault["name"] in HUBS]
    for call in history.answered:
        seen["bridged" if call["answer"].get("bridged") else "not bridged"] += 1
        since = call["sent"] - BRIDGE_S - LATE_S
        if (
            call["answer"].get("bridged")
            and began[call["answer"]["epoch"]] < since
            and not any(fault["at"] > since and fault["since"] < call["sent"] for fault in faults)
        ):
            yield checks.brief(call)


def as_if_there_were_no_bridge(history):
    """The first set that its own rule alone would make too small for an earlier epoch."""
    tries = first_tries(history)
    for call in filter(history.is_bridged, checks.sample(history)):
        mine = checks.verdicts(history, call)
        own = [each for each in call["answer"]["answers"] if mine[each["text"]]]
        alone = call | {"answer": call["answer"] | {"answers": own}}
        for number in owed(history, tries, call):
            first = in_epoch(history, alone, number)
            if first and checks.lacking_from_honest_set(history, first):
                return [(call["answer"], "answers", own), (vars(history), "traced", [call])]
    print("not exercised: no set needed its bridge, so a forgery empties the sets instead")
    return [(call["answer"], "answers", []) for call in history.traced]


def forgeries(history):
    yield retries_keep_the_earlier_set, as_if_there_were_no_bridge(history)
    everything = [{"text": text} for text in (*history.conditions, "another")]
    yield (
        bridges_add_only_their_rules,
        [(call["answer"], "answers", everything) for call in bridged_sample(history)],
    )
    if lacking := [call for call in bridged_sample(history) if lacks_many(history, call)]:
        offered = ([{"text": text} for text in history.offered(call)] for call in lacking)
        edits = [(call["answer"], "answers", e) for call, e in zip(lacking, offered, strict=True)]
        yield from [(bridges_add_only_their_rules, edits)] * (not history.is_upgrade)
    else:
        print("not exercised: no rule of a bridge lacked more than the budget")
    last = history.answered[-1]
    yield bridges_end, [(last["answer"], "bridged", True), (last, "sent", last["sent"] + 1000)]
