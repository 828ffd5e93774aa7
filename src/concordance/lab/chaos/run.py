"""One chaos run: start a cluster, enlist liars, and put it through episodes under load."""

import math
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.files.documents import read_documents
from concordance.files.exclusions import Exclusions
from concordance.files.questions import read_questions
from concordance.files.settings import read_settings
from concordance.lab.chaos import cutting_off, slack
from concordance.lab.chaos.callers import calling
from concordance.lab.chaos.history import Evidence, Fault, History, Injection, save
from concordance.lab.chaos.orders import Operator
from concordance.lab.chaos.plan import Episode, Planner
from concordance.lab.chaos.rig import Rig
from concordance.lab.chaos.sightings import watching_replicas
from concordance.lab.chaos.slack_plan import SlackEpisode, SlackPlanner
from concordance.lab.cluster.layout import Recipe
from concordance.lab.liars.lies import parse
from concordance.lab.workload import PARTS
from concordance.merge.limits import default_budget, slack_of
from concordance.node import snapshots
from concordance.node.config import NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Catalogue

BRIDGE_S = 5.0  # so that many bridges begin and end among the faults of one run
HISTORY_FILE = "history.json.gz"
_LIES = ("hide", "flood", "flood:zero", "plant", "split", "turns", "garbage", "stall")
_CALM_S = 1.0
_ORDERS_EVERY_S = 45  # of the duration, for each round of standing orders after it
_HOLD_FOR_CALIBRATION_S = 20.0


@dataclass(frozen=True)
class Settings:
    """What a run is asked to do: its seed, its length, its load and its liars."""

    seed: int = 0
    duration_s: float = 180  # no episode starts after this
    rate_per_s: float = 300
    lie: str | None = None  # None: chosen by the seed
    liars: int | None = None  # None: five eighths of the budget, which leaves room for silence
    calibration_questions: int = 1_000  # drawn afresh each time, so that epochs differ
    catalogue: Catalogue | None = None  # with one, epochs are open and questions have no lists
    # Plays the episodes of slack_plan.py, by default with a whole budget of liars. Honest nodes go
    # missing beside them, as in no ordinary episode, which caught 3 of 3 planted faults. Off
    # because they replace the ordinary episodes. Turn it on, in a second run, after a change to
    # waiting or silence. See journal/chaos-slack.md.
    slack: bool = False


def run_chaos(
    directory: Path, recipe: Recipe, settings: Settings, tell: Callable[[str], None]
) -> History:
    """Leaves the history and the processes' logs in `directory`."""
    lie = settings.lie or ("hide" if settings.slack else _LIES[settings.seed % len(_LIES)])
    parse(lie)
    with Rig(directory, recipe) as rig:
        try:
            _Run(rig, recipe, settings, tell).go(lie)
        finally:
            save(rig.history, directory / HISTORY_FILE)
    return rig.history


class _Run:
    """Plays the planned episodes on a rig, and repairs the cluster between them."""

    def __init__(
        self, rig: Rig, recipe: Recipe, settings: Settings, tell: Callable[[str], None]
    ) -> None:
        self._rig, self._cluster, self._settings, self._tell = rig, rig.cluster, settings, tell
        self._random = random.Random(settings.seed)
        nodes = rig.cluster.nodes
        self._budget = default_budget(len(nodes)) if recipe.budget is None else recipe.budget
        self._slack = slack_of(self._budget)
        if settings.slack and not self._slack:
            raise ConcordanceError(
                f"a budget of {self._budget} leaves no honest node to go missing"
            )
        usual = self._budget if settings.slack else self._budget * 5 // 8
        liars = usual if settings.liars is None else settings.liars
        if liars > self._budget:
            raise ConcordanceError(f"{liars} liars are more than the budget of {self._budget}")
        self._liars = sorted(self._random.sample(nodes, liars))
        self._labelled, heldout = (
            _read(recipe.workload / f"{part}.jsonl", settings.catalogue) for part in PARTS
        )
        rig.history.catalogue += settings.catalogue.conditions if settings.catalogue else ()
        rig.history.questions = self._random.sample(heldout, len(heldout))
        self._reindexed: set[str] = set()

    def go(self, lie: str) -> None:
        rig, cluster, settings = self._rig, self._cluster, self._settings
        self._tell(f"Starting {len(cluster.processes)} processes, {len(self._liars)} to {lie}")
        if settings.slack:
            cluster.set_node_program(cutting_off.NODE_PROGRAM)
            for hub in cluster.hubs:  # or the liars would be muted, and the budget never full
                cluster.configure(hub, automatic_muting=False)
        cluster.up()
        rig.enlist(self._liars, lie, settings.catalogue)
        if settings.slack:
            studied = cutting_off.study(cluster, self._liars, self._slack, settings.catalogue)
            rig.history.evidence += [
                studied.get(each.question, Evidence()) for each in rig.history.questions
            ]
        can_lose_disk = len(cluster.replicas) > 2
        rounds = math.ceil(settings.duration_s / _ORDERS_EVERY_S) if can_lose_disk else 0
        operator = Operator(rig, self._liars or cluster.nodes, rounds, settings.seed)
        rig.copy_disks(*cluster.processes)
        first = rig.calibrate(cluster.hubs[0], self._request(settings.seed))
        if first.outcome != "acknowledged":
            raise ConcordanceError(f"the first calibration ended {first.detail or first.outcome}")
        self._calibration_s = first.returned_s - first.started_s
        cast = settings.seed, cluster.hubs, cluster.nodes, self._liars
        planner = (
            SlackPlanner(*cast, self._slack)
            if settings.slack
            else Planner(*cast, self._budget, cluster.answering)
        )
        with (
            watching_replicas(cluster, rig.history),
            calling(cluster, rig.history, settings.rate_per_s),
        ):
            started_s = time.monotonic()
            for episode in planner.episodes():
                time.sleep(_CALM_S)
                if (at_s := time.monotonic() - started_s) > settings.duration_s:
                    break
                if isinstance(episode, SlackEpisode):
                    self._tell(f"{at_s:5.0f} s  {slack.describe(episode)}")
                    is_whole = self._play_slack(episode)
                else:
                    self._tell(f"{at_s:5.0f} s  {describe(episode)}")
                    self._play(episode)
                    is_whole = self._repair(episode)
                if not is_whole:
                    return
            if operator.play(lambda step: self._tell(f"   then  {step}")):
                self._recalibrate()  # saving must work again too, and not only answering
                rig.settle()

    def _request(self, seed: int) -> CalibrationRequest:
        count = min(self._settings.calibration_questions, len(self._labelled))
        # Forced, since faults may leave a cutoff of zero, and such an epoch must be safe too.
        questions = random.Random(seed).sample(self._labelled, count)
        return CalibrationRequest(
            questions, catalogue=self._rig.history.catalogue or None, force=True
        )

    def _play(self, episode: Episode) -> None:
        rig, gaps_s, before = self._rig, iter(episode.gaps_s), episode.faults_before

        def strike(fault: Fault) -> Injection:
            injection = rig.inject(fault)
            time.sleep(next(gaps_s))
            return injection

        self._reindex(episode)
        with ThreadPoolExecutor(2) as threads:
            injections = [strike(fault) for fault in episode.faults[:before]]
            running = [
                threads.submit(rig.calibrate, hub, self._request(episode.seed + turn))
                for turn, hub in enumerate(episode.calibrating)
            ]
            wait(running, _HOLD_FOR_CALIBRATION_S if before else episode.lead * self._calibration_s)
            time.sleep(_CALM_S if before else 0)  # to ask hubs that missed the new epoch
            injections += [strike(fault) for fault in episode.faults[before:]]
            for index in episode.mending_order:
                rig.mend(injections[index])
                time.sleep(next(gaps_s))
            for each in running:
                each.result()

    def _play_slack(self, episode: SlackEpisode) -> bool:
        with ThreadPoolExecutor(1) as thread:
            playing = thread.submit(slack.play, self._rig, episode)
            if episode.upset == "calibration":
                replicas = self._cluster.replicas
                hub = episode.hub if episode.hub in replicas else replicas[0]
                self._rig.calibrate(hub, self._request(episode.seed))
            playing.result()
        return self._rig.settle().obstacle is None

    def _reindex(self, episode: Episode) -> None:
        """Different snapshots score differently, which would show up an answer that mixed them."""
        draw = random.Random(episode.seed)
        for name in episode.reindexed:
            corpus = self._cluster.workload / f"{name}.jsonl"
            if corpus.exists():
                left_out = {each.id for each in read_documents([corpus]) if draw.random() < 0.1}
                config = read_settings(self._cluster.config_path(name), NodeConfig)
                exclusions = Exclusions(notes=frozenset(left_out))
                kept = ExclusionsFile.of(config)
                snapshots.build(
                    config.data_dir, [corpus], exclusions, kept=kept, forget_exclusions=True
                )
                self._reindexed.add(name)

    def _repair(self, episode: Episode) -> bool:
        """Only a node that lost the epoch's snapshot gets any help: a new calibration."""
        lost = {n for f in episode.faults if f.kind in ("wipe", "rollback") for n in f.names}
        if changed := lost & self._reindexed:
            self._cluster.wait_ready(*self._cluster.processes)
            self._recalibrate()
            self._reindexed -= changed
        whole = self._rig.settle().obstacle is None
        if whole and self._random.random() < 0.3:
            self._rig.copy_disks(self._random.choice(self._cluster.hubs))
        return whole

    def _recalibrate(self) -> None:
        hub = self._random.choice(self._cluster.replicas)
        self._rig.calibrate(hub, self._request(self._random.getrandbits(32)))


def _read(path: Path, catalogue: Catalogue | None) -> list[LabelledQuestion]:
    questions = read_questions(path, catalogue=catalogue).questions
    return [replace(each, candidates=None) for each in questions] if catalogue else questions


def describe(episode: Episode) -> str:
    """The episode's faults and calibrations on one line, in order."""
    steps = [_describe(fault) for fault in episode.faults]
    if episode.calibrating:
        calibration = f"calibrate on {' and '.join(episode.calibrating)}"
        steps.insert(episode.faults_before, calibration)
    return "; ".join(steps)


def _describe(fault: Fault) -> str:
    if fault.cuts:
        return f"{fault.kind} with {len(fault.cuts)} cuts"
    who = ", ".join(fault.names) if len(fault.names) <= 3 else f"{len(fault.names)} processes"
    return f"{fault.kind} {who}" + (f" by {fault.shift_s:+} s" if fault.shift_s else "")
