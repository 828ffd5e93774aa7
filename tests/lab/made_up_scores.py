"""Seeded support for a small consortium, made without any documents."""

import numpy as np

from concordance.epoch.record import CalibrationQuestion
from concordance.measure.score_files import save_part
from concordance.measure.support_table import SupportTable

NODES, BUDGET, CANDIDATES = 13, 3, 20
LIARS = [2, 5, 11]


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
    support = (1024 * weights / weights.sum(axis=2, keepdims=True)).astype(np.uint16)
    texts = tuple(f"candidate {index:02}" for index in range(CANDIDATES))
    asked = [
        CalibrationQuestion(f"question {seed}.{index}", texts[:length], int(answer))
        for index, (length, answer) in enumerate(zip(lengths, answers, strict=True))
    ]
    return SupportTable(tuple(asked), support)


def save(folder, part, scored):
    by_node = zip(*(record.replies for record in scored.as_records()), strict=True)
    replies = {f"hospital-{node:02}": own for node, own in enumerate(by_node)}
    save_part(folder, part, scored.questions, replies)
