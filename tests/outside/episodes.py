"""The faults, in order. Each episode starts and ends with every process up.

Numbers in names and texts are for 40 hospitals.
"""

import time
from pathlib import Path

import workload
from plug_in import POISON
from rig import BUDGET, HUBS, NODES, SLACK, command, now, thread_states

YES, NO, ANY = "acknowledged", "refused", "any"


LOW_CAP = 0.02  # not one that hubs choose
HALF, MANY = NODES[: len(NODES) // 2], BUDGET * 3 // 2
TROUBLES = "hangs", "is down", "blocks", "crashes"
REPLAY_GAP_S = 30  # the longest between a hub's replay checks of a node


def roles(rig):
    return rig.dice.sample(HUBS, 3)


def distrust(rig, hub):
    """Revoke a token and quarantine a liar, both through one hub. Returns the quarantined."""
    rig.revoke_token(hub)
    names = rig.dice.sample(rig.liars, 1)
    rig.quarantine(hub, names, force=True)
    return names


def trust_again(rig, names):
    rig.settle()
    rig.lift(roles(rig)[0], names)


def flood_until_muted(rig):
    rig.serve(8, "no fault")
    for name in HUBS + HALF:
        rig.copy_disk(name, "old")


def flood_under_a_low_cap(rig):
    """With muting off, so that the cap bears the flood alone."""
    hub = roles(rig)[0]
    rig.order(hub, "stop muting", "", "/v1/automatic-muting", "DELETE")
    rig.calibrate(hub, YES, cap=LOW_CAP).join()
    rig.serve(10, "no fault")
    rig.order(hub, "start muting", "", "/v1/automatic-muting", "PUT")
    rig.serve(8, "no fault")


def eight_then_nine_killed(rig):
    names = rig.dice.sample(rig.honest, BUDGET + 1)
    with rig.no_stalls():
        rig.kill(names[:BUDGET])
        rig.serve(2, "8 nodes killed")
    rig.kill(names[BUDGET:])
    rig.calibrate(roles(rig)[0], NO).join()
    time.sleep(1)
    for name in names:
        rig.lose_disk(name, "old" if name in HALF else None)
    rig.start(names)


def nine_paused_some_muted(rig):
    names = rig.liars[: BUDGET // 2 + 1] + rig.dice.sample(rig.honest, BUDGET // 2)
    rig.pause(names)
    time.sleep(3)
    rig.resume(names)


def nodes_cut_off(rig):
    rig.link("deaf", rig.dice.sample(NODES, BUDGET + 1))
    time.sleep(2.5)
    rig.heal()
    rig.settle()
    rig.link("reset", rig.dice.sample(NODES, MANY), roles(rig)[:1])
    rig.serve(2, "12 nodes cut off from one hub")
    rig.heal()


def hub_paused_across_an_epoch(rig):
    stale, proposer, _ = roles(rig)
    rig.pause([stale])
    calibration = rig.calibrate(proposer, YES)
    rig.serve(4, "one hub paused")
    calibration.join()
    rig.resume([stale])


def hub_paused_across_orders(rig):
    stale, told, _ = roles(rig)
    rig.pause([stale])
    names = distrust(rig, told)
    rig.part_the_hubs()
    time.sleep(1)
    rig.resume([stale])
    time.sleep(2)
    rig.heal()
    trust_again(rig, names)


def hub_cut_off_across_orders(rig):
    """The epoch stays, so only the orders' own fence can stop the hub."""
    stale, told, third = roles(rig)
    rig.isolate("reset", stale)
    names = distrust(rig, told)
    time.sleep(1)
    rig.kill(NODES)
    rig.link("reset", NODES, [told, third])
    rig.link("open", NODES, [stale])
    rig.start(NODES)
    time.sleep(7)
    rig.heal()
    trust_again(rig, names)


def orders_rolled_back(rig):
    """The hub that took the orders goes back to just before them, beside one that missed them."""
    lagging, told, dead = roles(rig)
    rig.copy_disk(told, "recent")
    rig.isolate("reset", lagging)
    names = distrust(rig, told)
    rig.kill([told, dead])
    rig.lose_disk(told, "recent")
    rig.heal()
    rig.start([told])
    time.sleep(4)
    rig.kill(NODES)
    rig.start(NODES)
    time.sleep(6)
    rig.start([dead])
    trust_again(rig, names)


def stale_hub_keeps_all_nodes_after_they_restart(rig):
    stale, proposer, third = roles(rig)
    rig.isolate("reset", stale)
    rig.calibrate(proposer, YES).join()
    time.sleep(1)
    rig.kill(NODES)
    rig.link("reset", NODES, [proposer, third])
    rig.link("open", NODES, [stale])
    rig.start(NODES)
    time.sleep(7)
    rig.heal()


def hub_loses_its_disk(rig):
    for hub, copy in zip(roles(rig), (None, "old"), strict=False):
        names = distrust(rig, hub)
        rig.kill([hub])
        rig.lose_disk(hub, copy)
        rig.serve(1.5, "one hub killed")
        rig.part_the_hubs()
        rig.start([hub])
        time.sleep(3)
        rig.heal()
        trust_again(rig, names)


def cut_off_hub_loses_its_disk(rig):
    """It keeps every node. The other hubs have two disks, so it may give no answer on one."""
    for mode in ("reset", "hold"):
        hub = roles(rig)[0]
        rig.isolate(mode, hub, [])
        rig.serve(5, "one hub cut off from the others")
        rig.kill([hub])
        rig.lose_disk(hub)
        rig.isolate("reset", hub, [])  # so that nothing that was held comes late
        rig.heal()
        rig.start([hub])
        rig.settle()


def liars_start_hiding(rig):
    """With the hubs' muting off for a while, so that whole votes bear the stalls alone."""
    hub = roles(rig)[0]
    rig.order(hub, "stop muting", "", "/v1/automatic-muting", "DELETE")
    with rig.no_stalls():
        rig.lie("hide", rig.liars)
        rig.note("phase", lie="hide")
        rig.calibrate(hub, YES).join()
    rig.serve(25, "no fault")
    rig.await_nodes("lies, and still counts", rig.liars, lambda node: not node["missing"])
    rig.order(hub, "start muting", "", "/v1/automatic-muting", "PUT")


def quarantines(rig):
    hub, ninth = roles(rig)[0], rig.dice.choice(rig.honest)
    rig.quarantine(hub, rig.liars[: BUDGET // 2], force=True)
    rig.serve(2, "4 liars quarantined")
    with rig.no_stalls():
        rig.quarantine(hub, rig.liars[BUDGET // 2 :])
        rig.serve(2, "8 liars quarantined")
        status, body = rig.json(hub, f"/v1/quarantines/{ninth}", method="PUT")
        rig.expect("a ninth quarantine", status, [409], body)
        rig.quarantine(hub, [ninth], force=True)
        time.sleep(2)
        rig.lift(hub, [*rig.liars, ninth])


def late_lifts(rig):
    """A copy of a saved lift, and a lift that was held up, both come after a later quarantine."""
    first, second, _ = roles(rig)
    names = rig.dice.sample(rig.liars, 1)
    rig.quarantine(first, names, force=True)
    held_up = f"/v1/quarantines/{names[0]}" + rig.revision(second)
    rig.lift(second, names)
    copy = next(e["path"] for e in rig.events[::-1] if e["kind"] == "order")
    rig.quarantine(first, names, force=True)
    for hub in HUBS:
        for what, path, want in [
            ("a lift that was held up", held_up, [409]),
            ("a lift with no revision", f"/v1/quarantines/{names[0]}", [409]),
            ("a copy of an earlier lift", copy, [200, 409]),
        ]:
            status, body = rig.json(hub, path, method="DELETE")
            rig.expect(what, status, want, body)
    rig.serve(3, "one liar quarantined")
    trust_again(rig, names)


def rolled_back_beside_a_lagging_hub(rig):
    lagging, rolled_back, dead = roles(rig)
    rig.isolate("reset", lagging)
    rig.calibrate(rolled_back, YES).join()
    rig.kill([rolled_back, dead, *NODES])
    rig.lose_disk(rolled_back, "old")
    rig.heal()
    rig.start([rolled_back, *NODES])
    time.sleep(5)
    rig.calibrate(lagging, NO).join()
    rig.start([dead])


def split_with_racing_calibrations(rig):
    alone, first, second = roles(rig)
    few = rig.dice.sample(NODES, BUDGET)
    with rig.no_stalls():
        rig.isolate("hold", alone, [name for name in NODES if name not in few])
        rig.link("hold", few, [first, second])
        time.sleep(1.5)
        rig.revoke_token(first)
        for calibration in [rig.calibrate(first, YES), rig.calibrate(second, YES)]:
            calibration.join()
        rig.heal()


def proposer_killed(rig):
    """Twice by the clock, and once as the new calibration reaches its disk."""
    for delay_s in (2.6, rig.dice.uniform(2.8, 5), None):
        hub = roles(rig)[0]
        folder = Path(rig.processes[hub]["data_dir"]) / "epochs"
        earlier, calibration = set(folder.glob("calibration-*")), rig.calibrate(hub, ANY)
        time.sleep(delay_s or 0)
        while (
            not delay_s and calibration.is_alive() and set(folder.glob("calibration-*")) <= earlier
        ):
            time.sleep(0.002)
        rig.kill([hub])
        calibration.join()
        rig.lose_disk(hub)
        rig.start([hub])
        rig.settle()


def two_hubs_then_all_killed(rig):
    first, second, last = roles(rig)
    rig.kill([first, second])
    rig.serve(2, "two hubs killed")
    rig.kill([last])
    rig.start(HUBS)


def orders_with_no_majority(rig):
    first, second, last = roles(rig)
    rig.kill([first, second])
    time.sleep(0.5)
    name = rig.revoke_token(last, want=503)
    status = rig.call(last, "/v1/tokens", token=rig.tokens[name])[0]
    rig.expect("a token revoked with no majority", status, [401])
    body = rig.json(last, "/v1/tokens", {"name": "unsaved"})[1]
    rig.expect("a token issued with no majority", body.get("code"), ["not_saved"], body)
    rig.start([first, second])
    rig.settle()
    for hub in HUBS:
        listed = {token["name"] for token in rig.json(hub, "/v1/tokens")[1]}
        rig.expect("tokens after the hubs return", sorted(listed & {name, "unsaved"}), [[]])


def orders_in_a_partition(rig):
    """Twelve nodes, and then one hub too, are cut off from the rest."""
    alone, told, _ = roles(rig)
    view = rig.json(told, "/v1/status")[1]
    name, repeated = (view["epoch"]["muted"] or rig.liars)[0], {"Idempotency-Key": "once"}
    why = next(node.get("muted") for node in view["nodes"] if node["name"] == name)
    was_down = (why or "").startswith("down:")

    def order(what, acknowledged, said):
        rig.note("partitioned order", what=what, acknowledged=acknowledged, said=said)

    def give(*words):
        done = command(*words, "--profile", rig.cluster / "client.toml", check=False)
        order(" ".join(words), done.returncode == 0, done.stderr)

    def switch_muting_on(token):
        return rig.call(told, "/v1/automatic-muting", None, "PUT", token, headers=repeated)[0]

    token = rig.tokens[rig.unrevoked[-1]]
    rig.expect("an order with a key", switch_muting_on(token), [200])
    rig.revoke_token(told)
    rig.expect("a revoked token repeats its key", switch_muting_on(token), [401])
    rig.link("reset", rig.dice.sample(NODES, MANY))
    give("token", "issue", "partitioned")
    give("mute", name)
    give("mute", name)
    rig.isolate("reset", alone, [])
    status, issued = rig.json(told, "/v1/tokens", {"name": "newest"})
    order("POST /v1/tokens", status == 200 and not issued.get("remark"), issued.get("remark"))
    for hub in HUBS:
        status = rig.call(hub, "/v1/status", token=issued["token"])[0]
        rig.note("new token", hub=hub, status=status)
    rig.heal()
    rig.settle()
    rig.operate("mute", name)
    refusal = "was down at calibration" if was_down else ""  # that takes a calibration first
    rig.operate("mute", name, "--lift", code=int(was_down), saying=refusal)
    rig.isolate("reset", alone)
    token = rig.json(told, "/v1/tokens", {"name": "unheard"})[1]["token"]
    for _ in range(3):
        rig.note("new token", hub=alone, status=rig.call(alone, "/v1/status", token=token)[0])
        time.sleep(0.5)
    done = command("hub", "backup", rig.processes[alone]["config"], rig.folder)
    rig.expect("a cut-off hub's backup warns", bool(done.stderr), [True], done.stdout + done.stderr)
    rig.heal()


def reworded_retries(rig, troubles, seconds):
    """One question brings on these nodes' troubles, and is then asked in other words."""
    index, names = rig.dice.randrange(workload.ORDINARY), list(troubles)
    asked = workload.read(rig.folder / "workload/heldout.jsonl")[index]

    def ask(hub, ending):
        body = {"question": asked["question"] + ending, "trace": True}
        body |= {} if rig.is_open else {"candidates": asked["candidates"]}
        status, answer = rig.json(hub, "/v1/answers", body)
        return answer if status == 200 else None

    for name, trouble in troubles.items():
        (rig.folder / f"trouble-{name}").write_text(trouble)
    first = ask(roles(rig)[0], POISON)
    struck = [name for name in names if first and name in first["missing"]]
    time.sleep(0.05)
    rig.begin("troubled", struck)
    until = now() + seconds
    while now() < until:
        for hub, ending in zip(roles(rig), (POISON + ".", " Any ideas?", ""), strict=True):
            if answer := ask(hub, ending):
                in_trouble = {name: troubles[name] for name in struck}
                rig.note(
                    "retry", index=index, listed=not rig.is_open, answer=answer, troubles=in_trouble
                )
    rig.end("troubled", struck)
    for name in names:
        (rig.folder / f"trouble-{name}").unlink()
        if thread_states(rig.pids[name]) <= {"Z"} and troubles[name] == "crashes":
            rig.start([name])
    rig.settle()
    time.sleep(1)


def plug_ins_in_trouble(rig):
    """With muting off, since a muted node casts no vote."""
    hub, names = roles(rig)[0], rig.dice.sample(rig.honest, BUDGET)
    rig.order(hub, "stop muting", "", "/v1/automatic-muting", "DELETE")
    rig.use_plug_in(names)
    with rig.no_stalls():
        rig.calibrate(hub, YES).join()
        rig.settle()
        for trouble in TROUBLES:
            reworded_retries(rig, dict.fromkeys(names, trouble), 1.5)
        rig.spared = names[: BUDGET // 2]
    troubles = dict(zip(rig.spared, TROUBLES, strict=False))
    reworded_retries(rig, troubles, REPLAY_GAP_S + 2)
    rig.spared = []
    rig.order(hub, "start muting", "", "/v1/automatic-muting", "PUT")


def changed_nodes(rig):
    """They offer only a scorer that the epoch does not name, and then only their own again."""
    names = rig.dice.sample(rig.honest, max(BUDGET // 4, 1))
    other = {"factory": "plug_in:Edition", "options": {"edition": 1}}
    for scorer in (other, {}):
        rig.kill(names)
        rig.end("changed", names)
        for name in names:
            rig.configure(name, lambda config, scorer=scorer: config.update(scorer=scorer))
            Path(rig.processes[name]["data_dir"], "in-use.toml").unlink(missing_ok=not scorer)
        if scorer:
            rig.begin("changed", names)
        rig.start(names)
        time.sleep(3 if scorer else 0)


def random_faults(rig):
    rig.lie("swamp" if rig.is_open else "split:zero", rig.liars[:SLACK])
    others = {"split:zero": slice(SLACK, 6), "garbage": slice(6, 7), "stall": slice(7, None)}
    for lie, places in others.items():
        if names := rig.liars[places]:
            rig.lie(lie, names)
    rig.note("phase", lie="mixed")
    for _ in range(4):
        hub, proposer, _ = roles(rig)
        names = rig.dice.sample(NODES, max(rig.dice.choice([2, 4, 6, 10]) * BUDGET // 8, 2))
        calibration = rig.calibrate(proposer, ANY)
        time.sleep(rig.dice.uniform(1, 3))
        rig.pause(names[::2])
        rig.kill(names[1::2])
        rig.isolate(rig.dice.choice(["hold", "deaf", "reset"]), hub, rig.dice.choice([[], NODES]))
        time.sleep(rig.dice.uniform(0.5, 2))
        rig.resume(names[::2])
        rig.start(names[1::2])
        rig.heal()
        calibration.join()
        rig.settle()


def earlier_rule_lacks_nine(rig):
    """Eight miss a calibration, and the earlier rule lacks them even once they are back."""
    ninth, *names = rig.dice.sample(rig.honest, BUDGET + 1)
    with rig.no_stalls():
        rig.kill(names)
        rig.calibrate(roles(rig)[0], YES).join()
        rig.start(names)
        rig.await_return(names)
        rig.kill([ninth])
        rig.serve(6, "one node killed")
        rig.start([ninth])


def last_calibration(rig):
    """With no extra cases, so that a stratum has too few."""
    rig.calibrate(roles(rig)[0], YES, extra=False).join()
    rig.serve(6, "no fault")


def one_hub_through_23_node_restarts(rig):
    first, second, _ = roles(rig)
    names = rig.liars + rig.dice.sample(rig.honest, len(NODES) - 3 * BUDGET - 1)
    with rig.no_stalls():
        rig.kill([first, second, *names])
        rig.start(names)
        time.sleep(8)
        rig.serve(2, "one hub, after 23 node restarts")
        rig.start([first, second])


def certificate_revoked_and_disks_lost(rig):
    hub = roles(rig)[0]
    rig.copy_disk(hub, "unrevoked")
    rig.revoke_certificate(hub, rig.liars[0])
    for copy in ("unrevoked", None):
        rig.kill([hub])
        rig.lose_disk(hub, copy)
        rig.part_the_hubs()
        rig.start([hub])
        time.sleep(4)
        rig.heal()
        rig.settle()
        time.sleep(2)  # What a hub answered alone is on one disk until the others copy it.


def every_disk_lost_and_restored(rig):
    """From a backup that has the newest epoch. `crossings` and `edges` lose one."""
    source, target, _ = roles(rig)
    backup, epoch = rig.folder / "backup.zip", None
    while epoch != (epoch := rig.json(source, "/v1/status")[1]["stored_epoch"]):
        backup.unlink(missing_ok=True)
        since = now()
        command("hub", "backup", rig.processes[source]["config"], backup)
    rig.kill(HUBS)
    rig.note("every disk lost", since=since)
    for hub in HUBS:
        rig.lose_disk(hub)
    command("hub", "restore", rig.processes[target]["config"], backup)
    rig.start(HUBS)
    rig.settle()
    rig.serve(2, "restored")


EPISODES = [
    flood_until_muted,
    flood_under_a_low_cap,
    eight_then_nine_killed,
    nine_paused_some_muted,
    nodes_cut_off,
    hub_paused_across_an_epoch,
    hub_paused_across_orders,
    hub_cut_off_across_orders,
    orders_rolled_back,
    stale_hub_keeps_all_nodes_after_they_restart,
    hub_loses_its_disk,
    cut_off_hub_loses_its_disk,
    liars_start_hiding,
    quarantines,
    late_lifts,
    rolled_back_beside_a_lagging_hub,
    split_with_racing_calibrations,
    proposer_killed,
    two_hubs_then_all_killed,
    orders_with_no_majority,
    orders_in_a_partition,
    changed_nodes,
    plug_ins_in_trouble,
    random_faults,
    earlier_rule_lacks_nine,
    last_calibration,
    one_hub_through_23_node_restarts,
    certificate_revoked_and_disks_lost,
    every_disk_lost_and_restored,
    two_hubs_then_all_killed,
]
