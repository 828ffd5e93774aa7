"""Set sizes with the model scorer, beside the built-in one's and a mix of the two, with no list.

    python examples/small_models.py models embeddings > scorer.toml &
    python benchmarks/model_sizes.py scorer.toml WORKLOAD --min-patients 5

The hospitals share the servers, and a reply that one has had is not asked for again. In the mix,
every other hospital has the models. The flood is that of set_sizes.py. With --levels, each
consortium's levels go in a folder that ramps.py reads. No figure depends on the hardware.
"""

import argparse
import shelve
import tempfile
import tomllib
from pathlib import Path

import numpy as np
from set_sizes import conditions_of, sizes

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.lab.workload import PARTS, find_corpora
from concordance.measure.node_scoring import read_labelled
from concordance.merge.votes import gather
from concordance.node import snapshots
from concordance.node.config import DEFAULT_MIN_PATIENTS, NodeConfig, ScorerConfig
from concordance.node.models.server import Server
from concordance.node.scorer import open_configured
from concordance.wire.catalogue import Catalogue


def remember_replies(shelf) -> None:
    post = Server.post

    def remembering(self, kind, **fields):
        if (key := repr((self._model, fields))) not in shelf:
            shelf[key] = post(self, kind, **fields)
        return shelf[key]

    Server.post = remembering


def replies_of(corpus, scorers, floor, catalogue, questions) -> list[list[bytes]]:
    with tempfile.TemporaryDirectory() as folder:
        snapshots.ensure(Path(folder), corpus)
        [snapshot] = snapshots.listed(Path(folder))
        node = {"name": corpus.stem, "data_dir": folder, "tls": None, "consortium": None}
        node |= {"min_patients": floor, "each_note_is_a_patient": True}
        opened = (open_configured(NodeConfig(scorer=each, **node), snapshot) for each in scorers)
        requests = [(each.question, []) for each in questions]
        return [each.for_catalogue(catalogue).replies(requests) for each in opened]


def save_levels(folder, hospitals, questions, calibrating, conditions) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    answers = np.split([each.answer for each in questions], [calibrating])
    for number, replies in enumerate(hospitals):
        levels = np.split(gather(replies, range(conditions))[1], [calibrating])
        arrays = zip([*PARTS, *(f"{p}_answers" for p in PARTS)], levels + answers, strict=True)
        np.savez(folder / f"hospital-{number:02}.npz", **dict(arrays))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scorer", type=Path, help="a file with node.toml's [scorer] table")
    parser.add_argument("workload", type=Path)
    parser.add_argument("--min-patients", type=int, default=DEFAULT_MIN_PATIENTS)
    parser.add_argument("--hospitals", type=int, help="only the first few")
    parser.add_argument("--questions", type=int, help="of each part")
    parser.add_argument("--levels", type=Path, metavar="FOLDER")
    parser.add_argument("--replies", metavar="FILE", help="keeps the servers' replies between runs")
    options = parser.parse_args()
    scorers = ScorerConfig(), ScorerConfig(**tomllib.loads(options.scorer.read_text())["scorer"])
    parts = [read_labelled(options.workload / f"{p}.jsonl")[: options.questions] for p in PARTS]
    listed, calibrating = parts[0] + parts[1], len(parts[0])
    catalogue = Catalogue(conditions_of(options.workload, listed))
    questions = [
        CalibrationQuestion(each.question, (), catalogue.place_of(each.candidates[each.answer]))
        for each in listed
    ]
    with shelve.open(options.replies) if options.replies else shelve.Shelf({}) as shelf:
        remember_replies(shelf)
        both = [
            replies_of(corpus, scorers, options.min_patients, catalogue, questions)
            for corpus in find_corpora(options.workload)[: options.hospitals]
        ]
    print("workload | scorers | coverage | mean size | under a flood | cap")
    for label, kinds in {"built-in": (0, 0), "mixed": (0, 1), "models": (1, 1)}.items():
        hospitals = [each[kinds[number % 2]] for number, each in enumerate(both)]
        if options.levels:
            save_levels(options.levels / label, hospitals, questions, calibrating, len(catalogue))
        records = list(map(ScoredQuestion, questions, zip(*hospitals, strict=True)))
        figures = sizes(records, calibrating, catalogue)
        print(options.workload.name, label, figures, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
