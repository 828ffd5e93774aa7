"""What a suspension costs in the size of sets, and what the rank's payment buys.

    python benchmarks/suspension.py SCORES [--nodes 250 --cases 25000]
    python benchmarks/suspension.py SCORES --steered

SCORES and the made-up nodes are as for `planes.py`. The ramp is a hub's choice for all the members.
Liars cast whole votes, and an ordinary day's nodes are missing beside them.

With --steered, liars know every score and every later question. They suspend the honest nodes that
make the cases look easiest, one at a time, and then hide the answer.
"""

import argparse
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from planes import QUESTIONS_FOR_SIZES, chosen, resampled
from ramps import tables_in

from concordance.epoch.rule import rank_in
from concordance.lab.liars.suspending import steered_coverage
from concordance.merge.limits import default_budget, slack_of
from concordance.merge.rule import Rule
from concordance.merge.scaling import UNIT
from concordance.merge.votes import votes

DRAWS = 100


def sizes(options):
    levels, live = resampled(options.scores, options.nodes, options.cases)
    budget = default_budget(options.nodes)
    record = chosen(levels, live, budget)
    answers, live = votes(levels, record.ramp), votes(live, record.ramp)
    names = [each.name for each in record.members]
    order = np.random.default_rng(options.seed).permutation(options.nodes)
    slack, third = slack_of(budget), options.nodes // 3

    def row(title, draft, rank, missing=()):
        out = [seat for seat, name in enumerate(names) if name in draft.left_out]
        began_s = time.process_time()
        rule = Rule(answers, budget=budget, rank=max(rank, 1), muted=out, threads=2)
        took_s, cells = time.process_time() - began_s, []
        for whole in missing, [*missing, *order[-budget - (0 if len(missing) else slack) :]]:
            cast = live.copy()
            cast[list(whole)] = UNIT
            is_full = len(set(whole) - set(out)) >= rule.votes_that_fill
            cells.append(
                "all" if is_full else f"{rule.keeps(cast).sum() / QUESTIONS_FOR_SIZES:.1f}"
            )
        print(title, rank, *(cells if rank else ["not proven"] * 2), f"{took_s:.1f}", sep=" | ")

    print("epoch | rank | calm | attacked | core-seconds to build")
    row("all there", record, record.rank)
    row(f"{slack + 1} missing", record, record.rank, order[: slack + 1])
    for count in slack + 1, third:
        draft = replace(record, suspended=tuple(names[seat] for seat in order[:count]))
        row(f"{count} suspended", draft, rank_in(draft, options.cases))
        row(f"{count} suspended, after a calibration without them", draft, record.rank)


def steered(options):
    levels, live = resampled(options.scores, 40, 10_000)
    record = replace(chosen(levels, live, 8), discounted=())
    known = np.hstack([each.answer_levels for each in tables_in(options.scores)])
    draft = replace(record, suspended=tuple(each.name for each in record.members[:13]))
    print("cases | rank | lowest coverage | draws under 95%")
    for cases in 1_000, 2_000:
        for rank in rank_in(record, cases), rank_in(draft, cases):
            dice, found = np.random.default_rng(options.seed), []
            for _ in range(DRAWS):
                honest = votes(known, record.ramp)[dice.permutation(40)[:32]]
                drawn = honest[:, dice.integers(honest.shape[1], size=cases)]
                found.append(steered_coverage(drawn, honest, rank, 13))
            under = sum(each < 0.95 for each in found)
            print(cases, rank, f"{min(found):.1%}", f"{under} of {DRAWS}", sep=" | ", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scores", type=Path)
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument("--cases", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steered", action="store_true")
    options = parser.parse_args()
    (steered if options.steered else sizes)(options)
