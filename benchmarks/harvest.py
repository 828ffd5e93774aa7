"""Keeps what each hospital of a workload would send, for benchmarks/shared_model.py.

    python benchmarks/harvest.py WORKLOAD KEPT [--floor 5]

That is its table of counts, and its replies to the labelled and the held-out questions. Each
hospital is indexed and fitted as a node would do it, and its snapshot is then deleted.
"""

import argparse
import shutil
import tempfile
from pathlib import Path
from unittest.mock import patch

import msgspec

from concordance.files.catalogue import read_catalogue
from concordance.lab.parallel import in_parallel
from concordance.lab.workload import PARTS
from concordance.measure.node_scoring import read_labelled
from concordance.merge.levels import FULL_REACH
from concordance.node import snapshots
from concordance.node.search import scorer
from concordance.reading.questions import packed, read_question
from concordance.wire.catalogue import Catalogue


def harvest(notes: Path, kept: Path, catalogue: Catalogue, asked: list[bytes], floor: int) -> None:
    with (
        tempfile.TemporaryDirectory(dir=kept) as made,
        patch.object(scorer, "own_model_of", lambda *_: None),  # it is only for lists
    ):
        snapshot = snapshots.build(Path(made), [notes])
        node = scorer.open_scorer(notes.stem, {"snapshot": snapshot, "min_patients": floor})
        replies = node.for_catalogue(catalogue.conditions).replies(asked, FULL_REACH)
        (kept / f"{notes.stem}.replies").write_bytes(msgspec.msgpack.encode(replies))
        table = scorer.table_for(snapshot, floor, catalogue.conditions)
        (kept / f"{notes.stem}.table").write_bytes(table)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("kept", type=Path)
    parser.add_argument("--floor", type=int, default=5, help="each hospital's min_patients")
    parser.add_argument("--questions", type=int, default=20_000, help="at most, in all")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    workload, kept = options.workload, options.kept
    kept.mkdir(parents=True, exist_ok=True)
    catalogue = Catalogue(
        read_catalogue(shutil.copy(workload / "catalogue.jsonl", kept / "catalogue.jsonl"))
    )
    cases = [e for part in PARTS for e in read_labelled(workload / f"{part}.jsonl", (), catalogue)]
    asked = [packed(read_question(e.question).findings) for e in cases[: options.questions]]
    answers = [each.answer for each in cases[: options.questions]]
    (kept / "cases").write_bytes(msgspec.msgpack.encode([asked, answers]))
    corpora = sorted(workload.glob("hospital-*.jsonl"), key=lambda path: -path.stat().st_size)
    jobs = [(each, kept, catalogue, asked, options.floor) for each in corpora]
    in_parallel(harvest, jobs, workers=options.jobs)


if __name__ == "__main__":
    main()
