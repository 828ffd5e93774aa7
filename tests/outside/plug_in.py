"""A plug-in that scores as the built-in scorer does, until a question brings on its trouble.

The trouble is named in `trouble-NODE` in the folder `CHECK_FOLDER`, and lasts while that file does.
"""

import ctypes
import os
import time
from pathlib import Path

from concordance.node.search.scorer import open_scorer

POISON = " Please advise."
SECRETS = ("Okafor", "4417702", "3 April 1961", "999945397", "7946 0958", "ada@", "Mill Road")


class Troubled:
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
        return self.inner.score(question, candidates)

    def for_catalogue(self, conditions):
        return Catalogue(self, self.inner.for_catalogue(conditions))


class Catalogue:
    def __init__(self, scorer, inner):
        self.scorer, self.inner = scorer, inner

    def best(self, question, count):
        self.scorer.read(question)
        return self.inner.best(question, count)
