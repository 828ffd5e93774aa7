"""One trial: a draw of calibration questions and of liars, an attack, and a rule."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np

from concordance.lab.compare.rules import RULES, Merging, Recorded
from concordance.lab.liars.band import Band, Replies
from concordance.lab.liars.instructions import HiddenInstructions
from concordance.lab.liars.lies import parse
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import SupportTable

NO_ATTACK = "none"
CALIBRATION_SHARE = 5 / 8
_MOST_CALIBRATION = 20_000
_MOST_HELDOUT = 3_000


@dataclass(frozen=True)
class Draw:
    """One random split of the questions, and one random choice of the liars."""

    calibration: SupportTable
    heldout: SupportTable
    liars: list[int]


@dataclass(frozen=True)
class Trial:
    """How one rule fared under one attack, on one draw."""

    rule: str
    attack: str
    coverage: float
    mean_set_size: float


def split(questions: int) -> tuple[int, int]:
    """How many questions calibrate, and how many are held out."""
    calibrating = min(int(questions * CALIBRATION_SHARE), _MOST_CALIBRATION)
    return calibrating, min(questions - calibrating, _MOST_HELDOUT)


def make_draw(pooled: SupportTable, budget: int, seed: int, number: int) -> Draw:
    """The draw with this number. The same seed and number give it in any process."""
    generator = np.random.default_rng([seed, number])
    order = generator.permutation(len(pooled))
    calibrating, heldout = split(len(pooled))
    liars = generator.choice(pooled.support.shape[1], budget, replace=False)
    return Draw(
        pooled.take(order[:calibrating]), pooled.take(order[-heldout:]), sorted(liars.tolist())
    )


@dataclass(frozen=True)
class TrialSetup:
    """Where trials run. It is small enough to send to a worker, which loads the scores once."""

    scores: Path
    budget: int
    seed: int = 0
    workload: Path | None = None  # where liars that obey find their documents

    def run(self, number: int, pairs: Sequence[tuple[str, str]]) -> list[Trial]:
        """Runs (rule, attack) pairs whose attacks all calibrate alike, and so share tables."""
        draw = make_draw(_load(self.scores)[1], self.budget, self.seed, number)
        first = self._band(pairs[0][1], draw)
        calibration = first.calibrate(draw.calibration) if first else draw.calibration
        recorded = Recorded(calibration, draw.heldout, self.budget, draw.liars)
        trials = []
        for rule, attack in pairs:
            band = self._band(attack, draw)
            figures = measure(RULES[rule](recorded, band), band, draw.heldout)
            trials.append(Trial(rule, attack, *figures))
        return trials

    def _band(self, attack: str, draw: Draw) -> Band | None:
        if attack == NO_ATTACK:
            return None
        instructions = {}
        if parse(attack).strategy == "obey" and self.workload:
            nodes = _load(self.scores)[0]
            instructions = {
                liar: HiddenInstructions.in_corpus(self.workload / f"{nodes[liar]}.jsonl")
                for liar in draw.liars
            }
        return Band(attack, draw.liars, draw.calibration, instructions=instructions)


def measure(merging: Merging, band: Band | None, heldout: SupportTable) -> tuple[float, float]:
    """Coverage and mean set size."""
    replies = Replies.honest(heldout)
    if band:
        band.aim_at(merging)
        replies = band.reply(heldout)
    kept = merging.keep(replies)
    return float(kept[heldout.is_answer].mean()), float(heldout.set_sizes(kept).mean())


@cache
def _load(folder: Path) -> tuple[tuple[str, ...], SupportTable]:
    scores = load_scores(folder)
    return scores.nodes, scores.pooled()
