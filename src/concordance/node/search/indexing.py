"""Writes a snapshot: documents are read in batches, put in order of patients, and inverted."""

import hashlib
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path

import msgspec

from concordance.files.documents import Document
from concordance.node.search import _features, layout
from concordance.node.search.batch_workers import read_batches
from concordance.node.search.index import mapped
from concordance.node.search.manifest import FILE_NAME, FORMAT, Manifest, digest_of
from concordance.node.search.passages import Sorter
from concordance.reading.rules import EDITION


def write_snapshot(
    directory: Path,
    documents: Iterable[Document],
    progress: Callable[[int], None] = lambda documents: None,
    is_punctuated: bool = True,
) -> None:
    """Index a stream of documents into an empty folder.

    In text that has lost its punctuation and case, one "no" would deny the rest of a note. There
    every word counts as present, and as possibly written in capitals.
    """
    count, without_patient, has_values = 0, 0, False
    with (
        closing(Sorter(directory)) as sorter,
        (directory / layout.DOCUMENTS).open("wb") as stored,
        closing(read_batches(documents, is_punctuated)) as batches,
    ):
        documents_digest = hashlib.sha256()
        for batch in batches:
            sorter.add(batch.passages._replace(sources=batch.passages.sources + count))
            documents_digest.update(batch.line)
            stored.write(batch.compressed)
            count += batch.documents
            without_patient += batch.without_patient
            has_values |= batch.has_values
            progress(count)
        sorter.write()
    _write_postings(directory)
    files = [directory / column.name for column in layout.COLUMNS]
    sizes = {path.name: path.stat().st_size for path in [*files, directory / layout.DOCUMENTS]}
    digest = digest_of(files, without_patient)
    manifest = Manifest(
        FORMAT,
        count,
        without_patient,
        digest,
        sizes,
        documents_digest.hexdigest(),
        reading=EDITION,
        tests_cells=True,
        has_values=has_values,
        caps_patients=True,
        sets_recipe=True,
    )
    (directory / FILE_NAME).write_bytes(msgspec.json.encode(manifest))
    progress(count)


def _write_postings(directory: Path) -> None:
    corpus = []
    for column in (layout.TERMS, layout.MARKS, layout.ENDS, layout.PATIENTS):
        with (directory / column.name).open("rb") as file:
            corpus.append(mapped(file, column))
    terms, marks, ends, patients = corpus
    limits = layout.POSTINGS_PER_FEATURE, layout.POSTINGS_PER_PATIENT, layout.FEATURES_WITH_PAIRS
    contents = _features.invert(terms, marks, ends, patients, *limits)
    columns = (layout.FEATURES, layout.USERS, layout.STARTS, layout.POSTINGS)
    for column, content in zip(columns, contents, strict=True):
        (directory / column.name).write_bytes(content)
