"""Each check yields its violations, and counts what it looked at in `seen`."""

import bisect
import itertools
import math
import random
import re
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import rule
from episodes import TROUBLES
from history import decode, hub_of, statuses, texts
from keeping import checksum
from plug_in import SECRETS
from rig import BUDGET, HUBS, SLACK
from workload import ORDINARY

FALSE_ALARM = 0.001
RECOMPUTED = 1500
UNDECIDED_SHARE = 0.001
ANSWERED_SHARE = 0.99
SEND_LAG_LIMIT_S = 1
SEARCH_SHORTFALL = 1.04  # what the docs say that a longer search adds to `size_bound`
SHED = "more than its share of the hub's time"  # where a question would get `overloaded`
REFUSALS = {"too_many_missing", "epoch_not_ready", "overloaded"}


def brief(call):
    answer = {
        k: v
        for k, v in call.get("answer", {}).items()
        if k not in ("trace", "answers", "not_excluded")
    }
    return {**call, "entry": None, "answer": answer, "silent": len(call.get("silent", ()))}


def chance_of_so_few(covered, asked, share):
    """P(Binomial(asked, share) <= covered)."""
    ways = [math.lgamma(k + 1) + math.lgamma(asked - k + 1) for k in range(covered + 1)]
    top, hit, miss = math.lgamma(asked + 1), math.log(share), math.log(1 - share)
    return sum(math.exp(top - w + k * hit + (asked - k) * miss) for k, w in enumerate(ways))


def coverage(history, seen, calls, share=0.95):
    """Of distinct questions, in each epoch and under each lie."""
    groups, phases = defaultdict(dict), history.events["phase"]
    for call, served in calls:
        covered = history.heldout[call["index"]]["answer"] in served
        lie = [phase["lie"] for phase in phases if phase["at"] < call["sent"]][-1]
        for key in (call["answer"]["epoch"], lie):
            groups[key].setdefault(call["index"], covered)
    for key, outcomes in groups.items():
        covered, asked = sum(outcomes.values()), len(outcomes)
        seen[key] = f"{covered / asked:.1%} of {asked}"
        if chance_of_so_few(covered, asked, share) < FALSE_ALARM / len(groups):
            yield key, covered, asked


def ordinary(history):
    return [call for call in history.answered if call["index"] < ORDINARY]


def p1_coverage(history, seen):
    calls = filter(history.within_budget, ordinary(history))
    yield from coverage(history, seen, [(call, texts(call)) for call in calls])


def p6_coverage(history, seen):
    """With liars and missing nodes past the budget, however far.

    It is of the questions answered, which is stricter than the promise's questions asked.
    """
    calls = itertools.filterfalse(history.within_budget, ordinary(history))
    yield from coverage(history, seen, [(call, texts(call)) for call in calls])


def stratum_coverage(history, seen):
    calls = [
        (call, texts(call) + texts(call, "not_excluded"))
        for call in history.answered
        if history.heldout[call["index"]]["answer"] in history.rare
    ]
    yield from coverage(history, seen, calls)


def honest_set(history, call, r):
    """All that the honest nodes could keep at this rank, whatever the missing would send."""
    names = history.groups(call)[0]
    calibration, live = history.inputs(call, [n for n in names if n not in history.liars])
    own = live.sum(0) >= rule.cutoff(calibration, r)
    return {text for text, kept in history.by_text(call, own).items() if kept}


def advised(history, call):
    """What a guide adds to the set."""
    kept = call["answer"]["trace"]["advised"] if history.is_guided(call) else ()
    return history.offered(call).intersection(kept)


def lacking_from_honest_set(history, call):
    """With a guide, the rank is the floor's."""
    r = history.records[call["answer"]["epoch"]]["rank"]
    return (honest_set(history, call, r) | advised(history, call)) - set(texts(call))


def honest_set_is_contained(history, seen):
    """In every traced set, whoever is missing."""
    for call in history.traced:
        seen[f"{len(set(call['answer']['missing']) - history.liars)} honest missing"] += 1
        if lacking := lacking_from_honest_set(history, call):
            yield lacking, brief(call)


def p1_epoch_settings(history, seen):
    for number, record in sorted(history.records.items()):
        questions, muted = len(history.cases(number, "cutoff")), history.chosen_mutes(number)
        r, highest = record["rank"], history.ranks.highest(number, questions)
        discounted = len(history.discounted(number))
        terms = f"cap {history.cap(number):.3g}, {muted} muted, {discounted} discounted"
        terms += ", with steps" * bool(history.steps(number))
        unheard = history.left_behind(number) | history.voteless(number) | history.suspended(number)
        seen[f"{questions} cases, {terms}: rank {r}, at most {highest}"] += 1
        if (
            record["budget"] != BUDGET
            or muted > BUDGET
            or r > highest
            or (r < highest and not (muted or discounted or unheard))
        ):
            yield number, record["budget"], r, highest, record["muted"]
        if record.get("rule") != "whole-votes":
            yield number, record.get("rule")
        if history.cohort(number).get("cases", questions) != questions:
            yield number, history.cohort(number), questions


def changes_are_paid_for(history, seen):
    """An epoch owns to every hospital that was scored again, and to every try that was dropped."""
    for number, fewest in history.ranks.fewest_changes().items():
        owned = history.records[number].get("rescored", 0)
        seen[f"{owned} for at least {fewest}"] += 1
        if owned < fewest:
            yield number, owned, fewest


def discounts_are_as_reported(history, seen):
    """Of at most half of the nodes, never with an operator's cap, and fixed by the calibration."""
    first = {}
    for number, record in sorted(history.records.items()):
        names, muted = history.discounted(number), history.muted(number)
        seen[f"{len(names & history.liars)} liars and {len(names - history.liars)} others"] += 1
        at_first = first.setdefault(record["calibration_digest"], names)
        if (
            2 * len(names) > len(record["members"])
            or (names and record["cap_is_fixed"])
            or names - muted != at_first - muted
        ):
            yield number, names
    for event in history.events["view"]:
        if set(event["discounted"]) != history.discounted(event["epoch"]):
            yield event


def cap_is_as_reported(history, seen):
    """In reports, in status and through mutings. Only an operator's cap goes unpaid for."""
    given = {event["cap"] for event in history.events["calibration"] if event["cap"]}
    for event in history.acknowledged:
        cap = history.cap(event["report"]["epoch"])
        if cap != event["report"].get("cap") or event["cap"] not in (None, cap):
            yield event["report"], event["cap"], cap
    for event in history.events["view"]:
        if event["cap"] not in (None, history.cap(event["epoch"])):
            yield event
    for number, record in history.records.items():
        seen[history.cap(number)] += 1
        if record.get("cap_is_fixed", False) != (record.get("cap") in given):
            yield "fixed", number
        if record.get("power", 1) != 1:
            yield "a power", number


def p2_refusal(history, seen):
    for call in history.calls:
        if len(call["silent"]) > BUDGET:
            seen[call.get("problem", {}).get("code", "no refusal")] += 1
            if "answer" in call:
                yield brief(call)
        elif len(call["silent"]) == BUDGET and "answer" in call:
            seen[f"answered with exactly {BUDGET} silent"] += 1


def p2_missing_is_true(history, seen):
    for call in history.answered:
        missing, muted = set(call["answer"]["missing"]), set(call["answer"]["muted"])
        wrong = len(missing) > BUDGET or missing & muted or not call["silent"] <= missing | muted
        if trace := call["answer"].get("trace"):
            replies, width = trace["support"], len(trace["candidates"])
            members = history.serving(call["answer"]["epoch"])
            wrong = wrong or len(replies) < len(members) - BUDGET
            wrong = wrong or missing != set(members) - set(replies) - muted
            wrong = wrong or call["silent"] & set(replies)
            wrong = wrong or any(sum(row) > 1024 or len(row) != width for row in replies.values())
            wrong = wrong or set(replies) != {
                n for n, s in statuses(call).items() if s == "replied"
            }
            if history.is_open:
                wrong = wrong or any(np.count_nonzero(row) > 256 for row in replies.values())
        seen["answers"] += 1
        if wrong:
            yield brief(call)


def silence_is_named_truly(history, seen):
    """No silence lowers `liars_tolerated`, and each precaution has a cause."""
    for call in history.answered:
        answer = call["answer"]
        has_precautions = any(each["precaution"] for each in answer["answers"])
        seen["with precautions" if has_precautions else "with none"] += 1
        has_cause = answer["missing"] or history.is_bridged(call)
        if answer["liars_tolerated"] != BUDGET or (has_precautions and not has_cause):
            yield brief(call)


def retries_keep_the_honest_set(history, seen):
    """Nodes that one question has stopped get whole votes on its rewordings, at every hub."""
    for retry in history.events["retry"]:
        seen.update(f"retries after it {trouble}" for trouble in set(retry["troubles"].values()))
        if lacking := lacking_from_honest_set(history, retry):
            yield lacking, brief(retry)
        if counted := set(retry["troubles"]) & set(retry["answer"]["trace"]["support"]):
            yield "counted", counted, brief(retry)
    for trouble in TROUBLES:
        if not seen[f"retries after it {trouble}"]:
            yield "no retry was answered", trouble


def p2_errors_are_explicit(history, seen):
    """A question may get `not_saved` only from a hub that a fault has parted from another."""
    of_hubs = [fault for fault in history.events["fault"] if fault["name"] in HUBS]
    outages = [fault for fault in of_hubs if fault["cause"] == "killed"]

    def is_during(fault, call):
        return fault["since"] - 1 < call["done"] < fault["at"] + 10

    for call in history.calls:
        if "problem" in call:
            seen[code := call["problem"].get("code")] += 1
            is_parted = code == "not_saved" and any(
                call["hub"] in (f["name"], f["hub"]) and is_during(f, call) for f in of_hubs
            )
            if call["status"] != 503 or not (code in REFUSALS or is_parted):
                yield brief(call)
        elif "error" in call and "hub" not in call:
            seen[call["error"][0]] += 1
            if "ConcordanceError" not in call["error"]:
                yield brief(call)
        elif "error" in call:
            seen["no reply"] += 1
            # A hub that is stopping takes no new connection.
            causes = outages + history.events["stop"] * ("ClientConnectorError" in call["error"])
            if not any(f["name"] == call["hub"] and is_during(f, call) for f in causes):
                yield brief(call)


def p3_on_a_majority(history, seen):
    for event in history.acknowledged:
        seen["acknowledged"] += 1
        if len({hub for hub, _ in event["disks"]}) <= len(HUBS) // 2:
            yield event["report"], event["disks"]


def lacks_only_new_fields(history, copy):
    """A hub that is not upgraded yet shows a calibration without `fates`, which has no scores."""
    stops = history.events["stop"]
    if copy["calibration"] and any(
        e["name"] == copy["hub"] and copy["at"] < e["at"] for e in stops
    ):
        whole = history.calibration(copy["epoch"])
        if "unasked" not in whole:
            return False
        known = {key: value for key, value in whole["unasked"].items() if key != "fates"}
        return history.blob(copy["calibration"]) == whole | {"unasked": known}
    return False


def p3_never_changes(history, seen):
    values = defaultdict(set)
    for event in history.events["copy"]:
        for part in ["record"] + ["calibration"] * (not lacks_only_new_fields(history, event)):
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
        cases = history.all_cases(number, "cutoff") + history.all_cases(number, "set_aside")
        held = [(case.question, sorted(case.candidates), case.answer) for case in cases]
        chosen = [history.labelled[i] for i in event["chosen"]]
        seen["calibrations"] += 1
        if sorted(held) != sorted(
            (q["question"], sorted(history.conditions or q["candidates"]), q["answer"])
            for q in chosen
        ):
            yield "other questions", number
        for later, record in history.records.items():
            if later > number > born[record["calibration_digest"]]:
                yield "undone", number, later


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
    calls.sort(key=lambda call: call["done"])
    seen["answers"] = len(calls)
    for before, after in itertools.pairwise(calls):
        if after["answer"]["epoch"] < before["answer"]["epoch"]:
            yield brief(after)


def p4_answer_fits_its_epoch(history, seen):
    for call in history.answered:
        answer, others = call["answer"], texts(call, "not_excluded")
        served = texts(call) + others
        may_use_floors = not rule.table_fits(len(history.groups(call)[0]), BUDGET)
        seen["answers"] += 1
        seen["not exact"] += not answer["exact"]
        if (
            set(answer["muted"]) != history.muted(answer["epoch"])
            or answer["coverage"] != 0.95
            or answer.get("guided", False) != history.is_guided(call)
            or not (answer["exact"] or may_use_floors or history.is_bridged(call))
            or len(set(served) & history.offered(call)) != len(served)
            or not set(others) <= history.rare
        ):
            yield brief(call)


def honest_scores_never_change(history, seen):
    """Across hubs, restarts, upgrades, lost disks, orders, calibrations and fingerprints."""
    first, reaches = {}, {rule.FULL_REACH, *map(history.reach, history.records)}

    def live(epoch, question, trace):
        rows = {name: np.array(row) for name, row in trace["levels"].items()}
        return epoch, history.reach(epoch), question, trace["candidates"], rows

    def replies():
        for call in history.traced:
            question, answer = history.heldout[call["index"]]["question"], call["answer"]
            yield live(answer["epoch"], question, answer["trace"])
        for event in history.events["probe"]:
            yield live(event["epoch"], event["question"], event["trace"])
        for epoch in {r["calibration_digest"]: n for n, r in history.records.items()}.values():
            for part in ("cutoff", "set_aside", "extra"):
                for case in history.all_cases(epoch, part):
                    yield epoch, rule.FULL_REACH, case.question, case.candidates, case.replies

    for epoch, own_reach, question, candidates, rows in replies():
        places = np.array([hash(text) >> 16 for text in candidates])
        for name, reach in itertools.product(set(rows) - history.liars, reaches):
            if reach <= own_reach:
                key = question, name, reach, history.scorer(epoch, name)
                summary = int(places @ (reach - rows[name].astype(int)).clip(0))
                seen["repeated replies"] += key in first and reach == own_reach
                was, its_epoch = first.setdefault(key, (summary, epoch))
                is_new = history.fingerprint(epoch, name) != history.fingerprint(its_epoch, name)
                seen["under another fingerprint"] += is_new and reach == own_reach
                if was != summary:
                    yield epoch, question, name


def sample(history):
    """Traced answers, spread evenly over epochs and numbers of missing nodes."""
    kinds, dice = defaultdict(list), random.Random(0)
    for call in history.traced:
        kinds[call["answer"]["epoch"], len(call["answer"]["missing"])].append(call)
    rounds = itertools.zip_longest(*(dice.sample(calls, len(calls)) for calls in kinds.values()))
    return [call for calls in rounds for call in calls if call][:RECOMPUTED]


def in_parallel(work, calls):
    with ThreadPoolExecutor(8) as threads:
        yield from zip(calls, threads.map(work, calls), strict=True)


def verdicts(history, call, plain=False, rare=False, voting=()):
    """For each text that was offered: 1 if the rule keeps it, 0 if not, and -1 if undecided."""
    (names, spare), epoch = history.groups(call, plain, rare), call["answer"]["epoch"]
    calibration, live = history.inputs(call, names, rare, voting)
    r = history.records[epoch]["rank"]
    if rare:
        r = history.ranks.highest(epoch, calibration.shape[1], rare)
    kept = history.by_text(call, rule.keep(calibration, live, spare, r))
    return kept if rare else kept | dict.fromkeys(advised(history, call), 1)


def p5_sets_are_the_rule(history, seen):
    """A set contains the epoch's rule's, and equals it if it says that it is exact."""
    calls = sample(history)
    for call, mine in in_parallel(lambda call: verdicts(history, call), calls):
        served, exact = set(texts(call)), call["answer"]["exact"]
        kept, dropped = ({text for text in mine if mine[text] == v} for v in (1, 0))
        seen[
            "exact" if exact else "not exact, larger" if served & dropped else "not exact, equal"
        ] += 1
        seen["undecided"] += exact * (len(mine) - len(kept) - len(dropped))
        if not exact:
            seen.update({"served by planes": len(served), "of those shown to be due": len(kept)})
        if kept - served or (exact and served & dropped):
            yield "lacks", kept - served, "adds", served & dropped, brief(call)
    if seen["undecided"] > UNDECIDED_SHARE * 50 * len(calls):
        yield "too many undecided"


def plain_set_is_contained(history, seen):
    """None of it is marked as a precaution, and all the rest is."""
    calls = [c for c in sample(history) if c["answer"]["missing"] or history.is_bridged(c)]
    for call, mine in in_parallel(lambda call: verdicts(history, call, plain=True), calls):
        firm = {kept["text"] for kept in call["answer"]["answers"] if not kept.get("precaution")}
        seen["sets"] += 1
        is_exact = rule.table_fits(len(history.groups(call)[0]), BUDGET)
        seen["undecided"] += is_exact * list(mine.values()).count(-1)
        if lacking := {text for text in mine if mine[text] == 1} - firm:
            yield lacking, brief(call)
        if is_exact and (unmarked := {text for text in firm if not mine[text]}):
            yield "no precaution", unmarked, brief(call)
    if seen["undecided"] > UNDECIDED_SHARE * 50 * len(calls):
        yield "too many undecided"


def p7_inside_whole_votes(history, seen):
    """By the checker's rule where a set is exact, and by a replica's floors for any set."""
    calls = [call for call in sample(history) if call["answer"]["exact"]][: RECOMPUTED // 3]
    for call, mine in in_parallel(lambda c: verdicts(history, c, voting=history.liars), calls):
        possible = {text for text in mine if mine[text]}
        seen["exact sets"] += 1
        seen["where whole votes leave some out"] += len(possible) < len(mine)
        if beyond := set(texts(call)) - possible:
            yield beyond, brief(call)
    calls = {call["answer"]["answer_id"]: call for call in history.answered}
    for event in history.events["whole votes"]:
        if call := calls.get(event["answer_id"]):
            seen["recomputed"] += 1
            seen["recomputed larger"] += len(event["kept"]) > len(texts(call))
            if not set(texts(call)) <= set(event["kept"]):
                yield event


def p7_size_bound_holds(history, seen):
    """For the mean of an epoch's unfiltered sets, with at most 11 nodes lying or missing.

    Replicas and reports agree on it, and no muting by the hubs raises a useful one.
    """
    sizes, bounds = defaultdict(dict), defaultdict(set)
    for call in ordinary(history):
        answer = call["answer"]
        bad = (history.liars | set(answer["missing"])) - set(answer["muted"])
        is_whole = call["listed"] != history.is_open and not history.is_bridged(call)
        if is_whole and len(bad) <= BUDGET + SLACK:
            sizes[answer["epoch"]].setdefault(call["index"], len(texts(call)))
    for epoch, found in sorted(sizes.items()):
        if (bound := history.size_bound(epoch)) and len(found) >= 100:
            values, labelled = np.array([*found.values()]), len(history.cases(epoch, "cutoff"))
            error = values.std() * math.sqrt(1 / len(values) + 1 / min(labelled, 2000))
            seen[epoch] = f"{values.mean():.1f} of {bound:.1f}"
            if values.mean() > SEARCH_SHORTFALL * bound + 4 * error:
                yield epoch, values.mean(), bound
    for event in history.events["view"] + [e["report"] for e in history.acknowledged]:
        if event.get("size_bound"):
            bounds[event["epoch"]].add(event["size_bound"])
    yield from ((epoch, found) for epoch, found in bounds.items() if len(found) > 1)
    for number, record in history.records.items():
        parent = history.records.get(record["parent"], {})
        if parent.get("calibration_digest") == record["calibration_digest"]:
            added = history.muted(number) - history.muted(record["parent"])
            causes = {entry["cause"] for entry in record["muted"] if entry["name"] in added}
            before, after = history.size_bound(record["parent"]), history.size_bound(number)
            useful = before and before <= (len(history.conditions) or 50) / 2
            if useful and after and causes & {"swelling", "stalling"}:
                seen["mutings under a useful bound"] += 1
                if after > before:
                    yield "raised", number, before, after


def sets_are_in_order(history, seen):
    """Advice first, precautions last, and else by the support without the 8 strongest, and text.

    With a guide, what only a bridge's earlier rules keep comes last of all.
    """
    for call in history.traced:
        live = history.inputs(call, history.groups(call, plain=True)[0], capped=False)[1]
        assured = history.by_text(call, np.sort(live, 0)[: len(live) - BUDGET].sum(0))
        first, keys = advised(history, call), []
        own = verdicts(history, call) if first and history.is_bridged(call) else {}
        for each in call["answer"]["answers"]:
            text, is_earlier = each["text"], not own.get(each["text"], 1)
            key = each["precaution"], is_earlier, -assured.get(text, 0), text
            keys.append((-1,) if text in first else key)
        seen["sets"] += 1
        if keys != sorted(keys):
            yield keys[:8], brief(call)


def stratum_is_not_excluded(history, seen):
    """Both lists together contain the stratum's own set, or all of it if it has too few cases."""

    def required(call):
        epoch = call["answer"]["epoch"]
        cases = history.answer_support(epoch, rare=True).shape[1]
        if not history.ranks.highest(epoch, cases, rare=True):
            return "too few cases", history.offered(call)
        mine = verdicts(history, call, rare=True)
        return "own cutoffs", {text for text in mine if mine[text] == 1}

    for call, (kind, needed) in in_parallel(required, sample(history)[: RECOMPUTED // 5]):
        served = set(texts(call) + texts(call, "not_excluded"))
        seen[kind] += 1
        seen["with some excluded"] += bool(history.offered(call) & history.rare - served)
        if lacking := needed & history.rare - served:
            yield lacking, brief(call)


def p5_replicas_agree(history, seen):
    calls = {call["answer"]["answer_id"]: call for call in history.answered}
    for event in history.events["explained"]:
        call, again = calls[event["answer_id"]], {"answer": event["reply"]}
        seen[f"epoch format {history.records[call['answer']['epoch']]['format_version']}"] += 1
        if not event["reply"].get("matches") or any(
            texts(again, field) != texts(call, field) for field in ("answers", "not_excluded")
        ):
            yield event
    tables = defaultdict(set)
    for event in history.events["view"]:
        tables[event["epoch"]].add(event["table"])
    yield from ((epoch, found) for epoch, found in tables.items() if len(found) > 1)


def audit_holds_answers(history, seen):
    calls = {call["answer"]["answer_id"]: call for call in history.answered}
    for event in history.events["audit"]:
        call, hub = calls[event["answer_id"]], event["hub"]
        lost = any(e["name"] == hub and e["at"] > call["sent"] for e in history.events["disk"])
        if not (event["code"] == "not_found" and lost):
            seen["entries"] += 1
            if not event["same"]:
                yield event


def audit_files_hold_every_answer(history, seen):
    """Read from the files themselves, which were copied before any disk was lost."""
    for call in history.answered:
        answer = call["answer"]
        if entry := history.audit.get(answer["answer_id"]):
            seen["entries"] += 1
            names = entry["candidates"] or sorted(history.conditions)
            kept = [k if isinstance(k, str) else names[k] for k in entry["kept"]]
            is_filtered = history.is_open and call["listed"]
            if is_filtered and entry["replies"]:
                seen["recomputed, since a list hides part of the set"] += 1
                mine = verdicts(history, history.unfiltered(call, entry))
                wrong = {text for text in mine if mine[text] == 1} - set(kept)
                if wrong := wrong | {text for text in kept if answer["exact"] and not mine[text]}:
                    yield "not the rule's", wrong, brief(call)
            kept = [text for text in kept if text in history.offered(call)]
            if (entry["epoch"], kept) != (answer["epoch"], texts(call)):
                yield entry, brief(call)
        else:
            yield "not recorded", brief(call)


def may_lose_summary(history, call):
    """Only if it is newer than a restored backup. No kill or single lost disk excuses it."""
    losses = history.events["every disk lost"]
    return any(e["since"] < call["done"] < e["at"] for e in losses)


def summaries_outlive_hubs_and_prunes(history, seen):
    """On every replica and through `audit`, after every lost disk, a restore and a prune."""
    clock_s = history.events["run"][0]["clock_s"]
    for listing in history.events["summaries"]:
        source, hashes = listing["source"], {}
        found = {summary["answer_id"]: summary for summary in listing["found"]}
        if len(found) != len(listing["found"]):
            yield source, "repeats"
        if listing["caller"] and {s["caller"] for s in found.values()} != {listing["caller"]}:
            yield source, "other callers"
        for call in history.answered:
            answer = call["answer"]
            caller = "admin" if answer.get("trace") else "ask"
            if listing["caller"] not in (None, caller):
                continue
            if not (summary := found.get(answer["answer_id"])):
                if may_lose_summary(history, call):
                    seen[f"{source}, since the backup"] += 1
                else:
                    yield source, "lost", brief(call)
                continue
            seen[source] += 1
            if (
                (summary["caller"], summary["epoch"]) != (caller, answer["epoch"])
                or summary["answers"] != checksum(answer["answers"])
                or summary["not_excluded"] != checksum(answer["not_excluded"])
                or not call["sent"] - 0.1 < summary["time_ms"] / 1000 - clock_s < call["done"] + 0.1
                or hashes.setdefault(call["index"], summary["question_hash"])
                != summary["question_hash"]
            ):
                yield source, summary, brief(call)
    if len(history.events["summaries"]) != len(HUBS) + 1:
        yield "a listing is missing"


def backups_are_whole_or_fail(history, seen):
    """A failed one says why in a line and leaves the earlier file. Only its owner may read one."""
    for event in history.events["backup"]:
        seen[event["harm"] or "sound"] += 1
        outcome = event["code"], event["unchanged"], event["mode"], "Traceback" in event["said"]
        if outcome != ((1, True, 0o600, False) if event["harm"] else (0, False, 0o600, False)):
            yield event


def partitioned_orders_say_so(history, seen):
    """Also: no hub calls a new token invalid."""
    for event in history.events["partitioned order"]:
        seen["orders"] += 1
        if event["acknowledged"] or not event["said"] or "Traceback" in event["said"]:
            yield event
    for event in history.events["new token"]:
        seen[f"{event['status']} to a new token"] += 1
        if event["status"] not in (200, 503):
            yield event


def identifiers_are_refused(history, seen):
    """By kind, and their words reach no reply, log, audit entry or plug-in."""
    for call in history.slips:
        seen[call["status"]] += 1
        if call["status"] == 422:
            kinds = decode(call["reply"]).get("identifiers", [])
            if not any(call["slip"] in kind for kind in kinds):
                yield call
        elif call["status"] not in (0, 503):
            yield call
    replies = [call["reply"] for call in history.slips]
    entries = map(str, history.audit.values())
    for text in [*replies, *history.written.values(), *entries, *history.seen_by_plug_ins]:
        # A hash or an id may hold a short number by chance.
        if found := [each for each in SECRETS if each in text and re.search(rf"\b{each}", text)]:
            yield found, text[:200]


def revoked_tokens_stay_out(history, seen):
    """Also: a token is not called invalid before anyone has begun to revoke it."""
    orders = {e["name"]: e for e in history.events["order"] if e["action"] == "revoke token"}
    for call in history.tries:
        order = orders.get(call["token"])
        if call["status"] == 429 and call["admin"] and SHED in call.get("reply", ""):
            seen["shed unread"] += 1
        elif order and order["acknowledged"] and call["sent"] > order["at"]:
            seen[f"{call['status']} after"] += 1
            if call["status"] not in (0, 401, 503):
                yield call, order
        elif not order or call["done"] < order["sent"]:
            seen[f"{call['status']} before"] += 1
            if call["status"] not in (0, 200, 503):
                yield call


def distrusted_nodes_stay_out(history, seen):
    """From a quarantine's or a revocation's acknowledgement on, and only until a lift's.

    A revoked node's status is `quarantined` too, as soon as the order reaches a hub.
    """
    actions = ("quarantine", "lift", "revoke certificate")
    orders = [e for e in history.events["order"] if e["action"] in actions]
    for call in history.traced:
        found = statuses(call)
        seen["quarantined"] += len(call["quarantined"])
        seen["revoked"] += len(call["revoked"])
        wrong = any(found[name] == "replied" for name in call["revoked"])
        wrong = wrong or any(found[name] != "quarantined" for name in call["quarantined"])
        for name in {name for name in found if found[name] == "quarantined"} - call["revoked"]:
            last = [e for e in orders if e["name"] == name and e["sent"] < call["done"]][-1:]
            lifted = last and last[0]["action"] == "lift" and last[0]["acknowledged"]
            wrong = wrong or (lifted and last[0]["at"] < call["sent"])
        if wrong:
            yield {n: s for n, s in found.items() if s != "replied"}, brief(call)


def privacy_defaults_hold(history, seen):
    """Support is rounded, a node names only what gets a vote, and no log holds a live question."""
    for call in history.traced:
        epoch, trace = call["answer"]["epoch"], call["answer"]["trace"]
        reach = history.furthest_reach(epoch)
        for name in trace["support"].keys() - history.liars:
            row = trace["support"][name]
            seen["replies"] += 1
            levels = trace["levels"].get(name, [])
            wrong = row != rule.chances(rule.UNIT)[levels].tolist()
            if wrong or any(reach <= each < rule.UNNAMED for each in levels):
                yield name, brief(call)
    asked = {history.heldout[call["index"]]["question"][:60] for call in history.calls}
    for text in [*history.written.values(), *map(str, history.audit.values())]:
        seen["logs and entries"] += 1
        for match in re.finditer(r"\d+-year-old", text):
            if text[match.start() :][:60] in asked:
                yield text[match.start() :][:60]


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
        f"{len(history.records)} epochs, {len(history.events['episode'])} episodes"
    )
