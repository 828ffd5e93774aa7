"""Prints where the time went in a run of `regions.py` that began with `watch`.

    python benchmarks/breakdown.py OUT...

Give each machine's --out folder, after `usage`. "Slowest" is the mean of the slowest 1% of answers,
and "typical" that of the middle fifth. A load's first two seconds are left out of all but its wait.
"""

import json
import re
import sys
from datetime import datetime
from pathlib import Path

import numpy as np
from watching import MACHINE, PROCESS

STAGES = "taking it in", "the gap, and the loop's turn", "nodes", "the rule", "two disks"
REPLIES = "first", "half", "90%", "last"
_WARMING_S = 2


class Host:
    def __init__(self, folder):
        self.folder = folder
        rows = lines(folder / "watch.jsonl")
        self.times, self.spins_ms, self.counters = (
            np.array([row[at] for row in rows]) for at in range(3)
        )
        self.processes = [row[3] for row in rows]
        self.names = {name for each in self.processes for name in each} - {"watch"}
        self.phases = lines(folder / "phases.jsonl")
        self.cores = round(np.diff(self.counters[[0, -1], :5].sum(1))[0] / np.ptp(self.times))
        has = {name.partition("-")[0] for name in self.names}
        self.kind = (
            "hubs" if "hub" in has else "nodes" if has or self.phases_of("index") else "caller"
        )

    def phases_of(self, name):
        return [each for each in self.phases if each[0].startswith(name)]

    def ends(self, from_s, until_s):
        return np.searchsorted(self.times, (from_s, until_s)).clip(0, len(self.times) - 1)

    def rates(self, *window):
        """Each counter of the machine, for a second."""
        first, last = self.ends(*window)
        spent = (self.counters[last] - self.counters[first]) / (
            self.times[last] - self.times[first]
        )
        return dict(zip(MACHINE, spent, strict=True))

    def process_rates(self, *window):
        first, last = self.ends(*window)
        before, after, span_s = (
            *(self.processes[e] for e in (first, last)),
            np.ptp(self.times[[first, last]]),
        )
        spent = {
            e: np.subtract(after[e], before[e]) / span_s for e in self.names & {*before} & {*after}
        }
        return {name: dict(zip(PROCESS, each, strict=True)) for name, each in spent.items()}

    def spin_ms(self, *window):
        return np.median(self.spins_ms[slice(*self.ends(*window))])


def lines(path):
    text = path.read_text() if path.exists() else ""
    return [json.loads(each) for each in text.splitlines(keepends=True) if each.endswith("\n")]


def mean(rows, key):
    return np.mean([row[key] for row in rows])


def print_machines(hosts, *window):
    for kind in "caller", "hubs", "nodes":
        if not (some := [each for each in hosts if each.kind == kind]):
            continue
        rates, cores = [each.rates(*window) for each in some], some[0].cores
        shares = (f"{key} {mean(rates, key) / cores:.0%}" for key in MACHINE[:5])
        print(
            f"  {kind}: {', '.join(shares)};",
            f"MB/s moved {(mean(rates, 'bytes_in') + mean(rates, 'bytes_out')) / 1e6:.1f},",
            f"written {mean(rates, 'written') / 1e6:.1f}; disk busy {mean(rates, 'disk'):.0%}",
        )
        if own := [each for host in some for each in host.process_rates(*window).values()]:
            words = (f"{e} {mean(own, e):.2f}/{max(row[e] for row in own):.2f}" for e in PROCESS)
            print("    cores for each process, mean/most:", ", ".join(words))


def print_finishes(label, hosts, began_s, ends_s):
    """`ends_s` has each hospital's. Of the last tenth, it says how they differed from the rest."""
    half, most, last = np.percentile([*ends_s.values()], (50, 90, 100)) - began_s
    print(f"{label}: half by {half:.0f} s, 90% by {most:.0f}, the last by {last:.0f}")
    window, notes, spins = (began_s, began_s + most), {}, {}
    print_machines(hosts, *window)
    for host in hosts:
        for _, name, *_ in host.phases_of("index"):
            said = (host.folder / f"{name}.index.txt").read_text().replace(",", "")
            notes[name], spins[name] = int(re.search(r"\d+", said)[0]), host.spin_ms(*window)
    for words, is_late in ("the first 90%", False), ("the last tenth", True):
        if some := [e for e in notes if e in ends_s and (ends_s[e] > window[1]) == is_late]:
            sizes, speeds = ([each[name] for name in some] for each in (notes, spins))
            print(f"  {words}: {np.mean(sizes):,.0f} notes, {np.mean(speeds):.2f} ms to spin")


def logged_s(hosts, words):
    """When each process first logged this."""
    found = {}
    for host in hosts:
        for name, usage in json.loads((host.folder / "usage.json").read_text()).items():
            if line := next((each for each in usage["log"] if words in each), None):
                stamp = re.match(r"[-\d]+[ T][:\d]+", line)[0]
                found[name] = datetime.fromisoformat(f"{stamp}+00:00").timestamp()
    return found


def print_calibration(hosts, began_s, ended_s):
    print(f"calibration: {ended_s - began_s:.0f} s")
    if ready := logged_s(hosts, "ready for a catalogue"):
        print_finishes("fitting the catalogue", hosts, began_s, ready)
    marks = [min(logged_s(hosts, e).values()) for e in ("calibrating on", "scored the questions")]
    for label, *window in ("scoring", *marks), ("the rule and the epoch", marks[1], ended_s):
        print(f"{label}: {np.ptp(window):.0f} s")
        print_machines(hosts, *window)


def within(paths, key, from_s, until_s):
    """Each process's name, and its rows whose `key` lies in the window."""
    for path in paths:
        with np.load(path) as arrays:
            kept = (from_s <= arrays[key]) & (arrays[key] < until_s)
            rows = {e: arrays[e].T if e == "sums" else arrays[e] for e in arrays}
        yield path.name.partition(".")[0], {e: each[kept] for e, each in rows.items()}


def print_answers(label, answers):
    stages, replies = (np.float64(answers[e]) for e in ("stages_ms", "replies_ms"))
    order, count = np.argsort(stages.sum(1)), len(stages)
    for words, some in (
        ("typical", order[2 * count // 5 : 3 * count // 5 + 1]),
        ("slowest", order[-count // 100 :]),
    ):
        print(
            f"  {label} {words} {stages[some].sum(1).mean():.0f} ms:",
            " + ".join(f"{each:.1f}" for each in stages[some].mean(0)),
            "| replies",
            ", ".join(
                f"{e} {ms:.0f}" for e, ms in zip(REPLIES, replies[some].mean(0), strict=True)
            ),
            f"| {answers['missing'][some].mean():.1f} missing of {count} answers",
        )


def print_load(hosts, caller, name, label):
    result = json.loads((caller.folder / f"{name}.json").read_text())
    waits = (f"{result[e] or np.inf:.0f}" for e in ("p50_ms", "p99_ms"))
    print(
        f"{name} {label}: {result['answered']} of {result['questions']} answered,",
        f"p50/p99 {'/'.join(waits)} ms, sets of {result['mean_set_size']:.1f}",
    )
    phase = next(each for each in caller.phases if each[0] == name)
    started = [each for host in hosts if host.kind == "hubs" for each in host.phases_of("start")]
    if starts_s := sorted(each[2] for each in started if phase[2] < each[2] < phase[3]):
        print_return(result, phase[3] - starts_s[len(starts_s) // 2])
    found = [path for host in hosts for path in sorted(host.folder.glob("*.answers.npz"))]
    times = np.concatenate([each["times"] for _, each in within(found, "times", *phase[2:])])
    window = times.min() + _WARMING_S, times.max() - 1
    print_machines(hosts, *window)
    by_hub = [(hub, each) for hub, each in within(found, "times", *window) if len(each["times"])]
    whole = {key: np.concatenate([each[key] for _, each in by_hub]) for key in by_hub[0][1]}
    print(f"  stages: {'; '.join(STAGES)}")
    for hub, answers in ("all hubs", whole), *by_hub:
        print_answers(hub, answers)
    print_last_nodes(hosts, whole["last"], window)


def print_return(result, left_s):
    """For a load that ended `left_s` after most of the restarted hubs had begun to run."""
    began = int(result["duration_s"] - left_s)
    after = [each for each in result["timeline"] if each["second"] >= began]
    short = [at for at, each in enumerate(after) if each["answered"] < each["questions"]]
    print(
        f"  all that were asked from {max(short, default=-1) + 1} s after the start were answered"
    )
    print("  answered in each second:", *(each["answered"] for each in after))
    print("  and their p99, ms:", *(f"{each['p99_ms'] or np.inf:.0f}" for each in after))


def print_last_nodes(hosts, last, window):
    """Compares the nodes that were last for most answers with all the others."""
    rows = {}
    for host in hosts:
        waiting = host.process_rates(*window)
        for name, each in within(host.folder.glob("*.batches.npz"), "seconds", *window):
            batches, took_s, used_s = each["sums"].sum(0)
            if batches and name in waiting:
                runnable_s = waiting[name]["loop_runnable"] * np.ptp(window)
                costs_ms = 1000 * np.array([used_s, took_s, runnable_s]) / batches
                rows[name] = *costs_ms, batches / np.ptp(window), host.spin_ms(*window)
    names = sorted(name for host in hosts if host.kind == "nodes" for name in host.names)
    times = np.bincount(last, minlength=len(names))
    often = {names[at] for at in np.argsort(-times)[: max(len(names) // 10, 1)]}
    share = np.sort(times)[-len(often) :].sum() / len(last)
    for words, some in (
        (f"a tenth were last for {share:.0%}", often),
        ("the rest", {*names} - often),
    ):
        used, took, runnable, rate, spin = np.mean([rows[e] for e in some if e in rows], axis=0)
        print(
            f"  {words}: {rate:.0f} batches a second: {used:.2f} ms computing, {took:.2f} in all",
            f"and {runnable:.2f} waiting for a core; {spin:.2f} ms to spin",
        )


def main():
    hosts = [Host(Path(each)) for each in sys.argv[1:]]
    caller = next(each for each in hosts if each.kind == "caller")
    if indexed := [each for host in hosts for each in host.phases_of("index")]:
        began_s = min(each[2] for each in indexed)
        print_finishes("indexing", hosts, began_s, {each[1]: each[3] for each in indexed})
    for _, _, *window in caller.phases_of("calibrate")[:1]:
        print_calibration(hosts, *window)
    for name, label, *_ in caller.phases_of("load"):
        print_load(hosts, caller, name, label)


if __name__ == "__main__":
    main()
