"""Reads a FHIR export's blocks of lines in several processes, and merges what they find in order.

    python journal/experiments/exports/processes.py read|index|check FOLDER [PROCESSES]

FOLDER/export is written by `benchmarks/exports.py`. Each process runs the shipped reader on one
block, and the parent joins the arrays and renumbers their rows. `check` compares the documents with
those of the shipped reader. Errors' line numbers, pipes and skipped files are not handled.
"""

import io
import multiprocessing
import sys
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from concordance.files import fhir
from concordance.files.documents import read_documents
from concordance.files.omissions import Omissions
from concordance.files.streams import _open_bytes
from concordance.files.visits import _ROW

sys.path.insert(0, str(Path(__file__).parents[3] / "benchmarks"))
from exports import measure

BLOCK_BYTES = 1 << 22
PROCESSES = int(sys.argv[3]) if len(sys.argv) > 3 else 4
OneProcess = fhir.FhirExport


def blocks(path):
    """A plain file's block is given by its place, so that the parent need not copy it."""
    with _open_bytes(path) as file:
        while path.suffix == ".gz" and (block := file.read(BLOCK_BYTES)):
            yield block + file.readline()
        while path.suffix != ".gz" and (start := file.tell()) < path.stat().st_size:
            file.seek(start + BLOCK_BYTES)
            file.readline()
            yield start, file.tell()


def spools(export):
    return export._notes, export._binaries, export._patients._records


def read_block(path, block):
    if isinstance(block, tuple):
        with path.open("rb") as file:
            file.seek(block[0])
            block = file.read(block[1] - block[0])
    part = OneProcess(io.BytesIO, Omissions(), None)
    part.add_file(path, block.decode().split("\n"))
    for spool in spools(part):
        spool._encode = spool._decode = None  # they can't be pickled
    return part


def numbered(known, keys):
    return np.array([known.setdefault(key, len(known)) for key in keys], int)


class SeveralProcesses(OneProcess):
    def add_file(self, path, lines):
        # Only a forked process has the same `hash` as its parent.
        with ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("fork")) as pool:
            pending = deque()
            for block in blocks(path):
                pending.append(pool.submit(read_block, path, block))
                if len(pending) > 2 * PROCESSES:
                    self.merge(pending.popleft().result())
            for future in pending:
                self.merge(future.result())

    def merge(self, part):
        """Visits' own conditions (`#0`) would need new ids too."""
        visits, more = self._visits, part._visits
        patients = numbered(visits._patients, more._patients)
        diagnoses = numbered(visits.diagnoses, more.diagnoses)
        for name in ("_notes", "_conditions", "_aliases"):
            rows = np.frombuffer(getattr(more, name), _ROW)
            rows["patient"] = patients[rows["patient"]]
            if name == "_conditions":
                rows["diagnosis"] = diagnoses[rows["diagnosis"]]
            getattr(visits, name).extend(rows.tobytes())
        np.asarray(part._listed)[::4] += len(self._copies["Encounter"])
        self._listed += part._listed
        for kind, copies in self._copies.items():
            copies._copies += part._copies[kind]._copies
            copies._deletions += part._copies[kind]._deletions
        for spool, other in zip(spools(self), spools(part), strict=True):
            spool._ends.frombytes((np.asarray(other._ends)[1:] + spool._ends[-1]).tobytes())
            spool._file.write(other._file.getvalue())
        first = len(self._topics)
        self._replaced_identifiers += [(n, first + at) for n, at in part._replaced_identifiers]
        self._replaced_ids |= part._replaced_ids
        self._topics += part._topics
        self._superseded += part._superseded
        self._patients._marks += part._patients._marks
        self._patients._links += part._patients._links
        self._patients.deleted |= part._patients.deleted
        for reason, count in part._omissions.counts.items():
            self._omissions.add(reason, part._omissions._examples[reason], count)


if __name__ == "__main__":
    step, folder = sys.argv[1], Path(sys.argv[2])
    expected = list(read_documents([folder / "export"])) if step == "check" else None
    fhir.FhirExport = SeveralProcesses
    OneProcess.__module__, OneProcess.__qualname__ = __name__, "OneProcess"  # for pickle
    if step == "check":
        print(len(expected), list(read_documents([folder / "export"])) == expected)
    else:
        measure(step, folder)
