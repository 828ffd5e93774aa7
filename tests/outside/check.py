"""Usage: check.py FOLDER. Check a record, then show that each check fails on a doctored copy."""

import contextlib
import gc
import multiprocessing
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import bridges
import changes
import checks
import guided
import outages
import rule
import shortlists
import suspension
import unproven
from history import History, statuses, texts
from rig import BUDGET

CHECKERS = 4
JOBS = []  # Forks inherit these, since a record is too large to send.
NEED_EPISODES = [
    checks.changes_are_paid_for,
    checks.p2_refusal,
    checks.revoked_tokens_stay_out,
    checks.distrusted_nodes_stay_out,
    checks.retries_keep_the_honest_set,
    checks.partitioned_orders_say_so,
]


def emptied(calls, field="answers"):
    return [(call["answer"], field, []) for call in calls]


def too_many(calls, every):
    """One in so many, or more where a short run could not tell that from chance."""
    questions = len({call["index"] for call in calls})
    return calls[:: max(min(every, int(1 / (0.05 + 1.5 / questions**0.5))), 1)]


def marks(call):
    return [each["precaution"] for each in call["answer"]["answers"]]


def as_if_missing_cast_no_vote(history, calls):
    """The first set that the plain rule would make too small for the honest nodes."""
    for call in calls:
        firm = [each for each in call["answer"]["answers"] if not each["precaution"]]
        with doctored(edits := [(call["answer"], "answers", firm)]):
            if checks.lacking_from_honest_set(history, call):
                return edits
    print("not exercised: no set needed its precautions, so a forgery empties the sets instead")
    return emptied(calls)


def set_forgeries(history):
    """For each check: the lists of (dictionary, key, false value) edits that it must notice."""
    sampled = checks.sample(history)
    small = [call for call in sampled if 1 < len(texts(call)) < len(history.offered(call))]
    small = [call for call in small if set(texts(call)) - checks.advised(history, call)]
    whole = min(small, key=lambda call: (not call["answer"]["exact"], len(texts(call))))
    kept = whole["answer"]["answers"]
    extra = {"text": min(history.offered(whole) - set(texts(whole)))}
    short = next(c for c in sampled if c["answer"]["missing"] and marks(c).count(False) > 1)
    doubted = [{**each, "precaution": True} for each in short["answer"]["answers"]]
    wary = next(call for call in sampled if len(set(marks(call))) == 2)
    unmarked = [{**each, "precaution": False} for each in wary["answer"]["answers"]]
    marked_first = sorted(wary["answer"]["answers"], key=lambda each: not each["precaution"])
    sound = [call for call in history.traced if history.within_budget(call)]
    past = [call for call in sampled if not history.within_budget(call)]
    within = list(filter(history.within_budget, checks.ordinary(history)))
    beyond = [c for c in checks.ordinary(history) if not history.within_budget(c)]

    def only(call, answers):
        return [(call["answer"], "answers", answers), (vars(history), "traced", [call])]

    forgeries = {
        checks.p1_coverage: [emptied(too_many(within, 15))],
        checks.honest_set_is_contained: [
            emptied(sound[:5]),
            emptied(past[:5]),
            as_if_missing_cast_no_vote(history, past),
        ],
        checks.p6_coverage: [emptied(too_many(beyond, 10))],
        checks.p5_sets_are_the_rule: [only(whole, [])],
        checks.plain_set_is_contained: [only(short, []), only(short, doubted)],
        checks.sets_are_in_order: [only(whole, kept[::-1]), only(wary, marked_first)],
    }
    if whole["answer"]["exact"]:
        forgeries[checks.p5_sets_are_the_rule] += [
            only(whole, e) for e in (kept[:-1], [*kept, extra])
        ]
    if wary["answer"]["exact"]:
        forgeries[checks.plain_set_is_contained].append(only(wary, unmarked))
    if history.is_open:
        rare = [
            c for c in history.answered if history.heldout[c["index"]]["answer"] in history.rare
        ]
        some = too_many(rare, 5)
        forgeries[checks.stratum_coverage] = [emptied(some) + emptied(some, "not_excluded")]
        few = [call for call in sampled[:100] if call["answer"]["not_excluded"]][:5]
        forgeries[checks.stratum_is_not_excluded] = [
            [*emptied(few, "not_excluded"), (vars(history), "traced", few)]
        ]
    return forgeries


def order_forgeries(history):
    if not any(e["action"] == "revoke token" for e in history.events["order"]):
        return {}
    allowed = next(call for call in history.tries if call["status"] == 200)
    saved = {event["name"] for event in history.events["order"] if event["acknowledged"]}
    late = [call for call in history.tries if call["status"] == 401 and call["token"] in saved][-1]
    forgeries = {
        checks.revoked_tokens_stay_out: [[(late, "status", each)] for each in (200, 429)],
    }
    forgeries[checks.revoked_tokens_stay_out].append([(allowed, "status", 401)])
    if any(event["action"] == "quarantine" for event in history.events["order"]):
        shut = [call for call in history.traced if call["quarantined"]][-1]
        name = min(shut["quarantined"])
        forgeries[checks.distrusted_nodes_stay_out] = [[(statuses(shut), name, "replied")]]
    if "certificate_revoked_and_disks_lost" in history.played:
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
    full = next(c["answer"] for c in history.answered if texts(c) and not history.is_bridged(c))
    library = [call for call in history.answered if call["way"] == "async"]
    plain = [call for call in history.answered if call["way"] == "plain"]
    acknowledged, older = history.acknowledged[-1], min(history.records)
    honest = min(set(history.members(last["epoch"])) - history.liars - set(last["muted"]))
    shifted = [
        (e["trace"]["levels"], n, [each + 1 for each in row])
        for e in events["probe"]
        for n, row in e["trace"]["levels"].items()
    ]
    traced = history.traced[-1]["answer"]["trace"]["support"]
    record, first = history.records[last["epoch"]], history.records[older]
    # Only where nobody is left out must the rank be the highest.
    ways_out = history.chosen_mutes, history.discounted, history.left_behind, history.voteless
    ways_out += (history.suspended,)
    whole = (n for n in history.records if not any(each(n) for each in ways_out))
    exact = [history.records[number] for number in sorted(whole)[:1]]
    highest = history.ranks.highest(last["epoch"], len(history.cases(last["epoch"], "cutoff")))
    window = events["window"][0]
    early = [call for call in library if window["since"] < call["sent"] < window["at"]]
    middle = next(c for c in history.answered[500:] if len(texts(c)) > 1)
    entry = history.audit[middle["answer"]["answer_id"]]
    # The first condition of each of these entries is one that the caller's list hid.
    hidden = [
        each
        for call in history.answered[500:700]
        if (each := history.audit.get(call["answer"]["answer_id"], {})).get("listed")
        and set(each["kept"][:1]) - set(each["listed"])
    ]
    forgeries = {
        checks.p1_epoch_settings: [
            [(record, "rank", highest + 1)],
            [(record, "rank", highest + 1), (record, "risk_parts", 1)],
            *([(e, "rank", e["rank"] - 3), (e, "risk_parts", 10**4)] for e in exact),
            [(record, "rule", "spare-places")],
            [(history.cohort(last["epoch"]), "cases", 1)],
        ],
        checks.discounts_are_as_reported: [
            [(record, "discounted", history.members(last["epoch"])[1:])],
            [(events["view"][-1], "discounted", ["another"])],
        ],
        checks.p2_missing_is_true: [[(short["answer"], "missing", [])]],
        checks.silence_is_named_truly: [
            [(full["answers"][-1], "precaution", True), (full, "missing", [])],
            [(last, "liars_tolerated", BUDGET - 1)],
        ],
        checks.p2_errors_are_explicit: [
            [(plain[0], "problem", {}), (plain[0], "status", 500)],
            [(plain[0], "problem", {"code": "not_saved"}), (plain[0], "status", 503)],
        ],
        checks.p3_on_a_majority: [[(acknowledged, "disks", acknowledged["disks"][:1])]],
        checks.p3_never_changes: [
            [(events["copy"][-1], "calibration", "another")],
            [(events["copy"][-1], "record", None)],
        ],
        checks.p3_holds_what_was_sent: [
            [(acknowledged, "chosen", acknowledged["chosen"][1:])],
            *[[(history.records, 10**12, first)]] * (len(history.acknowledged) > 1),
        ],
        checks.p4_order: [[(plain[-1]["answer"], "epoch", older)]],
        checks.p4_library_never_goes_back: [[(library[-1]["answer"], "epoch", older)]],
        checks.p4_answer_fits_its_epoch: [[(last, "muted", [*last["muted"], honest])]],
        checks.honest_scores_never_change: [shifted, *as_if_a_fingerprint_changed_scores(history)],
        checks.p5_replicas_agree: [
            [(events["explained"][0]["reply"], "answers", [{"text": "another"}])],
            [(events["view"][-1], "table", "another")],
            [(events["view"][0], "table", "another")],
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
    if history.played & {"eight_then_nine_killed", "quarantines", "a_third_crash_at_once"}:
        refused = next(c for c in history.calls if len(c["silent"]) > BUDGET and "problem" in c)
        forgeries[checks.p2_refusal] = [[(refused, "answer", last)]]
    return forgeries


def as_if_a_fingerprint_changed_scores(history):
    """A node's replies agree with all its others that have the same fingerprint, and no more."""
    all_cases, first = history.all_cases, {}
    honest = [
        (number, each["name"], each["fingerprint"])
        for number, record in sorted(history.records.items())
        for each in record["members"]
        if each["fingerprint"] and each["name"] not in history.liars
    ]
    changed = {(n, name) for n, name, its in honest if first.setdefault(name, its) != its}

    def shifted(epoch, part):
        return [
            case._replace(replies={n: e ^ ((epoch, n) in changed) for n, e in case.replies.items()})
            for case in all_cases(epoch, part)
        ]

    edits = [(vars(history), "all_cases", shifted), (vars(history), "traced", [])]
    return [[*edits, (history.events, "probe", [])]] * bool(changed)


def change_forgeries(history):
    """Each epoch owns to one change too few."""
    forgeries = [
        [(record, "rescored", count - 1)]
        for number, count in history.ranks.fewest_changes().items()
        if (record := history.records[number])["parent"] and count
    ]
    if not forgeries and "changes" not in history.mode:
        return {}
    return {checks.changes_are_paid_for: forgeries or [[]]}


def size_forgeries(history):
    events, last = history.events, history.acknowledged[-1]
    record = history.records[max(history.records)]
    exact = [call for call in checks.sample(history) if call["answer"]["exact"]]
    recomputed = next(e for e in events["whole votes"] if len(e["kept"]) > 1)
    return {
        checks.cap_is_as_reported: [
            [(last["report"], "cap", 0.5)],
            [(events["view"][-1], "cap", 0.5)],
            [(record, "cap_is_fixed", not record["cap_is_fixed"])],
        ],
        checks.p7_inside_whole_votes: [
            *(
                [(c["answer"], "answers", [{"text": "another"}]), (vars(history), "traced", [c])]
                for c in exact[:1]
            ),
            [(recomputed, "kept", [])],
        ],
        checks.p7_size_bound_holds: [
            [(e, "size_bound", 0.5) for e in events["view"]]
            + [(e["report"], "size_bound", 0.5) for e in history.acknowledged],
            [(events["view"][-1], "size_bound", 10**6)],
        ],
    }


def keeping_forgeries(history):
    listing = history.events["summaries"][0]
    kept = [c for c in history.answered if not checks.may_lose_summary(history, c)]
    killed = next(e["at"] for e in history.events["disk"] if e["name"].startswith("hub"))
    names = [
        c["answer"]["answer_id"] for c in (kept[500], *(c for c in kept if c["done"] < killed))
    ]
    summary, last = (
        next(each for each in listing["found"] if each["answer_id"] == name)
        for name in (names[0], names[-1])
    )
    sound, harmed = history.events["backup"][:2]
    return {
        checks.summaries_outlive_hubs_and_prunes: [
            [(listing, "found", [each for each in listing["found"] if each is not summary])],
            [(summary, "answers", 0)],
            [(summary, "caller", "another")],
            [(summary, "time_ms", summary["time_ms"] + 60_000)],
            [(listing, "found", [each for each in listing["found"] if each is not last])],
        ],
        checks.backups_are_whole_or_fail: [
            [(harmed, "code", 0)],
            [(harmed, "unchanged", False)],
            [(sound, "mode", 0o644)],
        ],
    }


def episode_forgeries(history):
    """Mostly for what a run of some episodes may leave out."""
    events, slip = history.events, next(call for call in history.slips if call["status"] == 422)
    forgeries = {
        checks.identifiers_are_refused: [
            [(slip, "status", 200)],
            [(slip, "reply", "{}")],
            [(history.written, "hub-0.log", "refused Mrs Okafor")],
            [(vars(history), "seen_by_plug_ins", ["MRN 4417702"])],
        ]
    }
    if "plug_ins_in_trouble" in history.played:
        retry = next(each for each in events["retry"] if each["troubles"])
        forgeries[checks.retries_keep_the_honest_set] = [
            as_if_missing_cast_no_vote(history, events["retry"]),
            [(retry["answer"]["trace"]["support"], min(retry["troubles"]), [])],
            [
                (
                    events,
                    "retry",
                    [e for e in events["retry"] if "hangs" not in e["troubles"].values()],
                )
            ],
        ]
    if "orders_in_a_partition" in history.played:
        forgeries[checks.partitioned_orders_say_so] = [
            [(events["partitioned order"][0], "acknowledged", True)],
            [(events["new token"][-1], "status", 401)],
        ]
    return forgeries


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


def judge(job):
    history, check, forgeries = JOBS[job]
    seen, caught = Counter(), 0
    violations = list(check(history, seen))
    for edits in forgeries:
        with doctored(edits):
            caught += any(found not in violations for found in check(history, Counter()))
    passed = bool(seen) and not violations and caught == len(forgeries)
    verdict = (
        f"{'pass' if passed else 'FAIL'} {check.__name__}: {len(violations)} violations, "
        f"{caught}/{len(forgeries)} forgeries caught. {dict(seen)}"
    )
    return passed, "\n     ".join([verdict, *(str(each)[:900] for each in violations[:4])])


def main(folder):
    gc.disable()  # It would walk the whole record again and again, and copy it in each fork.
    history, failed = History(folder), False
    print(rule.compare_with_every_group(), checks.totals(history), sep="\n")
    doctorings = set_forgeries(history) | order_forgeries(history) | other_forgeries(history)
    doctorings |= size_forgeries(history) | keeping_forgeries(history)
    doctorings |= episode_forgeries(history) | change_forgeries(history)
    for module in (shortlists, bridges, unproven, changes, guided, outages, suspension):
        for check, edits in module.forgeries(history):
            doctorings.setdefault(check, []).append(edits)
    if left_out := [check.__name__ for check in NEED_EPISODES if check not in doctorings]:
        print("not checked, since their episodes did not play:", *left_out)
    JOBS.extend((history, *each) for each in doctorings.items())
    with ProcessPoolExecutor(CHECKERS, multiprocessing.get_context("fork")) as checkers:
        for passed, said in checkers.map(judge, range(len(JOBS))):
            failed = failed or not passed
            print(said, flush=True)
    return failed


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
