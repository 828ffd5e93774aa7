"""Checks of a node's scorer: that it works, and repeats itself."""

import multiprocessing
import time
from collections.abc import Sequence
from multiprocessing.pool import ThreadPool

from concordance.errors import ConcordanceError
from concordance.merge.levels import SUPPORT, entries
from concordance.node import in_use, snapshots
from concordance.node.config import NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.scorer import OpenScorer, open_configured
from concordance.provision.doctor.results import Verdicts
from concordance.wire.catalogue import Catalogue

NOISE = 16  # support that moves by no more than this has not moved

_WILDEST = 8  # as in hub/nodes/noise.py
_SCORER_LIMIT_S = 60.0  # the longest deadline
_CANDIDATES = ["gout", "cellulitis", "asthma", "migraine"]
_QUESTIONS = [
    "Swollen red foot, and fever for three days",
    "Wheeze and a cough at night",
    "Headache with nausea and aura",
    "pain",
    "Wheeze and a cough at night and Headache with nausea and aura",
]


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
            yield from _as_calibrated(config, open_configured(config, older))
        opened = open_configured(config, found[-1] if found else None)
        yield from _as_calibrated(config, opened)
        started_s = time.monotonic()
        support_of(opened, _QUESTIONS[:1])
        yield "ok", f"scored a trial question in {1000 * (time.monotonic() - started_s):,.0f} ms"
        if opened.takes_batches and config.scorer.batch_size > 1:
            yield from _batches(opened)
        if found and snapshots.holds_excluded(found[-1], ExclusionsFile.of(config).read()):
            yield (
                "problem",
                "the newest snapshot holds notes that this node excludes, so it takes no part in "
                "a calibration; run `concordance node index`",
            )


def _as_calibrated(config: NodeConfig, opened: OpenScorer) -> Verdicts:
    is_in_use = in_use.recorded(config) == (config, opened.snapshot.name if opened.snapshot else "")
    if is_in_use and in_use.fingerprint(config) not in ("", opened.fingerprint):
        yield (
            "problem",
            "the scorer is not the one that was calibrated: its server has another model, or its "
            "code has changed. Put that back, or restart the node and have it calibrated",
        )


def _batches(opened: OpenScorer) -> Verdicts:
    questions = _QUESTIONS[: opened.config.batch_size]
    ratio = max(
        (max(pair) + 1) / (min(pair) + 1)
        for question, together in zip(questions, support_of(opened, questions), strict=True)
        for pair in zip(support_of(opened, [question])[0], together, strict=True)
    )
    if ratio > 1:
        yield (
            "problem" if ratio > _WILDEST else "warning",
            f"a chance moved by a factor of {ratio:.2f} when its question was asked in a batch. "
            f"Noise makes sets larger, and past {_WILDEST} a hub counts the node as down; try "
            "`scorer.batch_size = 1`",
        )


def support_of(
    opened: OpenScorer,
    questions: Sequence[str],
    candidates: Sequence[str] = _CANDIDATES,
    catalogue: Catalogue | None = None,
) -> list[Sequence[int]]:
    """What the node would send for each candidate, in a list epoch or else with this catalogue."""
    factory, rows = opened.config.factory, list[Sequence[int]]()
    with ThreadPool(1) as thread:  # a daemon, so a scorer that hangs can be left behind
        try:
            if catalogue:
                opened = thread.apply_async(opened.for_catalogue, [catalogue]).get(_SCORER_LIMIT_S)
            size = opened.config.batch_size if opened.takes_batches else 1
            for start in range(0, len(questions), size):
                requests = [(each, list(candidates)) for each in questions[start : start + size]]
                for reply in thread.apply_async(opened.replies, [requests]).get(_SCORER_LIMIT_S):
                    named = {place: SUPPORT[level] for place, level in entries(reply)}
                    rows.append([named.get(at, 0) for at in range(len(catalogue or candidates))])
        except multiprocessing.TimeoutError:
            cause = f"{factory} gave no scores within {_SCORER_LIMIT_S:g} s"
            raise ConcordanceError(cause) from None
        except Exception as error:  # a plug-in may raise anything
            raise ConcordanceError(f"{factory} failed on a trial question: {error!r}") from error
    places = [catalogue.texts.index(each) for each in candidates] if catalogue else None
    return [[row[place] for place in places] for row in rows] if places else rows
