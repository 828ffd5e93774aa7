"""Writes a general hospitals' workload whose questions also come as FHIR charts.

    python journal/experiments/cds-wording/general.py make_general_hospital.py OUT SEED
    python benchmarks/cds_coverage.py --workload OUT

A chart has the age, sex and findings that its question tells. It lacks the past history.
"""

import json
import runpy
import sys
from pathlib import Path

generator = runpy.run_path(sys.argv[1])
benchmark = runpy.run_path(Path(__file__).parents[3] / "benchmarks/cds_coverage.py")
out, seed, charts = Path(sys.argv[2]), int(sys.argv[3]), {}
Writer, story = generator["Writer"], generator["Writer"].story


def told(writer, age, is_woman, present, denied):
    text, world = story(writer, age, is_woman, present, denied), writer.world
    entries = [
        benchmark["observation"](world.wordings[each][0], each in present, world.is_test[each])
        for each in (*present, *denied)
    ]
    charts[text] = benchmark["chart"](age, is_woman, entries)
    return text


out.mkdir()
for number in range(10):
    generator["write_hospital"](out, seed, number, 20_000, 300)
Writer.story = told
generator["write_questions"](out, seed, 300, 2_500)
with (out / "charts.jsonl").open("w") as file:
    for part in ("calibration", "heldout"):
        for line in (out / f"{part}.jsonl").read_text().splitlines()[:2_500]:
            question = json.loads(line)["question"]
            print(json.dumps([question, charts[question.split(" History of ")[0]]]), file=file)
