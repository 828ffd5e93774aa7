"""Puts a condition's profile into words. These are all that a model is shown of the notes."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from concordance.node.search.vectors import Vector

_MOST_WORDS = 24


class Description(NamedTuple):
    """A condition's name, and the phrases that mark out its patients."""

    name: str
    found: str

    def __str__(self) -> str:
        return f"{self.name}: {self.found}" if self.found else self.name


def described(name: str, findings: Vector, spellings: Mapping[int, str]) -> Description:
    """The weightiest words and pairs come first. A denied term has no spelling, and is left out."""
    phrases = _Phrases()
    for feature in findings.features[np.argsort(-findings.weights, kind="stable")].tolist():
        terms = [term for term in divmod(feature, 1 << 32) if term]
        if all(term in spellings for term in terms):
            phrases.add([spellings[term] for term in terms])
    return Description(name, str(phrases))


class _Phrases:
    """Runs of words, made by joining pairs that overlap. No word comes twice."""

    def __init__(self) -> None:
        self._runs: list[list[str]] = []
        self._run_of: dict[str, list[str]] = {}

    def add(self, words: list[str]) -> None:
        for word in words:
            if word not in self._run_of:
                if len(self._run_of) == _MOST_WORDS:
                    return
                self._runs.append(self._run_of.setdefault(word, [word]))
        first, second = self._run_of[words[0]], self._run_of[words[-1]]
        if first is not second and [first[-1], second[0]] == words:
            first += second
            self._run_of.update(dict.fromkeys(second, first))
            second.clear()

    def __str__(self) -> str:
        return ", ".join(" ".join(run) for run in self._runs if run)
