"""Writes a synthetic workload folder."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice
from pathlib import Path

import msgspec

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.lab.parallel import in_parallel
from concordance.lab.synth.catalogue import catalogue
from concordance.lab.synth.general import general_notes, general_world
from concordance.lab.synth.notes import notes
from concordance.lab.synth.questions import questions, traffic
from concordance.lab.synth.sizes import (
    CALIBRATION_QUESTIONS,
    DEFAULT_DOCUMENTS,
    DEFAULT_HELDOUT,
    check_limits,
)
from concordance.lab.synth.uneven import uneven_notes, uneven_questions, uneven_world
from concordance.lab.synth.world import World, make_world
from concordance.node.search.indexing import write_snapshot

_Kind = tuple[
    Callable[[int, int, int], World],
    Callable[[World, int], Iterable[Document]],
    Callable[[World], Iterator[dict[str, object]]],
]
_PLAIN: _Kind = make_world, notes, questions
_GENERAL: _Kind = general_world, general_notes, partial(questions, short=True)
_UNEVEN: _Kind = uneven_world, uneven_notes, uneven_questions


def write_workload(
    directory: Path,
    hospitals: int = 40,
    documents: int = DEFAULT_DOCUMENTS,
    seed: int = 0,
    *,
    heldout: int = DEFAULT_HELDOUT,
    # Gives the notes on which the fault tests' limits were set. Off because they are easier: sets
    # from lists of 50 were 3.8, against 5.1 on the default notes. Turn it on to repeat figures that
    # were measured on them. See journal/synthetic-data.md.
    plain: bool = False,
    # Spares writing the notes and indexing them later; the saving was not measured. Off because no
    # notes are left to read or index again. Turn it on for a large workload.
    # journal/synthetic-data.md says how hospitals are indexed with no corpus file.
    indexed: bool = False,
    # Gives hospitals as unlike as real ones, on which sets are larger. Off because the recorded
    # figures and the tests' limits rest on the default notes. Turn it on to judge a change to the
    # rule or a scorer. See journal/shared-model.md.
    uneven: bool = False,
    jobs: int = 1,
    progress: Callable[[int, int], None] = lambda done, total: None,
) -> None:
    """Hospitals hold from half to one and a half times `documents`, which is their mean.

    The same arguments give the same bytes. More held-out questions only lengthen that list.
    A `plain` workload has no long tail, negations, histories, synonyms or codes.
    In an `uneven` one, sizes span a hundredfold, and each hospital has its own mix and habits.
    With `indexed`, notes stream into a `hospital-00.snapshot` folder in place of each file.
    """
    check_limits(hospitals=hospitals, documents=documents, seed=seed, heldout=heldout, jobs=jobs)
    if plain and uneven:
        raise ConcordanceError("a workload can't be both plain and uneven")
    if directory.exists() and any(directory.iterdir()):
        raise ConcordanceError(f"{directory} is not empty; name a new folder")
    directory.mkdir(parents=True, exist_ok=True)
    world_of, notes_of, questions_of = _PLAIN if plain else _UNEVEN if uneven else _GENERAL
    world = world_of(hospitals, documents, seed)
    write = partial(_write_hospital, directory, partial(notes_of, world), indexed)
    if jobs == 1:
        for hospital in range(hospitals):
            write(hospital)
            progress(hospital + 1, hospitals)
    else:
        in_parallel(write, [(hospital,) for hospital in range(hospitals)], progress, jobs)
    _write_lines(directory / "catalogue.jsonl", catalogue(world))
    stream = questions_of(world)
    _write_lines(directory / "calibration.jsonl", islice(stream, CALIBRATION_QUESTIONS))
    _write_lines(directory / "heldout.jsonl", islice(stream, heldout))
    _write_lines(directory / "traffic.jsonl", traffic(heldout, seed))


def _write_hospital(
    directory: Path, notes_of: Callable[[int], Iterable[Document]], indexed: bool, hospital: int
) -> None:
    name = f"hospital-{hospital:02}"
    if indexed:
        snapshot = directory / f"{name}.snapshot"
        snapshot.mkdir()
        write_snapshot(snapshot, notes_of(hospital))
    else:
        _write_lines(directory / f"{name}.jsonl", notes_of(hospital))


def _write_lines(path: Path, rows: Iterable[object]) -> None:
    encode = msgspec.json.Encoder().encode
    with path.open("wb") as file:
        file.writelines(encode(row) + b"\n" for row in rows)
