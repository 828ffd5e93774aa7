"""Episodes in which calibrations and hospitals change, so that ranks have much to pay for."""

import json

import checks
import rule
from episodes import YES, flood_until_muted, roles
from rig import HUBS, command
from workload import LABELLED


def few_cases(rig):
    rig.calibrate(roles(rig)[0], YES, count=600).join()
    rig.serve(6, "no fault")


def liars_hold_the_cutoffs_down(rig):
    """With every case, so that a rank can pay for a discount and for some changes."""
    with rig.no_stalls():
        rig.lie("flood:zero", rig.liars)
        rig.note("phase", lie="flood:zero")
        rig.calibrate(roles(rig)[0], YES, count=LABELLED).join()
    rig.await_return(rig.liars)  # or the later episodes would have no liars
    rig.serve(10, "no fault")


def offer(rig, names, factory="Edition", **options):
    """These nodes offer another scorer, and go on with the calibrated one."""
    scorer = {"factory": f"plug_in:{factory}", "options": options}
    rig.kill(names)
    for name in names:
        rig.configure(name, lambda config: config["scorer"].update(scorer))
    rig.start(names)
    rig.settle()
    rig.await_nodes("offer a new scorer", names, lambda node: node["new_snapshot"])


def one_hospital_changes(rig):
    offer(rig, rig.honest[:1], edition=1)
    with rig.window("one hospital is scored"):
        for outcome in ("acknowledged", "unchanged"):
            report = rig.recalibrate("--if-changed")
            rig.expect("a nightly calibration", report.get("outcome"), [outcome])
    rig.serve(4, "no fault")


def change_reverted_and_another_made(rig):
    with rig.window("a change is reverted"):
        rig.operate("revert")
        rig.serve(2, "a change was reverted")
    offer(rig, rig.honest[1:2], edition=1)
    rig.recalibrate("--if-changed")
    rig.serve(4, "no fault")


def two_bad_nights_and_a_good_one(rig):
    offer(rig, rig.honest, edition=2, is_vague=True)
    with rig.window("a night is held back"):
        for _ in range(2):
            rig.recalibrate("--if-changed", code=1, saying="support the right answers much less")
            rig.note("bad night", epoch=rig.newest()["number"])
    alerts = [rig.json(hub, "/v1/status")[1].get("alerts") for hub in HUBS]
    rig.expect("the alert of a bad night", "calibration_held_back" in str(alerts), [True], alerts)
    offer(rig, rig.honest, edition=3)
    rig.recalibrate("--if-changed")
    rig.serve(4, "no fault")


def hospital_pauses_its_node(rig):
    """The pause outlasts a restart and a calibration. The hubs then take it back by themselves."""
    names = rig.dice.sample(rig.honest, 1)
    config = rig.processes[names[0]]["config"]
    with rig.no_stalls(), rig.window("one node is paused"):
        command("node", "pause", config)
        rig.begin("withdrawn", names)
        rig.serve(2, "one node is paused")
        rig.kill(names)
        rig.start(names)
        rig.await_nodes("is paused", names, lambda node: "has paused it" in str(node["missing"]))
        rig.calibrate(roles(rig)[0], YES, count=LABELLED).join()
    lines = list(map(json.loads, command("node", "log", config, "--json").stdout.splitlines()))
    paused_at = next(at for at, line in enumerate(lines) if line["kind"].startswith("pause"))
    sent = [
        sum(e.get("outcome") == "sent" for e in part) > 0 for part in (lines, lines[paused_at:])
    ]
    rig.expect("its record has scores, but none since the pause", sent, [[True, False]])
    rig.end("withdrawn", names)
    command("node", "resume", config)
    with rig.window("a node is taken back"):
        rig.await_return(names)
        rig.serve(3, "no fault")


def half_of_the_scorers_too_sure(rig):
    """No ramp then suits every node."""
    names = rig.honest[::2]
    offer(rig, names, "TooSure", edition=4)
    rig.note("too sure", names=names, epoch=rig.newest()["number"])
    with rig.no_stalls():
        rig.lie("hide", rig.liars)
        rig.note("phase", lie="hide")
        rig.calibrate(roles(rig)[0], YES, count=LABELLED).join()
    rig.settle()
    rig.serve(20, "no fault")


def forgeries(history):
    """A rank that does not pay for the steps, and sets that are held to the ramp's votes."""
    tables = history.vote_tables
    for number in filter(history.steps, sorted(history.records)[-1:]):
        record = history.records[number]
        unpaid = rule.highest_paid_rank(len(history.cases(number, "cutoff")), 0, 0, 26)
        yield checks.p1_epoch_settings, [(record, "rank", unpaid)]
        calls = [c for c in history.traced if history.steps(c["answer"]["epoch"])][:20]
        edits = {"traced": calls, "vote_tables": lambda epoch, n, _: tables(epoch, n, True)}
        yield checks.p5_sets_are_the_rule, [(vars(history), *each) for each in edits.items()]


EPISODES = [
    flood_until_muted,
    few_cases,
    liars_hold_the_cutoffs_down,
    one_hospital_changes,
    change_reverted_and_another_made,
    hospital_pauses_its_node,
    two_bad_nights_and_a_good_one,
    half_of_the_scorers_too_sure,
]
