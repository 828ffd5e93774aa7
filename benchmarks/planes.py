"""How much larger the certified planes' sets are than the exact rule's, at a national size.

    python benchmarks/planes.py SCORES [--nodes 250] [--budget 50] [--middle 80]
    python benchmarks/planes.py --hub DATA_DIR    # the scores and terms of its newest epoch

SCORES is as for `ramps.py`. Node i copies hospital i mod K on half of the questions, and otherwise
one of the fifth nearest to it in strength. Cases are repeated up to --cases, which is fair for
sizes but not for coverage. Liars cast whole votes live, as missing nodes do. The ramp and any
discount are a hub's choice, unless --middle gives a step.

The exact rule can't be run at this size. A *witness* is a group that reaches its own cutoff, so the
exact rule keeps whatever has one, and the true ratio is at most the one shown.
"""

import argparse
import time
from itertools import zip_longest
from pathlib import Path

import numpy as np
from ramps import tables_in

from concordance.epoch.codec import decode_calibration, decode_record
from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.size_bound import LONG_SHOTS, NearCutoff
from concordance.epoch.store import Store, calibration_name, record_name, records_among
from concordance.lab.first_epoch import first_epoch
from concordance.merge.levels import UNNAMED, reply_of
from concordance.merge.limits import slack_of
from concordance.merge.ramps import sloped
from concordance.merge.rank import paid_rank
from concordance.merge.rule import Rule
from concordance.merge.scaling import UNIT
from concordance.merge.slopes import cutoff
from concordance.merge.votes import gather, votes
from concordance.wire.catalogue import Catalogue, Condition

WAYS = ("honest", "zeros", "whole", "coin", "sly", "rota")
QUESTIONS_FOR_SIZES = 200
TRIED = 500  # of the doubtful candidates, for a witness
STEPS = 64
LIKELIEST = 1_000  # of a stored question's candidates. No size is shown as larger.


def resampled(folder, nodes, cases):
    """Levels by node: for the cases' answers, and for every candidate of some other questions."""
    known, heldout = tables_in(folder)
    dice, real = np.random.default_rng(0), known.nodes
    strength = known.answer_levels.clip(max=120).sum(axis=1).argsort().argsort()
    near = np.argsort(abs(strength - strength[:, None]), kind="stable")[:, : real // 5 + 1]

    def widened(levels, count):
        picks = dice.integers(1, near.shape[1], (nodes, count)) * (
            dice.random((nodes, count)) < 0.5
        )
        sources = near[np.arange(nodes)[:, None] % real, picks]
        return levels[sources, np.arange(count) % levels.shape[1]]

    live = widened(heldout.levels.swapaxes(0, 1), QUESTIONS_FOR_SIZES)
    return widened(known.answer_levels, cases), live.reshape(nodes, -1)


def stored(data_dir):
    """The newest record, and as for `resampled`. Sizes are then on the calibration's own sample."""
    store = Store(data_dir, "")
    newest = store.read(record_name(records_among(store.names())[-1]))
    record = decode_record(newest)
    calibration = decode_calibration(store.read(calibration_name(record.calibration_digest)))
    sample, tables = calibration.sample(len(calibration.cutoff)), []
    for at in range(QUESTIONS_FOR_SIZES):
        levels = gather(sample[at % len(sample)].replies, range(len(calibration.catalogue)))[1]
        tables.append(
            levels[:, np.argsort(-votes(levels, record.ramp).sum(axis=0, dtype=int))[:LIKELIEST]]
        )
    heard = [each.name not in record.left_out for each in record.members]
    return record, levels_for_answers(calibration.cutoff)[heard], np.hstack(tables)[heard]


def calibrated(levels, ramp, way, liars, rank):
    """`sly` liars back every answer but those about the rank. In a `rota` each tosses a coin."""
    levels = levels.copy()
    places = votes(np.delete(levels, liars, axis=0), ramp).sum(axis=0).argsort().argsort()
    coins = np.random.default_rng(1).integers(2, size=(len(liars), len(places)))
    backs = {"zeros": 0, "whole": 1, "coin": coins[0], "rota": coins}
    backs["sly"] = (places < rank // 2) | (places > 2 * rank)
    if way in backs:
        levels[liars] = np.where(backs[way], 0, UNNAMED)
    return levels


def chosen(levels, live, budget):
    """A hub's record, with the other questions' replies for its sample."""
    sample = live.reshape(len(live), QUESTIONS_FOR_SIZES, -1).swapaxes(0, 1)
    replies = [
        tuple(reply_of(zip(np.flatnonzero(e < UNNAMED), e[e < UNNAMED], strict=True)) for e in rows)
        for rows in sample
    ]
    asked = CalibrationQuestion("", (), 0)
    pairs = zip_longest(replies, map(bytes, levels.T), fillvalue=())
    catalogue = Catalogue(Condition(f"condition {at:05}") for at in range(sample.shape[2]))
    cases = tuple(ScoredQuestion(asked, *each) for each in pairs)
    return first_epoch(Calibration(cases, catalogue=catalogue), budget)


def witnessed(answers, live, budget, rank):
    """For each row of `live`. It anneals the nodes' chances of being left out, then checks."""
    hard = answers[:, np.argsort(answers.sum(axis=0))[: 4 * rank]]
    hard = np.pad(hard, ((0, budget), (0, 0))).astype(np.float32)  # whose sums stay under 2**24
    live = np.pad(live, ((0, 0), (0, budget))).astype(np.float32)
    found, left = np.zeros(len(live), bool), np.arange(len(live))
    spread = hard[:, rank // 2 : 3 * rank // 2 + 1].var(axis=1)
    logits = np.full(live.shape, np.log(budget / len(answers)), np.float32)

    def excess(inside):
        return inside @ hard - (inside * live[left]).sum(axis=1, keepdims=True)

    for step in range(1, STEPS + 1):
        for _ in range(4):
            out = 1 / (1 + np.exp(-logits.clip(-15, 15)))
            doubt = out * (1 - out)
            logits -= ((out.sum(axis=1) - budget) / (doubt.sum(axis=1) + 0.1)).clip(-1, 1)[:, None]
        near = excess(1 - out) / np.sqrt(doubt @ spread + spread.mean() / 4 + 1)[:, None]
        near = np.exp(np.maximum(near * near * -0.5, -20))
        pull = near @ hard.T / near.sum(axis=1, keepdims=True) - live[left]
        shares = doubt / doubt.sum(axis=1, keepdims=True)
        pull -= (pull * shares).sum(axis=1, keepdims=True)
        scale = np.sqrt((pull * pull * shares).sum(axis=1, keepdims=True)) + 1e-3
        logits = (logits + (24 / STEPS * pull / scale).clip(-1, 1)).clip(-8, 8)
        if step % 8 == 0:
            inside = np.ones_like(logits)
            np.put_along_axis(inside, np.argsort(-logits)[:, :budget], 0, axis=1)
            found[left] = hit = (excess(inside) <= 0).sum(axis=1) >= rank
            left, logits = left[~hit], logits[~hit]
    return found


def cell(rule, answers, live, whole, rank):
    if len(whole) >= rule.votes_that_fill:
        return "all"
    live = live.copy()
    live[whole] = UNIT
    kept = live[:, rule.keeps(live)].T
    doubtful = kept[kept.sum(axis=1) < cutoff(answers.sum(axis=0), rank)]
    tried = np.random.default_rng(0).permutation(doubtful)[:TRIED]
    lacking = len(doubtful) * (1 - witnessed(answers, tried, rule.budget, rank).mean())
    return f"{len(kept) / QUESTIONS_FOR_SIZES:.1f} ({len(kept) / (len(kept) - lacking):.3f})"


def bound(rule, answers, live, missing, rank):
    """As a hub works out `size_bound`, but for any number of missing nodes."""
    if rule.budget + missing >= rule.votes_that_fill:
        return "all"
    starts = np.arange(QUESTIONS_FOR_SIZES) * live.shape[1] // QUESTIONS_FOR_SIZES
    cases = NearCutoff(answers, [live], rank, LONG_SHOTS).worst_cases(
        live, starts, rule.budget, missing
    )
    most = max(rule.keeps(np.where(is_whole, UNIT, live)).sum() for is_whole in cases)
    return f"{most / QUESTIONS_FOR_SIZES:.1f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scores", type=Path)
    for name, default in {"nodes": 250, "budget": 50, "cases": 25_000, "middle": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--hub", action="store_true")
    options = parser.parse_args()
    if options.hub:
        record, *levels = stored(options.scores)
        nodes, budget, ramp, rank = len(levels[0]), record.budget, record.ramp, record.rank
    else:
        nodes, budget, ramp = options.nodes, options.budget, sloped(options.middle or 72, 8)
        levels = resampled(options.scores, nodes, options.cases)
        rank = paid_rank(options.cases, 0.05, nodes=nodes, budget=budget, muted=0, parts=26)
    liars, others = np.split(np.random.default_rng(2).permutation(nodes), [budget])
    few, many = others[: slack_of(budget)], others[: round(0.64 * budget)]
    attacks = [f"liars and {len(each)}" for each in (few, many)]
    heading = f"calibration | ramp, discounted, core-s | core-s | calm | {len(few)} missing"
    print(heading, *attacks, "their bounds", sep=" | ")
    for way in options.ways:
        lied, started_s = calibrated(levels[0], ramp, way, liars, rank), time.process_time()
        used, nth, counted = ramp, rank, np.arange(nodes)
        if not (options.hub or options.middle):
            record = chosen(lied, levels[1], budget)
            counted = np.flatnonzero([each.name not in record.left_out for each in record.members])
            used, nth = record.ramp, record.rank
        cells = [way, f"{len(used)}, {nodes - len(counted)}, {time.process_time() - started_s:.0f}"]
        answers, live = (votes(each[counted], used) for each in (lied, levels[1]))
        started_s = time.process_time()
        rule = Rule(answers, budget=budget, rank=nth, table=False)
        cells.append(f"{time.process_time() - started_s:.0f}")
        for whole in [], few, [*liars, *few], [*liars, *many]:
            cells.append(cell(rule, answers, live, np.flatnonzero(np.isin(counted, whole)), nth))
        cells += [bound(rule, answers, live, len(each), nth) for each in (few, many)]
        print(*cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
