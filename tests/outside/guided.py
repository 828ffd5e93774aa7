"""Episodes and checks for epochs with a guide, whose counts the liars poison."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import checks
import rule
import suspension
from episodes import flood_until_muted, hub_loses_its_disk, nodes_cut_off, roles
from rig import BUDGET

CASES = 2000
POISON = "+smear"
GIVEN_EVERY = 5  # the docs take a fifth of the cases to be known to liars
TRIES = 20


def ask_the_cases(rig):
    """Note what the guide advises for each of the calibration's cases."""
    chosen = next(e["chosen"] for e in rig.events if e["kind"] == "calibration")
    hub = roles(rig)[0]

    def ask(at):
        body = {"question": rig.labelled[at]["question"], "trace": True}
        for _ in range(TRIES):
            if "trace" in (answer := rig.json(hub, "/v1/answers", body)[1]):
                rig.note("advice", case=at, epoch=answer["epoch"], texts=answer["trace"]["advised"])
                return

    rig.expect("the guide", rig.newest().get("guide"), ["used"])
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
        rig.lie("hide" + POISON, rig.liars)
        rig.note("phase", lie="poison and hide")
        rig.recalibrate()
        rig.settle()
        ask_the_cases(rig)
    rig.serve(20, "no fault")


def a_third_go_dark_under_the_guide(rig):
    """The bar reads no node, so only the floor may pay."""
    suspension.a_third_go_dark(rig, ask_the_cases)


def bar_is_paid_for(history, seen):
    """Fewer cases lack their answer than the rank for the secret ones, at a quarter of the risk."""
    by_calibration = defaultdict(dict)
    for event in history.events["advice"]:
        by_calibration[history.records[event["epoch"]]["calibration_digest"]][event["case"]] = event
    for events in by_calibration.values():
        epoch = min(event["epoch"] for event in events.values())
        teachers = set(history.calibration(epoch)["guide"]["teachers"])
        others = {c.question for c in history.cases(epoch, "cutoff") if c.id not in teachers}
        asked = [at for at in events if history.labelled[at]["question"] in others]
        missed = sum(history.labelled[at]["answer"] not in events[at]["texts"] for at in asked)
        secret = len(asked) * (GIVEN_EVERY - 1) // GIVEN_EVERY
        r = rule.highest_paid_rank(secret, 0, 0, 4)
        seen[epoch] = f"{missed} of {len(asked)} missed, {secret} secret, rank {r}"
        if missed >= r or len(asked) < len(others):
            yield epoch, missed, r, len(asked), len(others)


def advice_is_frozen(history, seen):
    """A question gets the same advice at every hub and epoch, whoever lies or is missing."""
    given = [(("case", e["case"]), e["texts"]) for e in history.events["advice"]]
    given += [
        (call["index"], call["answer"]["trace"]["advised"])
        for call in filter(history.is_guided, history.traced)
    ]
    first = {}
    for key, advised in given:
        seen["repeated"] += key in first
        if first.setdefault(key, set(advised)) != set(advised):
            yield key


def hubs_mute_nobody(history, seen):
    """And every epoch of the run keeps its guide, and its floor of 80%."""
    for number, record in history.records.items():
        seen["epochs"] += 1
        causes = {each["cause"] for each in record["muted"]} - {"down", "operator"}
        if causes or (record["guide"], record["floor"]) != ("used", 0.8):
            yield number, causes, record["guide"], record["floor"]


def as_if_there_were_no_floor(history):
    for call in filter(history.is_guided, history.traced):
        answer = call["answer"]
        advised = [each for each in answer["answers"] if each["text"] in answer["trace"]["advised"]]
        if checks.lacking_from_honest_set(
            history, call | {"answer": answer | {"answers": advised}}
        ):
            return [(vars(history), "traced", [call]), (answer, "answers", advised)]
    return []


def forgeries(history):
    if "guide" not in history.mode:
        return
    advice, record = history.events["advice"], history.records[max(history.records)]
    yield bar_is_paid_for, [(event, "texts", []) for event in advice[::20]]
    yield advice_is_frozen, [(advice[-1], "texts", ["another"])]
    yield hubs_mute_nobody, [(record, "muted", [{"name": "", "cause": "swelling"}])]
    yield hubs_mute_nobody, [(record, "floor", 0)]
    yield checks.honest_set_is_contained, as_if_there_were_no_floor(history)
    yield checks.p4_answer_fits_its_epoch, [(history.answered[0]["answer"], "guided", False)]


EPISODES = [
    flood_until_muted,
    a_budget_of_nodes_killed,
    nodes_cut_off,
    hub_loses_its_disk,
    liars_hide_under_the_same_guide,
    a_third_go_dark_under_the_guide,
]
