"""Joins the built-in scorer's chances with the models'."""

import hashlib
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from concordance.node.models.descriptions import Description, described
from concordance.node.models.embeddings import Embedder, likenesses
from concordance.node.models.judges import Judge, LanguageModel, Reranker, shares, weigh_again
from concordance.node.models.passages import JudgedReference
from concordance.node.models.server import Unreachable
from concordance.node.models.settings import read_options
from concordance.node.models.vector_files import Vectors
from concordance.node.models.vocabulary import spellings_in
from concordance.node.patience import Busy
from concordance.node.reference.scorer import ReferenceScorer
from concordance.node.scorer import Scorer, best_places
from concordance.node.search.arithmetic import Floats
from concordance.node.search.manifest import read_manifest
from concordance.node.search.recent import RecentlyUsed
from concordance.node.search.scorer import ProfileScorer, open_scorer
from concordance.reading.rules import RULES
from concordance.wire.catalogue import MAX_CONDITIONS, Condition

_METHOD = "models-3"  # part of the fingerprint. Change it with any change that could alter a score.
_TRIAL = "Wheeze and a cough at night", [Description("asthma", ""), Description("gout", "")]

_Compare = Callable[
    [Vectors], Vectors
]  # from a question's vector to its cosine with each candidate


_Question = str | tuple[str, bytes]  # its text, and the findings if a hub has read it


class _Ranker(NamedTuple):
    best: Callable[[_Question, int], tuple[list[int], list[float]]]


class ModelScorer:
    """The configured models, with the profiles of one snapshot. Threads may share one."""

    only_snapshot = True
    _takes_both = True  # the models read a question's text, and the profiles its findings

    def __init__(self, name: str, options: Mapping[str, object]) -> None:
        settings = read_options(options)
        self._search, snapshot = open_scorer(name, options), Path(settings.snapshot)
        self._judges: list[Judge] = []
        if settings.reranker:
            self._judges.append(Reranker(settings.reranker))
        if settings.language_model:
            self._judges.append(LanguageModel(settings.language_model))
        try:
            forms = [word for judge in self._judges for word in judge.try_out(*_TRIAL)]
            embeddings = settings.embeddings
            self._embedder = Embedder(embeddings, snapshot) if embeddings else None
        except Unreachable as error:
            raise Busy(str(error)) from None
        # It must not refer to `self`, or the snapshot's files would stay open until a collection.
        self._describe = describe = partial(
            _description, self._search, spellings_in(snapshot, settings.min_patients)
        )
        self._listed = RecentlyUsed[str, Description](
            lambda text: describe(Condition(text)), MAX_CONDITIONS
        )
        identity = [_METHOD, self._search.fingerprint, read_manifest(snapshot).documents_digest]
        identity += [self._embedder.model, RULES] if self._embedder else []
        self.fingerprint = hashlib.sha256(" ".join(identity + forms).encode()).hexdigest()

    def describe(self, condition: Condition) -> Description:
        """All that a model is told of this condition's patients."""
        return self._describe(condition)

    def _over_reference(self, search: ReferenceScorer) -> Scorer:
        """The same judges weigh passages too."""
        return JudgedReference(search, self._judges) if self._judges else search

    def score(self, question: _Question, candidates: Sequence[str]) -> list[float]:
        """Each candidate's chance."""
        descriptions = [self._listed[each] for each in candidates]
        compare = self._embedder.of_list(descriptions).dot if self._embedder else None
        text, searched = _parts_of(question)
        found = np.array(self._search.score(searched, candidates))
        chances: list[float] = self._chances(text, found, descriptions, compare).tolist()
        return chances

    def for_catalogue(self, conditions: Sequence[Condition]) -> _Ranker:
        """Fits the built-in model, and embeds the descriptions that are new."""
        search = self._search.for_catalogue(conditions)
        descriptions = list(map(self.describe, conditions))
        embedder = self._embedder
        compare = partial(likenesses, embedder.index(descriptions)) if embedder else None

        def best(question: _Question, count: int) -> tuple[list[int], list[float]]:
            text, searched = _parts_of(question)
            places, weights = search.best(searched, count)
            found = np.zeros(len(descriptions))
            found[places] = weights
            chances = self._chances(text, found, descriptions, compare)
            places = best_places(chances, count)
            return places, chances[places].tolist()

        return _Ranker(best)

    def _chances(
        self,
        question: str,
        found: Floats,
        descriptions: Sequence[Description],
        compare: _Compare | None,
    ) -> Floats:
        """A sum, and not a product, so that a model can't rule out what the notes point to."""
        chances: Floats = found / found.sum()
        if self._embedder and compare:
            served, cosines = self._embedder.served, compare(self._embedder.of_question(question))
            chances *= 1 - served.share
            chances += served.share * shares(served.sharpness * cosines)
        return weigh_again(self._judges, question, chances, descriptions.__getitem__)


def _parts_of(question: _Question) -> tuple[str, str | bytes]:
    return (question, question) if isinstance(question, str) else question


def _description(
    search: ProfileScorer, spellings: Mapping[int, str], condition: Condition
) -> Description:
    return described(condition.text, search.findings_of(condition), spellings)
