"""The worst of 18 attacks under other settings of the discount. Estimates stand in for tables.

python -m journal.experiments.discount.sweep LEVELS '[{}, {"_SHARE_COUNTS": 20, "_CLEARLY": 1.9}]'
"""

import copy
import json
import sys
from types import SimpleNamespace
from unittest import mock

import numpy as np
from msgspec.structs import replace

from concordance.epoch.rule import rank_in
from concordance.hub.muting import discount, ramps
from concordance.hub.muting.forecast import Forecast
from concordance.lab.first_epoch import first_epoch
from concordance.lab.liars.band import Band
from concordance.merge.ramps import sloped
from concordance.merge.votes import votes
from journal.experiments.discount import harness

WAYS = "zero", "cliff", "ledge", "rota", "relay", "scapegoat", "brink", "honest"


def estimated(forecast, draft, rank, out, threads):
    keeps = forecast.estimate(draft, rank, out)
    return SimpleNamespace(keeps=keeps, rule=SimpleNamespace(votes_that_fill=40))


def attacks(liars):
    for way in WAYS:
        band = Band(f"flood:{way}", liars, scores.known)
        calibration = band.calibrate(scores.known).as_calibration()
        draft = replace(first_epoch(calibration, 8, 1), cap_is_fixed=False)
        yield draft, calibration, (honest := Forecast(draft, calibration))
    own = scores.answers[liars]
    turn = np.random.default_rng(1).random(own.shape).argsort(axis=0)
    lies = [(np.where(np.arange(8)[:, None] < 3, 255, own), False)]
    lies += [(np.where(turn < count, 255, own), count > 3) for count in (2, 3, 4, 5)]
    cast = votes(scores.answers, sloped(76, 8))
    weakest = [node for node in np.argsort(cast.mean(axis=1)) if node not in liars]
    for count, is_quiet in (8, False), (16, False), (16, True), (28, False), (28, True):
        totals = cast[weakest[:count]].sum(axis=0, dtype=int)
        gap = np.sort(totals)[440] - totals
        lies.append((np.where((gap >= 0) & (turn >= (count > 8) * gap // 1024), 255, 0), is_quiet))
    for answers, is_quiet in lies:
        forecast = copy.deepcopy(honest)
        forecast.table.answers[liars] = answers
        if is_quiet:
            forecast.candidates[liars] = 255
        yield draft, calibration, forecast


def attacked(draft, calibration, forecast, liars, settings):
    with (
        mock.patch.multiple(ramps, Forecast=lambda *_: forecast, steps_to_try=lambda *_: []),
        mock.patch.multiple(discount, np=np, **settings),
    ):
        record = ramps.with_chosen_ramp(draft, calibration)
    out = [at for at, each in enumerate(record.members) if each.name in record.discounted]
    rank, cast = rank_in(record, forecast.questions), votes(scores.columns, record.ramp)
    answers = votes(forecast.table.answers, record.ramp)
    hard = np.argsort(np.delete(answers, out, axis=0).sum(axis=0, dtype=int))[: 2 * rank]
    weak = [e for e in np.argsort(answers[:, hard].mean(axis=1)) if e not in liars + out]
    cast[[*liars, *weak[:3]]] = 1024
    return scores.weights @ forecast.estimate(record, rank, out)(cast)


Forecast.rule, harness.QUESTIONS = estimated, 3000
scores, options = harness.Scores(sys.argv[1]), json.loads(sys.argv[2])
for nodes in np.random.default_rng(2).permutation(40), scores.strongest:
    band = sorted(nodes[:8].tolist())
    sizes = [[attacked(*attack, band, each) for each in options] for attack in attacks(band)]
    print(np.max(sizes, axis=0).round(1), flush=True)
