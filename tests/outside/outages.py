"""The outages of a national network. Numbers in names and texts are for 250 hospitals."""

import re
import time

from episodes import YES, distrust, flood_until_muted, roles, trust_again
from rig import BUDGET, HUBS, NODES, now, region_of

CHAIN = max(2 * BUDGET // 5, 1)
PROMPT_S, RETURN_S = 1, 5


def chain_of_20_dark(rig):
    """It misses a calibration, and no operator brings it back."""
    names = rig.dice.sample(rig.honest, CHAIN)
    with rig.window("a chain is dark"):
        rig.link("hold", names)
        time.sleep(8)
        rig.kill(names)
        rig.calibrate(roles(rig)[0], YES).join()
        rig.heal()
        rig.start(names)
        rig.await_return(names)
        time.sleep(3)


def region_lost_with_its_hubs(rig):
    """Its machines first go silent, and close no connection."""
    hubs = [hub for hub in HUBS if region_of(hub) == 0]
    lost = hubs + [name for name in rig.honest if region_of(name) == 0][:CHAIN]
    with rig.window("a region is lost"):
        rig.pause(lost)
        time.sleep(6)
        rig.kill(lost)
        rig.calibrate(HUBS[1], YES).join()
    with rig.no_stalls():
        names = distrust(rig, HUBS[2])
        rig.serve(3, "a region is lost")
        rig.start(lost)
        trust_again(rig, names)
    rig.await_return(lost[len(hubs) :])


def a_third_crash_at_once(rig):
    names = rig.dice.sample(rig.honest, max(len(NODES) // 3, BUDGET + 1))
    with rig.no_stalls():
        rig.kill(names)
        since = now()
        time.sleep(8)
        until = now()
        rig.start(names)
        rig.await_nodes("links again", names, lambda node: node["connected"])
        rig.note("crash", since=since, until=until)
        time.sleep(RETURN_S)
    rig.serve(3, "the crashed nodes are back")


def one_replica_down_and_another_restarts(rig):
    down, restarted, told = roles(rig)
    with rig.window("one replica is down, and another restarts"):
        rig.kill([down, restarted])
        rig.start([restarted])
        time.sleep(6)
        rig.revoke_token(told, want=200)
        time.sleep(3)
    rig.start([down])


def more_than_the_budget_retired(rig):
    """They were only cut off. One hub then goes back to an older disk, and every node joins it."""
    gone, (stale, *_) = rig.dice.sample(rig.honest, BUDGET + 1), roles(rig)
    rig.copy_disk(stale, "unretired")
    with rig.no_stalls():
        rig.link("reset", gone)
        time.sleep(6)
        refusal = rig.json(HUBS[0], "/v1/answers", {"question": rig.labelled[0]["question"]})[1]
        rig.expect("the refusal's advice", "member retire" in str(refusal), [True], refusal)
        saved = re.search(r"[Ee]poch (\d+)", rig.operate("member", "retire", *gone))
        rig.note("calibrate", saved=saved and int(saved[1]), is_nightly=False)
        rig.honest = [name for name in rig.honest if name not in gone]
        rig.settle()
    rig.serve(5, "the others go on")
    rig.kill([stale, *NODES])
    rig.lose_disk(stale, "unretired")
    rig.part_the_hubs()
    rig.link("reset", NODES)
    rig.link("open", NODES, [stale])
    rig.start([stale, *NODES])
    time.sleep(10)
    rig.heal()
    rig.settle()
    rig.serve(3, "the retired nodes are in reach")


def crashes_cost_little_time(history, seen):
    """Every hub refuses promptly, and answers within 5 s of the nodes' return."""
    for crash in history.events["crash"]:
        for hub in HUBS:
            calls = [call for call in history.calls if call.get("hub") == hub]
            waits = [
                c["done"] - c["sent"] for c in calls if crash["since"] < c["sent"] < crash["until"]
            ]
            back = [c["done"] for c in calls if "answer" in c and c["sent"] > crash["until"]]
            slowest, return_s = max(waits), min(back, default=float("inf")) - crash["at"]
            seen[hub] = f"refused within {slowest:.2f} s, answered after {return_s:.1f} s"
            if slowest > PROMPT_S or return_s > RETURN_S:
                yield hub, slowest, return_s


def forgeries(history):
    for crash in history.events["crash"]:
        slow = next(c for c in history.calls if "hub" in c and c["sent"] > crash["since"])
        yield crashes_cost_little_time, [(slow, "done", slow["sent"] + 2 * PROMPT_S)]
        yield crashes_cost_little_time, [(crash, "at", crash["until"] - RETURN_S)]


EPISODES = [
    flood_until_muted,
    chain_of_20_dark,
    region_lost_with_its_hubs,
    a_third_crash_at_once,
    one_replica_down_and_another_restarts,
    more_than_the_budget_retired,
]
