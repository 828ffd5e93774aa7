"""Small corpora for the search's tests."""

import tempfile
from pathlib import Path

from concordance.files.documents import Document
from concordance.node.search.scorer import open_scorer
from concordance.node.snapshots import write_snapshot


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


def scorer_of(folder, documents, **options):
    return open_scorer("test", {"snapshot": str(snapshot_of(folder, documents)), **options})


def supported(scorer, question, candidates):
    weights = scorer.score(question, candidates)
    return {candidate for candidate, weight in zip(candidates, weights, strict=True) if weight}
