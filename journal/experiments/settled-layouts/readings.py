"""What one checkout makes of workloads and of random layouts. Run it under two, and compare.

readings.py workloads FOLDER...   prints refusals, fingerprints and digests of scores
readings.py layouts OUT           writes how each of 300,000 random questions is read
readings.py compare OLD NEW       counts the differences between two such files
"""

import hashlib
import json
import random
import sys
import tempfile
from collections import Counter
from pathlib import Path

from concordance.files import forms
from concordance.files.catalogue import read_catalogue
from concordance.files.documents import read_documents
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer
from concordance.wire.identifiers import identifiers_in

ambiguity_in = getattr(forms, "ambiguity_in", lambda question: None)
LEADS = ["", "", "", "ROS: ", "Review of systems: ", "Summary: ", "Plan: ", "Aspirate ", "Pale. "]
LEADS += ["ROS: Resp ", "Summary: ill. ROS: ", "Father "]
ITEMS = [
    "fever",
    "Gout",
    "chest pain",
    "pain on walking",
    "has gout",
    "cough.",
    "ve",
    "blood in stool",
]
LINES = ["Denies", "Denies:", "Patient denies", "Negatives", "Pertinent negatives", "Smoking", ""]
LINES += ["ROS", "ROS:", "Assessment:", "Summary: ill.", "Discharge Summary", "Tired.", "Smoker?"]
LINES += ["○ Asthma ● Gout", "● Gout ○ Asthma", "Gout Yes Asthma No", "Absent:", "Symptoms"]


def line(dice):
    if dice.random() < 0.45:
        return dice.choice(LINES)
    signs = dice.choices(["-", "-", "+", "", "- ", "✗ "], k=dice.choice([1, 1, 2, 3]))
    items = dice.choice([" ", " ", ", ", "; "]).join(each + dice.choice(ITEMS) for each in signs)
    return dice.choice(LEADS) + items


def layouts(out):
    dice = random.Random(0)
    texts = ("\n".join(line(dice) for _ in range(dice.randint(1, 4))) for _ in range(300_000))
    rows = [(e, forms.question_with_plain_answers(e), bool(ambiguity_in(e))) for e in texts]
    Path(out).write_text(json.dumps(rows))


def compare(*paths):
    pairs = list(zip(*(json.loads(Path(each).read_text()) for each in paths), strict=True))
    print(Counter((("taken", "refused")[new[2]], old[1] == new[1]) for old, new in pairs))
    print([(old, new[1]) for old, new in pairs if old[1] != new[1] and not new[2]][:10])


def workloads(*folders):
    for folder in map(Path, folders):
        files = [folder / name for name in ("calibration.jsonl", "heldout.jsonl")]
        rows = [json.loads(each) for path in files for each in path.read_bytes().splitlines()]
        asked = [(row["question"], row.get("candidates") or []) for row in rows]
        refused = sum(bool(identifiers_in(*each) or ambiguity_in(each[0])) for each in asked)
        notes = list(read_documents(sorted(folder.glob("hospital-*.jsonl"))))
        listed = folder / "catalogue.jsonl"
        conditions = read_catalogue(listed) if listed.exists() else []
        names = [each.text for each in conditions]
        digest = hashlib.sha256(repr(notes).encode())
        for sample in (notes[:12_000], notes[-1500:]):
            with tempfile.TemporaryDirectory() as scratch:
                (snapshot := Path(scratch, "snapshots", "000001")).mkdir(parents=True)
                write_snapshot(snapshot, sample)
                for floor in (1, 5):
                    scorer = open_scorer("a", {"snapshot": snapshot, "min_patients": floor})
                    scores = [scorer.score(text, own or names) for text, own in asked[:300]]
                    if conditions:
                        ranker = scorer.for_catalogue(conditions)
                        scores += [ranker.best(text, 50) for text, _ in asked[:300]]
                    digest.update(repr([scorer.fingerprint, scores]).encode())
        print(folder.name, len(notes), len(asked), "refused:", refused, digest.hexdigest()[:16])


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
