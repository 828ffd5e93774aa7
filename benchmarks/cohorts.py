"""Coverage and set sizes for whole and short questions, with and without short cases.

    python benchmarks/cohorts.py WORKLOAD SCORES [--min-patients 1] [--short 2000] [--seed 0]

Every hospital scores the workload's questions, whole and cut to 2 to 5 of their clauses, into the
folder SCORES, unless it is there. Each calibration is made as a hub makes it, and every set comes
from the epoch's own rule. The short cases are the last labelled ones, cut.

    pooled    all the cases share cutoffs, and nothing is refused
    covered   with nobody lying, and then while a budget of liars hide the answer
    attacked  the mean size while those liars and the usual few missing nodes give whole votes
    long      the whole questions of 20 words or more
    pasted    the cut ones in a paragraph of HTML
    repeated  the cut ones, four times over
    normals   the cut ones, with eight normal results
    denials   the cut ones, with another patient's clauses denied
    filler    the cut ones, with two sentences that say nothing of the patient
    coded     the whole ones, with a made-up code for each clause
"""

import argparse
import random
import re
import tempfile
import time
import zlib
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from concordance.epoch.cohorts import cohorts_for, whole_cases
from concordance.epoch.record import Calibration, CalibrationQuestion
from concordance.epoch.rule import EpochRule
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

MOST_ASKED, MOST_PADDED = 3000, 1000
STYLE = "margin: 0in 0in 8pt; line-height: 107%; font-size: 11pt; font-family: Calibri, sans-serif"
NORMALS = (
    "Heart rate 72, temperature 36.8 C, sodium 140 mmol/L, potassium 4.2 mmol/L, CRP 2 mg/L, "
    "respiratory rate 14, platelets 250 x10^9/L, glucose 5.0 mmol/L."
)
FILLER = "Seen in the clinic today for a second opinion. Please advise on the next steps. Thanks."


def clauses_of(case: CalibrationQuestion) -> list[str]:
    """Those before any denial."""
    told = re.split(r"\. (?:[Nn]o|Denies|-ve|Negative)\b", case.question)[0]
    return [each for each in re.split(r"[,.]\s*| and ", told) if each]


def cut(case: CalibrationQuestion, dice: random.Random) -> CalibrationQuestion:
    """Some of its clauses."""
    clauses = clauses_of(case)
    kept = dice.sample(clauses, min(len(clauses), dice.randint(2, 5)))
    return replace(case, question=", ".join(kept))


def padded(whole: list, short: list, dice: random.Random) -> dict[str, list]:
    """Questions that look longer than they tell."""

    def codes(case: CalibrationQuestion) -> str:
        return ", ".join(f"X:{zlib.crc32(e.lower().encode()) % 10**7:07}" for e in clauses_of(case))

    def denied(text: str) -> str:
        others = [each for case in dice.sample(whole, 3) for each in clauses_of(case)]
        return f"{text}. " + " ".join(f"No {each}." for each in others[:8] if each not in text)

    ways = {
        "pasted": lambda text: f'<p class="MsoNormal" style="{STYLE}">{text}</p>',
        "repeated": lambda text: ". ".join([text] * 4),
        "normals": lambda text: f"{text}. {NORMALS}",
        "denials": denied,
        "filler": lambda text: f"{text}. {FILLER}",
    }
    short = short[:MOST_PADDED]
    kinds = {
        name: [replace(e, question=way(e.question)) for e in short] for name, way in ways.items()
    }
    return kinds | {"coded": [replace(e, question=codes(e)) for e in whole[:MOST_PADDED]]}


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
    parts |= padded(parts["heldout"], parts["short-heldout"], dice)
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
    kinds["long"] = [each for each in kinds["whole"] if len(each.asked.question.split()) >= 20]
    kinds |= {name: part for name, part in parts.items() if not name.endswith(PARTS)}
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
