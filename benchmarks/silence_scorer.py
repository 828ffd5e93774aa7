"""The built-in scorer as a plug-in that `silence.py` can make slow or failing while it runs."""

import json
import time
from pathlib import Path

from concordance.node.search.scorer import open_scorer

ORDERS = "orders.json"  # in the node's data folder


class Troubled:
    """`delay_s` applies to the questions in `only`, or to all. With no delay, those fail."""

    def __init__(self, name, options):
        self._scorer = open_scorer(name, options)
        self._path = Path(options["snapshot"]).parents[1] / ORDERS
        self._stamp, self._orders = None, {}
        self.fingerprint = self._scorer.fingerprint

    def score(self, question, candidates):
        if self._path.exists() and (stamp := self._path.stat().st_mtime_ns) != self._stamp:
            self._orders, self._stamp = json.loads(self._path.read_text()), stamp
        only, delay_s = self._orders.get("only"), self._orders.get("delay_s", 0)
        if only is None or question in only:
            if only and not delay_s:
                raise RuntimeError("told to fail")
            time.sleep(delay_s)
        return self._scorer.score(question, candidates)
