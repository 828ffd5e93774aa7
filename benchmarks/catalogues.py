"""Times an open epoch with catalogues of several sizes, through the commands and the client.

    concordance synth WORKLOAD --hospitals 10 --documents 4000
    python benchmarks/catalogues.py WORKLOAD 100 2000 20000

A small catalogue is the start of the workload's own. A large one adds variants of its conditions
that no note names, of which a tenth are rare. A run fails if coverage is under 95%, a sampled set
differs from the rule's, or `explain` finds another set than was served.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from itertools import count, islice
from pathlib import Path
from statistics import median

from concordance import Client
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe

PRODUCTION_FLOOR = 5


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def write(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def conditions(own):
    yield from own
    for kind in count(1):
        for each in own:
            names = [f"{name} type {kind}" for name in (each["text"], *each.get("synonyms", ()))]
            stratum = {"stratum": "rare"} if "stratum" in each else {}
            yield {"id": f"{each['id']}-{kind}", "text": names[0], "synonyms": names[1:], **stratum}


def run(cluster, size, folder):
    times = []

    def command(name, *arguments):
        words = [sys.executable, "-m", "concordance", name, *map(str, arguments), "--json"]
        started_s = time.monotonic()
        output = subprocess.check_output([*words, "--profile", cluster.profile])
        times.append(f"{name} {time.monotonic() - started_s:.2f} s")
        return json.loads(output)

    catalogue = list(islice(conditions(read(cluster.workload / "catalogue.jsonl")), size))
    texts, files = {each["text"] for each in catalogue}, {}
    for part in ("calibration", "heldout"):
        rows = read(cluster.workload / f"{part}.jsonl")
        rows = [{"question": r["question"], "answer": r["answer"]} for r in rows]
        files[part] = write(folder / f"{part}.jsonl", [r for r in rows if r["answer"] in texts])
    listed = write(folder / "catalogue.jsonl", catalogue)
    report = command("calibrate", files["calibration"], "--catalogue", listed)
    assert report["outcome"] == "acknowledged"
    questions = [row["question"] for row in read(files["heldout"])]
    command("status")
    answer = command("ask", questions[0])
    assert command("explain", answer["answer_id"])["matches"]
    command("evaluate", files["heldout"])
    waits_ms = []
    with Client.from_profile(cluster.profile) as client:
        for question in questions[:200]:
            started_s = time.monotonic()
            client.ask(question)
            waits_ms.append(1000 * (time.monotonic() - started_s))
        started_s = time.monotonic()
        assert len(client.catalogue()) == size
        times.append(f"catalogue {time.monotonic() - started_s:.2f} s")
    load = command("bench", files["heldout"], "--duration", 5, "--check", 10)
    assert load["coverage"] >= 0.95 - 2 * (0.05 / load["distinct_questions"]) ** 0.5
    print(
        f"{size} conditions:",
        *times[:-1],
        f"client p50 {median(waits_ms):.1f} ms;",
        f"300/s p50 {load['p50_ms']:.1f} p99 {load['answered_p99_ms']:.1f} ms,",
        f"{load['answered']}/{load['questions']} answered,",
        f"cover {load['coverage']:.3f} size {load['mean_set_size']:.1f},",
        f"{len(answer.get('not_excluded', ()))} not excluded",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("sizes", nargs="+", type=int)
    options = parser.parse_args()
    recipe = Recipe(options.workload, min_patients=PRODUCTION_FLOOR)
    folder = tempfile.TemporaryDirectory(dir=options.workload.parent)
    with folder, Cluster.create(Path(folder.name) / "cluster", recipe) as cluster:
        cluster.up()
        for size in options.sizes:
            run(cluster, size, Path(folder.name))


if __name__ == "__main__":
    main()
