"""Builds a model from the nodes' tables, leaving out those that the teaching cases show to harm.

Leaving out a table costs no promise, so it needs no proof of a lie. Each round drops the tables of
which less would help most, and the best round's model is kept.
"""

from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from concordance.reading.rules import Reading
from concordance.shared_model.evidence import TERMS, Names, Uses, asked_in, entries_of, evidence_of
from concordance.shared_model.features import Floats, Integers, as_reading
from concordance.shared_model.freezing import frozen
from concordance.shared_model.pool import Pool
from concordance.shared_model.rates import rates_of
from concordance.shared_model.table import BadTable, Table, decode_table
from concordance.shared_model.teaching import START, Weights, log_chances, taught
from concordance.wire.catalogue import Catalogue

_ROUNDS = 4  # to drop as many as the budget
_SPARE_ROUNDS = 2
_PRICE = 1.0  # of dropping a table, in the teaching cases' log likelihood


class Built(NamedTuple):
    """A model's bytes, and the seats whose tables it doesn't use."""

    encoded: bytes
    dropped: list[int]  # since they did harm
    malformed: list[int]


def build(
    tables: Sequence[bytes | None],
    catalogue: Catalogue,
    teaching: Sequence[tuple[bytes, int]],
    budget: int,
) -> Built | None:
    """Takes each seat's table, if it gave one, and cases as packed findings and a place.

    It gives nothing if no table has a cell. It takes seconds to minutes, and up to a few GB.
    """
    given: dict[int, Table] = {}
    for seat, encoded in enumerate(tables):
        with suppress(BadTable):
            given |= {} if encoded is None else {seat: decode_table(encoded, len(catalogue))}
    malformed = [seat for seat, each in enumerate(tables) if each is not None and seat not in given]
    seats = np.array([seat for seat, table in given.items() if len(table.having)], np.int64)
    if not len(seats):
        return None
    questions, names = as_reading([each for each, _ in teaching]), Names(catalogue.conditions)
    answers = np.array([answer for _, answer in teaching], np.int64)
    lesson = Lesson(Pool([given[each] for each in seats], budget), names, questions, answers)
    if not lesson.pool.shape[0]:
        return None
    kept = _helpful(lesson)
    if len(kept) < len(seats):  # their words go too
        lesson = Lesson(Pool([given[e] for e in seats[kept]], budget), names, questions, answers)
    best = Trial(lesson, np.arange(len(kept)), START, doubts=True)
    fillers = lesson.pool.vocabulary.fillers
    encoded = frozen(catalogue.digest, fillers, lesson.entries, best.evidence, best.weights)
    return Built(encoded, np.delete(seats, kept).tolist(), malformed)


class Lesson:
    """Tables and cases, in the same terms."""

    def __init__(self, pool: Pool, names: Names, questions: Reading, answers: Integers) -> None:
        self.pool, self.names, self.answers = pool, names, answers
        self.entries = entries_of(pool.vocabulary, names)
        self.asked = asked_in(questions, pool.vocabulary.fillers, self.entries)


class Trial:
    """The model that some of the nodes' tables give."""

    def __init__(self, lesson: Lesson, nodes: Integers, start: Weights, *, doubts: bool) -> None:
        self.lesson, self.nodes = lesson, nodes
        self.rates, self._exposure = rates_of(
            lesson.pool, nodes, lesson.names.likeness, doubts=doubts
        )
        self.evidence = evidence_of(self.rates, lesson.pool.vocabulary, lesson.names)
        self.weights = taught(self.evidence, lesson.asked, lesson.answers, start)
        self.logs = log_chances(self.evidence, self.weights, lesson.asked)
        self.loss = -float(self.logs[np.arange(len(self.logs)), lesson.answers].sum())

    def pulls(self, wishes: Floats) -> Floats:
        """About how the sum of `wishes` times the log chances grows with each cell's log rate."""
        pulls, denials = np.zeros_like(self.rates.own), self.lesson.pool.vocabulary.denials
        for term, weight in zip(TERMS, self.weights.terms, strict=True):
            uses = self.lesson.asked.uses[term.channel]
            if term.matrix == "denied":
                known = denials[uses.rows] >= 0
                uses = Uses(uses.questions[known], denials[uses.rows[known]], uses.shares[known])
            if term.matrix in ("own", "family", "denied", "deniable"):
                uses.spread(pulls, wishes, weight)
        pulls *= self.rates.own / (self.rates.own + self.rates.usual / 2)
        return pulls

    def helpfulness(self) -> np.ndarray:
        """For each node, about how much likelier more of its table would make the answers."""
        pool, rates, wishes = self.lesson.pool, self.rates, -np.exp(self.logs)
        wishes[np.arange(len(wishes)), self.lesson.answers] += 1
        pulls = self.pulls(wishes) / (rates.own * rates.exposure)
        parts = [pool.parts[node] for node in self.nodes]
        found = np.array([pulls.ravel()[cells] @ having for cells, having in parts])
        diluted = np.einsum("fc,fc->c", pulls, rates.having) / rates.counted.clip(1)
        priors = self.weights.biases[0] * wishes.sum(axis=0) / np.exp(self.evidence.biases[0])
        helped: np.ndarray = found - pool.counted[self.nodes] @ diluted
        helped += pool.patients[self.nodes] @ priors
        return helped


def _helpful(lesson: Lesson) -> Integers:
    everyone, budget = np.arange(len(lesson.pool.parts)), lesson.pool.budget
    nodes, weights, step = everyone, START, -(-budget // _ROUNDS)
    rounds: list[tuple[float, int, Integers]] = []
    while len(lesson.answers) and budget:
        trial = Trial(lesson, nodes, weights, doubts=False)
        rounds.append((trial.loss + _PRICE * (len(everyone) - len(nodes)), len(rounds), nodes))
        if len(rounds) > _ROUNDS + _SPARE_ROUNDS or len(nodes) - step <= budget:
            break
        nodes, weights = np.sort(nodes[trial.helpfulness().argsort()[step:]]), trial.weights
    return min(rounds)[2] if rounds else everyone
