"""Runs a national consortium on many machines. Something else delays, cuts or powers them off.

    python benchmarks/regions.py plan PLAN --hubs HOST HOST HOST HOST HOST HOST --node-machines 30
    python benchmarks/regions.py STEP... PLAN --machine N --data FOLDER --out FOLDER

Run `plan` once, and copy PLAN to the same path on every machine. It holds every key, so it is only
for tests. Then run each step on all the machines at once, each with its number. Machine 0 calls,
the next have a hub each, and the rest share the nodes. Five hubs are replicas, and any more only
answer. A step does nothing on a machine that it is not for. Each result is a file in --out.

    prepare    All        Copies the kits to --data, and writes and indexes the notes
    watch      All        Begins to record where the time goes, for breakdown.py
    start      All        Starts whatever is not running. The last --liars hospitals then lie.
                          With --tables, nodes give those, as in national.py.
    stop       All        Stops every process, or with --dark N kills the first N hospitals
    calibrate  Caller     Waits for every node, and calibrates, perhaps with --guide
    load       Caller     Offers each of --rates for --seconds, with --stalled nodes paused.
                          It works out --check of the sets again, from their traces.
    record     Caller     Offers the first rate, and records other calls and writes beside it.
                          It reports each silence, which is a second or more with no answer.
    judge      Caller     Checks that record against the promises, and exits with 1 if one broke
    sizes      First hub  The table of planes.py, from the newest epoch
    usage      All        Each process's processor time, peak memory and last log lines

Scorers are nearly free, unless the plan has --notes: a command that writes a workload when it is
given `--out FOLDER --only NUMBER...`, with only those hospitals' notes. Their files are pipes.
"""

import argparse
import itertools
import json
import os
import shlex
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import hosts
import msgspec
import national
import stalls
import watching
from national_scorer import HIDES
from recorder import Remote

from concordance import Client
from concordance.client.errors import Refusal, Unreachable
from concordance.files.catalogue import read_catalogue
from concordance.lab.chaos.callers import calling
from concordance.lab.chaos.history import PLAIN, Calibrated, Fault, History, Injection, load, save
from concordance.lab.chaos.report import report_on
from concordance.lab.chaos.rig import two_way
from concordance.lab.chaos.sightings import client_of, watching_replicas
from concordance.lab.cluster.process import Process, kill_all, stop_all
from concordance.lab.liars import launch
from concordance.node.config import BUILT_IN_SCORER
from concordance.provision.founding import PROFILE
from concordance.wire.api import LabelledQuestion, TokenRequest

HERE, CONCORDANCE = Path(__file__).resolve().parent, [sys.executable, "-P", "-m", "concordance"]
REPLICAS = 5
RECORDED_PER_S = 20
WRITE_EVERY_S = 0.5
CLOCKS_S = 5  # by which a fault's stated times may be off
RECOVERY_S = 30
LIMIT_S = 540
BENCH_STARTS_S = 5


def plan(options):
    names = [f"hub-{at}" for at in range(len(options.hubs))]
    hubs = [f"{name}={host}" for name, host in zip(names, options.hubs, strict=True)]
    scorer = BUILT_IN_SCORER if options.notes else "national_scorer:Cheap"
    kits = {"folder": options.plan, "hub": hubs[:REPLICAS], "answering": hubs[REPLICAS:]}
    kits |= {"hospitals": options.hospitals, "scorer": scorer, "min_patients": 5, "liars": 0}
    hosts.write_kits(SimpleNamespace(**kits))
    nodes, count = list(map(hosts.hospital, range(options.hospitals))), options.node_machines
    machines = [[], *([name] for name in names), *(nodes[at::count] for at in range(count))]
    kept = {key: getattr(options, key) for key in ("notes", "cases", "conditions")}
    whole = {"machines": machines, "hubs": names, "nodes": nodes, **kept}
    (options.plan / "plan.json").write_text(json.dumps(whole))


def silences(history):
    """From one answer through the client library to the next."""
    offset_s, calls = time.time() - time.monotonic(), (call for call, _ in history.answers())
    times_s = sorted(round(e.returned_s + offset_s, 2) for e in calls if e.caller != PLAIN)
    return [(a, b) for a, b in itertools.pairwise(times_s) if b - a >= 1]


class Machine:
    """The steps that every machine takes."""

    def __init__(self, options):
        self.options, self.data = options, options.data.resolve()
        self.plan = SimpleNamespace(**json.loads((options.plan / "plan.json").read_text()))
        self.processes = {e: Process(self.data, e) for e in self.plan.machines[options.machine]}
        self.nodes = [name for name in self.processes if name in self.plan.nodes]
        self.workload, self.profile = self.data / "workload", options.plan / PROFILE

    def config(self, name):
        return self.data / "kits" / name / ("node.toml" if name in self.nodes else "hub.toml")

    def report(self, name, result, *shown):
        (self.options.out / f"{name}.json").write_bytes(msgspec.json.encode(result))
        print(name, {key: result[key] for key in shown or result}, flush=True)

    @contextmanager
    def phase(self, name, of=""):
        began_s = time.time()
        yield
        with (self.options.out / "phases.jsonl").open("a") as file:
            print(json.dumps([name, of, began_s, time.time()]), file=file)

    def watch(self):
        (self.data / "probe").mkdir(parents=True, exist_ok=True)
        words = [sys.executable, HERE / "watching.py", self.data, self.options.out]
        Process(self.data, "watch").start(list(map(str, words)), self.data, os.environ, ())

    def prepare(self):
        for name in self.processes:
            shutil.copytree(self.options.plan / "kits" / name, self.config(name).parent)
        if self.plan.notes and (self.nodes or not self.processes):
            only = [str(self.plan.nodes.index(name)) for name in self.nodes]
            words = *shlex.split(self.plan.notes), "--out", self.workload, "--only", *only
            self.workload.mkdir(parents=True)
            for name in self.nodes:  # so that only the snapshots need disk
                os.mkfifo(self.workload / f"{name}.jsonl")
            with ThreadPoolExecutor(len(self.nodes) + 1) as threads:
                indexed = threads.map(self.index, self.nodes)
                subprocess.run(words, check=True)
                list(indexed)
        elif self.nodes or not self.processes:  # liars read the answers
            national.write_workload(self.workload, 0, self.plan.cases, self.plan.conditions)
        self.data.mkdir(exist_ok=True)
        subprocess.run(["sync", "--file-system", self.data], check=True)  # or kits could be lost

    def index(self, name):
        notes = self.workload / f"{name}.jsonl"
        with self.phase("index", name):
            config = self.config(name)
            for words in ["init", config], ["index", config, notes, "--offline"]:
                with (self.options.out / f"{name}.index.txt").open("w") as said:
                    subprocess.run([*CONCORDANCE, "node", *words], check=True, stdout=said)
        notes.unlink()

    def start(self):
        path = os.pathsep.join(filter(None, [str(HERE), os.environ.get("PYTHONPATH")]))
        environment = os.environ | {"PYTHONPATH": path, "OMP_NUM_THREADS": "1"}
        if (probe := self.data / "probe").exists():
            environment |= {"PYTHONPATH": f"{HERE / 'probe'}:{path}", "PROBE_TO": str(probe)}
        liars = self.plan.nodes[len(self.plan.nodes) - self.options.liars :]
        for name in liars:
            launch.LiarsFolder(self.options.plan).enlist(name, "hide")
        stop_all([each for name, each in self.processes.items() if name in liars])
        for name, process in self.processes.items():
            if not process.running:
                words = [*CONCORDANCE, self.config(name).stem, "run", str(self.config(name))]
                own = {}
                if name in liars and not self.plan.notes:
                    own = {HIDES: str(self.workload / "heldout.jsonl")}
                elif name in liars:
                    words = launch.command(self.options.plan, self.workload, words[-1], "hide")
                elif self.options.tables and name in self.nodes:
                    words = [sys.executable, "-m", "national_giver", "", "", words[-1]]
                    own = national.lent_tables(self.plan.nodes, self.options.tables)[name]
                with self.phase("start", name):
                    process.start(words, self.data, environment | own, ())

    def stop(self):
        if dark := self.plan.nodes[: self.options.dark]:
            kill_all([each for name, each in self.processes.items() if name in dark])
        else:
            stop_all([*self.processes.values(), Process(self.data, "watch")])

    def load(self):
        """Each --stalled lane pauses one node at a time, by a schedule that all machines share."""
        running = {name: each.pid for name, each in self.processes.items() if each.running}
        if self.nodes and (lanes := self.options.stalled):
            pids = [running.get(name) for name in self.plan.nodes]
            with stalls.stalling(pids, time.time() // 3600 * 3600, lanes):
                time.sleep(len(self.options.rates) * (self.options.seconds + BENCH_STARTS_S))

    def sizes(self):
        if (hub := self.plan.hubs[0]) in self.processes:
            words = sys.executable, HERE / "planes.py", "--hub", self.config(hub).with_name("data")
            (self.options.out / "sizes.txt").write_text(
                table := subprocess.check_output(words, text=True)
            )
            print(table)

    def usage(self):
        result = {
            name: {
                "processor_s": each.running and national.processor_s(self, [name]),
                "peak_mb": each.running and national.peaks_mb(self, name),
                "tracebacks": (log := each.log.read_text()).count("Traceback"),
                "log": log.splitlines()[-60 if name in self.nodes else -2_000 :],
            }
            for name, each in self.processes.items()
        }
        watching.condense(self.data / "probe", self.options.out)
        (self.options.out / "usage.json").write_text(json.dumps(result, indent=1))
        for name, each in list(result.items())[:1]:
            print(name, each | {"log": "..."})


class Caller(Machine):
    """Machine 0, which no fault may touch."""

    def wait_until(self, condition, hubs):
        remote, end_s = Remote(self.options.plan), time.monotonic() + LIMIT_S
        for hub in hubs:
            while True:
                with suppress(OSError):
                    if condition(remote.status(hub)):
                        break
                assert time.monotonic() < end_s, f"{hub} is not ready"
                time.sleep(1)

    def calibrate(self):
        self.wait_until(lambda view: view.voting, self.plan.hubs[:REPLICAS])
        if self.plan.hubs[REPLICAS:]:
            hosts.announce(SimpleNamespace(folder=self.options.plan))
        self.wait_until(lambda view: all(node.connected for node in view.nodes), self.plan.hubs)
        cases, catalogue = (self.workload / f"{e}.jsonl" for e in ("calibration", "catalogue"))
        with self.phase("calibrate"):
            words = cases, "--catalogue", catalogue, "--json", *["--guide"] * self.options.guide
            report, took_s = national.command(self, "calibrate", *words)
        shown = "took_s", "outcome", "expected_set_size", "size_bound", "notes"
        self.report("calibration", report | {"took_s": round(took_s, 1)}, *shown)

    def load(self):
        for rate in self.options.rates:
            self.offer(rate)

    def offer(self, rate):
        words = "bench", self.workload / "heldout.jsonl", "--no-lists", "--hot-share", 0.3
        words += "--rate", rate, "--duration", self.options.seconds, "--json"
        words += "--check", self.options.check
        shown = "questions", "answered", "p50_ms", "p99_ms", "coverage", "mean_set_size"
        shown += ("sets_checked", "wrong_sets") if self.options.check else ()
        name = f"load-{rate}-{time.time():.0f}"
        with self.phase(name, self.options.label):
            self.report(name, national.command(self, *words)[0], *shown, "mean_missing", "refusals")

    def record(self):
        """Every process must be running again by the end, or soon after."""
        remote, history, tokens = Remote(self.options.plan), self.new_history(), {}
        with watching_replicas(remote, history):
            with calling(remote, history, RECORDED_PER_S), ThreadPoolExecutor() as threads:
                offering = threads.submit(self.offer, self.options.rates[0])
                muting = threads.submit(self.make_epochs, history, offering.done)
                self.give_orders(tokens, offering.done)
            self.wait_until(lambda e: e.epoch and (e.voting or e.answering_only), self.plan.hubs)
        save(history, self.data / "history.json.gz")
        (self.data / "tokens.json").write_text(json.dumps(tokens))
        self.report(f"silences-{time.time():.0f}", {"unix_s": silences(history)})
        offering.result()
        muting.result()

    def new_history(self):
        rows = map(json.loads, (self.workload / "heldout.jsonl").read_text().splitlines())
        return History(
            hubs=self.plan.hubs,
            answering=self.plan.hubs[REPLICAS:],
            questions=[LabelledQuestion(row["question"], row["answer"]) for row in rows],
            catalogue=read_catalogue(self.workload / "catalogue.jsonl"),
        )

    def make_epochs(self, history, is_over):
        """Mutes a node and lifts that, so that a fault is likely to meet an epoch on its way."""
        with Client.from_profile(self.profile) as client:
            for lift in itertools.cycle((False, True)):
                if is_over() or self.options.no_epochs:
                    return
                with suppress(Refusal, Unreachable):
                    began_s = time.monotonic()
                    remark = client.mute(self.plan.nodes[-1], lift=lift).remark
                    outcome = "saved" if remark else "acknowledged"
                    seen = {each.epoch for each in history.calibrations}
                    if (epoch := client.status().epoch) and epoch.number not in seen:
                        saved = Calibrated("", began_s, time.monotonic(), outcome, epoch.number)
                        history.calibrations.append(saved)
                time.sleep(10 * WRITE_EVERY_S)

    def give_orders(self, tokens, is_over):
        """Notes whether each token must exist. One whose last order is in doubt is left out."""
        with Client.from_profile(self.profile) as client:
            for number in itertools.takewhile(lambda _: not is_over(), itertools.count()):
                with suppress(Refusal, Unreachable):
                    name = f"token-{time.time_ns()}"
                    is_saved = not client.issue_token(TokenRequest(name)).remark
                    if is_saved and (number % 2 or not client.revoke_token(name).remark):
                        tokens[name] = bool(number % 2)
                time.sleep(WRITE_EVERY_S)

    def judge(self):
        history, remote = load(self.data / "history.json.gz"), Remote(self.options.plan)
        history.injections = [self.injection(*each) for each in self.options.fault]
        result = msgspec.to_builtins(report_on(history))
        tokens, undone = json.loads((self.data / "tokens.json").read_text()), set()
        for hub in self.plan.hubs:
            with client_of(remote, hub) as client:
                held = {each.name for each in client.tokens()}
            undone |= {name for name, must_exist in tokens.items() if (name in held) != must_exist}
        ids = [answer.answer_id for _, answer in history.answers()]
        with Client.from_profile(self.profile) as client, ThreadPoolExecutor(8) as threads:
            found = zip(ids, threads.map(client.audit_summary, ids), strict=True)
            lost = [each for each, summary in found if summary is None]
        result |= {"orders": len(tokens), "undone_orders": sorted(undone)}
        self.report("verdict", result | {"summaries": len(ids), "lost_summaries": lost})
        if result["violations"] or undone or lost or not tokens:
            sys.exit(1)

    def injection(self, kind, machines, from_s, until_s):
        names = [name for at in machines.split(",") for name in self.plan.machines[int(at)]]
        others = {*self.plan.hubs, *self.plan.nodes}.difference(names)
        faults = {
            "kill": Fault(kind, tuple(names)),
            "partition": Fault(kind, (), two_way(names, others)),
        }
        began_s, mended_s = (float(e) + time.monotonic() - time.time() for e in (from_s, until_s))
        held = began_s + CLOCKS_S, mended_s - CLOCKS_S
        return Injection(faults[kind], began_s - CLOCKS_S, *held, mended_s + RECOVERY_S)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    steps = "plan watch prepare start stop calibrate load record judge sizes usage"
    parser.add_argument("steps", nargs="+", choices=steps.split())
    parser.add_argument("plan", type=lambda text: Path(text).resolve())
    parser.add_argument("--hubs", nargs="+", help="each one's host")
    parser.add_argument("--notes")
    parser.add_argument("--guide", action="store_true")
    parser.add_argument("--tables", type=Path)
    parser.add_argument("--label", default="", help="what sets this load apart")
    parser.add_argument("--no-epochs", action="store_true", help="`record` then makes none")
    numbers = {"hospitals": 250, "node-machines": 30, "cases": 25_000, "conditions": 5_000}
    numbers |= {"machine": None, "dark": 0, "liars": 0, "stalled": 0, "seconds": 60, "check": 0}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name in "data", "out":
        parser.add_argument(f"--{name}", type=Path)
    parser.add_argument("--rates", type=int, nargs="+", default=[500])
    fault = "kill|partition", "MACHINE,...", "FROM", "UNTIL"
    parser.add_argument(
        "--fault", nargs=4, action="append", default=[], metavar=fault, help="in Unix time"
    )
    options = parser.parse_args()
    if options.steps == ["plan"] and options.hubs:
        return plan(options)
    if "plan" in options.steps or None in (options.machine, options.data, options.out):
        parser.error(
            "give either `plan` with --hubs, or other steps with --machine, --data and --out"
        )
    os.environ["SSL_CERT_FILE"] = str(options.plan / "authority" / "authority.crt")
    options.out.mkdir(parents=True, exist_ok=True)
    machine = Machine(options) if options.machine else Caller(options)
    for step in options.steps:
        getattr(machine, step, lambda: None)()
    return None


if __name__ == "__main__":
    main()
