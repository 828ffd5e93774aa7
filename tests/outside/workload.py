"""Cut a synthetic workload down to the questions that a run uses, with extra rare ones."""

import json

GENERATED, ORDINARY, LABELLED, EXTRA, SHORT = 62_000, 6000, 2500, 250, 10


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def write(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def cut(folder, strata):
    """Rare questions go after the ordinary ones in both files, where the liars can learn them."""
    heldout, rare = read(folder / "heldout.jsonl"), []
    if strata:
        names = {c["text"] for c in read(folder / "catalogue.jsonl") if c.get("stratum")}
        rare = [question for question in heldout[ORDINARY:] if question["answer"] in names]
    else:
        (folder / "catalogue.jsonl").unlink(missing_ok=True)
    write(folder / "heldout.jsonl", heldout[:ORDINARY] + rare[EXTRA:])
    labelled = read(folder / "calibration.jsonl")
    for case in labelled[LABELLED - SHORT : LABELLED]:  # long as written, but too short as scored
        case["question"] = ", ".join(case["question"].split(", ")[:1] * 5)
    write(folder / "calibration.jsonl", labelled + rare[:EXTRA])
