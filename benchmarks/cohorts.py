"""Coverage and set sizes for whole and short questions, with and without short cases.

    python benchmarks/cohorts.py WORKLOAD SCORES [--min-patients 1] [--short 2000] [--seed 0]

Every hospital scores the workload's questions, whole and cut to 2 to 5 of their clauses, into the
folder SCORES, unless it is there. Each calibration is made as a hub makes it, and every set comes
from the epoch's own rule. The short cases are the last labelled ones, cut.

    pooled    all the cases share cutoffs, and nothing is refused
    covered   with nobody lying, and then while a budget of liars hide the answer
    attacked  the mean size while those liars and the usual few missing nodes give whole votes
    long      the whole questions of 20 words or more
"""

import argparse
import random
import re
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from concordance.epoch.cohorts import cohorts_for, whole_cases
from concordance.epoch.record import Calibration, CalibrationQuestion
from concordance.epoch.rule import EpochRule
from concordance.epoch.shapes import shape_of
from concordance.files.catalogue import read_catalogue
from concordance.hub.muting.ramps import fewest_to_choose
from concordance.lab.first_epoch import ALPHA, first_epoch
from concordance.lab.parallel import in_parallel
from concordance.lab.workload import CATALOGUE, PARTS, find_corpora
from concordance.measure.node_scoring import read_labelled, score_questions
from concordance.measure.score_files import load_scores, save_part
from concordance.merge.levels import reply_of
from concordance.merge.limits import default_budget, slack_of
from concordance.node import snapshots
from concordance.node.config import DEFAULT_MIN_PATIENTS, ScorerConfig
from concordance.node.scorer import OpenScorer
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue

MOST_ASKED = 3000


def cut(case: CalibrationQuestion, dice: random.Random) -> CalibrationQuestion:
    """Some of the clauses before any denial."""
    told = re.split(r"\. (?:No|Denies|-ve|Negative)\b", case.question)[0]
    clauses = [each for each in re.split(r"[,.]\s*| and ", told) if each]
    kept = dice.sample(clauses, min(len(clauses), dice.randint(2, 5)))
    return replace(case, question=", ".join(kept))


def score(corpus: Path, out: Path, catalogue: Catalogue, parts: dict, floor: int) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        snapshots.build(Path(scratch), [corpus])
        snapshot = snapshots.listed(Path(scratch))[-1]
        search = open_scorer(corpus.stem, {"snapshot": str(snapshot), "min_patients": floor})
        scorer = OpenScorer(search, snapshot, search.fingerprint, 1, ScorerConfig())
        scorer = scorer.for_catalogue(catalogue)
        for part, questions in parts.items():
            replies = {corpus.stem: score_questions(scorer, questions)}
            save_part(out, part, questions, replies, catalogue)


def record_scores(options: argparse.Namespace) -> None:
    catalogue = Catalogue(read_catalogue(options.workload / CATALOGUE))
    parts = {e: read_labelled(options.workload / f"{e}.jsonl", (), catalogue) for e in PARTS}
    parts["heldout"], dice = parts["heldout"][:MOST_ASKED], random.Random(options.seed)
    parts |= {f"short-{name}": [cut(e, dice) for e in parts[name][-MOST_ASKED:]] for name in PARTS}
    terms = options.scores, catalogue, parts, options.min_patients
    tasks = [(each, *terms) for each in find_corpora(options.workload)]
    in_parallel(score, tasks, lambda done, total: None, options.jobs)


def figures(rule: EpochRule, asked: list, catalogue: Catalogue, liars: list, pooled: bool) -> str:
    rows, budget = [], default_budget(len(asked[0].replies))
    everything = reply_of((at, 0) for at in range(len(catalogue)))
    for each in asked:
        if own := rule if pooled else rule.proven_for(each.asked.question):
            hiding, flooding = [*each.replies], [*each.replies]
            for seat in liars[:budget]:
                hiding[seat], flooding[seat] = b"", everything
            for seat in liars[budget:]:
                flooding[seat] = None
            sets = [dict(own.decide(e, len(catalogue))) for e in (each.replies, hiding, flooding)]
            rows.append([*(each.asked.answer in e for e in sets[:2]), len(sets[0]), len(sets[2])])
    cells = "{:.1%}, {:.1%} | {:.1f} | {:.1f}".format(*np.mean(rows, axis=0)) if rows else ""
    return f"{1 - len(rows) / len(asked):.1%} | {cells}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("scores", type=Path)
    parser.add_argument("--min-patients", type=int, default=DEFAULT_MIN_PATIENTS)
    parser.add_argument("--short", type=int, nargs="+", default=[2000], help="cases to add")
    parser.add_argument("--seed", type=int, default=0, help="it draws the cuts and the liars")
    parser.add_argument("--no-pooled", action="store_true", help="it halves the time")
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    if not options.scores.exists():
        record_scores(options)
    scores = load_scores(options.scores)
    parts, catalogue = scores.parts, scores.catalogue
    nodes = len(parts["heldout"][0].replies)
    budget = default_budget(nodes)
    liars = random.Random(options.seed).sample(range(nodes), budget + slack_of(budget))
    kinds = {"whole": parts["heldout"], "short": parts["short-heldout"]}
    kinds["long"] = [each for each in kinds["whole"] if shape_of(each.asked.question).length >= 20]
    print("short cases | cohorts | s | questions | refused | covered | size | attacked")
    for count in (0, *options.short):
        cases = [*parts["calibration"], *parts["short-calibration"][::-1][:count]]
        asked = [each.asked for each in cases]
        divided = cohorts_for(asked, fewest_to_choose(ALPHA))
        whole = whole_cases(divided, asked, nodes)
        cutoff = tuple(each if at in whole else each.trimmed() for at, each in enumerate(cases))
        calibration = Calibration(cutoff, catalogue=catalogue)
        for cohorts in ((), divided)[options.no_pooled :]:
            started_s = time.process_time()
            rule = EpochRule(first_epoch(calibration, budget, cohorts=cohorts), calibration)
            name = ", ".join(f"{e.lengths} ({e.cases})" for e in cohorts) or "pooled"
            start = f"{count} | {name} | {time.process_time() - started_s:.0f}"
            for kind, questions in kinds.items():
                cells = figures(rule, questions, catalogue, liars, not cohorts)
                print(start, kind, cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
