"""Scores a workload's questions, and texts that are off its topic, as 40 nodes would.

python record.py WORKLOAD FLOOR CLINC150_WORKLOAD OUT
"""

import pickle
import random
import sys
import tempfile
from pathlib import Path

from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.parallel import in_parallel
from concordance.lab.workload import find_corpora
from concordance.node import snapshots
from concordance.node.config import ScorerConfig
from concordance.node.scorer import OpenScorer
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue


def score(corpus, floor, catalogue, parts):
    with tempfile.TemporaryDirectory() as folder:
        snapshots.ensure(Path(folder), corpus)
        snapshot = snapshots.listed(Path(folder))[-1]
        search = open_scorer(corpus.stem, {"snapshot": str(snapshot), "min_patients": floor})
        listed = OpenScorer(search, snapshot, search.fingerprint, 8, ScorerConfig())
        opened = listed.for_catalogue(catalogue)
        return {
            (mode, part): scorer.replies([(text, names) for text, names, _ in asked])
            for mode, scorer in (("open", opened), ("lists", listed))
            for part, asked in parts.items()
        }


def main(workload, floor, requests, out):
    catalogue = Catalogue(read_catalogue(Path(workload, "catalogue.jsonl")))
    parts = {
        part: [
            (each.question, sorted(each.candidates), each.answer)
            for each in read_questions(Path(workload, f"{part}.jsonl")).questions
        ]
        for part in ("calibration", "heldout")
    }
    others = {
        "off topic": Path(__file__).with_name("off_topic.txt").read_text().splitlines(),
        "requests": [
            each.question for each in read_questions(Path(requests, "heldout.jsonl")).questions
        ][:500],
    }
    dice = random.Random(0)
    for part, texts in others.items():
        parts[part] = [(text, dice.choice(parts["heldout"])[1], None) for text in texts]
    tasks = [(corpus, int(floor), catalogue, parts) for corpus in find_corpora(Path(workload))]
    replies = in_parallel(score, tasks, workers=2)
    Path(out).write_bytes(pickle.dumps((catalogue.texts, parts, replies)))


if __name__ == "__main__":
    main(*sys.argv[1:])
