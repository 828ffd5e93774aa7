"""The plug-in interface for scorers, and opening the one that a configuration names."""

import hashlib
import json
import traceback
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from pkgutil import resolve_name
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from concordance.errors import ConcordanceError
from concordance.merge.levels import FULL_REACH, MOST_NAMED, reply_to
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.reference.scorer import NoReference, ReferenceScorer, open_reference
from concordance.node.search.model import CatalogueRanker
from concordance.node.search.scorer import ProfileScorer
from concordance.node.snapshots import check_patients
from concordance.wire.catalogue import Catalogue

_QUESTIONS_AT_ONCE, _CHARACTERS_AT_ONCE = 64, 32_768  # the links wait behind one such call

# A factory of its own gives it a queue of its own, so that it never waits behind a plug-in.
_SEARCHING = ScorerConfig(f"{ReferenceScorer.__module__}:{ReferenceScorer.__name__}")

Request = tuple[Any, list[str]]  # a question as `OpenScorer.given` has it, and its candidates


class BadWeights(ConcordanceError, ValueError):
    """What a scorer returned does not fit what it was asked."""


class Scorer(Protocol):
    """What a plug-in's factory returns. It may also have:

    - `score_batch(requests)`, which takes (question, candidates) pairs;
    - `for_catalogue(conditions)`, which may take seconds and returns a `Ranker`;
    - `inline = True`, if it never waits and takes about a millisecond at most;
    - `only_snapshot = True`, if it knows of no patient but those in the snapshot.
    """

    fingerprint: str

    def score(self, question: str, candidates: Sequence[str]) -> Sequence[float]:
        """One non-negative weight for each candidate. Raise on failure: zeros are an opinion."""


class Ranker(Protocol):
    """A scorer that has prepared for one catalogue."""

    def best(self, question: str, count: int) -> tuple[Sequence[int], Sequence[float]]:
        """The places of at most `count` conditions in the catalogue, and their weights."""


@dataclass(frozen=True)
class OpenScorer:
    """A scorer on one snapshot, with the node's own settings.

    With a `catalogue`, it takes no notice of a request's candidates.
    """

    scorer: Scorer
    snapshot: Path | None
    fingerprint: str
    config: ScorerConfig
    catalogue: Catalogue | None = None
    ranker: Ranker | None = None
    reach: int = FULL_REACH  # as in `Questions`
    reference: "OpenScorer | None" = None  # scores the same snapshot's reference documents instead

    def reaching(self, reach: int) -> "OpenScorer":
        """The same scorer for a batch with this reach. Each reach always gives the same object."""
        if (reach := min(max(reach, 1), FULL_REACH)) == self.reach:
            return self
        if reach not in self._by_reach:
            self._by_reach[reach] = replace(self, reach=reach)
        return self._by_reach[reach]

    @cached_property
    def _by_reach(self) -> dict[int, "OpenScorer"]:
        return {}

    def for_catalogue(self, catalogue: Catalogue) -> "OpenScorer":
        """The same scorer for an open epoch. This may take seconds."""
        scorer: Any = self.scorer
        # `for_catalogue` spares scoring every text: apart from the scorer's own time, a reply over
        # 20,000 conditions took 0.01 ms against 0.37. It is optional so that a plug-in needs only
        # `score`. Add it if a catalogue makes `score` slow. See journal/node-changes.md.
        ranks = _speaks_for(scorer, "for_catalogue", ("score", "score_batch"))
        ranker = scorer.for_catalogue(catalogue.conditions) if ranks else None
        return replace(self, catalogue=catalogue, ranker=ranker)

    @property
    def inline(self) -> bool:
        """Whether it may run on the event loop. A whole catalogue is too long a list for that."""
        is_short = self.catalogue is None or self.ranker is not None
        # `inline` spares the hand-over to a thread: 40 nodes used 6.8 cores against 15.5 at 300
        # questions a second, under a shorter GIL switch interval than today's. Off because a call
        # that waits stops the node's event loop. Set it on a scorer that never waits and takes
        # about a millisecond at most. See journal/hub-speed.md.
        return is_short and getattr(self.scorer, "inline", False)

    @property
    def has_only_snapshot(self) -> bool:
        """Whether the snapshot's date says which patients it may know."""
        is_own = _speaks_for(self.scorer, "only_snapshot", ("score", "score_batch"))
        return is_own and getattr(self.scorer, "only_snapshot", False) is True

    @cached_property
    def takes_batches(self) -> bool:
        """Whether questions go to `score_batch`, and not one at a time."""
        # `score_batch` shares one call's overhead among queued questions; the gain was not
        # measured. It is optional, and weights that depend on the batch make a node count as down.
        # Add it for a service or model with a high cost per call. See journal/model-scorer.md.
        return self.ranker is None and _speaks_for(self.scorer, "score_batch", ("score",))

    def is_prepared(self, candidates: Sequence[str]) -> bool:
        """False if the built-in scorer has yet to profile some of these, which takes a while."""
        if self.catalogue is None and type(self.scorer) is ProfileScorer:
            return self.scorer.is_prepared(candidates)
        return True

    def prepare(self, candidates: Sequence[str]) -> None:
        """Only for candidates that are not prepared. It is safe beside any other call."""
        self.scorer.score("", candidates)

    def next_replies(
        self, texts: Sequence[str | bytes], lists: Sequence[list[str]], at: int
    ) -> list[bytes]:
        """Replies from place `at` on, for one short call, or none if it is not prepared."""
        if type(self.ranker) is CatalogueRanker:
            some = texts[at : at + _QUESTIONS_AT_ONCE]
            is_short = len(some) == 1 or sum(map(len, some)) <= _CHARACTERS_AT_ONCE
            return self.ranker.replies(some if is_short else some[:1], self.reach)
        if self.catalogue is None and self._built_in:
            return self._built_in.reply_if_prepared(texts[at], lists[at], self.reach)
        return self.replies([(texts[at], lists[at])]) if self.is_prepared(lists[at]) else []

    @cached_property
    def native_replies(self) -> Callable[[list[bytes]], list[bytes]] | None:
        """What replies to packed findings with no Python, if it is the built-in ranker."""
        return self.ranker.replier(self.reach) if type(self.ranker) is CatalogueRanker else None

    @cached_property
    def takes_findings(self) -> bool:
        """Whether it is a built-in scorer. A plug-in is given a question's text."""
        if type(self.scorer) is ReferenceScorer:
            return True
        return type(self.ranker) is CatalogueRanker or bool(self._built_in and not self.ranker)

    def given(self, text: str, findings: bytes) -> str | bytes | tuple[str, bytes]:
        """What the scorer gets of a question that a hub has read. The model scorer gets both."""
        if self.takes_findings:
            return findings
        takes_both = _speaks_for(
            self.scorer, "_takes_both", ("score", "score_batch", "for_catalogue")
        )
        return (text, findings) if takes_both else text

    @cached_property
    def _built_in(self) -> ProfileScorer | None:
        """The scorer, unless it is a plug-in or one has changed it."""
        is_unchanged = _speaks_for(self.scorer, "reply_if_prepared", ("score", "score_batch"))
        return self.scorer if type(self.scorer) is ProfileScorer and is_unchanged else None

    def replies(self, requests: Sequence[Request]) -> list[bytes]:
        """What the node publishes for each request. Raises whatever the scorer does."""
        if type(self.ranker) is CatalogueRanker:
            return self.ranker.replies([asked for asked, _ in requests], self.reach)
        ranker: Any = self.ranker
        if ranker is not None:
            return [self._open(*ranker.best(asked, MOST_NAMED)) for asked, _ in requests]
        if self.catalogue is not None:
            requests = [(asked, self.catalogue.texts.copy()) for asked, _ in requests]
        scorer: Any = self.scorer
        if self.takes_batches:
            weights = scorer.score_batch(list(requests))
        else:
            weights = [scorer.score(*request) for request in requests]
        if len(weights) != len(requests):
            raise BadWeights(f"{len(weights)} results for {len(requests)} requests")
        return [
            self.reply(each, len(asked[1])) for each, asked in zip(weights, requests, strict=True)
        ]

    def reply(self, weights: Sequence[float], candidates: int) -> bytes:
        """What the node publishes for one weight for each candidate."""
        _require_order(weights)
        if len(weights) != candidates:
            raise BadWeights(f"{len(weights)} weights for {candidates} candidates")
        if self.catalogue is None:
            return reply_to(range(candidates), weights, self.reach)
        values = np.asarray(weights, np.float64)
        if not 0 <= values.min() <= values.max() < np.inf:  # those that won't be named, too
            raise BadWeights("each weight must be finite and not negative")
        places = best_places(values, MOST_NAMED)
        return self._open(places, values[places].tolist())

    def _open(self, places: Sequence[int], weights: Sequence[float]) -> bytes:
        _require_order(places, weights)
        if len(places) > MOST_NAMED:
            raise BadWeights(f"name at most {MOST_NAMED} places, each once with a weight")
        return reply_to(places, weights, self.reach, len(self.catalogue or ()))


def _require_order(*given: object) -> None:
    """A dict would be read as its keys. Its `keys()` and `values()` do have an order."""
    for each in given:
        if type(each) is not list and isinstance(each, Mapping | set | frozenset | bytes):
            raise BadWeights(f"a list or an array is needed, and not {type(each).__name__}")


def best_places(weights: NDArray[np.floating], count: int) -> list[int]:
    """The places of the highest weights above zero. Among equals, the first places win."""
    least = np.partition(weights, -count)[-count] if len(weights) > count else 0
    rivals = np.flatnonzero((weights >= least) & (weights > 0))
    places: list[int] = rivals[np.argsort(-weights[rivals], kind="stable")[:count]].tolist()
    return places


def _speaks_for(scorer: Scorer, shortcut: str, plainer: Sequence[str]) -> bool:
    """Whether it has this method, and has not overridden a `plainer` one since.

    A plug-in that wraps or extends another scorer may change `score`, and inherit the shortcut
    without knowing of it. Calling that would bypass the plug-in, and any privacy rule of its own.
    """
    namespaces = [getattr(scorer, "__dict__", {}), *map(vars, type(scorer).__mro__)]
    for names in namespaces:
        if shortcut in names:
            return True
        if any(each in names for each in plainer):
            return False
    return hasattr(scorer, shortcut)


def open_configured(config: NodeConfig, snapshot: Path | None) -> OpenScorer:
    """Opens the configured scorer on a snapshot, and works out the node's fingerprint."""
    if snapshot and config.needs_patients:
        check_patients(snapshot)
    factory, options, support_step = config.scoring
    try:
        scorer = resolve_name(factory)(
            config.name, {**options, "snapshot": snapshot and str(snapshot)}
        )
    except ConcordanceError:
        raise
    except (Exception, SystemExit) as error:
        place = traceback.extract_tb(error.__traceback__)[-1]  # its words may quote a note
        cause = repr(error) if isinstance(error, ImportError) else type(error).__name__
        raise ConcordanceError(
            f"the scorer {factory} did not open: {cause} at {place.filename}:{place.lineno}"
        ) from error
    if not isinstance(getattr(scorer, "fingerprint", None), str) or not hasattr(scorer, "score"):
        raise ConcordanceError(f"the scorer {factory} needs a string `fingerprint` and `score`")
    rounding = f"steps up to {support_step}" if support_step > 1 else 1  # as stored epochs have it
    identity = [factory, scorer.fingerprint, options, rounding]
    reference = _over_reference(scorer, snapshot)
    identity += [reference.fingerprint] if reference.fingerprint else []
    encoded = json.dumps(identity, sort_keys=True, default=str).encode()
    fingerprint = hashlib.sha256(encoded).hexdigest()[:32]
    settings = _SEARCHING if getattr(reference, "inline", False) else config.scorer
    other = OpenScorer(reference, snapshot, fingerprint, settings)
    return OpenScorer(scorer, snapshot, fingerprint, config.scorer, reference=other)


def _over_reference(scorer: Any, snapshot: Path | None) -> Scorer:
    """It is built in, whatever scores the notes. The model scorer lends it its judges."""
    if (search := open_reference(snapshot)) is None:
        return NoReference()
    return scorer._over_reference(search) if hasattr(scorer, "_over_reference") else search
