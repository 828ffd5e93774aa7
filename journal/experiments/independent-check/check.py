"""Usage: check.py FOLDER. Check a record, then show that each check fails on a doctored copy."""

import contextlib
import sys
from collections import Counter
from pathlib import Path

import checks
import rule
import together
from history import History, hub_of, statuses, texts
from rig import HUBS, NODES


def emptied(calls, field="answers"):
    return [(call["answer"], field, []) for call in calls]


def set_forgeries(history):
    """For each check: the lists of (dictionary, key, false value) edits that it must notice."""
    sampled = checks.sample(history)
    whole = next(
        call
        for call in sampled
        if call["answer"]["exact"]
        and 1 < len(texts(call)) < 20
        and not call["answer"].get("unfinished")
    )
    kept = whole["answer"]["answers"]
    extra = {"text": min(history.offered(whole) - set(texts(whole)))}
    short = next(c for c in sampled if c["answer"]["missing"] and len(texts(c)) > 1)
    doubted = [{**each, "precaution": True} for each in short["answer"]["answers"]]
    sound = [call for call in history.traced if history.within_budget(call)]
    slack = [call for call in history.traced if history.within_slack(call)]

    def only(call, answers):
        return [(call["answer"], "answers", answers), (vars(history), "traced", [call])]

    forgeries = {
        checks.p1_coverage: [emptied(history.answered[::15])],
        checks.honest_set_is_contained: [emptied(sound[:5])],
        checks.p5_sets_are_the_rule: [only(whole, kept[:-1]), only(whole, [*kept, extra])],
        checks.plain_set_is_contained: [only(short, []), only(short, doubted)],
        checks.sets_are_in_order: [only(whole, kept[::-1])],
    }
    if not history.is_upgrade:
        forgeries[checks.p6_coverage] = [emptied(history.answered[::10])]
        forgeries[checks.honest_set_is_contained].append(emptied(slack[:5]))
    if history.is_open:
        some = history.answered[::5]
        forgeries[checks.stratum_coverage] = [emptied(some) + emptied(some, "not_excluded")]
        few = [call for call in sampled[:100] if call["answer"]["not_excluded"]][:5]
        forgeries[checks.stratum_is_not_excluded] = [
            [*emptied(few, "not_excluded"), (vars(history), "traced", few)]
        ]
    return forgeries


def order_forgeries(history):
    allowed = next(call for call in history.tries if call["status"] == 200)
    saved = {event["name"] for event in history.events["order"] if event["acknowledged"]}
    late = [call for call in history.tries if call["status"] == 401 and call["token"] in saved][-1]
    shut = [call for call in history.traced if call["quarantined"]][-1]
    name = min(shut["quarantined"])
    forgeries = {
        checks.revoked_tokens_stay_out: [[(late, "status", 200)]],
        checks.distrusted_nodes_stay_out: [[(statuses(shut), name, "replied")]],
    }
    if not history.is_upgrade:
        forgeries[checks.revoked_tokens_stay_out].append([(allowed, "status", 401)])
        revoked = next(call for call in history.traced if call["revoked"])
        orders = history.events["order"]
        sent = min(e["sent"] for e in orders if e["action"] == "revoke certificate")
        free = [call for call in history.traced if call["done"] < sent][-1]
        lifted = next(e["name"] for e in history.events["order"] if e["action"] == "lift")
        forgeries[checks.distrusted_nodes_stay_out] += [
            [(statuses(revoked), min(revoked["revoked"]), "replied")],
            [(statuses(free), lifted, "quarantined")],
        ]
    return forgeries


def other_forgeries(history):
    events, last = history.events, history.answered[-1]["answer"]
    short = next(c for c in history.answered if c["silent"] - set(c["answer"]["muted"]))
    absent = [c for c in history.traced if c["silent"] - c["plug-in"] - set(c["answer"]["muted"])]
    absent = absent[-1]["answer"]
    library = [call for call in history.answered if call["way"] == "async"]
    plain = [call for call in history.answered if call["way"] == "plain"]
    acknowledged, older = history.acknowledged[-1], min(history.records)
    honest = min(set(NODES) - history.liars - set(last["muted"]))
    shifted = [
        (e["trace"]["support"], n, [row[0] + 8, *row[1:]])
        for e in events["probe"]
        for n, row in e["trace"]["support"].items()
    ]
    traced = history.traced[-1]["answer"]["trace"]["support"]
    record, first = history.records[last["epoch"]], history.records[older]
    highest = history.highest_rank(last["epoch"], len(history.cases(last["epoch"], "cutoff")))
    window = events["window"][0]
    early = [call for call in library if window["since"] < call["sent"] < window["at"]]
    middle = next(c for c in history.answered[500:] if len(texts(c)) > 1)
    entry = history.audit[middle["answer"]["answer_id"]]
    # The first condition of each of these entries is one that the caller's list hid.
    hidden = [
        each
        for call in history.answered[500:700]
        if (each := history.audit[call["answer"]["answer_id"]]).get("listed")
        and set(each["kept"][:1]) - set(each["listed"])
    ]
    forgeries = {
        checks.p1_epoch_settings: [[(record, "rank", highest + 1)], [(record, "spare", 2)]],
        checks.p2_missing_is_true: [[(short["answer"], "missing", [])]],
        checks.silence_is_named_truly: [
            [(absent, "unfinished", absent["missing"])],
            [(absent, "liars_tolerated", absent["liars_tolerated"] + 1)],
        ],
        checks.p2_errors_are_explicit: [[(plain[0], "problem", {}), (plain[0], "status", 500)]],
        checks.p3_on_a_majority: [[(acknowledged, "disks", acknowledged["disks"][:1])]],
        checks.p3_never_changes: [
            [(events["copy"][-1], "calibration", "another")],
            [(events["copy"][-1], "record", None)],
        ],
        checks.p3_holds_what_was_sent: [
            [(acknowledged, "chosen", acknowledged["chosen"][1:])],
            [(history.records, 10**12, first)],
        ],
        checks.p4_order: [[(plain[-1]["answer"], "epoch", older)]],
        checks.p4_library_never_goes_back: [[(library[-1]["answer"], "epoch", older)]],
        checks.p4_answer_fits_its_epoch: [[(last, "muted", [*last["muted"], honest])]],
        checks.honest_scores_never_change: [shifted],
        checks.p5_replicas_agree: [
            [(events["explained"][0]["reply"], "answers", [{"text": "another"}])],
            [(events["view"][-1], "table", "another")],
        ],
        checks.audit_holds_answers: [
            [(next(e for e in events["audit"] if e["same"]), "same", False)]
        ],
        checks.audit_files_hold_every_answer: [
            [(history.audit, entry["answer_id"], None)],
            [(entry, "kept", entry["kept"][1:])],
            *([(each, "kept", each["kept"][1:])] for each in hidden[:1]),
        ],
        checks.privacy_defaults_hold: [
            [(traced, honest, [33])],
            [(traced, honest, [132])],
            [(entry, "question_hash", history.heldout[middle["index"]]["question"])],
        ],
        checks.service_goes_on: [
            [(call, "answer", None) for call in early[::20]],
            [(events["settle"][-1], "settled", False)],
        ],
        checks.load_was_on_time: [[(call, "due", 0) for call in history.calls[::50]]],
        checks.operators_get_the_documented_outcome: [
            [(events["calibration"][0], "acknowledged", False)],
            [(events["expect"][-1], "got", "another")],
        ],
    }
    if not history.is_upgrade:
        refused = next(c for c in history.calls if len(c["silent"]) > 8 and "problem" in c)
        forgeries[checks.p2_refusal] = [[(refused, "answer", last)]]
    return forgeries


def size_forgeries(history):
    events, last = history.events, history.acknowledged[-1]
    record = history.records[max(history.records)]
    whole = next(call for call in checks.sample(history) if call["answer"]["exact"])
    recomputed = next(e for e in events["whole votes"] if len(e["kept"]) > 1)
    return {
        checks.cap_is_as_reported: [
            [(last["report"], "cap", 0.5)],
            [(events["view"][-1], "cap", 0.5)],
            [(record, "cap_is_fixed", True)],
        ],
        checks.p7_inside_whole_votes: [
            [
                (whole["answer"], "answers", [{"text": "another"}]),
                (vars(history), "traced", [whole]),
            ],
            [(recomputed, "kept", [])],
        ],
        checks.p7_size_bound_holds: [
            [(e, "size_bound", 0.5) for e in events["view"]]
            + [(e["report"], "size_bound", 0.5) for e in history.acknowledged],
            [(events["view"][-1], "size_bound", 10**6)],
        ],
    }


def keeping_forgeries(history):
    listing, excuse = history.events["summaries"][0], checks.may_lose_summary(history)
    name = next(c for c in history.answered[500:] if not excuse(c))["answer"]["answer_id"]
    summary = next(each for each in listing["found"] if each["answer_id"] == name)
    risked = {call["answer"]["answer_id"] for call in checks.answered_as_killed(history)}
    last = next((each for each in listing["found"] if each["answer_id"] in risked), None)
    sound, harmed = history.events["backup"][:2]
    return {
        checks.summaries_outlive_hubs_and_prunes: [
            [(listing, "found", [each for each in listing["found"] if each is not summary])],
            [(summary, "answers", 0)],
            [(summary, "caller", "another")],
            [(summary, "time_ms", summary["time_ms"] + 60_000)],
        ],
        checks.kills_lose_no_summary: [
            [(listing, "found", [each for each in listing["found"] if each is not last])]
        ],
        checks.backups_are_whole_or_fail: [
            [(harmed, "code", 0)],
            [(harmed, "unchanged", False)],
            [(sound, "mode", 0o644)],
        ],
    }


def episode_forgeries(history):
    """For the episodes that an upgrade leaves out."""
    events, slip = history.events, next(call for call in history.slips if call["status"] == 422)
    troubled = next(call for call in history.answered if call["troubled"])
    return {
        checks.absence_does_not_follow_questions: [
            [(events["retry"][0], "status", "absent")],
            [(troubled["answer"], "unfinished", [])],
        ],
        checks.partitioned_orders_say_so: [
            [(events["partitioned order"][0], "acknowledged", True)],
            [(events["new token"][-1], "status", 401)],
        ],
        checks.identifiers_are_refused: [
            [(slip, "status", 200)],
            [(slip, "reply", "{}")],
            [(history.written, "hub-0.log", "refused Mrs Okafor")],
            [(vars(history), "seen_by_plug_ins", ["MRN 4417702"])],
        ],
    }


def together_forgeries(history):
    """Nodes that are unfinished and must not be, and then nodes that are absent and must not be."""
    departures = together.Departures(history)

    def cut_off(call):
        out = call["silent"] - call["plug-in"] - call["quarantined"] - call["revoked"]
        return sorted(out & set(call["answer"]["missing"]))

    def all_unfinished(call):
        return [(call["answer"], "unfinished", call["answer"]["missing"])]

    def is_lone(call):
        return len(call["answer"]["missing"]) == len(cut_off(call)) == 1

    def is_long_gone(call):
        return len(names := cut_off(call)) > 3 and departures.is_long_gone(names[0], call)

    def is_quarantined(call):
        return len(call["quarantined"] & set(call["answer"]["missing"])) > 3

    kinds = [is_lone] if history.is_upgrade else [is_lone, is_long_gone, is_quarantined]
    forgeries = [all_unfinished(next(filter(kind, history.answered))) for kind in kinds]
    for call in [] if history.is_upgrade else history.traced:
        names = sorted(together.cut_off_and_unfinished(call))
        if len(names) > 3 and departures.just_gone(set(names), call) == set(names):
            edits = [(statuses(call), name, "absent") for name in names]
            rest = sorted(set(call["answer"]["unfinished"]) - set(names))
            forgeries.append([*edits, (call["answer"], "unfinished", rest)])
            forgeries.append([edits[0], (call["answer"], "unfinished", rest + names[1:])])
            break
    forgeries += untraced_forgeries(history, departures)
    return {together.only_nodes_that_go_together_are_unfinished: forgeries}


def untraced_forgeries(history, departures):
    """An answer with no trace, moved to an epoch whose size bound is useful, useless or unknown."""
    events = history.events

    def cut_off(call):
        out = call["silent"] - call["plug-in"] - call["quarantined"] - call["revoked"]
        return sorted(departures.just_gone(out & set(call["answer"]["missing"]), call))

    def first(is_wanted):
        return next(
            call
            for call in history.answered
            if "unfinished" in call["answer"] and not call["answer"].get("trace")
            if departures.old_until[hub_of(call)] < call["sent"]
            if history.spare(call["answer"]["epoch"]) and is_wanted(len(cut_off(call)))
        )

    def told(call, bound, absent, unfinished):
        answer, epoch = call["answer"], 10**12
        return [
            (history.records, epoch, history.records[answer["epoch"]]),
            (events, "view", [*events["view"], {"epoch": epoch, "size_bound": bound}]),
            (answer, "epoch", epoch),
            (answer, "missing", absent + unfinished),
            (answer, "unfinished", unfinished),
        ]

    useful, useless, lone = 1, 10**6, first(lambda count: count == 1)
    scorers = [name for name in NODES if not departures.may_have_just_gone(name, lone)][:3]
    forgeries = [told(lone, useless, [], cut_off(lone) + scorers)]
    if history.is_upgrade:  # no 4 nodes go at once there
        return forgeries
    many = first(lambda count: count > 4)
    gone = cut_off(many)
    upgraded = [{"signal": "SIGTERM", "names": [hub], "at": 0} for hub in HUBS]
    in_an_upgrade = [(vars(history), "is_upgrade", True), (events, "signal", upgraded)]
    return [
        *forgeries,
        told(many, useless, gone, []),
        told(many, useless, gone, []) + in_an_upgrade,
        told(many, useless, gone[:3], gone[3:]),
        told(many, useful, [], gone),
        told(many, useful, gone[:4], gone[4:]),
        told(many, useful, gone[-3:], gone[:-3]),
        told(many, None, gone[:1], gone[1:]),
    ]


@contextlib.contextmanager
def doctored(edits):
    originals = [(place, dict(place)) for place, _, _ in edits]
    for place, key, value in edits:
        if key == "answer" and value is None:
            del place[key]
        else:
            place[key] = value
    yield
    for place, original in originals:
        place.clear()
        place.update(original)


def main(folder):
    history, failed = History(folder), False
    print(rule.compare_with_every_group(), checks.totals(history), sep="\n")
    doctorings = set_forgeries(history) | order_forgeries(history) | other_forgeries(history)
    doctorings |= size_forgeries(history) | keeping_forgeries(history)
    doctorings |= together_forgeries(history)
    doctorings |= {} if history.is_upgrade else episode_forgeries(history)
    for check, forgeries in doctorings.items():
        seen, caught = Counter(), 0
        violations = list(check(history, seen))
        for edits in forgeries:
            with doctored(edits):
                caught += any(found not in violations for found in check(history, Counter()))
        passed = seen and not violations and caught == len(forgeries)
        failed = failed or not passed
        print(
            f"{'pass' if passed else 'FAIL'} {check.__name__}: {len(violations)} violations, "
            f"{caught}/{len(forgeries)} forgeries caught. {dict(seen)}",
            flush=True,
        )
        for violation in violations[:4]:
            print("    ", str(violation)[:900])
    return failed


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
