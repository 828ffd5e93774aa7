"""Could hubs refuse the lengths of question that their own cases show to be poorly covered?

    python journal/experiments/cases/limit_by_scores.py WORKLOAD SCORES BUDGET

The held-out questions are split in two. One half is asked, and the other gives later cases. The
folder SCORES is filled on the first run. Under attack, the budget's liars back each case's answer
and hide each question's.
"""

import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
from scipy.stats import binom

from concordance.files.catalogue import read_catalogue
from concordance.files.copies import word_count
from concordance.hub.epochs.word_limit import word_limit
from concordance.lab.liars.band import Band
from concordance.lab.scoring import score_workload
from concordance.lab.simulation import SimulatedConsortium
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable
from concordance.merge.levels import UNNAMED
from concordance.merge.votes import votes
from concordance.wire.catalogue import Catalogue


def by_scores(lengths, missed, most_missed):
    """Refuses the shortest lengths for as long as their misses are too many for chance."""
    limit = 0
    while ends := np.unique(lengths[lengths >= limit]).tolist():
        runs = [missed[(lengths >= limit) & (lengths <= end)] for end in ends]
        chances = [binom.sf(each.sum() - 1, len(each), most_missed) for each in runs]
        if min(chances) > 0.001:
            break
        limit = ends[np.argmin(chances)] + 1
    return limit


def lengths_of(table):
    return np.array([word_count(each.question) for each in table.questions])


def some(table, places):
    questions = tuple(table.questions[at] for at in places)
    return replace(
        table, questions=questions, levels=table.levels[places], places=table.places[places]
    )


def covered(hubs, table):
    cast = votes(table.answer_levels, hubs.first.ramp, hubs.first.steps)
    return hubs.rule(frozenset()).table.keeps(cast)


def limits(hubs, cases):
    lengths, missed = lengths_of(cases), ~covered(hubs, cases)
    today = word_limit(hubs.first, hubs.calibration)
    return {
        "today": today,
        "shortest case": int(lengths.min()),
        "135th shortest": int(np.sort(lengths)[134]),
        "scores, under 95%": max(today, by_scores(lengths, missed, 0.05)),
        "scores, under 85%": max(today, by_scores(lengths, missed, 0.15)),
    }


def main(workload, folder, budget):
    catalogue = Catalogue(read_catalogue(workload / "catalogue.jsonl"))
    if not folder.exists():
        score_workload(workload, folder, catalogue=catalogue, min_patients=5)
    scores, liars = load_scores(folder), list(range(budget))
    held = scores.heldout
    typed = SupportTable.from_records(scores.parts["calibration"], held.nodes, catalogue)
    asked, later = (some(held, np.arange(at, len(held), 2)) for at in (0, 1))
    lengths, hidden = lengths_of(asked), asked.with_rows(liars, UNNAMED)
    print("limit | words | refused | covered | the shortest 200 that are let by")
    for count in 2_500, 500:
        cases = some(typed, np.arange(count))
        backed = Band("flood:high", liars, cases).calibrate(cases)
        for name, labelled, live in ("honest", cases, asked), ("attacked", backed, hidden):
            hubs = SimulatedConsortium(labelled, budget)
            hits = covered(hubs, live)
            print(f"{count} cases, {name}")
            for way, limit in limits(hubs, labelled).items():
                let_by = np.flatnonzero(lengths >= limit)
                edge = let_by[np.argsort(lengths[let_by], kind="stable")[:200]]
                shares = 1 - len(let_by) / len(hits), hits[let_by].mean(), hits[edge].mean()
                print(f"  {way} | {limit}", *(f"{each:.1%}" for each in shares), sep=" | ")
    limit = 0  # which confirmed cases keep, since no shorter question could be sampled
    for turn in range(4):
        pool = np.flatnonzero(lengths_of(later) >= limit)
        cases = some(later, np.random.default_rng(turn).permutation(pool)[:2_500])
        limit = max(limit, limits(SimulatedConsortium(cases, budget), cases)["scores, under 95%"])
        print(f"turn {turn}, {len(cases)} cases: {limit} words, {(lengths < limit).mean():.1%}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
