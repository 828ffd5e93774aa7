"""Turns the prototype's arrays into a folder of score files, which benchmarks/caps.py reads.

    python journal/experiments/votes/to_score_files.py SCORES.npz FOLDER

The arrays are `places` and `support`, as (questions, nodes, 50), `answers`, the catalogue's `size`,
and `n`, the number of labelled questions. A file whose name has "lists" holds lists of 50.
"""

import sys
from pathlib import Path

import numpy as np

from concordance.epoch.record import CalibrationQuestion
from concordance.measure.score_files import save_part
from concordance.wire.catalogue import Catalogue, Condition

source, folder = map(Path, sys.argv[1:])
arrays = dict(np.load(source))
texts = tuple(f"condition {place:04}" for place in range(arrays["size"]))
catalogue = None if "lists" in source.name else Catalogue(map(Condition, texts))


def reply(places: np.ndarray, support: np.ndarray) -> bytes:
    places, support = places[support > 0], support[support > 0]
    if catalogue is None:
        return np.bincount(places, support, len(texts)).astype("<u2").tobytes()
    return np.stack([places, support], axis=1)[np.argsort(places)].astype("<u2").tobytes()


for part, some in (("calibration", slice(arrays["n"])), ("heldout", slice(arrays["n"], None))):
    places, support = arrays["places"][some], arrays["support"][some]
    questions = [
        CalibrationQuestion(f"{part} {number}", () if catalogue else texts, answer)
        for number, answer in enumerate(arrays["answers"][some].tolist())
    ]
    for node in range(support.shape[1]):
        replies = list(map(reply, places[:, node], support[:, node]))
        save_part(folder, part, questions, {f"hospital-{node:02}": replies}, catalogue)
