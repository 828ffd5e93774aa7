"""What it costs one hospital to index its notes, fit a catalogue, restart and answer.

    python benchmarks/fitting.py WORKLOAD/hospital-00.jsonl DATA_DIR --save hospital-00.npz
    python benchmarks/fitting.py WORKLOAD/hospital-00.jsonl DATA_DIR --grow-to 25000000

The catalogue and the questions lie beside the notes. Each step has a process of its own, so that
its peak of memory is its own. That counts the pages of files that it has mapped. `--save` keeps
each question's best `places`, their `support` and the right `answers`, for merging with others.

`--grow-to` makes a hospital of that many notes, by repeating the file's for new patients. They go
through a pipe, so only the snapshot needs disk. That shows a large hospital's costs, not its sets.
"""

import argparse
import os
import resource
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import count, islice
from multiprocessing import Process
from pathlib import Path

import msgspec
import numpy as np

from concordance.files.catalogue import read_catalogue
from concordance.files.documents import Document
from concordance.lab.workload import CATALOGUE, PARTS
from concordance.measure.node_scoring import read_labelled
from concordance.merge.levels import MOST_NAMED
from concordance.merge.scaling import scale
from concordance.node import snapshots
from concordance.node.search.manifest import read_manifest
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue, Condition


def catalogue_of(options) -> Catalogue:
    return Catalogue(list(read_catalogue(options.notes.parent / CATALOGUE)))


def repeated(notes: Path):
    decode = msgspec.json.Decoder(Document).decode
    for turn in count():
        with notes.open("rb") as lines:
            for each in map(decode, lines):
                ids = {"id": f"{turn}-{each.id}", "patient": f"t{turn}x{each.patient or each.id}"}
                yield msgspec.json.encode(msgspec.structs.replace(each, **ids)) + b"\n"


def feed(pipe: Path, options) -> None:
    with pipe.open("wb", 1 << 16) as file:
        file.writelines(islice(repeated(options.notes), options.grow_to))


def index(options) -> None:
    if not options.grow_to:
        snapshots.ensure(options.data_dir, options.notes)
        return
    with tempfile.TemporaryDirectory() as folder:
        os.mkfifo(pipe := Path(folder, "notes.jsonl"))
        Process(target=feed, args=(pipe, options), daemon=True).start()
        snapshots.build(options.data_dir, [pipe])


def fit(options):
    scorer = open_scorer("hospital", {"snapshot": snapshots.listed(options.data_dir)[-1]})
    padding = [Condition(f"unheard of {number}") for number in range(options.padding)]
    return scorer.for_catalogue([*catalogue_of(options).conditions, *padding])


def restart(options):
    return fit(options)


def answer(options) -> None:
    ranker, catalogue = fit(options), catalogue_of(options)
    asked = [q for part in PARTS for q in read_labelled(options.notes.parent / f"{part}.jsonl")]
    asked = asked[: options.questions]
    places, support = np.zeros((2, len(asked), min(MOST_NAMED, len(catalogue))), np.uint16)
    spent_s = 0.0
    for row, each in enumerate(asked):
        began = time.process_time()
        best, weights = ranker.best(each.question, places.shape[1])
        spent_s += time.process_time() - began
        places[row], support[row] = best, scale(weights)
    answers = [catalogue.place_of(each.candidates[each.answer]) for each in asked]
    first = np.mean(places[:, 0] == answers)
    print(f"A question takes {spent_s / len(asked) * 1e6:.0f} µs. First is right: {first:.1%}")
    if options.save:
        np.savez(options.save, places=places, support=support, answers=answers)


def measure(step, options) -> None:
    began = time.perf_counter()
    step(options)
    own, child = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    cpu_s = own.ru_utime + own.ru_stime + child.ru_utime + child.ru_stime
    figures = time.perf_counter() - began, cpu_s, own.ru_maxrss / 1024, child.ru_maxrss / 1024
    print(step.__name__, *(f"{each:.0f}" for each in figures), sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("notes", type=Path)
    parser.add_argument("data_dir", type=Path)
    parser.add_argument("--questions", type=int, default=13_000)
    parser.add_argument("--padding", type=int, default=0, help="conditions that nobody has")
    parser.add_argument("--save", type=Path)
    parser.add_argument("--grow-to", type=int, metavar="NOTES")
    options = parser.parse_args()
    print("step | seconds | core-seconds | peak MB | its child's peak MB", flush=True)
    for step in (index, fit, restart, answer):
        with ProcessPoolExecutor(1) as pool:
            pool.submit(measure, step, options).result()
    manifest = read_manifest(snapshots.listed(options.data_dir)[-1])
    print(f"{manifest.documents:,} notes take {sum(manifest.file_bytes.values()) / 1e9:.2f} GB")


if __name__ == "__main__":
    main()
