"""Checks of a node's scorer: that it works, repeats itself and keeps the privacy floor."""

import multiprocessing
import struct
import tempfile
import time
from collections.abc import Iterable, Sequence
from itertools import chain
from multiprocessing.pool import ThreadPool
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.merge.sparse import expand
from concordance.node import snapshots
from concordance.node.config import BUILT_IN_SCORER, DEFAULT_MIN_PATIENTS, NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.scorer import OpenScorer, open_configured
from concordance.node.search.indexing import write_snapshot
from concordance.provision.doctor.results import Verdicts
from concordance.wire.catalogue import Catalogue, Condition

_SCORER_LIMIT_S = 60.0  # the longest deadline
_NOISE = 16  # support that moves by no more than this has not moved

# Made-up patients: some with each of the common conditions, and a few with one of the secret two.
_COMMON = {"asthma": "Wheeze and a cough at night", "migraine": "Headache with nausea and aura"}
_SECRET = ("gout", "cellulitis")
_SECRET_FINDINGS = "Swollen red foot, and fever for three days"
_CANDIDATES = [*_SECRET, *_COMMON]
_QUESTIONS = [_SECRET_FINDINGS, *_COMMON.values(), "pain", " and ".join(_COMMON.values())]


def scorer(config: NodeConfig) -> Verdicts:
    """Checks that the scorer opens on every snapshot, and scores alike alone and in a batch."""
    found = snapshots.listed(config.data_dir)
    if config.corpus and not config.corpus.exists():
        yield "problem", f"the corpus {config.corpus} does not exist"
    elif config.corpus and not found:
        ExclusionsFile.of(config).read()
        yield "warning", f"not tried: {config.corpus} is indexed when the node first starts"
    else:
        for older in found[:-1]:  # the active epoch may still use one
            open_configured(config, older)
        opened = open_configured(config, found[-1] if found else None)
        started_s = time.monotonic()
        _support(opened, _QUESTIONS[:1])
        yield "ok", f"scored a trial question in {1000 * (time.monotonic() - started_s):,.0f} ms"
        if opened.takes_batches and config.scorer.batch_size > 1:
            yield from _batches(opened)
        if found and snapshots.holds_excluded(found[-1], ExclusionsFile.of(config).read()):
            yield (
                "problem",
                "the newest snapshot holds notes that this node excludes, so it takes no part in "
                "a calibration; run `concordance node index`",
            )


def privacy_floor(config: NodeConfig) -> Verdicts:
    """Warns of a low floor, and tries whether a plug-in keeps its own."""
    floor = config.floor
    if floor < DEFAULT_MIN_PATIENTS:
        yield "warning", f"min_patients is {floor}: scores could reveal one patient's diagnosis"
    elif config.scorer.factory == BUILT_IN_SCORER:
        yield "ok", f"min_patients is {floor}"
    if config.scorer.factory != BUILT_IN_SCORER and floor > 1:
        yield from _try_floor(config)


def _batches(opened: OpenScorer) -> Verdicts:
    questions = _QUESTIONS[: opened.config.batch_size]
    gaps = [
        abs(one - other)
        for question, together in zip(questions, _support(opened, questions), strict=True)
        for one, other in zip(_support(opened, [question])[0], together, strict=True)
    ]
    if any(gaps):
        yield (
            "problem" if max(gaps) > _NOISE else "warning",
            f"support moved by {max(gaps)} of 1,024 when a question was asked in a batch, and past "
            f"{_NOISE} a hub counts the node as down; set `scorer.batch_size = 1`",
        )


def _try_floor(config: NodeConfig) -> Verdicts:
    """A plug-in applies the floor itself, so the only way to know is to try it."""
    floor, factory = config.floor, config.scorer.factory
    unknown = f"min_patients is {floor}, but it can't be confirmed that {factory} applies it"
    try:
        if few := next((each for each in sorted({1, floor - 1}) if _reveals(config, each)), 0):
            yield (
                "problem",
                f"{factory} does not apply min_patients = {floor}: on made-up notes, its scores "
                f"gave away a diagnosis that only {few} of the patients had",
            )
        elif _reveals(config, 1, padding=floor - 1):
            yield (
                "problem",
                f"{factory} counts the patients of a condition's names together, so a chosen "
                "catalogue gave away one patient's diagnosis; pass min_patients to `labels`",
            )
        elif _reveals(config, 3 * floor):
            yield "ok", f"min_patients is {floor}, and {factory} applied it to made-up notes"
        else:
            yield "warning", f"{unknown}: its scores don't follow the snapshot's notes"
    except ConcordanceError as error:
        yield "warning", f"{unknown}: on made-up notes, {error}"


def _reveals(config: NodeConfig, patients: int, padding: int = 0) -> bool:
    """Whether support tells apart two hospitals that differ only in these patients' diagnosis.

    With `padding`, a catalogue gives both secret conditions synonyms that so many others have.
    """
    # One scorer hides only findings that are rare, and another only those that are common.
    for sharing in (_COMMON, ()):
        first, second = (
            _support_with(config, patients, each, sharing, padding) for each in _SECRET
        )
        if first[0] - second[0] > _NOISE or second[1] - first[1] > _NOISE:
            return True
    return False


def _support_with(
    config: NodeConfig, patients: int, diagnosis: str, sharing: Iterable[str], padding: int
) -> Sequence[int]:
    """Other patients, with the conditions in `sharing`, have the same findings as these."""
    cases = [*_COMMON.items(), *((name, _SECRET_FINDINGS) for name in sharing)] * 3 * config.floor
    synonyms = {name: tuple(f"{name[0]}{n} syndrome" for n in range(padding)) for name in _SECRET}
    cases += [
        (each, _SECRET_FINDINGS) for each in chain([diagnosis] * patients, *synonyms.values())
    ]
    notes = [
        Document(f"note-{number}", f"{findings}. Diagnosis: {name}.", f"patient-{number}", (name,))
        for number, (name, findings) in enumerate(reversed(cases))
    ]
    with tempfile.TemporaryDirectory(prefix="concordance-doctor-") as scratch:
        snapshot = Path(scratch, "snapshots", "000001")
        snapshot.mkdir(parents=True)
        write_snapshot(snapshot, notes)
        opened = open_configured(config, snapshot)
        if not padding:
            return _support(opened, [_SECRET_FINDINGS])[0]
        catalogue = Catalogue(Condition(each, None, synonyms.get(each, ())) for each in _CANDIDATES)
        (support,) = _support(opened, [_SECRET_FINDINGS], catalogue)
        return [support[catalogue.texts.index(each)] for each in _CANDIDATES]


def _support(
    opened: OpenScorer, questions: Sequence[str], catalogue: Catalogue | None = None
) -> list[Sequence[int]]:
    requests = [(question, _CANDIDATES.copy()) for question in questions]
    factory = opened.config.factory

    def ask() -> list[bytes]:
        if catalogue is None:
            return opened.replies(requests)
        replies = opened.for_catalogue(catalogue).replies(requests)
        return [expand(reply, len(catalogue)) for reply in replies]

    try:
        with ThreadPool(1) as thread:  # a daemon, so a scorer that hangs can be left behind
            replies = thread.apply_async(ask).get(_SCORER_LIMIT_S)
    except multiprocessing.TimeoutError:
        raise ConcordanceError(f"{factory} gave no scores within {_SCORER_LIMIT_S:g} s") from None
    except Exception as error:  # a plug-in may raise anything
        raise ConcordanceError(f"{factory} failed on a trial question: {error!r}") from error
    return [struct.unpack(f"<{len(_CANDIDATES)}H", reply) for reply in replies]
