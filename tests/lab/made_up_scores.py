"""Seeded support for a small consortium, made without any documents."""

import numpy as np

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.measure.score_files import save_part
from concordance.measure.support_table import SupportTable, levels_of
from concordance.merge.levels import reply_to
from concordance.wire.catalogue import Catalogue, Condition

NODES, BUDGET, CANDIDATES = 13, 3, 20
LIARS = [2, 5, 11]
CATALOGUE = Catalogue(
    Condition(f"condition {place:04}", stratum=None if place % 4 else "rare")
    for place in range(2000)
)


def made_up(questions, seed=0):
    """Questions vary in difficulty, and nodes in skill. Lists hold 16 to 20 candidates."""
    generator = np.random.default_rng(seed)
    lengths = generator.integers(CANDIDATES - 4, CANDIDATES + 1, questions)
    answers = generator.integers(0, lengths)
    appeal = generator.normal(0, 1, (questions, 1, CANDIDATES))
    appeal[np.arange(questions), 0, answers] += generator.normal(4, 0.8, questions)
    skill = np.linspace(0.8, 1.4, NODES)[:, None]
    weights = np.exp(skill * appeal + generator.normal(0, 1, (questions, NODES, CANDIDATES)))
    weights *= (np.arange(CANDIDATES) < lengths[:, None])[:, None]
    levels = levels_of(1024 * weights / weights.sum(axis=2, keepdims=True))
    texts = tuple(f"candidate {index:02}" for index in range(CANDIDATES))
    asked = [
        CalibrationQuestion(f"question {seed}.{index}", texts[:length], int(answer))
        for index, (length, answer) in enumerate(zip(lengths, answers, strict=True))
    ]
    return SupportTable(tuple(asked), levels)


def made_up_open(questions, seed=0, ease=4.0):
    """Each node names the answer and 11 others. Answers in its stratum are harder."""
    generator = np.random.default_rng(seed)
    records = []
    for index in range(questions):
        likely = generator.choice(len(CATALOGUE), CANDIDATES, replace=False)
        appeal = generator.normal(0, 1, CANDIDATES)
        appeal[0] += generator.normal(ease - 1.5 * (likely[0] % 4 == 0), 0.8)
        weights = np.exp(appeal + generator.normal(0, 1, (NODES, CANDIDATES)))
        best = np.insert(1 + np.argsort(-weights[:, 1:])[:, :11], 0, 0, axis=1)
        replies = map(reply_to, likely[best].tolist(), np.take_along_axis(weights, best, 1))
        asked = CalibrationQuestion(f"question {seed}.{index}", (), int(likely[0]))
        records.append(ScoredQuestion(asked, tuple(replies)))
    return SupportTable.from_records(records, NODES, CATALOGUE)


def save(folder, part, scored):
    records = scored.as_records()
    by_node = zip(*(record.replies for record in records), strict=True)
    replies = {f"hospital-{node:02}": own for node, own in enumerate(by_node)}
    save_part(folder, part, [record.asked for record in records], replies, scored.catalogue)
