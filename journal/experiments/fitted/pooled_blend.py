"""Fits the blend on several workloads at once, by the log loss of their questions.

python pooled_blend.py WORKLOAD...

Name a workload twice to give it twice the weight.
"""

import json
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from scipy.optimize import minimize
from scipy.special import logsumexp

from concordance.files.catalogue import read_catalogue
from concordance.node import snapshots
from concordance.node.search import fitting
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest

SCALES = 20, 200


def evidence(workload, number):
    asked = list(map(json.loads, (workload / "calibration.jsonl").read_text().splitlines()))[:500]
    catalogue = list(read_catalogue(workload / "catalogue.jsonl"))
    if not (snapshot := workload / f"hospital-{number:02}.snapshot").exists():
        snapshots.ensure(workload / f"d{number}", snapshot.with_suffix(".jsonl"))
        snapshot = snapshots.listed(workload / f"d{number}")[-1]
    seen = []
    fitting.gains_of = lambda patients, floor: seen.append(patients) or patients
    fitter = fitting.Fitter(Index(snapshot, read_manifest(snapshot)), 5, catalogue, number, number)
    model, read = fitter.fit(), fitter._reader.read_question
    if not seen:
        return None
    rows = [model.evidence(fitter._rarities, *read(each["question"]))[0] for each in asked]
    place = {each.text: at for at, each in enumerate(fitter._conditions)}
    patients = seen[0]
    traits = [np.ones(len(patients)), *(s / (s + patients) for s in SCALES), patients == 0]
    rows = np.frombuffer(b"".join(rows), "f4").reshape(len(asked), 6, -1)
    offsets = 0.92 * np.log(np.maximum(patients, 5 / 3))
    return rows, np.array(traits), offsets, [place[each["answer"]] for each in asked]


def loss(blend):
    total, slope = 0.003 * blend @ blend, 0.006 * blend
    for rows, traits, offsets, answers in hospitals:
        gains = (blend.reshape(-1, 6).T @ traits).astype("f4")
        logits = np.einsum("qkc,kc->qc", rows, gains) + offsets
        logits -= logsumexp(logits, axis=1, keepdims=True)
        errors, right = np.exp(logits), (np.arange(len(rows)), answers)
        errors[right] -= 1
        total -= logits[right].mean()
        slope += (traits @ np.einsum("qkc,qc->ck", rows, errors.astype("f4"))).ravel() / len(rows)
    return total, slope


with ProcessPoolExecutor(8) as pool:
    jobs = [pool.submit(evidence, Path(each), n) for each in sys.argv[1:] for n in range(2)]
    hospitals = [found for job in jobs if (found := job.result())]
fit = minimize(loss, np.zeros(24), jac=True, method="L-BFGS-B", options={"maxiter": 150})
print(fit.x.reshape(-1, 6).round(2).tolist())
