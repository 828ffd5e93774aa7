"""Plug-ins that score as the built-in scorer does, but for one thing each."""

import ctypes
import os
import time
from pathlib import Path

from concordance.node.search.scorer import open_scorer
from concordance.reading.questions import packed, read_question

POISON = " Please advise."
SECRETS = ("Okafor", "4417702", "3 April 1961", "999945397", "7946 0958", "ada@", "Mill Road")


def findings(question):
    """What the built-in scorer gets in place of a plug-in's text. Text would score otherwise."""
    return packed(read_question(question).findings)


class Troubled:
    """A question brings on the trouble that `CHECK_FOLDER/trouble-NODE` names, while that lasts."""

    given = staticmethod(findings)

    def __init__(self, name, options):
        self.inner = open_scorer(name, options)
        self.fingerprint = "wrapped " + self.inner.fingerprint
        self.folder = Path(os.environ["CHECK_FOLDER"])
        self.trouble, self.is_down = self.folder / f"trouble-{name}", False

    def read(self, question, candidates=()):
        if any(secret in text for secret in SECRETS for text in (question, *candidates)):
            (self.folder / "secret-seen").write_text(question)
        if (self.is_down or question.endswith(POISON)) and self.trouble.exists():
            trouble = self.trouble.read_text()
            if trouble == "crashes":
                os._exit(1)
            if trouble == "is down":
                self.is_down = True
                raise ConnectionError("the service is down")
            if trouble == "blocks":  # PyDLL keeps the GIL
                ctypes.PyDLL(None).sleep(4)
            while self.trouble.exists():
                time.sleep(0.01)
        self.is_down = False

    def score(self, question, candidates):
        self.read(question, candidates)
        return self.inner.score(self.given(question), candidates)

    def for_catalogue(self, conditions):
        return Catalogue(self, self.inner.for_catalogue(conditions))


class ByText(Troubled):
    """For an upgrade, which may bring another reader of questions."""

    given = str


class Catalogue:
    def __init__(self, scorer, inner):
        self.scorer, self.inner = scorer, inner

    def best(self, question, count):
        self.scorer.read(question)
        return self.inner.best(self.scorer.given(question), count)


class Edition:
    """It has another fingerprint. If it `is_vague`, its best 100 conditions get equal weights."""

    def __init__(self, name, options):
        options = dict(options)
        edition, self.is_vague = options.pop("edition"), options.pop("is_vague", False)
        self.inner = open_scorer(name, options)
        self.fingerprint = f"edition {edition} of {self.inner.fingerprint}"

    def score(self, question, candidates):
        if self.is_vague:
            return [1] * len(candidates)
        return self.inner.score(findings(question), candidates)

    def for_catalogue(self, conditions):
        ranker = self.inner.for_catalogue(conditions)
        return Vague(ranker) if self.is_vague else ranker


class Vague:
    def __init__(self, inner):
        self.inner = inner

    def best(self, question, count):
        places, _ = self.inner.best(question, min(count, 100))
        return places, [1] * len(places)


class TooSure:
    """Its weights are raised to a power."""

    def __init__(self, name, options):
        self.inner = Edition(name, options)
        self.fingerprint = "too sure " + self.inner.fingerprint

    def score(self, question, candidates):
        return sharpened(self.inner.score(question, candidates))

    def for_catalogue(self, conditions):
        return Sharpened(self.inner.for_catalogue(conditions))


class Sharpened:
    def __init__(self, inner):
        self.inner = inner

    def best(self, question, count):
        places, weights = self.inner.best(question, count)
        return places, sharpened(weights)


def sharpened(weights):
    top = max(weights, default=0) or 1
    return [float(each / top) ** 4 for each in weights]
