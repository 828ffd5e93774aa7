"""The documents that a snapshot keeps for plug-ins. The built-in scorer takes only spellings.

Each line of the file is a JSON array of documents, and each of those an array of its fields.
An export's diagnoses are the keys of an object, whose values number the conditions that they spell.
"""

import gzip
import hashlib
import json
import zlib
from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.spellings import Spellings
from concordance.node.config import DEFAULT_MIN_PATIENTS
from concordance.node.search.arithmetic import Integers
from concordance.node.search.candidates import CandidateReader, Name
from concordance.node.search.index import Index
from concordance.node.search.labelling import in_scope
from concordance.node.search.layout import DOCUMENTS, term_of
from concordance.node.search.manifest import Manifest, read_manifest, unusable
from concordance.node.search.patients import find_group
from concordance.node.search.privacy import coarse
from concordance.reading.rules import Names, Reader
from concordance.wire.catalogue import Condition


def line_of(batch: Sequence[Document]) -> bytes:
    """One line of the file, before it is compressed."""
    rows = [(each.id, each.text, each.patient, _storable(each.diagnoses)) for each in batch]
    return json.dumps(rows, separators=(",", ":")).encode() + b"\n"


def stored_documents(snapshot: Path) -> Iterator[Document]:
    """The documents that were indexed, in their order. Those that were excluded are not there.

    A damaged file is refused before any document is given out.
    """
    snapshot = Path(snapshot)
    manifest = _manifest_with_documents(snapshot)
    try:
        with gzip.open(snapshot / DOCUMENTS) as file:
            digest = hashlib.file_digest(file, "sha256").hexdigest()
    except (OSError, EOFError, zlib.error) as error:
        cause = error if getattr(error, "errno", None) else f"{DOCUMENTS}: {error}"
        raise unusable(snapshot, cause) from None
    if digest != manifest.documents_digest:
        raise unusable(snapshot, f"{DOCUMENTS} is damaged")
    return _documents_in(snapshot / DOCUMENTS)


def first_documents(snapshot: Path, count: int) -> Iterator[Document]:
    """It does not read the whole file to check it, so use these only for advice."""
    return islice(_documents_in(snapshot / DOCUMENTS), count)


def labels(
    snapshot: Path, conditions: Sequence[Condition], min_patients: int = DEFAULT_MIN_PATIENTS
) -> tuple[Integers, Integers, NDArray[np.float32]]:
    """Which documents have which conditions: by their coded diagnoses, or else their mentions.

    Each row of the three arrays is a document's number in `stored_documents`, a condition's place,
    and a weight that is under 1 for "possible" or a history. Unless `min_patients` is 1, a
    condition has only the documents of its commonest name or code, if so many patients have that.
    """
    snapshot = Path(snapshot)
    index = Index(snapshot, _manifest_with_documents(snapshot))
    read = CandidateReader(index, Reader(term_of), floor=1).read
    named = [read(each.text, each.id, each.synonyms).names for each in conditions]
    if min_patients > 1:
        named = [_commonest(index, each, min_patients) for each in named]
    places = np.arange(len(named)).repeat([len(each) for each in named])
    names = [name for each in named for name in each]
    found = Names([each.spelled for each in names]).find(index.terms, index.marks, index.ends)
    is_label = np.zeros(len(found.notes), np.bool_)
    for scope in {each.scope for each in names}:
        rows = np.array([each.scope == scope for each in names])[found.names]
        is_label[rows] = in_scope(index, found.notes[rows], scope)
    segments, numbers, weights = (
        found.notes[is_label],
        found.names[is_label],
        found.weights[is_label],
    )
    # A long document has several passages, and keeps its best weight.
    heaviest_first = np.argsort(-weights, kind="stable")
    pairs = index.sources[segments >> 1].astype(np.int64) << 32 | places[numbers]
    pairs, firsts = np.unique(pairs[heaviest_first], return_index=True)
    return pairs >> 32, pairs & 0xFFFFFFFF, weights[heaviest_first[firsts]]


def _commonest(index: Index, names: Sequence[Name], floor: int) -> tuple[Name, ...]:
    groups = {name: find_group(index, name.spelled, [], floor, name.scope) for name in names}
    sizes = {
        name: (group.certainty, float(coarse(group.in_hospital, floor)))
        for name, group in groups.items()
        if group
    }
    return (max(sizes, key=sizes.__getitem__),) if sizes else ()


def _manifest_with_documents(snapshot: Path) -> Manifest:
    manifest = read_manifest(snapshot)
    if not manifest.documents_digest:
        raise ConcordanceError(
            f"{snapshot} has format {manifest.format}, which keeps no documents; index again"
        )
    return manifest


def _documents_in(path: Path) -> Iterator[Document]:
    with gzip.open(path) as file:
        for line in file:
            for name, text, patient, diagnoses in json.loads(line):
                spelt = Spellings.of(diagnoses) if isinstance(diagnoses, dict) else tuple(diagnoses)
                yield Document(name, text, patient, spelt)


def _storable(diagnoses: tuple[str, ...]) -> tuple[str, ...] | dict[str, int]:
    if diagnoses and isinstance(diagnoses, Spellings):
        return dict(zip(diagnoses, diagnoses.numbers, strict=True))
    return diagnoses
