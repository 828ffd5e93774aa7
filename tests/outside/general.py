"""Usage: general.py FOLDER. Check and report a run in the `general` mode.

That mode asks all of the general hospitals' held-out questions with no list, under each lie.
"""

import math
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import checks
import numpy as np
import workload
from history import History, texts
from load import RATE_PER_S
from rig import HUBS

LIES = ("hide", "flood")
FEWEST_SETS = 100


def muting_fills_no_sets(history, seen):
    """With as many nodes missing as before it, a hub's muting does not make every set whole."""
    whole = defaultdict(list)
    for call in history.answered:
        answer = call["answer"]
        is_whole = len(texts(call)) == len(history.conditions)
        whole[answer["epoch"], len(answer["missing"])].append(is_whole)
    for (epoch, absent), after in sorted(whole.items()):
        parent = history.records[epoch]["parent"]
        if len(after) >= FEWEST_SETS:
            seen[f"epoch {epoch}, {absent} missing"] = f"{sum(after)} whole of {len(after)}"
            is_muting = history.chosen_mutes(epoch) and history.muted(epoch) - history.muted(parent)
            if is_muting and all(after) and not all(whole.get((parent, absent), [False])):
                yield epoch, absent, len(after)


CHECKS = [
    checks.honest_set_is_contained,
    checks.p1_epoch_settings,
    checks.p2_missing_is_true,
    checks.p2_errors_are_explicit,
    checks.p4_order,
    checks.p7_size_bound_holds,
    muting_fills_no_sets,
    checks.operators_get_the_documented_outcome,
    checks.service_goes_on,
    checks.load_was_on_time,
]


def served(rig):
    return [(rig.json(hub, "/v1/status")[1].get("epoch") or {}).get("number", 0) for hub in HUBS]


def calibrate(rig):
    data = rig.folder / "workload"
    words = [data / "calibration.jsonl", "--catalogue", data / "catalogue.jsonl"]
    earlier, report = served(rig), rig.recalibrate(*words)
    for _ in range(240):  # A command that failed is on record. Its epoch may still come.
        if min(served(rig)) > max(earlier):
            break
        time.sleep(0.5)
    return {**report, "nodes": None}


def prepare(rig):
    rig.note("calm", report=calibrate(rig))


def under(lie):
    def episode(rig):
        with rig.no_stalls():
            rig.lie(lie, rig.liars)
            rig.note("phase", lie=lie, report=calibrate(rig))
            rig.settle()
        rig.start_load()
        time.sleep(3)
        questions = len(workload.read(rig.folder / "workload/heldout.jsonl"))
        rig.serve(1.01 * questions / RATE_PER_S, lie)
        rig.stop_load()

    episode.__name__ = lie
    return episode


EPISODES = [under(lie) for lie in LIES]


def wilson(covered, asked, z=1.96):
    middle = (covered + z * z / 2) / (asked + z * z)
    half = z * math.sqrt(covered * (asked - covered) / asked + z * z / 4) / (asked + z * z)
    return middle - half, middle + half


def report(history, phase, until):
    """Each question counts once, and one that got no set counts as missed. True if that fails."""
    calls = [call for call in history.calls if phase["at"] < call["sent"] < until]
    first = {call["index"]: call for call in sorted(calls, key=lambda call: -call["sent"])}
    answered = [call for call in first.values() if "answer" in call]
    covered = sum(history.heldout[call["index"]]["answer"] in texts(call) for call in answered)
    low, high = wilson(covered, len(answered))
    stalled = np.mean([bool(call["answer"]["missing"]) for call in answered])
    print(
        f"{phase['lie']}: covered {covered / len(answered):.2%} ({low:.2%} to {high:.2%}) of "
        f"{len(answered)} answered, and {covered / len(first):.2%} of {len(first)} asked, "
        f"{stalled:.0%} with nodes missing, "
        f"mean size {np.mean([len(texts(call)) for call in answered]):.1f}"
    )
    for epoch in sorted({call["answer"]["epoch"] for call in answered}):
        sizes = [len(texts(call)) for call in answered if call["answer"]["epoch"] == epoch]
        muted = history.muted(epoch)
        print(
            f"    epoch {epoch}: {len(sizes)} sets of mean size {np.mean(sizes):.1f}, cap "
            f"{history.records[epoch]['cap']}, size_bound {history.size_bound(epoch)}, "
            f"{len(muted & history.liars)} liars and {len(muted - history.liars)} others muted"
        )
    return covered < 0.95 * len(first)


def main(folder):
    history, failed = History(folder), False
    print("With no liars:", history.events["calm"][0]["report"])
    phases = [phase for phase in history.events["phase"] if "report" in phase]
    for phase, until in zip(phases, [*(each["at"] for each in phases[1:]), math.inf], strict=True):
        failed |= report(history, phase, until)
    for check in CHECKS:
        violations = list(check(history, seen := Counter()))
        failed |= bool(violations) or not seen
        verdict = "FAIL" if violations or not seen else "pass"
        print(f"{verdict} {check.__name__}: {len(violations)} violations. {dict(seen)}")
        for violation in violations[:4]:
            print("    ", str(violation)[:900])
    return failed or len(phases) < len(LIES)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
