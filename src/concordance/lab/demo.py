"""The whole job on one machine: make data, start, calibrate, attack, refuse, and clean up."""

import shlex
import shutil
import tempfile
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.errors import TooManyMissing
from concordance.errors import ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.chaos.cutting_off import NODE_PROGRAM, best_informed_cut_off
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.demo_services import FurtherServices
from concordance.lab.synth.general import general_world
from concordance.lab.synth.questions import brief_questions
from concordance.lab.synth.workload import write_workload
from concordance.lab.workload import CATALOGUE
from concordance.measure.evaluation.asking import evaluate
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Traffic, schedule
from concordance.merge.limits import slack_of
from concordance.merge.rank import rank
from concordance.node.config import DEFAULT_MIN_PATIENTS
from concordance.wire.api import Answer, CalibrationRequest, EpochDetail, LabelledQuestion
from concordance.wire.catalogue import Catalogue
from concordance.wire.promises import as_promised

Progress = Callable[[str], AbstractContextManager[Callable[[int, int], None]]]

_LIE = "hide"
_BRIEF = "chest pain and fever"
_MOST_RATE_PER_S = 300
_SHARE_OF_THROUGHPUT = 0.4  # waits are timed at a rate that this machine can hold
_SHOWN_ANSWERS = 8


@dataclass(frozen=True)
class Size:
    """How large a demo is: its consortium, its data and the length of its load."""

    hospitals: int
    budget: int
    documents: int
    calibration_questions: int
    heldout_questions: int
    load_s: float
    brief_questions: int = 500  # further labelled ones, of a few words


FULL = Size(40, 8, 2000, 2000, 300, 2)
SMALL = Size(7, 2, 1000, 1000, 400, 1)


def run_demo(size: Size, keep: bool, say: Callable[[str], None], progress: Progress) -> None:
    """After a failure the folder stays, since the error may point to a log in it."""
    directory = Path(tempfile.mkdtemp(prefix="concordance-demo-"))
    try:
        _run_in(directory, size, keep, say, progress)
    except (KeyboardInterrupt, BrokenPipeError):
        shutil.rmtree(directory)
        raise
    if not keep:
        shutil.rmtree(directory)
        say("Stopped every process, and removed the demo's files.")


def _run_in(
    directory: Path, size: Size, keep: bool, say: Callable[[str], None], progress: Progress
) -> None:
    workload = directory / "workload"
    say(f"Writing for {size.hospitals} hospitals: guidelines, and about {size.documents:,} notes.")
    write_workload(workload, size.hospitals, size.documents, heldout=size.heldout_questions)
    world = general_world(size.hospitals, size.documents, 0)
    further = FurtherServices(workload, world, size.heldout_questions, say)
    recipe = Recipe(workload, budget=size.budget, min_patients=DEFAULT_MIN_PATIENTS)
    with ExitStack() as stopping:
        cluster = stopping.enter_context(Cluster.create(directory / "cluster", recipe))
        say(f"Starting {len(cluster.hubs)} hubs and {size.hospitals} nodes, a process each.")
        say(f"The privacy floor is {recipe.min_patients} patients, as in production.")
        cluster.set_node_program(NODE_PROGRAM)
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            _Steps(size, cluster, client, say, progress).tell(further, keep)
        if keep:
            stopping.pop_all()


class _Steps:
    """The demo's steps, on a cluster that is up."""

    def __init__(
        self,
        size: Size,
        cluster: Cluster,
        client: Client,
        say: Callable[[str], None],
        progress: Progress,
    ) -> None:
        self._size = size
        self._cluster = cluster
        self._client = client
        self._say = say
        self._progress = progress
        self._catalogue = read_catalogue(cluster.workload / CATALOGUE)
        self._heldout = self._read("heldout")
        world = general_world(size.hospitals, size.documents, 0)
        brief = islice(brief_questions(world), size.brief_questions)
        self._brief = [LabelledQuestion(*each) for each in brief]

    def _read(self, part: str) -> list[LabelledQuestion]:
        """The questions alone, without the lists that the workload gives them."""
        labelled = read_questions(self._cluster.workload / f"{part}.jsonl").questions
        return [replace(each, candidates=None) for each in labelled]

    def tell(self, further: FurtherServices, keep: bool) -> None:
        budget, nodes = self._size.budget, self._cluster.nodes
        epoch = self._calibrate()
        further.calibrate(self._client, self._catalogue)
        self._ask_one()
        further.show_card(self._client)
        rows = [self._measure("No attack", epoch)]
        self._say(f"\n{budget} nodes now lie: they calibrate high, then bury the right answer.")
        self._cluster.restart(*nodes[:budget], lie=_LIE)
        epoch = self._calibrate()
        rows.append(self._measure(f"{budget} liars", epoch))
        further.measure(self._client, self._heldout)
        cut = slack_of(budget)
        self._say(
            f"\nEach question now also loses the honest nodes that know it best, {cut} in all."
        )
        with best_informed_cut_off(self._cluster, nodes[:budget], cut, Catalogue(self._catalogue)):
            rows.append(self._measure(f"And {cut} cut off", epoch))
        self._say(f"\n{'':14}{'Coverage':>9}{'Set size':>10}   {'Wait, p50 and p99':32}Averaging")
        self._say("\n".join(rows))
        self._say("Averaging: the coverage if the hub had only averaged the same replies.")
        self._show_refusal(nodes[: budget + 1])
        if keep:
            self._hand_over()

    def _calibrate(self) -> EpochDetail:
        questions = self._read("calibration")[: self._size.calibration_questions]
        questions += self._brief
        request = CalibrationRequest(questions=questions, catalogue=self._catalogue, guide=True)
        self._say(
            f"Calibrating on {len(questions):,} labelled questions, "
            f"with a catalogue of {len(self._catalogue):,} conditions."
        )
        with self._progress("Calibrating") as show:
            report = self._client.calibrate(request, lambda now: show(now.done, now.total))
        if report.outcome != "acknowledged" or report.epoch is None:
            raise ConcordanceError("too few nodes took up the new epoch")
        self._say(f"Epoch {report.epoch} is saved on a majority of hubs, and pinned by the nodes.")
        if (guide := report.guide) and guide.is_used:
            self._say(
                "It uses a guide, which hubs made from the hospitals' counts. That takes sets "
                f"under the worst attack from {guide.attacked_without:.1f} to {guide.attacked:.1f}."
            )
        return self._client.epoch(report.epoch)

    def _ask_one(self) -> None:
        asked = self._heldout[0]
        answer = self._client.ask(asked.question)
        self._say(f"\nA question, with no list of candidates: {asked.question}")
        self._say(f"Kept {len(answer.answers)} of {len(self._catalogue):,} conditions:")
        for kept in answer.answers[:_SHOWN_ANSWERS]:
            self._say(f"  {kept.text:30} assured support {kept.assured_support:.2f}")
        if len(answer.answers) > _SHOWN_ANSWERS:
            self._say("  ...")
        if answer.not_excluded:
            backed = [each.text for each in answer.not_excluded if each.backed]
            self._say(
                f"{len(answer.not_excluded)} rare conditions can't be excluded. "
                f"With real support: {', '.join(backed) or 'none'}."
            )
        self._say(f"The right answer: {asked.answer}")
        brief = self._client.ask(_BRIEF)
        self._say(
            f'\nA few words tell less, and have cutoffs of their own. "{_BRIEF}" keeps '
            f"{len(brief.answers)}, with the same {as_promised(brief.coverage)}.\n"
        )

    def _measure(self, label: str, epoch: EpochDetail) -> str:
        """One row of the table."""
        profile, questions = self._client.profile, self._heldout
        averaging = _Averaging(epoch)
        self._say(f"Asking {len(questions):,} held-out questions.")
        started_s = time.monotonic()
        with self._progress("Asking") as show:
            found = evaluate(profile, questions, show, averaging.add)
        if not found.answered:
            raise ConcordanceError(f"no question was answered: {found.first_refusal}")
        throughput = found.answered / (time.monotonic() - started_s)
        rate = min(max(round(_SHARE_OF_THROUGHPUT * throughput), 1), _MOST_RATE_PER_S)
        arrivals = schedule(Traffic(rate, self._size.load_s, poisson=False), len(questions))
        load = run_load(profile, questions, arrivals, sets_to_check=0)
        wait = f"{load.p50_ms:.0f} and {load.p99_ms:.0f} ms at {rate} a second"
        refused = found.questions - found.answered
        return (
            f"{label:14}{found.coverage:9.1%}{found.mean_set_size:10.1f}   {wait:32}"
            f"{averaging.covered / found.answered:9.1%}"
            + (f"   ({refused} refused)" if refused else "")
        )

    def _show_refusal(self, names: list[str]) -> None:
        self._say(f"\nStopping {len(names)} nodes, one more than the budget, and asking again.")
        self._cluster.kill(*names)
        try:
            self._client.ask(self._heldout[0].question)
        except TooManyMissing as refusal:
            self._say(f"Refused with {refusal}\n")
        else:
            raise ConcordanceError("the hub answered with too many nodes missing")

    def _hand_over(self) -> None:
        cluster = self._cluster
        self._say("Bringing them back, all honest.")
        cluster.set_node_program(None)
        cluster.restart(*cluster.nodes)
        self._calibrate()
        self._say(f"\nThe page:   {cluster.urls[cluster.hubs[0]]}/#token={cluster.token}")
        self._say(f"Questions:  {cluster.workload / 'heldout.jsonl'}")
        self._say(f"Commands:   export CONCORDANCE_PROFILE={shlex.quote(str(cluster.profile))}")
        self._say(f"To stop it: concordance cluster down {shlex.quote(str(cluster.directory))}")


class _Averaging:
    """Counts the right answers that one cutoff on all the nodes' total would have kept."""

    def __init__(self, epoch: EpochDetail) -> None:
        totals = np.sort(np.sum(epoch.support, axis=0))
        self._cutoff = totals[rank(len(totals), epoch.summary.alpha) - 1]
        self.covered = 0

    def add(self, question: LabelledQuestion, answer: Answer) -> None:
        if trace := answer.trace:
            support = np.array(list(trace.support.values()))
            total = support[:, [text == question.answer for text in trace.candidates]].sum()
            self.covered += bool(total >= self._cutoff)
