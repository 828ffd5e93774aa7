"""The plug-in interface for scorers, and opening the one that a configuration names."""

import hashlib
import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from pkgutil import resolve_name
from typing import Protocol

from concordance.errors import ConcordanceError
from concordance.merge.scaling import pack
from concordance.node.config import NodeConfig


class Scorer(Protocol):
    """A scorer may also have `score_batch(requests)`, which takes (question, candidates) pairs,
    and `inline = True` if it never waits and takes about a millisecond at most.
    """

    fingerprint: str

    def score(self, question: str, candidates: Sequence[str]) -> Sequence[float]:
        """One non-negative weight for each candidate. Raise on failure: zeros are an opinion."""


@dataclass(frozen=True)
class OpenScorer:
    """A scorer on one snapshot, with the node's own settings."""

    scorer: Scorer
    snapshot: Path | None
    fingerprint: str
    support_step: int

    def support(self, weights: Sequence[float], candidates: int) -> bytes:
        """What the node publishes for these weights."""
        if len(weights) != candidates:
            raise ValueError(f"{len(weights)} weights for {candidates} candidates")
        return pack(weights, self.support_step)


def open_configured(config: NodeConfig, snapshot: Path | None) -> OpenScorer:
    factory = config.scorer.factory
    options = {"min_patients": config.min_patients, **config.scorer.options}
    try:
        scorer = resolve_name(factory)(
            config.name, {**options, "snapshot": snapshot and str(snapshot)}
        )
    except ConcordanceError:
        raise
    except Exception as error:
        raise ConcordanceError(f"the scorer {factory} did not open: {error!r}") from error
    if not isinstance(getattr(scorer, "fingerprint", None), str) or not hasattr(scorer, "score"):
        raise ConcordanceError(f"the scorer {factory} needs a string `fingerprint` and `score`")
    identity = [factory, scorer.fingerprint, options, config.support_step]
    fingerprint = hashlib.sha256(json.dumps(identity, sort_keys=True, default=str).encode())
    return OpenScorer(scorer, snapshot, fingerprint.hexdigest()[:32], config.support_step)
