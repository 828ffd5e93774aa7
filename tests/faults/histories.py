"""A made-up history that keeps every promise, for the checker's tests to doctor.

Its sets come from the brute-force rule. Question i is asked at second i. Epoch 2 is acknowledged
at second 600.5, node-0 lies, and node-1 is dead from second 99.5 to 199.5.
"""

import numpy as np

from concordance.lab.chaos.history import (
    ANSWERED,
    PLAIN,
    Calibrated,
    Call,
    Calm,
    Evidence,
    Fault,
    History,
    Injection,
    Ordered,
    Played,
    Recomputed,
    Sighting,
    TokenUse,
)
from concordance.measure.support_table import levels_of
from concordance.merge.ramps import capped
from concordance.merge.rank import rank
from concordance.merge.votes import support_of
from concordance.wire import api
from concordance.wire.catalogue import Catalogue, Condition
from tests.merge.specification import keep, served

HUBS = ["hub-0", "hub-1", "hub-2"]
NODES = [f"node-{index}" for index in range(7)]
CANDIDATES = ["a", "b", "c", "d"]
BUDGET, QUESTIONS, CALIBRATION = 2, 1200, 400
DEAD = range(100, 200)
FAILING, QUARANTINED = range(700, 800), range(1000, 1100)
RARE = range(1, QUESTIONS, 40)


def sound_history(liars=1):
    """With two liars, node-2 lies as well, so only P6 holds while node-1 is dead."""
    generator = np.random.default_rng(0)
    history = History(hubs=HUBS, lies=dict.fromkeys(NODES[: 2 * liars : 2], "plant"))
    history.questions = [api.LabelledQuestion(f"q{i}", "a", CANDIDATES) for i in range(QUESTIONS)]
    history.epochs = {number: _epoch(number, generator) for number in (1, 2)}
    history.calibrations = [
        Calibrated("hub-0", -5, -1, "acknowledged", 1),
        Calibrated("hub-1", 600.2, 600.5, "acknowledged", 2),
    ]
    history.injections = [Injection(Fault("kill", ("node-1",)), 99.4, 99.5, 199.5, 210)]
    history.calms = [Calm(199.5, 210)]
    history.calls = [_call(history, index, generator) for index in range(QUESTIONS)]
    history.kept = {hub: [1, 2] for hub in HUBS}
    history.sightings = [
        Sighting(hub, number, f"digest {number}", f"table {number}", f"support {number}")
        for hub in HUBS
        for number in (1, 2)
    ]
    first = history.calls[0].answer
    history.recomputed = [Recomputed(first.answer_id, hub, list(first.answers)) for hub in HUBS]
    return history


def open_history():
    """The same, in open epochs. A few answers are rare, and are only in `not_excluded`."""
    history = sound_history()
    rare = [Condition(text, stratum="rare") for text in ("r", "s")]
    catalogue = Catalogue([*map(Condition, [*CANDIDATES, "unnamed"]), *rare])
    history.catalogue = list(catalogue.conditions)
    for epoch in history.epochs.values():
        epoch.summary.conditions = len(catalogue)
        epoch.summary.catalogue_digest = catalogue.digest.hex()
    for index, call in enumerate(history.calls):
        history.questions[index] = api.LabelledQuestion(f"q{index}", "r" if index in RARE else "a")
        call.answer.not_excluded = [api.NotExcluded("r", None, False)]
        if index in DEAD and (len(call.answer.answers) == len(CANDIDATES)):  # by one whole vote
            call.answer.answers += [
                api.KeptCandidate(e, 0.0, precaution=True) for e in ("unnamed", "r", "s")
            ]
            call.answer.not_excluded = []
    for each in history.recomputed:
        each.not_excluded = history.calls[0].answer.not_excluded
    return history


def tricky_history():
    """With two liars, which play tricks on a quarter of the questions.

    Later node-1 fails on every question for a while, and then node-0 is quarantined.
    """
    history = sound_history(liars=2)
    generator = np.random.default_rng(1)
    for index in FAILING:
        history.calls[index] = _call(history, index, generator, failing=[1])
    for index in QUARANTINED:
        history.calls[index] = _call(history, index, generator, quarantined=[0])
    history.evidence = [Evidence(("node-1",), index % 4 == 1) for index in range(QUESTIONS)]
    liars = tuple(history.lies)
    history.tricks = [Played("dawdle", liars, 99, 200), Played("refuse", liars, 220, 500)]
    history.injections.append(Injection(Fault("fail", count=1), 699.4, 699.5, 799.5, 799.7))
    history.orders = [Ordered("quarantine", "node-0", 999.5, 1099.5), Ordered("revocation", "t", 9)]
    history.token_uses = [TokenUse("t", "hub-0", 8, 200), TokenUse("t", "hub-0", 10, 401)]
    return history


def _epoch(number, generator):
    summary = api.EpochSummary(
        number=number,
        parent=number - 1,
        digest=f"digest {number}",
        members=NODES,
        muted=[],
        budget=BUDGET,
        alpha=0.05,
        rank=rank(CALIBRATION),
        deadline_ms=400,
        power=1,
        rule="whole-votes",
        questions=CALIBRATION,
        longest_list=len(CANDIDATES),
        default_candidates=[],
        ramp=capped(1),
    )
    levels = levels_of(generator.integers(0, 700, (len(NODES), CALIBRATION)))
    return api.EpochDetail(summary, support_of(levels).tolist(), levels=levels.tolist())


def _call(history, index, generator, failing=(), quarantined=()):
    number, hub = 1 if index <= 600 else 2, HUBS[index // 2 % 3]
    epoch, absent = history.epochs[number], [1] if index in DEAD else []
    missing = [*absent, *failing, *quarantined]
    statuses = {NODES[i]: "quarantined" for i in quarantined}
    support = generator.integers(0, (700, 300, 10, 10), (len(NODES), len(CANDIDATES)))
    support[list(map(NODES.index, history.lies))] = 0, 1024, 0, 0
    summary, support = epoch.summary, support_of(levels := levels_of(support))
    terms = epoch.support, support, BUDGET, summary.rank, missing
    kept, firm = served(*terms), keep(*terms)
    replies = {name: support[i].tolist() for i, name in enumerate(NODES) if i not in missing}
    sent = {name: levels[NODES.index(name)].tolist() for name in replies}
    answer = api.Answer(
        f"{hub}-{index:x}-0",
        number,
        0.95,
        True,
        [api.KeptCandidate(CANDIDATES[i], 0.1, precaution=not firm[i]) for i in kept.nonzero()[0]],
        [NODES[i] for i in missing],
        [],
        api.Trace(CANDIDATES, replies, {}, statuses, sent) if index % 10 == 0 else None,
        liars_tolerated=BUDGET,
    )
    caller = PLAIN if index % 2 else "library-0"
    return Call(caller, index, index, index, hub, index + 0.1, ANSWERED, answer)
