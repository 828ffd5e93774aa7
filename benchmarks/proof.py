"""What a pilot that starts from drawn cases claims, and what it covers, as its sample grows.

    python benchmarks/proof.py WORKLOAD --budget 2 --runs 40

The workload's typed questions are the whole population, so each coverage is exact. Each run samples
them at random, and hubs take the best window after every 50, as they would. The budget's liars back
each case's answer, and then hide each question's. Callers confirm as each row says.
"""

import argparse
import tempfile
from pathlib import Path
from statistics import median

import numpy as np
from first_cases import answerable, score
from msgspec.structs import replace

from concordance.epoch.record import ConfirmedCases
from concordance.epoch.rule import EpochRule
from concordance.files.catalogue import read_catalogue
from concordance.files.documents import ReadOptions
from concordance.hub.cases.windows import best_windows
from concordance.hub.ledger.confirmations import Confirmation, Drawn
from concordance.hub.muting.tuning import tuned
from concordance.lab.first_epoch import first_epoch
from concordance.lab.parallel import in_parallel
from concordance.lab.workload import CATALOGUE, find_corpora
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable
from concordance.merge.levels import UNNAMED
from concordance.merge.votes import votes
from concordance.node import snapshots
from concordance.node.first_cases import write_cases
from concordance.wire.api import Candidate
from concordance.wire.catalogue import Catalogue

SAMPLED, EVERY, CLEARLY_TIMES, SIZED = 4_500, 50, 1.5, 300
# The chance that a diagnosis comes: for most questions, and for the hardest twentieth.
CONFIRMING = {
    "all": (1, 1),
    "98%, at random": (0.98, 0.98),
    "98%, and never the rest, which are hard": (1, 0.6),
    "few of the hardest": (1, 0.1),
    "30%": (0.3, 0.3),
}
CASE = Confirmation("", Candidate("any"), False, "any", False)


def draw(corpus: Path, folder: Path, catalogue: Catalogue) -> None:
    out = folder / f"{corpus.stem}.drawn"
    write_cases(folder / corpus.stem, [corpus], out, ReadOptions(), catalogue, 250, lambda _: None)
    snapshots.build(folder / corpus.stem, [corpus])


def tables(workload: Path) -> tuple[SupportTable, SupportTable]:
    """Of cases that are drawn from whole notes, and of typed questions."""
    corpora, catalogue = find_corpora(workload), Catalogue(read_catalogue(workload / CATALOGUE))
    with tempfile.TemporaryDirectory() as scratch:
        folder, quiet = Path(scratch), lambda done, total: None
        in_parallel(draw, [(each, folder, catalogue) for each in corpora], quiet)
        (folder / "all").write_bytes(b"".join(map(Path.read_bytes, folder.glob("*.drawn"))))
        files = {"calibration": folder / "all", "heldout": workload / "calibration.jsonl"}
        parts = {part: answerable(path, catalogue) for part, path in files.items()}
        in_parallel(score, [(each.stem, folder, catalogue, parts) for each in corpora], quiet)
        scores = load_scores(folder / "scores")
    return scores.calibration, scores.heldout


def served(cases: SupportTable, typed: SupportTable, budget: int, **terms) -> tuple[float, float]:
    """Coverage under the attack and the usual size, or two zeros if hubs would not save it."""
    liars = range(budget)
    backing = np.where(cases.is_answer, 0, UNNAMED).astype(np.uint8)[:, None]
    calibration = cases.with_rows(liars, backing).as_calibration()
    outline = replace(first_epoch(calibration, budget, cap=1), cap_is_fixed=False, **terms)
    record = tuned(outline, calibration, (), None, 0)[0]
    if not record.rank or not (rule := EpochRule(record, calibration, threads=1)).smallest_cutoff:
        return 0, 0
    hidden = typed.answer_levels.copy()
    hidden[liars] = UNNAMED
    some = typed.take(range(SIZED))
    kept = np.array([rule.table.judge(votes(each, record.ramp), [])[0] for each in some.levels])
    return rule.table.judge(votes(hidden, record.ramp), [])[0].mean(), some.set_sizes(kept).mean()


def pilot(typed: SupportTable, budget: int, chances: tuple[float, float], seed: int) -> list:
    """For each epoch that claims coverage: the questions sampled until then, and its figures."""
    dice = np.random.default_rng(seed)
    totals = typed.answer_support[budget:].sum(axis=0)
    is_hard = totals.argsort().argsort() < len(typed) / 20
    asked = dice.integers(len(typed), size=SAMPLED)
    are_confirmed = dice.random(SAMPLED) < np.take(chances, is_hard[asked].astype(int))
    sampled = [Drawn(at, CASE if each else None) for at, each in enumerate(are_confirmed)]
    epochs, tries, worth = [], 0, 0.0
    for count in range(EVERY, SAMPLED + 1, EVERY):
        for window in best_windows(sampled[:count], 0, 0.05, tries + 1)[:1]:
            if window.worth > CLEARLY_TIMES * worth:
                tries, worth = tries + 1, window.worth
                own = slice(window.start, window.start + window.size)
                cases = typed.take(asked[own][are_confirmed[own]])
                period = ConfirmedCases(0, 0, False, len(cases), window.lost)
                terms = {"confirmed": period, "window_parts": window.parts, "rescored": tries}
                if (figures := served(cases, typed, budget, **terms))[0]:
                    epochs.append((count, *figures))
    return epochs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--budget", type=int, default=2)
    parser.add_argument("--runs", type=int, default=40)
    options = parser.parse_args()
    drawn, typed = tables(options.workload)
    for name, cases in ("drawn cases, as leads", drawn), ("2,500 typed", typed.take(range(2_500))):
        print("{}: {:.1%} covered, size {:.1f}".format(name, *served(cases, typed, options.budget)))
    print("confirmed | proven runs | after | epochs | least coverage | first size | last size")
    for name, chances in CONFIRMING.items():
        runs = (pilot(typed, options.budget, chances, seed) for seed in range(options.runs))
        proven, figures = list(filter(None, runs)), []
        if proven:
            figures = [
                f"{median(each[0][0] for each in proven):.0f}",
                sum(map(len, proven)),
                f"{min(epoch[1] for each in proven for epoch in each):.2%}",
                *(f"{median(each[at][2] for each in proven):.1f}" for at in (0, -1)),
            ]
        print(name, f"{len(proven)} of {options.runs}", *figures, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
