"""Small corpora for the scorer's tests."""

import json
import tempfile
from pathlib import Path

from concordance.files.documents import Document
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer

NEVER_MENTIONED = "xyzzy"


def snapshot_of(folder, documents):
    """Documents may be given as bare texts."""
    snapshot = Path(tempfile.mkdtemp(dir=folder))
    write_snapshot(
        snapshot,
        (
            Document(str(number), each) if isinstance(each, str) else each
            for number, each in enumerate(documents)
        ),
    )
    return snapshot


def as_before_0_7(snapshot):
    """Such a snapshot's fits keep every cell."""
    return _without(as_before_0_8(snapshot), "tests_cells")


def as_before_0_8(snapshot):
    """Such a snapshot's fits have the same constants for all kinds of notes."""
    return _without(snapshot, "sets_recipe")


def _without(snapshot, field):
    manifest = json.loads((path := snapshot / "snapshot.json").read_text())
    del manifest[field]
    path.write_text(json.dumps(manifest))
    return snapshot


def scorer_of(folder, documents, **options):
    snapshot = snapshot_of(folder, documents)
    return open_scorer("test", {"snapshot": str(snapshot), **options})


def supported(scorer, question, candidates):
    """The candidates that weigh clearly more than one that no note mentions."""
    *weights, unknown = scorer.score(question, [*candidates, NEVER_MENTIONED])
    return {each for each, weight in zip(candidates, weights, strict=True) if weight > 2 * unknown}
