"""What each way of choosing the honest group is worth to hiding liars. Runs at commit 4046aad.

    python journal/experiments/chaos/openings.py WORKLOAD

A question is missed if the real rule misses it in any of the outcomes that liars can choose from.
"""

import sys
from itertools import combinations
from pathlib import Path

import numpy as np

from concordance.lab.liars.band import Band
from concordance.lab.scoring import score_workload
from concordance.merge.rank import rank
from concordance.merge.rule import Rule
from concordance.merge.sharpening import sharpen

if __name__ == "__main__":
    pooled, results = score_workload(Path(sys.argv[1])).pooled(), {}
    for draw in range(3):
        dice = np.random.default_rng(draw)
        order, nodes = dice.permutation(len(pooled)), dice.permutation(40).tolist()
        honest, heldout = pooled.take(order[:2000]), pooled.take(order[2000:5000])
        liars, others = nodes[:8], nodes[8:]
        band = Band("hide", liars, honest)
        calibration = band.calibrate(honest)
        answers = calibration.of_answer(sharpen(calibration.support, 2))
        rule = Rule(answers, budget=8, rank=rank(2000), power=2, spare=3, threads=2)
        live = band.reply(heldout).support
        informed = np.array(others)[
            np.argsort(-heldout.answer_support[others].T.astype(int))
        ].tolist()
        for support, answer, best in zip(live, heldout.answers, informed, strict=True):

            def covers(absent=(), unfinished=(), quarantined=(), support=support, answer=answer):
                gone = {*absent, *unfinished, *quarantined}
                replies = [None if n in gone else row.tobytes() for n, row in enumerate(support)]
                decision = rule.decision(replies, 50, unfinished, quarantined)  # noqa: B023
                return answer in dict(decision.kept)

            slow, elsewhere = dice.permutation(others)[:6].reshape(2, 3).tolist()
            cases = {
                "nobody missing": [covers()],
                "3 absent": [covers(slow)],
                "6 quarantined, all awaited": [covers((), (), liars[:6])],
                "6 quarantined, liars choose which of 3 is let in": [
                    covers(pair, (), liars[:6]) for pair in combinations(slow, 2)
                ],
                "the best-informed hung, and unfinished": [covers((), best[:1])],
                "the best-informed hung, and absent": [covers(best[:1])],
                "the 3 best-informed hung, and absent": [covers(best[:3])],
                "liars choose between 3 absent and none": [covers(slow), covers()],
                "liars choose between two hubs, each with 3 absent": [
                    covers(slow),
                    covers(elsewhere),
                ],
            }
            for name, outcomes in cases.items():
                results.setdefault(name, []).append(all(outcomes))
    for name, covered in results.items():
        print(f"{np.mean(covered):.1%}  {name}")
