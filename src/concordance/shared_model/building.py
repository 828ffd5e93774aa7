"""Builds a model from the nodes' tables, leaving out those that the teaching cases show to harm.

Leaving out a table costs no promise, so it needs no proof of a lie. Each round drops the tables of
which less would help most, and the best round's model is kept.

Liars who gave the hardest cases could teach the model those, and so raise its bar. Their tables
then seem to help. So a model has a *margin*, by which its bars are lowered, if a few tables do much
more for the hardest teaching cases than honest ones usually do. journal/shared-guide.md has the
measurements that set its numbers.
"""

from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from concordance.reading.rules import Reading
from concordance.shared_model.ceiling import ceilings_for
from concordance.shared_model.evidence import (
    TERMS,
    Channel,
    Uses,
    asked_in,
    entries_of,
    evidence_of,
)
from concordance.shared_model.features import Floats, Integers, as_reading
from concordance.shared_model.freezing import frozen
from concordance.shared_model.leaning import Backing, hardest, leaned_on
from concordance.shared_model.model import PER_NAT
from concordance.shared_model.names import Names
from concordance.shared_model.pool import Pool
from concordance.shared_model.rates import blocks, rates_of
from concordance.shared_model.recall import FEWEST_FOR_A_CONDITION, Recall, no_recall, recall_of
from concordance.shared_model.synonyms import LOOSE, STRICT, Alike
from concordance.shared_model.table import BadTable, Table, decode_table, in_proportion
from concordance.shared_model.teaching import START, Weights, log_chances, taught
from concordance.wire.catalogue import Catalogue

_ROUNDS = 4  # to drop as many as the budget
_SPARE_ROUNDS = 2
_PRICE = 3.0  # of dropping a table, in the teaching cases' log likelihood
_WORTH_RECALLING = 0.96  # the most of that loss which may be left, for a model to hold their words
_USUAL_LEANING = 0.25  # in the hardest answers' log chances
_MARGIN_TIMES = 1.5  # the rest of it, since hard answers that weren't taught lose too


class Built(NamedTuple):
    """A model's bytes, and the seats whose tables it doesn't use."""

    encoded: bytes
    dropped: list[int]  # since they did harm
    malformed: list[int]
    margin: int  # in the unit of its log chances
    ceilings: Integers  # likewise, the highest that each condition's bar may be
    recalls: bool  # whether it has counted the teaching cases' words


def build(
    tables: Sequence[bytes | None],
    catalogue: Catalogue,
    teaching: Sequence[tuple[bytes, int]],
    budget: int,
    *,
    may_recall: bool = True,
) -> Built | None:
    """Takes each seat's table, if it gave one, and cases as packed findings and a place.

    It gives nothing if no table has a cell. It takes seconds to minutes, and up to a few GB.
    """
    given: dict[int, Table] = {}
    for seat, encoded in enumerate(tables):
        with suppress(BadTable):
            given |= {} if encoded is None else {seat: decode_table(encoded, len(catalogue))}
    malformed = [seat for seat, each in enumerate(tables) if each is not None and seat not in given]
    given = in_proportion(given, budget)
    seats = np.array([seat for seat, table in given.items() if len(table.having)], np.int64)
    if not len(seats):
        return None
    questions, names = as_reading([each for each, _ in teaching]), Names(catalogue.conditions)
    answers = np.array([answer for _, answer in teaching], np.int64)

    def lesson_of(some: Integers, alike: Alike) -> Lesson:
        return Lesson(Pool([given[e] for e in some], budget, alike), names, questions, answers)

    def trial_of(alike: Alike) -> Trial:
        """The words of the dropped tables go too."""
        return Trial(lesson_of(seats[kept], alike), np.arange(len(kept)), START)

    # It holds one trial at a time, since each may take gigabytes.
    search = _helpful(lesson_of(seats, STRICT))
    kept = search.nodes
    strict_loss = search.cost if len(kept) == len(seats) else trial_of(STRICT).loss
    if (best := trial_of(LOOSE)).loss >= strict_loss:
        del best
        best = trial_of(STRICT)
    if may_recall and len(answers) >= FEWEST_FOR_A_CONDITION * len(catalogue):
        recall = recall_of(questions, answers, names.keys, names.weights)
        lesson = Lesson(best.lesson.pool, names, questions, answers, recall)
        if (trial := Trial(lesson, best.nodes, best.weights)).loss < _WORTH_RECALLING * best.loss:
            best = trial
    dropped, recalls = np.delete(seats, kept).tolist(), bool(len(best.lesson.recall.keys))
    encoded = best.frozen(catalogue.digest)
    return Built(encoded, dropped, malformed, _margin(best), best.ceilings(), recalls)


class Lesson:
    """Tables and cases, in the same terms."""

    def __init__(
        self,
        pool: Pool,
        names: Names,
        questions: Reading,
        answers: Integers,
        recall: Recall | None = None,
    ) -> None:
        self.pool, self.names, self.answers = pool, names, answers
        self.recall = recall or no_recall(pool.shape[1])
        self.entries = entries_of(pool.vocabulary, names, self.recall)
        self.asked = asked_in(questions, pool.vocabulary.fillers, self.entries)
        recalled = self.asked.uses[Channel.RECALLED]
        recalled.rows[:] = self.recall.held_out(recalled.rows, recalled.questions)


class Trial:
    """The model that some of the nodes' tables give."""

    def __init__(self, lesson: Lesson, nodes: Integers, start: Weights) -> None:
        self.lesson, self.nodes = lesson, nodes
        self.rates = rates_of(lesson.pool, nodes, lesson.names)
        self.evidence = evidence_of(self.rates, lesson.pool, lesson.names, lesson.recall)
        self.weights = taught(self.evidence, lesson.asked, lesson.answers, start)
        self.logs = log_chances(self.evidence, self.weights, lesson.asked)
        self.loss = -float(self.logs[np.arange(len(self.logs)), lesson.answers].sum())

    def frozen(self, catalogue: bytes) -> bytes:
        """As a model's bytes, for the catalogue with this digest."""
        terms = self.lesson.pool.vocabulary.fillers, self.lesson.entries
        return frozen(catalogue, *terms, self.evidence, self.weights)

    def ceilings(self) -> Integers:
        """In the unit of a frozen model's log chances, for a trial of all its lesson's tables."""
        logs: Floats = np.rint(PER_NAT * ceilings_for(self.logs, self.lesson.pool))
        return logs.astype(np.int64)

    def pulls(self, wishes: Floats) -> Floats:
        """About how the sum of `wishes` times the log chances grows with each cell's log rate."""
        pulls, denials = np.zeros_like(self.rates.own), self.lesson.pool.vocabulary.denials
        for term, weight in zip(TERMS, self.weights.terms, strict=True):
            uses = self.lesson.asked.uses[term.channel]
            if term.matrix.startswith("denied"):
                known = denials[uses.rows] >= 0
                uses = Uses(uses.questions[known], denials[uses.rows[known]], uses.shares[known])
            if term.matrix in ("own", "family", "denied", "denied family", "deniable"):
                uses.spread(pulls, wishes, weight)
        for some in blocks(*pulls.shape):
            pulls[some] *= self.rates.own[some] / (
                self.rates.own[some] + self.rates.usual[some] / 2
            )
        return pulls

    def helpfulness(self) -> np.ndarray:
        """For each node, about how much likelier more of its table would make the answers."""
        pool, rates, wishes = self.lesson.pool, self.rates, -np.exp(self.logs)
        wishes[np.arange(len(wishes)), self.lesson.answers] += 1
        pulls = self.pulls(wishes)
        for some in blocks(*pulls.shape):
            pulls[some] /= rates.worth(some)
        found = np.array([pulls.take(cells) @ having for cells, having in pool.parts])
        diluted = np.einsum("fc,fc->c", pulls, rates.having) / rates.counted.clip(1)
        priors = self.weights.biases[0] * wishes.sum(axis=0) / len(self.nodes)
        helped: np.ndarray = found - pool.counted @ diluted
        helped += (pool.prevalences - rates.prevalences) @ priors
        return helped


def _margin(trial: Trial) -> int:
    """For a trial of all of its lesson's tables, which gives up its rates to make room."""
    pool, answers = trial.lesson.pool, trial.lesson.answers
    if not (len(answers) and pool.budget):
        return 0
    backing = Backing(pool, trial.rates, trial.weights, trial.lesson.asked, answers)
    suspects = leaned_on(backing, trial.logs, answers, pool.budget)
    del trial.rates, trial.evidence
    without = Trial(trial.lesson, np.delete(trial.nodes, suspects), trial.weights)
    before, after = (hardest(e.logs[np.arange(len(answers)), answers]) for e in (trial, without))
    return round(PER_NAT * _MARGIN_TIMES * max(float(before - after) - _USUAL_LEANING, 0))


class _Round(NamedTuple):
    cost: float
    nodes: Integers
    helped: np.ndarray  # by every node, in or out
    weights: Weights


def _helpful(lesson: Lesson) -> _Round:
    count, budget = len(lesson.pool.parts), lesson.pool.budget

    def tried(nodes: Integers, start: Weights) -> _Round:
        trial = Trial(lesson, np.sort(nodes), start)
        cost = trial.loss + _PRICE * (count - len(nodes))
        return _Round(cost, trial.nodes, trial.helpfulness(), trial.weights)

    best = last = tried(np.arange(count), START)
    if not (len(lesson.answers) and budget):
        return best
    step = -(-budget // _ROUNDS)
    for _ in range(min(_ROUNDS + _SPARE_ROUNDS, (count - budget - 1) // step)):
        last = tried(last.nodes[last.helped[last.nodes].argsort()[step:]], last.weights)
        best = min(best, last, key=lambda each: each.cost)
    # While the worst lies were in, some honest tables may have seemed to do harm.
    for _ in range(_ROUNDS):
        if not len(out := np.delete(np.arange(count), best.nodes)):
            break
        back = out[np.argsort(-best.helped[out])[: max(len(out) - budget, -(-step // 2))]]
        if (last := tried(np.append(best.nodes, back), best.weights)).cost >= best.cost:
            break
        best = last
    return best
