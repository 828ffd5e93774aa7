"""Sets `size_bound` against attacks by 8 liars and 3 missing nodes, on held-out questions.

    python journal/experiments/whole-votes/bound.py SCORES [CAP]

SCORES is a folder from `node score`. The last attack tries every node for each cut, one at a time.
"""

import sys
from pathlib import Path

import numpy as np

from concordance.epoch.labelled_sample import LabelledSample
from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule, support_for_answers
from concordance.epoch.size_bound import worst_cases
from concordance.lab.first_epoch import first_epoch
from concordance.measure.score_files import load_scores

scores = load_scores(Path(sys.argv[1]))
known, held = (
    Calibration(part.as_records(), (), catalogue=scores.catalogue)
    for part in (scores.calibration, scores.heldout.take(range(300)))
)
record = first_epoch(known, 8, float(sys.argv[2]) if sys.argv[2:] else None)
rule, dice = EpochRule(record, known), np.random.default_rng(0)
print(f"cap {record.cap:.4f}, size_bound {rule.size_bound}")
for label, calibration, most in (("labelled", known, 300), ("held out", held, 300)):
    sample = LabelledSample(calibration, 1, most)
    widths = np.diff(sample.starts, append=sample.support.shape[1])

    def sizes(support, sample=sample):
        kept = rule.table.keeps(support) * sample.weights
        return np.add.reduceat(kept, sample.starts)

    def whole(support, seats):
        support = support.copy()
        support[seats] = 1024
        return support

    least = np.argsort(np.minimum(sample.support, int(1024 * record.cap)).sum(axis=1))
    drawn = [sizes(whole(sample.support, dice.permutation(40)[:11])).sum() for _ in range(5)]
    support = whole(sample.support, least[:8])
    for _ in range(3):
        best = np.argmax([sizes(whole(support, [seat])) for seat in least[8:]], axis=0)
        np.put_along_axis(support, np.repeat(least[8:][best], widths)[None], 1024, axis=0)
    answers = support_for_answers(known.cutoff, 1)
    cases = worst_cases(answers, sample.support, sample.starts, record.cap, record.rank, 8)
    found = [sizes(each).sum() for each in cases]
    print(
        f"{label}: the bound's search {max(found):.1f}, with the same 3 cut {max(found[::2]):.1f}"
    )
    print(
        f"{label}: 11 at random {max(drawn):.1f}, the 11 that vote least "
        f"{sizes(whole(sample.support, least[:11])).sum():.1f}, tried {sizes(support).sum():.1f}"
    )
