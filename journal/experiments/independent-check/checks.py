"""Each check yields its violations, and counts what it looked at in `seen`."""

import bisect
import itertools
import math
import random
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import rule
from history import hub_of, texts
from rig import HUBS, NODES

FALSE_ALARM = 0.001
RECOMPUTED = 1500
UNDECIDED_SHARE = 0.001
ANSWERED_SHARE = 0.99
SEND_LAG_LIMIT_S = 1
AUDIT_GRACE_S = 1
REFUSALS = {"too_many_missing", "epoch_not_ready", "overloaded"}


def brief(call):
    answer = {k: v for k, v in call.get("answer", {}).items() if k not in ("trace", "answers")}
    return {**call, "answer": answer, "silent": len(call["silent"])}


def chance_of_so_few(covered, asked):
    """P(Binomial(asked, 0.95) <= covered)."""
    ways = [math.lgamma(k + 1) + math.lgamma(asked - k + 1) for k in range(covered + 1)]
    top, hit, miss = math.lgamma(asked + 1), math.log(0.95), math.log(0.05)
    return sum(math.exp(top - w + k * hit + (asked - k) * miss) for k, w in enumerate(ways))


def p1_coverage(history, seen):
    groups, phases = defaultdict(dict), history.events["phase"]
    for call in filter(history.within_budget, history.answered):
        covered = history.heldout[call["index"]]["answer"] in texts(call)
        lie = [phase["lie"] for phase in phases if phase["at"] < call["sent"]][-1]
        for key in (call["answer"]["epoch"], lie):
            groups[key].setdefault(call["index"], covered)
    for key, outcomes in groups.items():
        covered, asked = sum(outcomes.values()), len(outcomes)
        seen[key] = f"{covered / asked:.1%} of {asked}"
        if chance_of_so_few(covered, asked) < FALSE_ALARM / len(groups):
            yield key, covered, asked


def p1_honest_set_is_contained(history, seen):
    for call in filter(history.within_budget, history.traced):
        calibration, live = history.inputs(call, without=history.liars)
        own = live.sum(0) >= rule.cutoff(calibration, rule.rank(calibration.shape[1]))
        seen["sets"] += 1
        if not set(itertools.compress(call["answer"]["trace"]["candidates"], own)) <= {
            *texts(call)
        }:
            yield brief(call)


def p1_epoch_settings(history, seen):
    for number, record in history.records.items():
        seen[f"power {record['power']}"] += 1
        chosen = [entry for entry in record["muted"] if entry["cause"] != "down"]
        r = rule.rank(len(history.calibration(number)["cutoff"]))
        if (record["rank"], record["budget"]) != (r, 8) or len(chosen) > 8:
            yield number, record["rank"], r, record["muted"]


def p2_refusal(history, seen):
    for call in history.calls:
        if len(call["silent"]) > 8:
            seen[call.get("problem", {}).get("code", "no refusal")] += 1
            if "answer" in call:
                yield brief(call)
        elif len(call["silent"]) == 8 and "answer" in call:
            seen["answered with exactly 8 silent"] += 1


def p2_missing_is_true(history, seen):
    for call in history.answered:
        missing, muted = set(call["answer"]["missing"]), set(call["answer"]["muted"])
        wrong = len(missing) > 8 or missing & muted or not call["silent"] <= missing | muted
        if trace := call["answer"].get("trace"):
            replies = trace["support"]
            wrong = wrong or len(replies) < 32 or missing != set(NODES) - set(replies) - muted
            wrong = wrong or call["silent"] & set(replies)
            wrong = wrong or any(sum(row) > 1024 or len(row) != 50 for row in replies.values())
        seen["answers"] += 1
        if wrong:
            yield brief(call)


def p2_errors_are_explicit(history, seen):
    outages = [f for f in history.events["fault"] if f["cause"] == "killed" and f["name"] in HUBS]
    for call in history.calls:
        if "problem" in call:
            seen[code := call["problem"].get("code")] += 1
            if call["status"] != 503 or code not in REFUSALS:
                yield brief(call)
        elif "error" in call and "hub" not in call:
            seen[call["error"][0]] += 1
            if "ConcordanceError" not in call["error"]:
                yield brief(call)
        elif "error" in call:
            seen["no reply"] += 1
            if not any(
                f["name"] == call["hub"] and f["since"] - 1 < call["done"] < f["at"] + 10
                for f in outages
            ):
                yield brief(call)


def p3_on_a_majority(history, seen):
    for event in history.acknowledged:
        seen["acknowledged"] += 1
        if len({hub for hub, _ in event["disks"]}) < 2:
            yield event["report"], event["disks"]


def p3_never_changes(history, seen):
    values = defaultdict(set)
    for event in history.events["copy"]:
        for part in ("record", "calibration"):
            if event[part]:
                values[event["epoch"], part].add(event[part])
            elif event["final"]:
                yield "lost", event
    for event in history.events["view"]:
        values[event["epoch"], "record"].add(event["digest"])
    for event in history.acknowledged:
        values[event["report"]["epoch"], "record"].update(name for _, name in event["disks"])
    for number, record in history.records.items():
        values[number, "calibration"].add(record["calibration_digest"].hex())
    seen["epochs"] = len(history.records)
    yield from ((key, found) for key, found in values.items() if len(found) > 1)


def p3_holds_what_was_sent(history, seen):
    """Also: a later epoch never goes back to a calibration from before an acknowledged one."""
    born = {}
    for number, record in sorted(history.records.items()):
        born.setdefault(record["calibration_digest"], number)
    for event in history.acknowledged:
        number = event["report"]["epoch"]
        stored = history.calibration(number)
        held = [(q, c, c[a] if isinstance(a, int) else a) for (q, c, a), _ in questions(stored)]
        chosen = [history.labelled[i] for i in event["chosen"]]
        seen["calibrations"] += 1
        if sorted(held) != sorted(
            (q["question"], sorted(q["candidates"]), q["answer"]) for q in chosen
        ):
            yield "other questions", number
        for later, record in history.records.items():
            if later > number > born[record["calibration_digest"]]:
                yield "undone", number, later


def questions(calibration):
    return calibration["cutoff"] + calibration["set_aside"]


def p4_order(history, seen):
    shown = [(call["done"], call["answer"]["epoch"]) for call in history.answered]
    shown = sorted(shown + [(e["done"], e["report"]["epoch"]) for e in history.acknowledged])
    highest = [0, *itertools.accumulate((epoch for _, epoch in shown), max)]
    for call in history.answered:
        floor = highest[bisect.bisect(shown, (call["sent"], 0))]
        seen[call["way"]] += 1
        if call["answer"]["epoch"] < max(floor, call.get("min_epoch", 0)):
            yield floor, brief(call)


def p4_library_never_goes_back(history, seen):
    calls = [call for call in history.answered if call["way"] == "async"]
    seen["answers"] = len(calls)
    for before, after in itertools.pairwise(calls):
        if after["answer"]["epoch"] < before["answer"]["epoch"]:
            yield brief(after)


def p4_answer_fits_its_epoch(history, seen):
    for call in history.answered:
        answer, listed = call["answer"], history.heldout[call["index"]]["candidates"]
        seen["answers"] += 1
        if (
            set(answer["muted"]) != history.muted(answer["epoch"])
            or (answer["exact"], answer["coverage"]) != (True, 0.95)
            or len(set(texts(call)) & set(listed)) != len(texts(call))
        ):
            yield brief(call)


def honest_scores_never_change(history, seen):
    """Across hubs, restarts, lost disks, candidate orders, calibrations and live questions."""
    first = {}

    def replies():
        changes = [fault for fault in history.events["fault"] if fault["cause"] == "changed"]
        traces = [
            (
                history.heldout[call["index"]]["question"],
                call["answer"]["trace"],
                {fault["name"] for fault in changes if history.may_change(call, fault)},
            )
            for call in history.traced
        ]
        traces += [(e["question"], e["trace"], ()) for e in history.events["probe"]]
        for question, trace, changed in traces:
            for name, row in trace["support"].items():
                if name not in changed:
                    yield question, name, np.array(row, "<u2").tobytes()
        for name in {record["calibration_digest"].hex() for record in history.records.values()}:
            for (question, _, _), rows in questions(history.blob(name)):
                yield from ((question, *pair) for pair in zip(NODES, rows, strict=True) if pair[1])

    for question, name, row in replies():
        if name not in history.liars:
            seen["repeated replies"] += (question, name) in first
            if first.setdefault((question, name), row) != row:
                yield question, name


def sample(history):
    """Traced answers, spread evenly over epochs and numbers of missing nodes."""
    kinds, dice = defaultdict(list), random.Random(0)
    for call in history.traced:
        kinds[call["answer"]["epoch"], len(call["answer"]["missing"])].append(call)
    rounds = itertools.zip_longest(*(dice.sample(calls, len(calls)) for calls in kinds.values()))
    return [call for calls in rounds for call in calls if call][:RECOMPUTED]


def p5_sets_are_the_rule(history, seen):
    def recompute(call):
        calibration, live = history.inputs(call)
        spare = len(live) - (len(NODES) - len(history.muted(call["answer"]["epoch"])) - 8)
        verdicts = rule.keep(calibration, live, max(spare, 0), rule.rank(calibration.shape[1]))
        return verdicts, np.sort(live, 0)[: len(live) - spare].sum(0)

    calls = sample(history)
    with ThreadPoolExecutor(10) as threads:
        for call, (verdicts, assured) in zip(calls, threads.map(recompute, calls), strict=True):
            candidates, served = call["answer"]["trace"]["candidates"], texts(call)
            seen.update(["sets"] + [("dropped", "kept", "undecided")[v] for v in verdicts])
            mine = sorted(
                (-assured[i], text)
                for i, text in enumerate(candidates)
                if verdicts[i] == 1 or (verdicts[i] == -1 and text in served)
            )
            if [text for _, text in mine] != served:
                yield brief(call), served, mine
    if seen["undecided"] > UNDECIDED_SHARE * 50 * len(calls):
        yield "too many undecided"


def p5_replicas_agree(history, seen):
    served = {call["answer"]["answer_id"]: texts(call) for call in history.traced}
    for event in history.events["explained"]:
        seen["recomputed by a replica"] += 1
        if event["texts"] != served[event["answer_id"]]:
            yield event
    tables = defaultdict(set)
    for event in history.events["view"]:
        tables[event["epoch"]].add(event["table"])
    yield from ((epoch, found) for epoch, found in tables.items() if len(found) > 1)


def audit_holds_answers(history, seen):
    calls = {call["answer"]["answer_id"]: call for call in history.traced}
    kills = [e for e in history.events["signal"] if e["signal"] == "SIGKILL"]
    for event in history.events["audit"]:
        call, hub = calls[event["answer_id"]], event["hub"]
        lost = any(e["name"] == hub and e["at"] > call["sent"] for e in history.events["disk"])
        late = any(hub in e["names"] and abs(e["at"] - call["done"]) < AUDIT_GRACE_S for e in kills)
        if not (event["code"] == "not_found" and (lost or late)):
            seen["entries"] += 1
            if not event["same"]:
                yield event


def service_goes_on(history, seen):
    library = [call for call in history.calls if "hub" not in call]
    for window in history.events["window"]:
        # The last second is left out: the next fault may reach questions still in flight.
        calls = [c for c in library if window["since"] < c["sent"] < window["at"] - 1]
        answered = sum("answer" in call for call in calls)
        seen["asked"] += len(calls)
        seen["answered"] += answered
        if not calls or answered < ANSWERED_SHARE * len(calls):
            yield window, answered, len(calls)
    for event in history.events["settle"]:
        seen["slowest recovery, s"] = max(
            seen["slowest recovery, s"], round(event["at"] - event["since"], 1)
        )
        if not event["settled"]:
            yield "no recovery", event["at"]
    yield from history.events["died"]


def operators_get_the_documented_outcome(history, seen):
    for event in history.events["calibration"]:
        seen[event["report"].get("outcome") or event["report"].get("code", "hub killed")] += 1
        explicit = event["status"] in (422, 503)
        if not {"acknowledged": event["acknowledged"], "refused": explicit, "any": True}[
            event["expect"]
        ]:
            yield {**event, "chosen": None}
    for event in history.events["expect"]:
        seen["other calls"] += 1
        if event["got"] not in event["want"]:
            yield event


def load_was_on_time(history, seen):
    lag_s = float(np.percentile([call["sent"] - call["due"] for call in history.calls], 99))
    seen["p99 send lag, ms"] = round(1000 * lag_s)
    if lag_s > SEND_LAG_LIMIT_S:
        yield lag_s


def totals(history):
    seconds = history.calls[-1]["done"] - history.calls[0]["due"]
    return (
        f"{len(history.calls)} questions in {seconds:.0f} s, "
        f"answered by {dict(Counter(map(hub_of, history.answered)))}, "
        f"{sum(map(history.within_budget, history.answered))} within the budget, "
        f"{len(history.records)} epochs"
    )
