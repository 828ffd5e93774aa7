"""One hospital's build time, start-up, memory and cost for each question: `scale.py DOCUMENTS`.

With `--long-notes`, each note gains 400 words from a Zipf vocabulary of a million, and an accent.
"""

import subprocess
import sys
import tempfile
import time
from itertools import islice
from pathlib import Path

import msgspec


def write(folder, documents, long_notes):
    import numpy as np

    from concordance.lab.synth.notes import notes
    from concordance.lab.synth.questions import questions
    from concordance.lab.synth.world import make_world

    world, rng = make_world(3, documents, 0), np.random.default_rng(0)
    hospital = world.sizes.index(documents)
    with (folder / "notes.jsonl").open("wb") as file:
        for note in notes(world, hospital):
            if long_notes:
                filler = " x".join(map(str, (1e6 ** rng.random(400)).astype(int).tolist()))
                note = msgspec.structs.replace(note, text=f"{note.text} Café x{filler}")
            file.write(msgspec.json.encode(note) + b"\n")
    asked = [(row["question"], row["candidates"]) for row in islice(questions(world), 3000)]
    texts = [note.text for note in islice(notes(world, (hospital + 1) % 3), 3000)]
    long = [" ".join(" ".join(texts[at : at + 15]).split()[:400]) for at in range(0, 3000, 3)]
    cases = {
        "50 candidates": asked,
        "2 candidates": [(question, candidates[:2]) for question, candidates in asked],
        "500 candidates": [(question, world.names) for question, _ in asked],
        "400 words": [(text, each[1]) for text, each in zip(long, asked, strict=False)],
    }
    (folder / "cases.json").write_bytes(msgspec.json.encode(cases))


def build(folder):
    from concordance.node import snapshots

    start = time.perf_counter()
    snapshots.ensure(folder, folder / "notes.jsonl")
    disk = sum(path.stat().st_size for path in snapshots.listed(folder)[0].iterdir())
    print(f"built in {time.perf_counter() - start:.1f} s; {disk / 1e6:.0f} MB on disk")


def serve(folder):
    start = time.perf_counter()
    from concordance.node import snapshots
    from concordance.node.search.scorer import SearchScorer

    snapshots.ensure(folder, folder / "notes.jsonl")
    SearchScorer(snapshots.listed(folder)[0], 5).score("fever", ["flu"])
    print(f"checked the corpus and opened in {time.perf_counter() - start:.2f} s")
    for name, cases in msgspec.json.decode((folder / "cases.json").read_bytes()).items():
        for floor in (1, 5):
            scorer, costs_ms = SearchScorer(snapshots.listed(folder)[0], floor), []
            for case in cases:
                start = time.thread_time()
                scorer.score(*case)
                costs_ms.append(1000 * (time.thread_time() - start))
            costs_ms.sort()
            median, p99 = (costs_ms[int(len(cases) * share)] for share in (0.5, 0.99))
            print(f"{name}, floor {floor}: median {median:.2f} ms, p99 {p99:.2f} ms")


if __name__ == "__main__":
    if step := {"build": build, "serve": serve}.get(sys.argv[1]):
        step(Path(sys.argv[2]))
        peak_kb = Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]
        print(f"peak resident {int(peak_kb) * 1024 / 1e6:.0f} MB")
    else:
        with tempfile.TemporaryDirectory() as name:
            write(Path(name), int(sys.argv[1]), "--long-notes" in sys.argv)
            for step in ("build", "serve"):
                subprocess.run([sys.executable, __file__, step, name], check=True)
