"""The faults, in order. Each episode starts and ends with every process up."""

import time

from rig import HUBS, NODES, command

YES, NO, ANY = "acknowledged", "refused", "any"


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
    for name in HUBS + NODES[:20]:
        rig.copy_disk(name, "old")


def eight_then_nine_killed(rig):
    names = rig.dice.sample(rig.honest, 9)
    with rig.no_stalls():
        rig.kill(names[:8])
        rig.serve(2, "8 nodes killed")
    rig.kill(names[8:])
    rig.calibrate(roles(rig)[0], NO).join()
    time.sleep(1)
    for name in names:
        rig.lose_disk(name, "old" if name in NODES[:20] else None)
    rig.start(names)


def nine_paused_some_muted(rig):
    names = rig.liars[:5] + rig.dice.sample(rig.honest, 4)
    rig.pause(names)
    time.sleep(3)
    rig.resume(names)


def nodes_cut_off(rig):
    rig.link("deaf", rig.dice.sample(NODES, 9))
    time.sleep(2.5)
    rig.heal()
    rig.settle()
    rig.link("reset", rig.dice.sample(NODES, 12), roles(rig)[:1])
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
    rig.isolate("reset", stale, [])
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
        rig.isolate("reset", hub, [])
        rig.start([hub])
        time.sleep(3)
        rig.heal()
        trust_again(rig, names)


def liars_start_hiding(rig):
    """With the hubs' muting off for a while, so that the spare places bear the stalls alone."""
    hub = roles(rig)[0]
    rig.order(hub, "stop muting", "", "/v1/automatic-muting", "DELETE")
    with rig.no_stalls():
        rig.lie("hide", rig.liars)
        rig.note("phase", lie="hide")
        rig.calibrate(hub, YES).join()
    rig.serve(25, "no fault")
    rig.order(hub, "start muting", "", "/v1/automatic-muting", "PUT")


def quarantines(rig):
    hub, ninth = roles(rig)[0], rig.dice.choice(rig.honest)
    rig.quarantine(hub, rig.liars[:4], force=True)
    rig.serve(2, "4 liars quarantined")
    with rig.no_stalls():
        rig.quarantine(hub, rig.liars[4:])
        rig.serve(2, "8 liars quarantined")
        status, body = rig.json(hub, f"/v1/quarantines/{ninth}", method="PUT")
        rig.expect("a ninth quarantine", status, [409], body)
        rig.quarantine(hub, [ninth], force=True)
        time.sleep(2)
        rig.lift(hub, [*rig.liars, ninth])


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
    few = rig.dice.sample(NODES, 8)
    with rig.no_stalls():
        rig.isolate("hold", alone, [name for name in NODES if name not in few])
        rig.link("hold", few, [first, second])
        time.sleep(1.5)
        rig.revoke_token(first)
        for calibration in [rig.calibrate(first, YES), rig.calibrate(second, YES)]:
            calibration.join()
        rig.heal()


def proposer_killed(rig):
    for delay_s in (2.6, rig.dice.uniform(2.8, 5)):
        hub = roles(rig)[0]
        calibration = rig.calibrate(hub, ANY)
        time.sleep(delay_s)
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


def changed_nodes(rig):
    names = rig.dice.sample(rig.honest, 2)
    for step in (16, 8):
        rig.kill(names)
        rig.end("changed", names)
        for name in names:
            rig.configure(name, lambda config, step=step: config.update(support_step=step))
        if step == 16:
            rig.begin("changed", names)
        rig.start(names)
        time.sleep(3 if step == 16 else 0)


def random_faults(rig):
    rig.lie("swamp" if rig.mode == "open" else "split:zero", rig.liars[:3])
    rig.lie("split:zero", rig.liars[3:6])
    rig.lie("garbage", rig.liars[6:7])
    rig.lie("stall", rig.liars[7:])
    rig.note("phase", lie="mixed")
    for _ in range(4):
        hub, proposer, _ = roles(rig)
        names = rig.dice.sample(NODES, rig.dice.choice([2, 4, 6, 10]))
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


def last_calibration(rig):
    """With no extra cases, so that a stratum has too few."""
    rig.calibrate(roles(rig)[0], YES, extra=False).join()
    rig.serve(6, "no fault")


def one_hub_through_23_node_restarts(rig):
    first, second, _ = roles(rig)
    names = rig.liars + rig.dice.sample(rig.honest, 15)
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
        rig.isolate("reset", hub, [])
        rig.start([hub])
        time.sleep(4)
        rig.heal()
        rig.settle()


def every_disk_lost_and_restored(rig):
    source, target, _ = roles(rig)
    backup = rig.folder / "backup.zip"
    command("hub", "backup", rig.processes[source]["config"], backup)
    rig.kill(HUBS)
    for hub in HUBS:
        rig.lose_disk(hub)
    command("hub", "restore", rig.processes[target]["config"], backup)
    rig.start(HUBS)
    rig.settle()
    rig.serve(2, "restored")


EPISODES = [
    flood_until_muted,
    eight_then_nine_killed,
    nine_paused_some_muted,
    nodes_cut_off,
    hub_paused_across_an_epoch,
    hub_paused_across_orders,
    hub_cut_off_across_orders,
    orders_rolled_back,
    stale_hub_keeps_all_nodes_after_they_restart,
    hub_loses_its_disk,
    liars_start_hiding,
    quarantines,
    rolled_back_beside_a_lagging_hub,
    split_with_racing_calibrations,
    proposer_killed,
    two_hubs_then_all_killed,
    orders_with_no_majority,
    changed_nodes,
    random_faults,
    last_calibration,
    one_hub_through_23_node_restarts,
    certificate_revoked_and_disks_lost,
    every_disk_lost_and_restored,
    two_hubs_then_all_killed,
]
