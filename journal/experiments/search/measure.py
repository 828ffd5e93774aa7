"""Shared by these experiments: scores a workload in several ways, and prints each way's set size.

A workload is a folder, or `synth:N` for 40 synthetic hospitals of N documents, streamed.
"""

import argparse
import shutil
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import islice
from pathlib import Path

import numpy as np

from concordance.epoch.record import CalibrationQuestion
from concordance.files.documents import read_documents
from concordance.lab.compare.rules import GroupRule
from concordance.lab.compare.trial import measure
from concordance.lab.liars.band import Band
from concordance.lab.scored import Scored
from concordance.lab.scoring import read_labelled
from concordance.lab.synth.notes import notes
from concordance.lab.synth.questions import questions
from concordance.lab.synth.world import make_world
from concordance.merge.scaling import pack

HOSPITALS, BUDGET, CALIBRATION, QUESTIONS = 40, 8, 2500, 4000
LIARS = list(range(0, HOSPITALS, 5))


def world_of(workload):
    return make_world(HOSPITALS, int(workload.removeprefix("synth:")), 0)


def documents_of(workload, hospital):
    if workload.startswith("synth:"):
        return notes(world_of(workload), hospital)
    return read_documents([Path(workload) / f"hospital-{hospital:02}.jsonl"])


def questions_of(workload):
    if not workload.startswith("synth:"):
        files = [Path(workload) / f"{part}.jsonl" for part in ("calibration", "heldout")]
        return [asked for file in files for asked in read_labelled(file)]
    return [
        CalibrationQuestion(
            row["question"], tuple(row["candidates"]), row["candidates"].index(row["answer"])
        )
        for row in islice(questions(world_of(workload)), QUESTIONS)
    ]


def score_hospital(ways, workload, hospital):
    """`ways(documents, folder)` yields (name, score function) or (name, function, support step)."""
    asked, results = questions_of(workload), {}
    folder = Path(tempfile.mkdtemp())
    try:
        for name, score, *step in ways(partial(documents_of, workload, hospital), folder):
            start = time.process_time()
            weights = [score(each.question, each.candidates) for each in asked]
            cost_ms = 1000 * (time.process_time() - start) / len(asked)
            replies = b"".join(pack(each, *step) for each in weights)
            results[name] = np.frombuffer(replies, "<u2").reshape(len(asked), -1), cost_ms
    finally:
        shutil.rmtree(folder)
    return results


def set_sizes(scored, power):
    """With no attack, and under a flood by liars who gave the answer nothing at calibration."""
    calibration = scored.take(range(CALIBRATION))
    heldout = scored.take(range(CALIBRATION, len(scored)))
    calm = measure(GroupRule(calibration, LIARS, BUDGET, power), None, heldout)
    band = Band("flood:zero", LIARS, calibration)
    flood = measure(GroupRule(band.calibrate(calibration), LIARS, BUDGET, power), band, heldout)
    return f"power {power}: {calm[1]:.2f} / {flood[1]:.2f}"


def main(ways):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--powers", type=int, nargs="+", default=[2], help="the hub's sharpening")
    parser.add_argument("--jobs", type=int, default=2)
    arguments = parser.parse_args()
    asked = tuple(questions_of(arguments.workload))
    with ProcessPoolExecutor(arguments.jobs) as pool:
        nodes = list(pool.map(partial(score_hospital, ways, arguments.workload), range(HOSPITALS)))
        rows = {}
        for name in nodes[0]:
            scored = Scored(asked, np.stack([node[name][0] for node in nodes], axis=1))
            rows[name] = scored, [pool.submit(set_sizes, scored, each) for each in arguments.powers]
        print("way | ms a question | average is right | set size, no attack / flood")
        for name, (scored, sizes) in rows.items():
            cost_ms = np.mean([node[name][1] for node in nodes])
            right = np.mean(scored.support.sum(axis=1).argmax(axis=1) == scored.answers)
            results = " | ".join(each.result() for each in sizes)
            print(f"{name} | {cost_ms:.3f} | {right:.1%} | {results}", flush=True)
