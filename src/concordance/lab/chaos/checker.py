"""Judges a history against P1 to P6 and its orders, and against doing nothing, which keeps them."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from http import HTTPStatus
from itertools import accumulate, islice

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from concordance.epoch.record import WHOLE_VOTES
from concordance.lab.chaos import coverage, steering
from concordance.lab.chaos.history import ANSWERED, PLAIN, History, Ordered, Recomputed
from concordance.lab.chaos.silence import Silences, needlessly_unanswered
from concordance.measure.load.recheck import recheck
from concordance.merge.errors import RuleError
from concordance.merge.levels import SILENT, UNNAMED
from concordance.wire.api import STATUSES, Answer, EpochDetail, Trace

_MOST_OF_A_KIND = 5
_LEAST_ANSWERED_SHARE = 0.5
_MOST_NEEDLESS_SHARE = 0.05  # not zero, since a busy machine makes sound nodes late too
_FEWEST_JUDGED = 100
_OUTCOMES = {ANSWERED, "unreachable", "lost", *(c for c, s in STATUSES.items() if s == 503)}

_Named = tuple[tuple[str, int], ...]  # the candidates that one node supports, and how much


class BrokenPromise(Struct, frozen=True):
    """One violation: the promise's name, and the evidence."""

    promise: str
    detail: str


def check(history: History) -> list[BrokenPromise]:
    """The history's violations, up to a few from each test. None means that it passed."""
    return [
        BrokenPromise(promise, detail)
        for promise, tests in _TESTS.items()
        for test in tests
        for detail in islice(test(history), _MOST_OF_A_KIND)
    ]


def _answers_past_the_budget(history: History) -> Iterator[str]:
    silences = Silences(history)
    for call, answer in history.answers():
        if (epoch := history.epochs.get(answer.epoch)) is None:
            continue  # P3 reports it
        members, silent = (
            set(epoch.summary.members) - {*epoch.summary.suspended},
            silences.certain(call),
        )
        absent = (silent & members) | set(answer.missing)
        if answer.trace:
            absent |= members - answer.trace.support.keys()
        if len(absent) > epoch.summary.budget:
            yield f"{answer.answer_id} was given with {len(absent)} nodes silent"
        elif epoch.summary.suspended and len(members) <= 3 * epoch.summary.budget:
            yield f"{answer.answer_id} was given with only {len(members)} members left"
        elif {*answer.suspended} != {*epoch.summary.suspended}:
            yield f"{answer.answer_id} does not name those that its epoch has suspended"
        elif unlisted := sorted(absent - {*answer.missing, *answer.muted}):
            yield f"{answer.answer_id} does not list {unlisted[0]}, which was silent, as missing"


def _refusals_not_explicit(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.code not in _OUTCOMES:
            yield f"a sound question from {call.caller} to {call.hub or 'the hubs'} got {call.code}"


def _epochs_changed(history: History) -> Iterator[str]:
    for number in _disputed((each.epoch, each.digest) for each in history.sightings):
        yield f"epoch {number} was seen with two digests"
    for number in _disputed((each.epoch, each.support_digest) for each in history.sightings):
        yield f"epoch {number} was seen with two sets of calibration scores"
    saved = [each for each in history.calibrations if each.outcome in ("acknowledged", "saved")]
    for service in dict.fromkeys(each.service for each in saved):  # an epoch can hold one of each
        own = [each for each in saved if each.service == service]
        for number in _disputed((each.epoch or 0, each.started_s) for each in own):
            yield f"two calibrations were both saved as epoch {number}"


def _epochs_lost(history: History) -> Iterator[str]:
    for number in history.saved_epochs():
        if hubs := [hub for hub in history.hubs if number not in history.kept.get(hub, ())]:
            yield f"epoch {number} was saved, and at the end {', '.join(hubs)} could not show it"


def _acknowledgements_ignored(history: History) -> Iterator[str]:
    acknowledged = [each for each in history.calibrations if each.outcome == "acknowledged"]
    for answer, newer in _behind(history, [(c.returned_s, c.epoch or 0) for c in acknowledged]):
        yield f"{answer.answer_id} is in epoch {answer.epoch}, after {newer} was acknowledged"


def _calibrations_undone(history: History) -> Iterator[str]:
    """An epoch that only mutes a node must not bring back scores that a calibration replaced."""
    reported = {each.epoch for each in history.calibrations}
    support = {s.epoch: s.support_digest for s in history.sightings if s.support_digest}
    numbers = sorted(support)
    for at, number in enumerate(numbers[1:], 1):
        replaced = {support[older] for older in numbers[:at]} - {support[numbers[at - 1]]}
        is_calibration = number in reported or _takes_back(history, numbers[at - 1], number)
        if support[number] in replaced and not is_calibration:
            yield f"epoch {number} went back to calibration scores that had been replaced"


def _takes_back(history: History, earlier: int, later: int) -> bool:
    """Whether it only scores members that had given no reply, which hubs do by themselves."""
    before, after = history.epochs.get(earlier), history.epochs.get(later)
    if not (before and after and before.summary.members == after.summary.members):
        return False
    rows = zip(before.summary.members, before.levels, after.levels, strict=False)
    changed = {name: set(old) for name, old, new in rows if old != new}
    muted, still_muted = set(before.summary.muted), set(after.summary.muted)
    had_no_reply = bool(changed) and all(old == {SILENT} for old in changed.values())
    return had_no_reply and muted - changed.keys() <= still_muted <= muted


def _older_epochs_served(history: History) -> Iterator[str]:
    """Between any two callers: a call that starts after another ended has no older epoch."""
    seen = [(call.returned_s or 0.0, answer.epoch) for call, answer in history.answers()]
    for answer, newer in _behind(history, seen):
        yield f"{answer.answer_id} is in epoch {answer.epoch}, though asked after {newer} was seen"


def _library_went_back(history: History) -> Iterator[str]:
    """One client's answers are in order even when its calls overlap."""
    highest: dict[str, int] = defaultdict(int)
    for call, answer in sorted(history.answers(), key=lambda pair: pair[0].returned_s or 0.0):
        if call.caller != PLAIN and answer.epoch < highest[call.caller]:
            yield f"{call.caller} returned epoch {answer.epoch} after {highest[call.caller]}"
        highest[call.caller] = max(highest[call.caller], answer.epoch)


def _epochs_mixed(history: History) -> Iterator[str]:
    """An epoch fixes who is muted, and the snapshot that each honest node scores with."""
    first: dict[tuple[int, int, str], _Named] = {}
    # It has no snapshot for a node that its calibration never reached, and uses none of its scores.
    unreached = {
        (number, name)
        for number, epoch in history.epochs.items()
        for name, support in zip(epoch.summary.members, epoch.support, strict=True)
        if name in epoch.summary.muted and not any(support)
    }
    for call, answer in history.answers():
        epoch = history.epochs.get(answer.epoch)
        if epoch and sorted(answer.muted) != sorted(epoch.summary.muted):
            yield f"{answer.answer_id} mutes other nodes than its epoch, {answer.epoch}"
        for name, support in _named(answer.trace).items():
            earlier = first.setdefault((answer.epoch, call.question, name), support)
            is_free = name in history.lies or (answer.epoch, name) in unreached
            if earlier != support and not is_free:
                yield f"{answer.answer_id} has scores from {name} unlike its others in that epoch"


def _replicas_disagree(history: History) -> Iterator[str]:
    for number in _disputed((each.epoch, each.table_checksum) for each in history.sightings):
        yield f"replicas built different tables for epoch {number}"
    served = {answer.answer_id: _lists(answer) for _, answer in history.answers()}
    for each in history.recomputed:
        if _lists(each) != served[each.answer_id]:
            yield f"{each.hub} did not compute the same set from the replies of {each.answer_id}"
    first: dict[object, Answer] = {}
    for call, answer in history.answers():
        if answer.trace:
            counted = [e for e in _named(answer.trace).items() if e[0] not in answer.muted]
            bridged = [(at, *_named(each).items()) for at, each in answer.trace.bridged.items()]
            replies = hash(frozenset(counted + bridged))
            statuses = tuple(answer.trace.statuses.get(name) for name in answer.missing)
            other = first.setdefault((answer.epoch, call.question, replies, statuses), answer)
            if _lists(other) != _lists(answer):
                yield f"{other.answer_id} and {answer.answer_id} differ on the same replies"


def _named(trace: Trace | None) -> dict[str, _Named]:
    """Each reply by itself. In an open epoch, a trace's columns depend on the other replies."""
    if trace is None:
        return {}
    sent, nothing = (trace.levels, UNNAMED) if trace.levels else (trace.support, 0)
    return {
        name: tuple(pair for pair in zip(trace.candidates, row, strict=True) if pair[1] != nothing)
        for name, row in sent.items()
    }


def _lists(answer: Answer | Recomputed) -> object:
    return answer.answers, answer.not_excluded


def _sets_off_the_rule(history: History) -> Iterator[str]:
    traced = defaultdict(list)
    for _, answer in history.answers():
        epoch = history.epochs.get(answer.epoch)
        if answer.trace and epoch and epoch.summary.rule == WHOLE_VOTES:
            traced[answer.epoch].append(answer)
    for number, answers in traced.items():
        catalogue = history.catalogue_of(history.epochs[number].summary)
        try:
            checked, faults = recheck(answers, history.epochs.__getitem__, catalogue)
            yield from faults if checked else [f"epoch {number} has another catalogue"]
        except RuleError as error:
            yield f"epoch {number} took replies that the rule can't: {error}"


def _bridges_cut_short(history: History) -> Iterator[str]:
    """Any answer that soon follows another's question could be to a retry of it."""
    last_asked_s: dict[int, float] = {}
    answers = [pair for pair in history.answers() if pair[1].epoch in history.epochs]
    for call, answer in answers:
        last_asked_s[answer.epoch] = max(call.sent_s, last_asked_s.get(answer.epoch, 0))
    rules = {number: _own_rule(detail) for number, detail in history.epochs.items()}
    for call, answer in answers if history.bridge_s else ():
        bridged = (
            answer.trace.bridged if answer.trace else history.epochs[answer.epoch].summary.bridges
        )
        served = answer.epoch, *bridged
        for number, asked_s in last_asked_s.items():
            is_soon = number < answer.epoch and (call.returned_s or 0) < asked_s + history.bridge_s
            is_dropped = is_soon and all(rules[each] != rules[number] for each in served)
            if is_dropped and not _was_stopped(history.epochs, number, answer.epoch):
                yield f"{answer.answer_id} lacks the sets of epoch {number}, which had just ended"


def _was_stopped(epochs: Mapping[int, EpochDetail], earlier: int, later: int) -> bool:
    """Whether so many of its members have since been suspended that no bridge need serve it."""
    old = epochs[earlier].summary
    serving = {*old.members} - {*old.suspended}
    return any(
        len(serving.intersection(new.suspended)) > old.budget
        for new in (each.summary for number, each in epochs.items() if earlier < number <= later)
    )


def _own_rule(detail: EpochDetail) -> int:
    summary = replace(detail.summary, number=0, parent=0, digest="", bridges=(), last_change=0)
    return hash(msgspec.json.encode(replace(detail, summary=summary, others=[])))


def _revoked_tokens_used(history: History) -> Iterator[str]:
    revoked_s = {each.name: at_s for each, at_s in _acknowledged(history, "revocation")}
    for use in history.token_uses:
        if use.status == HTTPStatus.OK and use.sent_s > revoked_s.get(use.name, math.inf):
            yield f"{use.hub} answered with the token {use.name}, after it was revoked"


def _quarantined_nodes_used(history: History) -> Iterator[str]:
    for order, from_s in _acknowledged(history, "quarantine"):
        for call, answer in history.answers():
            epoch = history.epochs.get(answer.epoch)
            if epoch and order.name not in epoch.summary.members:
                continue
            if from_s < call.sent_s and (call.returned_s or 0) < (order.lifted_s or math.inf):
                status = answer.trace.statuses.get(order.name) if answer.trace else "quarantined"
                is_left_out = order.name in answer.missing and status == "quarantined"
                if not is_left_out and order.name not in answer.muted:
                    yield f"{answer.answer_id} does not treat {order.name} as quarantined"


def _acknowledged(history: History, kind: str) -> list[tuple[Ordered, float]]:
    return [(o, o.acknowledged_s) for o in history.orders if o.kind == kind and o.acknowledged_s]


def _too_little_done(history: History) -> Iterator[str]:
    calls = [call for call in history.calls if call.caller != PLAIN]
    answered = sum(call.code == ANSWERED for call in calls)
    if not answered or answered < _LEAST_ANSWERED_SHARE * len(calls):
        yield f"the client library got answers to only {answered} of {len(calls)} questions"
    if (needless := len(needlessly_unanswered(history))) > _MOST_NEEDLESS_SHARE * len(calls):
        yield f"{needless} of {len(calls)} questions got no set, with no fault to explain it"
    if (judged := len(coverage.pooled(coverage.judged(history)))) < _FEWEST_JUDGED:
        yield f"only {judged} distinct questions were answered within the budget"
    if not history.recomputed:
        yield "no set was recomputed on another replica"
    if history.evidence and not coverage.judged(history, past_budget=True):
        yield "no question was asked with more nodes lying or missing than the budget"
    if history.orders and not any(each.acknowledged_s for each in history.orders):
        yield "no standing order was acknowledged"
    if history.orders and not any(use.status == HTTPStatus.OK for use in history.token_uses):
        yield "no token worked before it was revoked"


def _service_stayed_away(history: History) -> Iterator[str]:
    plain = [call for call, _ in history.answers() if call.caller == PLAIN]
    for calm in history.calms:
        answering = {c.hub for c in plain if calm.started_s <= c.sent_s <= calm.ended_s}
        idle = (f"{hub} answered nothing" for hub in history.hubs if hub not in answering)
        if obstacle := calm.obstacle or next(idle, None):
            yield f"{calm.ended_s - calm.started_s:.0f} s after the faults were undone, {obstacle}"
    if any(each.ended_s is None for each in history.injections):
        yield "the run ended before service was back"
    last = max(history.calibrations, key=lambda each: each.started_s, default=None)
    ended_s = max((each.ended_s or math.inf for each in history.injections), default=0.0)
    if last and last.started_s > ended_s and last.outcome != "acknowledged":
        yield f"with no fault left, a calibration ended {last.detail or last.outcome}"


def _behind(history: History, seen: list[tuple[float, int]]) -> Iterator[tuple[Answer, int]]:
    """Answers in an older epoch than one that was `seen`, at its time, before they were asked."""
    seen = sorted(seen)
    times_s = [at_s for at_s, _ in seen]
    highest = [0, *accumulate((epoch for _, epoch in seen), max)]
    for call, answer in history.answers():
        if answer.epoch < (newer := highest[bisect_left(times_s, call.sent_s)]):
            yield answer, newer


def _disputed(claims: Iterable[tuple[int, object]]) -> list[int]:
    """The epochs about which two different things were claimed. None is no claim."""
    by_epoch = defaultdict(set)
    for number, claim in claims:
        if claim is not None:
            by_epoch[number].add(claim)
    return [number for number, different in by_epoch.items() if len(different) > 1]


_TESTS: dict[str, tuple[Callable[[History], Iterator[str]], ...]] = {
    "P1 coverage": (coverage.too_low, coverage.honest_sets_dropped),
    "P2 refusal": (_answers_past_the_budget, _refusals_not_explicit),
    "P3 durability": (
        _epochs_changed,
        _epochs_lost,
        _acknowledgements_ignored,
        _calibrations_undone,
    ),
    "P4 order": (_older_epochs_served, _library_went_back, _epochs_mixed),
    "P5 agreement": (_replicas_disagree, _sets_off_the_rule),
    "P6 slack": (
        partial(coverage.too_low, past_budget=True),
        partial(coverage.honest_sets_dropped, past_budget=True),
        steering.refusals_chosen,
        _bridges_cut_short,
    ),
    "standing orders": (_revoked_tokens_used, _quarantined_nodes_used),
    "progress": (_too_little_done, _service_stayed_away),
}
