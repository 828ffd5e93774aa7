"""Episodes and checks in which hubs go on without members that stay dark."""

import time

import checks
from episodes import YES, every_disk_lost_and_restored, flood_until_muted, roles
from rig import BUDGET, HUBS, NODES, now

DARK_S = 10
THIRD = min(len(NODES) // 3, len(NODES) - 3 * BUDGET - 1)
CHANGE_LIMIT_S = 100  # "Each change waits for the last one's bridge to end."


def allow(rig):
    rig.operate("automatic-suspension", DARK_S)
    rig.note("may suspend")


def await_suspension(rig, names):
    since = now()
    rig.await_nodes("is suspended", names, lambda node: node["suspended"], CHANGE_LIMIT_S)
    rig.note("suspension", since=since, names=names)


def await_return(rig, names):
    is_back = lambda node: not (node["suspended"] or node["missing"])  # noqa: E731
    rig.await_nodes("returns", names, is_back, CHANGE_LIMIT_S)


def a_third_go_dark(rig, meanwhile=lambda rig: None):
    """Orders are acknowledged without them, and they come back with no operator."""
    names = rig.dice.sample(rig.honest, THIRD)
    allow(rig)
    rig.kill(names)
    await_suspension(rig, names)
    with rig.without(names):
        rig.serve(8, "a third are suspended")
        rig.revoke_token(roles(rig)[0])
        meanwhile(rig)
    with rig.window("suspended members return"):
        rig.start(names)
        await_return(rig, names)
        time.sleep(4)


def a_third_dark_and_every_disk_lost(rig):
    a_third_go_dark(rig, every_disk_lost_and_restored)


def a_hub_keeps_the_suspended(rig):
    """It and they are only cut off. It then gets every node, and still hears no other hub."""
    (stale, *others), names = roles(rig), rig.dice.sample(rig.honest, THIRD)
    rig.isolate("reset", stale, [name for name in NODES if name not in names + rig.liars])
    rig.link("reset", names, others)
    since = now()
    while now() < since + CHANGE_LIMIT_S:
        if len(rig.json(others[0], "/v1/status")[1]["epoch"]["suspended"]) == THIRD:
            break
        time.sleep(0.2)
    rig.serve(5, "a third are suspended, and a hub is cut off")
    rig.revoke_token(others[0])
    rig.part_the_hubs()
    rig.link("open", NODES, [stale])
    time.sleep(6)
    rig.heal()
    await_return(rig, names)


def liars_go_dark_through_a_calibration(rig):
    """They are no more than the budget, so every try has its bridge."""
    with rig.no_stalls(), rig.window("the liars are dark"):
        rig.link("reset", rig.liars)
        await_suspension(rig, rig.liars)
        time.sleep(5)
        rig.calibrate(roles(rig)[0], YES).join()
        rig.heal()
        await_return(rig, rig.liars)
    rig.serve(5, "no fault")


def only_the_dark_are_suspended(history, seen):
    """With the operator's leave, after its time, and leaving over three times the budget."""
    allowed = min((event["at"] for event in history.events["may suspend"]), default=float("inf"))
    known = set()
    for call in sorted(history.answered, key=lambda call: call["done"]):
        epoch, names = call["answer"]["epoch"], set(call["answer"].get("suspended", ()))
        seen[f"{len(names)} suspended"] += 1
        if (
            names != history.suspended(epoch)
            or len(history.members(epoch)) - len(names) <= 3 * BUDGET
        ):
            yield checks.brief(call)
        for name in names - known:
            dark_at = {
                fault["hub"]
                for fault in history.events["fault"]
                if fault["name"] == name
                and fault["since"] + DARK_S - 1 < min(fault["at"], call["done"])
            }
            if call["done"] < allowed or len(dark_at) <= len(HUBS) // 2:
                yield "not dark", name, checks.brief(call)
        known |= names


def forgeries(history):
    if not history.events["may suspend"]:
        return
    call = next(call for call in history.answered if call["answer"].get("suspended"))
    record = history.records[call["answer"]["epoch"]]
    yield only_the_dark_are_suspended, [(call["answer"], "suspended", [])]
    yield only_the_dark_are_suspended, [(e, "at", e["since"]) for e in history.events["fault"]]
    parent = history.records[record["parent"]]
    yield checks.p1_epoch_settings, [(record, "rank", parent["rank"])]


EPISODES = [
    flood_until_muted,
    a_third_go_dark,
    a_hub_keeps_the_suspended,
    a_third_dark_and_every_disk_lost,
    liars_go_dark_through_a_calibration,
]
