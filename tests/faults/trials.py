"""What the fault tests share: recorded load, calibrations, and the checker's verdict."""

from collections import Counter
from contextlib import contextmanager
from functools import partial
from statistics import fmean

import pytest

from concordance.lab.chaos.callers import MIXED, calling
from concordance.lab.chaos.checker import check
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import two_way
from concordance.lab.chaos.sightings import client_of, watching_replicas
from concordance.merge.limits import slack_of
from concordance.merge.ramps import NO_CAP
from concordance.node.record.reading import lines_of
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually, labelled

FORTY = pytest.param(40, marks=[pytest.mark.long, pytest.mark.large])
LIBRARY = ("library-0", "library-1")


def request(rig, draw=0, count=300, cap=None):
    """Each draw is another stretch of the calibration file, and so gives other cutoffs.

    Among a few hundred questions, a handful that no hospital can answer would make a cutoff zero.
    """
    questions = labelled(rig.cluster, "calibration")
    if count < len(questions):
        questions = [each for each in questions if each.group == "common"]
    return CalibrationRequest(questions[draw * count :][:count], cap=cap)


def new_epoch(rig, hub="hub-0", draw=0, count=300, cap=None):
    calibrated = rig.calibrate(hub, request(rig, draw, count, cap))
    assert calibrated.outcome == "acknowledged", calibrated
    return calibrated.epoch


def isolate(rig, hub):
    return Fault("partition", cuts=two_way([hub], rig.cluster.processes))


def ask(rig, hub="hub-0", index=0, **options):
    """A new client each time, which has seen no epoch and knows no other hub."""
    asked = rig.history.questions[index]
    with client_of(rig.cluster, hub) as client:
        return client.ask(asked.question, asked.candidates, **options)


@contextmanager
def load(rig, rate_per_s=40, callers=MIXED):
    """Runs the block under recorded load, then has the checker judge P1 to P6."""
    with (
        watching_replicas(rig.cluster, rig.history),
        calling(rig.cluster, rig.history, rate_per_s, callers),
    ):
        yield
    broken = [each for each in check(rig.history) if each.promise != "progress"]
    assert not broken, broken


def more_calls(rig, count):
    """Waits until this many more questions have been sent and have come back, and gives them."""
    first = len(rig.history.calls)
    eventually(lambda: len(rig.history.calls) >= first + count, limit_s=300)
    calls = rig.history.calls[first : first + count]
    eventually(lambda: all(call.returned_s for call in calls), limit_s=60)
    return calls


def lost_no_node(rig, cap):
    """With no cap, hubs await every node. Under a useful bound, they may pass over a few.

    A busy machine brings that about now and then. But a node has been lost if it is often missing,
    or if its own record shows that it declined even one of the questions that it is missing from.
    """
    answers, epoch = [each for _, each in rig.history.answers()], rig.cluster.status("hub-0").epoch
    most = 0 if cap == NO_CAP else slack_of(epoch.budget)
    assert [answer.missing for answer in answers if len(answer.missing) > most] == []
    missed = Counter(name for answer in answers for name in answer.missing)
    assert max(missed.values(), default=0) <= len(answers) / 10, missed
    for name in missed:
        lacked = {
            (answer.epoch, frozenset(rig.history.questions[call.question].candidates))
            for call, answer in rig.history.answers()
            if name in answer.missing
        }
        for line in lines_of(rig.cluster.processes[name].data_dir, 0, print):
            if line.kind == "question" and line.outcome == "declined":
                assert (line.epoch, frozenset(line.candidates or ())) not in lacked, (name, line)


def calm_sets(rig):
    """Each question's set when every node replies. Call it before any fault."""

    def with_every_node(asked):
        answer = client.ask(asked.question, asked.candidates)
        return None if answer.missing else answer

    with client_of(rig.cluster, "hub-0") as client:
        answers = [eventually(partial(with_every_node, each)) for each in rig.history.questions]
    return [[each.text for each in answer.answers] for answer in answers]


def growth(calls, calm):
    """The sets' mean size over their calm one. A set that lacks no node must be the calm set."""
    answered = [(call.answer, calm[call.question]) for call in calls if call.answer]
    assert all(each.missing or [k.text for k in each.answers] == was for each, was in answered)
    return sum(len(each.answers) for each, _ in answered) / sum(len(was) for _, was in answered)


def surprises(calls, failing=lambda call: set()):
    """The share of answers in which the missing nodes are not just the failing ones.

    With a useful bound, a busy machine brings a few about: a node only has to miss a short timer.
    """
    return fmean(
        set(each.missing) != failing(call) - set(each.muted)
        for call in calls
        if (each := call.answer)
    )


def recovers(rig):
    assert rig.settle().obstacle is None


def coverage(rig, calls):
    questions = rig.history.questions
    covered = {
        call.question: questions[call.question].answer in {k.text for k in call.answer.answers}
        for call in calls
        if call.answer
    }
    return sum(covered.values()) / len(covered)
