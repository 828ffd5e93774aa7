"""Runs a schedule on sender processes, and checks sampled sets once the timing is over."""

import math
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import ExitStack

import msgspec

from concordance.client.blocking import Client
from concordance.client.profile import Profile
from concordance.errors import ConcordanceError
from concordance.measure.child_process import ChildProcess
from concordance.measure.load import sender
from concordance.measure.load.report import LoadReport, summarise
from concordance.measure.load.schedule import Arrival
from concordance.wire.api import Answer, LabelledQuestion
from concordance.wire.catalogue import Catalogue

_RATE_PER_PROCESS = 500  # well under a sender's limit, even if it has to try every hub
_MOST_PROCESSES = 32
_PROGRESS_EVERY_S = 0.25


def run_load(
    profile: Profile,
    questions: Sequence[LabelledQuestion],
    arrivals: Sequence[Arrival],
    *,
    direct_url: str | None = None,
    processes: int | None = None,
    sets_to_check: int = 100,
    progress: Callable[[int, int], None] = lambda done, total: None,
) -> LoadReport:
    """With `direct_url`, every question goes to that hub, once. Checking needs the admin token.

    `progress` gets whole seconds. Its first call marks the start of the run.
    """
    if not arrivals:
        raise ConcordanceError("no question is due in this run")
    peak_per_s = max(Counter(int(arrival.at_s) for arrival in arrivals).values())
    processes = min(processes or math.ceil(peak_per_s / _RATE_PER_PROCESS), _MOST_PROCESSES)
    sets_to_check = min(sets_to_check, len(arrivals)) if profile.admin_token else 0
    traced = random.Random(0).sample(range(len(arrivals)), sets_to_check)
    assignments = [
        sender.Assignment(
            profile,
            direct_url,
            {each.question_index: questions[each.question_index] for each in share},
            share,
            {index // processes for index in traced if index % processes == turn},
        )
        for turn in range(processes)
        for share in [list(arrivals[turn::processes])]
    ]
    outcomes = _run_senders(assignments, arrivals[-1].at_s, progress)
    checked, wrong = 0, list[str]()
    if traces := [(each.traced, each.question_index) for each in outcomes if each.traced]:
        with Client(profile) as client:
            checked, wrong = _recheck(client, questions, traces)
    return summarise(outcomes, processes, checked, wrong)


def _recheck(
    client: Client, questions: Sequence[LabelledQuestion], traces: Sequence[tuple[Answer, int]]
) -> tuple[int, list[str]]:
    from concordance.measure.load.recheck import recheck  # loads NumPy

    epoch = client.summary()
    catalogue = Catalogue(client.catalogue()) if epoch and epoch.conditions else None
    lists = {
        answer.answer_id: listed
        for answer, index in traces
        if (listed := questions[index].candidates)
    }
    return recheck([answer for answer, _ in traces], client.epoch, catalogue, lists)


def _run_senders(
    assignments: Sequence[sender.Assignment], last_s: float, progress: Callable[[int, int], None]
) -> list[sender.Outcome]:
    with ExitStack() as stack:
        senders = [ChildProcess(stack, sender) for _ in assignments]
        for each, assignment in zip(senders, assignments, strict=True):
            each.tell(assignment)
        if not all(each.output.readline() for each in senders):
            raise ConcordanceError("a process of the load generator failed to start")
        start_s = time.monotonic() + 0.05
        for each in senders:
            each.tell(start_s)
        while (elapsed_s := time.monotonic() - start_s) < last_s:
            progress(int(elapsed_s), math.ceil(last_s))
            time.sleep(_PROGRESS_EVERY_S)
        results = [each.output.read() for each in senders]
    if not all(results):
        raise ConcordanceError("a process of the load generator died")
    decode = msgspec.msgpack.Decoder(list[sender.Outcome]).decode
    return [outcome for result in results for outcome in decode(result)]
