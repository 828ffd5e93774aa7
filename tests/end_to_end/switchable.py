"""A plug-in scorer that is the built-in one until a file named for its node says otherwise."""

import time
from pathlib import Path

from concordance.node.search.scorer import open_scorer

FACTORY = "tests.end_to_end.switchable:Switchable"


def switch(cluster, names, mode):
    """`mode` is honest, raise, nan, negative or slow."""
    for name in names:
        (cluster.processes[name].data_dir / "mode").write_text(mode)


class Switchable:
    def __init__(self, name, options):
        self._scorer = open_scorer(name, options)
        self._mode = Path(options["snapshot"]).parents[1] / "mode"
        self.fingerprint = self._scorer.fingerprint

    def score(self, question, candidates):
        mode = self._mode.read_text() if self._mode.exists() else "honest"
        if mode == "raise":
            raise RuntimeError("the index is unreadable")
        if mode == "slow":
            self._mode.with_name("asked").write_text(question)
            time.sleep(0.7)
        weights = self._scorer.score(question, candidates)
        weights[0] = {"nan": float("nan"), "negative": -1.0}.get(mode, weights[0])
        return weights
