"""The faults, in order. Each episode starts and ends with every process up."""

import time

from rig import HUBS, NODES, command

YES, NO, ANY = "acknowledged", "refused", "any"


def roles(rig):
    return rig.dice.sample(HUBS, 3)


def flood_until_muted(rig):
    rig.serve(8, "no fault")
    for name in HUBS + NODES[:20]:
        rig.copy_disk(name)


def eight_then_nine_killed(rig):
    names = rig.dice.sample(rig.honest, 9)
    rig.kill(names[:8])
    rig.serve(2, "8 nodes killed")
    rig.kill(names[8:])
    rig.calibrate(roles(rig)[0], NO).join()
    time.sleep(1)
    for name in names:
        rig.lose_disk(name, old=name in NODES[:20])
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
    for hub, old in zip(roles(rig), (False, True), strict=False):
        rig.kill([hub])
        rig.lose_disk(hub, old)
        rig.serve(1.5, "one hub killed")
        rig.start([hub])
        rig.settle()


def liars_start_hiding(rig):
    rig.lie("hide", rig.liars)
    rig.note("phase", lie="hide")
    rig.calibrate(roles(rig)[0], YES).join()
    rig.serve(8, "no fault")


def quarantines(rig):
    rig.quarantine(rig.liars)
    rig.serve(2, "8 liars quarantined")
    ninth = rig.dice.choice(rig.honest)
    status, body = rig.json(HUBS[0], f"/v1/quarantines/{ninth}", method="PUT")
    rig.note("expect", what="a ninth quarantine", got=status, want=[409, 422], body=body)
    rig.quarantine([ninth], force=True)
    time.sleep(2)
    rig.lift([*rig.liars, ninth])


def rolled_back_beside_a_lagging_hub(rig):
    lagging, rolled_back, dead = roles(rig)
    rig.isolate("reset", lagging)
    rig.calibrate(rolled_back, YES).join()
    rig.kill([rolled_back, dead, *NODES])
    rig.lose_disk(rolled_back, old=True)
    rig.heal()
    rig.start([rolled_back, *NODES])
    time.sleep(5)
    rig.calibrate(lagging, NO).join()
    rig.start([dead])


def split_with_racing_calibrations(rig):
    alone, first, second = roles(rig)
    few = rig.dice.sample(NODES, 8)
    rig.isolate("hold", alone, [name for name in NODES if name not in few])
    rig.link("hold", few, [first, second])
    time.sleep(1.5)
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


def changed_nodes(rig):
    names = rig.dice.sample(rig.honest, 2)
    for step in (8, 1):
        rig.kill(names)
        rig.end("changed", names)
        for name in names:
            rig.configure(name, lambda config, step=step: config.update(support_step=step))
        if step == 8:
            rig.begin("changed", names)
        rig.start(names)
        time.sleep(3 if step == 8 else 0)


def random_faults(rig):
    rig.lie("split:zero", rig.liars[:6])
    rig.lie("garbage", rig.liars[6:7])
    rig.lie("stall", rig.liars[7:])
    rig.note("phase", lie="split, garbage and stall")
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
    rig.calibrate(roles(rig)[0], YES).join()
    rig.serve(6, "no fault")


def one_hub_through_23_node_restarts(rig):
    first, second, _ = roles(rig)
    names = rig.liars + rig.dice.sample(rig.honest, 15)
    rig.kill([first, second, *names])
    rig.start(names)
    time.sleep(8)
    rig.serve(2, "one hub, after 23 node restarts")
    rig.start([first, second])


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
    stale_hub_keeps_all_nodes_after_they_restart,
    hub_loses_its_disk,
    liars_start_hiding,
    quarantines,
    rolled_back_beside_a_lagging_hub,
    split_with_racing_calibrations,
    proposer_killed,
    two_hubs_then_all_killed,
    changed_nodes,
    random_faults,
    last_calibration,
    one_hub_through_23_node_restarts,
    every_disk_lost_and_restored,
    two_hubs_then_all_killed,
]
