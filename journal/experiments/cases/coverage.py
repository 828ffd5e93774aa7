"""Coverage with same-worded patients, named diagnoses and mixed list lengths, before and after.

    python journal/experiments/cases/coverage.py WORKLOAD

WORKLOAD has 40 hospitals, lists of 50, and 10,000 labelled questions. Each figure is a mean
over three calibrations of 2,500, on 2,500 other questions, with the built-in scorer at floor 1.
Eight liars give the answer a whole unit at calibration, and nothing afterwards.
"""

import math
import random
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from concordance.epoch.lengths import length_bands, longest_vouched_for, questions_for_rank
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    LengthBand,
    Member,
    ScoredQuestion,
)
from concordance.epoch.rule import EpochRule
from concordance.files.copies import originals
from concordance.files.giveaways import objection_to_giveaways
from concordance.measure.node_scoring import read_labelled
from concordance.merge.rank import rank
from concordance.merge.scaling import pack
from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer

SIZE, DRAWS = 2500, 3


def mixture_bands(lengths):
    """The bands that lost: each took in lists down to four fifths of its longest."""
    bands = []
    for longest in sorted(set(lengths), reverse=True):
        shortest = math.ceil(longest / 1.25)
        count = sum(each >= shortest for each in lengths)
        if not (bands and longest >= bands[-1].shortest) and count >= 135:
            bands.append(LengthBand(shortest, longest, count, count < 0.9 * len(lengths)))
    return tuple(reversed(bands))


def score(questions, corpus):
    with tempfile.TemporaryDirectory() as folder:
        snapshots.ensure(Path(folder), corpus)
        options = {"snapshot": snapshots.listed(Path(folder))[-1], "min_patients": 1}
        scorer = open_scorer(corpus.stem, options)
        return [pack(scorer.score(each.question, each.candidates)) for each in questions]


def shortened(asked, length, dice):
    answer = asked.candidates[asked.answer]
    others = [each for each in asked.candidates if each != answer]
    listed = sorted([answer, *dice.sample(others, length - 1)])
    return CalibrationQuestion(asked.question, tuple(listed), listed.index(answer))


def case(asked):
    return asked.question, asked.candidates[asked.answer]


def variants(plain, dice):
    def reworded(asked, text):
        return CalibrationQuestion(text, asked.candidates, asked.answer)

    return {
        "plain": plain,
        "terse": [
            reworded(q, dice.choice(["chest pain", "fever"])) if dice.random() < 0.15 else q
            for q in plain
        ],
        "named": [reworded(q, "{} Impression: {}.".format(*case(q))) for q in plain],
        "40": [shortened(q, 40, dice) for q in plain],
        "spread": [shortened(q, dice.randint(30, 50), dice) for q in plain],
    }


def with_liars(scored, liars, at_calibration):
    said = pack(
        [at_calibration and at == scored.asked.answer for at in range(len(scored.asked.candidates))]
    )
    return ScoredQuestion(scored.asked, (said,) * liars + scored.replies[liars:])


def measure(name, calibrations, live, liars=0, banding=None):
    figures = []
    for questions in calibrations:
        lengths = [len(each.asked.candidates) for each in questions]
        bands = banding(lengths) if banding else length_bands(lengths, 135)
        record = EpochRecord(
            number=1, parent=0, members=tuple(Member(str(n), "") for n in range(40)), budget=8,
            alpha=0.05, rank=rank(questions_for_rank(bands)), deadline_ms=400, power=1,
            strict=False, muted=(), calibration_digest=b"", bands=bands,
        )  # fmt: skip
        told = tuple(with_liars(each, liars, True) for each in questions)
        rule, longest = EpochRule(record, Calibration(told, ())), bands[-1].longest
        answered = [with_liars(s, liars, False) for s in live if len(s.asked.candidates) <= longest]
        sets = [dict(rule.decide(s.replies, len(s.asked.candidates))) for s in answered]
        covered = [s.asked.answer in kept for s, kept in zip(answered, sets, strict=True)]
        stored = longest_vouched_for(bands, lengths, 0.05)
        figures.append(
            [len(questions), len(answered) / len(live), stored]
            + ([np.mean(covered), np.mean(list(map(len, sets)))] if sets else [math.nan] * 2)
        )
    line = "{:.0f} cases, {:.0%} answered (proved to {:.0f}), {:.1%} covered, size {:.1f}"
    print(f"{name}, {liars} liars:", line.format(*np.nanmean(figures, 0)), flush=True)


def main(workload):
    plain = read_labelled(workload / "calibration.jsonl") + read_labelled(
        workload / "heldout.jsonl"
    )
    asked = variants(plain[: (DRAWS + 1) * SIZE], random.Random(0))
    everything = list({each for questions in asked.values() for each in questions})
    with ProcessPoolExecutor(4) as pool:
        replies = pool.map(partial(score, everything), sorted(workload.glob("hospital-*.jsonl")))
        said = dict(zip(everything, zip(*replies, strict=True), strict=True))
    scored = {name: [ScoredQuestion(q, said[q]) for q in each] for name, each in asked.items()}
    draws = {n: [s[at * SIZE :][:SIZE] for at in range(DRAWS)] for n, s in scored.items()}
    live = {name: each[-SIZE:] for name, each in scored.items()}

    for liars in (0, 8):
        for name, key in ("wording", lambda q: q.question), ("wording and answer", case):
            kept = [list({key(s.asked): s for s in each}.values()) for each in draws["terse"]]
            measure(f"terse, once for each {name}", kept, live["terse"], liars)
        kept = [
            [(each * 3)[at] for at in set(originals([case(s.asked) for s in each * 3]))]
            for each in draws["terse"]
        ]
        measure("terse, each patient of three copies", kept, live["terse"], liars)

    for share in (0, 0.04, 0.25, 1):
        count = int(share * SIZE)
        mixed = [a[:count] + b[count:] for a, b in zip(draws["named"], draws["plain"], strict=True)]
        refused = bool(objection_to_giveaways([case(s.asked) for s in mixed[0]], None))
        for liars in (0, 8):
            measure(f"{share:.0%} named, refused {refused}", mixed, live["plain"], liars)

    def joined(count):
        return [a[:count] + b[count:] for a, b in zip(draws["plain"], draws["40"], strict=True)]

    for when, banding in ("mixture", mixture_bands), ("each length", None):
        for count in (1, 200, 1250):
            measure(f"{when}, {count} of 50, asked 50", joined(count), live["plain"], 8, banding)
        for liars in (0, 8):
            measure(f"{when}, 30 to 50", draws["spread"], live["spread"], liars, banding)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
