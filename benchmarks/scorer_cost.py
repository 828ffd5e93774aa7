"""What the built-in scorer costs one hospital: to index, to start, and for each question.

    python benchmarks/scorer_cost.py 2000000 [--long-notes]

The notes are synthetic. With `--long-notes`, each gains 400 words from a vocabulary of a million.
Indexing and serving run in processes of their own, so that each has its own peak of memory.
"""

import argparse
import random
import subprocess
import sys
import tempfile
import time
from itertools import islice
from pathlib import Path

import msgspec

from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer

QUESTIONS = 3000
CATALOGUE_SIZE = 10_000


def write(folder: Path, documents: int, long_notes: bool) -> None:
    import numpy as np

    from concordance.lab.synth.notes import notes
    from concordance.lab.synth.questions import questions
    from concordance.lab.synth.vocabulary import CLUES
    from concordance.lab.synth.world import make_world

    world, dice = make_world(3, documents, 0), np.random.default_rng(0)
    hospital = world.sizes.index(documents)
    with (folder / "notes.jsonl").open("wb") as file:
        for note in notes(world, hospital):
            if long_notes:
                filler = " x".join(map(str, (1e6 ** dice.random(400)).astype(int).tolist()))
                note = msgspec.structs.replace(note, text=f"{note.text} Café x{filler}")
            file.write(msgspec.json.encode(note) + b"\n")
    asked = [(row["question"], row["candidates"]) for row in islice(questions(world), QUESTIONS)]
    texts = [note.text for note in islice(notes(world, (hospital + 1) % 3), 1500)]
    long = [" ".join(" ".join(texts[at : at + 15]).split()[:400]) for at in range(0, 1500, 3)]
    # Each extra name shares words with the notes, so none has an empty profile.
    extra = [f"{name} with {clue}" for name in world.names for clue in CLUES]
    catalogue = world.names + random.Random(0).sample(extra, CATALOGUE_SIZE - len(world.names))
    (folder / "cases.json").write_bytes(msgspec.json.encode([asked, long, catalogue]))


def build(folder: Path) -> None:
    started_s = time.perf_counter()
    snapshots.ensure(folder, folder / "notes.jsonl")
    disk = sum(path.stat().st_size for path in snapshots.listed(folder)[0].iterdir())
    print(f"indexed in {time.perf_counter() - started_s:.1f} s; {disk / 1e6:.0f} MB on disk")


def time_calls(label: str, call, cases: list) -> None:
    costs_ms = []
    for case in cases:
        started_s = time.thread_time()
        call(*case)
        costs_ms.append(1000 * (time.thread_time() - started_s))
    first, mean = costs_ms[0], sum(costs_ms) / len(costs_ms)
    median, p99 = (sorted(costs_ms)[int(len(cases) * share)] for share in (0.5, 0.99))
    print(f"{label}: median {median:.3f} ms, mean {mean:.3f}, p99 {p99:.2f}, first {first:.1f}")


def serve(folder: Path) -> None:
    asked, long, catalogue = msgspec.json.decode((folder / "cases.json").read_bytes())
    started_s = time.perf_counter()
    scorer = open_scorer("benchmark", {"snapshot": str(snapshots.listed(folder)[0])})
    print(f"opened in {time.perf_counter() - started_s:.2f} s")
    time_calls("50 candidates, from a cold start", scorer.score, asked[: QUESTIONS // 2])
    time_calls("50 candidates", scorer.score, asked[QUESTIONS // 2 :])
    time_calls("50 candidates, 400 words", scorer.score, [(each, asked[0][1]) for each in long])
    if hasattr(scorer, "for_catalogue"):
        from concordance.wire.catalogue import Condition

        started_s = time.perf_counter()
        best = scorer.for_catalogue([Condition(text) for text in catalogue]).best
        print(f"prepared {len(catalogue):,} conditions in {time.perf_counter() - started_s:.1f} s")
        time_calls("no list", best, [(question, 50) for question, _ in asked])
        time_calls("no list, 400 words", best, [(question, 50) for question in long])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("documents", type=int)
    parser.add_argument("--long-notes", action="store_true")
    parser.add_argument("--step", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.step:
        {"build": build, "serve": serve}[options.step[0]](Path(options.step[1]))
        peak_kb = Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]
        print(f"peak resident memory {int(peak_kb) * 1024 / 1e6:.0f} MB")
        return
    with tempfile.TemporaryDirectory() as folder:
        write(Path(folder), options.documents, options.long_notes)
        for step in ("build", "serve"):
            subprocess.run([sys.executable, __file__, "0", "--step", step, folder], check=True)


if __name__ == "__main__":
    main()
