"""The script that makes sparse hospitals, on a made-up ontology."""

import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

from concordance.files.questions import read_questions


def test_diseases_have_a_long_tail_and_a_seed_gives_the_same_files(tmp_path):
    terms = [f"[Term]\nid: HP:{at:07}\nname: Sign {at}\nis_a: HP:0000000\n" for at in range(200)]
    (tmp_path / "hp.obo").write_text("".join(terms))
    rows = [
        f"ORPHA:{disease}\tDisease {disease}\tHP:{disease + at:07}\tHP:0040281\n"
        for disease in range(100)
        for at in range(8)
    ]
    heading = "#version\ndatabase_id\tdisease_name\thpo_id\tfrequency\n"
    (tmp_path / "phenotype.hpoa").write_text("".join([heading, *rows]))
    for name in ("one", "two"):
        options = ["--conditions=80", "--hospitals=2", "--documents=1000"]
        run = [sys.executable, "-m", "examples.rare_workload", tmp_path, tmp_path / name, *options]
        subprocess.run(run, check=True, cwd=Path(__file__).parents[2])
    one, two = ({e.name: e.read_text() for e in (tmp_path / n).iterdir()} for n in ("one", "two"))
    assert one == two
    notes = [
        json.loads(line) for at in range(2) for line in one[f"hospital-0{at}.jsonl"].splitlines()
    ]
    counts = sorted(Counter(each["diagnoses"][0] for each in notes).values())
    assert counts[-1] > 10 * counts[0]
    assert len(read_questions(tmp_path / "one" / "heldout.jsonl").questions) == 10_000
