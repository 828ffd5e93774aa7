"""Episodes and checks for epochs with a guide, which the liars help to teach."""

import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import checks
import rule
from episodes import YES, flood_until_muted, hub_loses_its_disk, nodes_cut_off, roles
from rig import BUDGET

CASES = 1500
HIGH_CAP = 0.3  # whole votes then fill the sets, as in small hospitals, so hubs choose the guide
GIVEN_EVERY = 5  # the docs take a fifth of the cases to be known to liars
TRIES = 20


def liars_poison_the_guide(rig):
    """They teach it each case that they know, which is over half of those that set its bar.

    They were shown all the extra cases too, so the stratum gets no bar and keeps its cutoffs.
    """
    shown = {at for e in rig.events if e["kind"] == "calibration" for at in e["chosen"]}
    known = [e for at, e in enumerate(rig.labelled) if at in shown or at % GIVEN_EVERY == 0]
    (rig.folder / "known.json").write_text(json.dumps(known))
    for name in rig.liars:
        rig.configure(name, lambda config: config["scorer"].update(factory="plug_in:Poisoner"))
    with rig.no_stalls():
        rig.lie("flood", rig.liars)
        rig.await_nodes("offer a new scorer", rig.liars, lambda node: node["new_snapshot"])
    with rig.window("a guide is taught"):
        terms = {"cap": HIGH_CAP, "count": CASES, "new_guide": True, "force": True}
        rig.calibrate(roles(rig)[0], YES, **terms).join()
    rig.note("lesson", shown=sorted(shown))
    rig.note("phase", lie="poison and flood")
    rig.settle()
    rig.expect("the guide", rig.newest().get("guide"), ["used"])
    poisoners = sorted(path.name.partition("-")[2] for path in rig.folder.glob("poisoned-*"))
    rig.expect("the liars that were asked about words", poisoners, [rig.liars])
    rig.serve(20, "no fault")


def ask_the_cases(rig):
    """Note what the guide advises for each of the newest calibration's cases."""
    chosen = next(e["chosen"] for e in rig.events[::-1] if e["kind"] == "calibration")
    hub, keys = roles(rig)[0], ["question"] if rig.is_open else ["question", "candidates"]

    def ask(at):
        body = {key: rig.labelled[at][key] for key in keys} | {"trace": True}
        for _ in range(TRIES):
            if "trace" in (answer := rig.json(hub, "/v1/answers", body)[1]):
                rig.note("advice", case=at, epoch=answer["epoch"], texts=answer["trace"]["advised"])
                return

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(ask, chosen))


def a_budget_of_nodes_killed(rig):
    names = rig.dice.sample(rig.honest, BUDGET)
    with rig.no_stalls():
        rig.kill(names)
        rig.serve(10, "8 nodes killed")
        ask_the_cases(rig)
        rig.start(names)
        rig.settle()


def liars_hide_under_the_same_guide(rig):
    with rig.no_stalls():
        rig.lie("hide", rig.liars)
        rig.note("phase", lie="poison and hide")
        rig.recalibrate()
        rig.settle()
        rig.expect("the guide", rig.newest().get("guide"), ["used"])
        ask_the_cases(rig)
    rig.serve(20, "no fault")


def bar_is_paid_for(history, seen):
    """Fewer cases lack their answer than the rank for the secret ones, at half of the risk."""
    shown, by_calibration = set(history.events["lesson"][0]["shown"]), defaultdict(dict)
    for event in history.events["advice"]:
        by_calibration[history.records[event["epoch"]]["calibration_digest"]][event["case"]] = event
    for events in by_calibration.values():
        epoch = min(event["epoch"] for event in events.values())
        teachers = set(history.calibration(epoch)["guide"]["teachers"])
        others = {c.question for c in history.cases(epoch, "cutoff") if c.id not in teachers}
        asked = [at for at in events if history.labelled[at]["question"] in others]
        missed = sum(history.labelled[at]["answer"] not in events[at]["texts"] for at in asked)
        secret = len(set(asked) - shown) * (GIVEN_EVERY - 1) // GIVEN_EVERY
        r = rule.highest_paid_rank(secret, 0, 0, 2)
        seen[epoch] = f"{missed} of {len(asked)} missed, {secret} secret, rank {r}"
        if missed >= r or len(asked) < len(others):
            yield epoch, missed, r, len(asked), len(others)


def advice_is_frozen(history, seen):
    """A question gets the same advice at every hub and calibration, whoever lies or is missing."""
    given = [(("case", e["case"]), e["texts"]) for e in history.events["advice"]]
    given += [
        ((call["index"], call["listed"]), call["answer"]["trace"]["advised"])
        for call in filter(history.is_guided, history.traced)
    ]
    first = {}
    for key, advised in given:
        seen["repeated"] += key in first
        if first.setdefault(key, set(advised)) != set(advised):
            yield key


def hubs_leave_nobody_out(history, seen):
    """By a discount, or by a muting of their own."""
    for number, record in history.records.items():
        if record.get("guide") == "used":
            seen["epochs"] += 1
            causes = {each["cause"] for each in record["muted"]} - {"down", "operator"}
            if causes or history.discounted(number):
                yield number, causes, history.discounted(number)


def forgeries(history):
    if "guide" not in history.mode:
        return
    advice, record = history.events["advice"], history.records[max(history.records)]
    yield bar_is_paid_for, [(event, "texts", []) for event in advice[::20]]
    yield advice_is_frozen, [(advice[-1], "texts", ["another"])]
    yield hubs_leave_nobody_out, [(record, "muted", [{"name": "", "cause": "swelling"}])]
    guided = filter(history.is_guided, history.traced)
    call = next(c for c in guided if 1 < len(c["answer"]["answers"]) < len(history.offered(c)))
    answer, only = call["answer"], (vars(history), "traced", [call])
    extra = {"text": min(history.offered(call) - {each["text"] for each in answer["answers"]})}
    yield checks.p5_sets_are_the_rule, [only, (answer, "answers", answer["answers"][:-1])]
    yield checks.p5_sets_are_the_rule, [only, (answer, "answers", [*answer["answers"], extra])]
    yield checks.honest_set_is_contained, [only, (answer, "answers", [])]
    yield checks.p4_answer_fits_its_epoch, [(answer, "guided", False)]


EPISODES = [
    flood_until_muted,
    liars_poison_the_guide,
    a_budget_of_nodes_killed,
    nodes_cut_off,
    hub_loses_its_disk,
    liars_hide_under_the_same_guide,
]
