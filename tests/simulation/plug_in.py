"""The built-in scorer as a plug-in, so that it runs in threads. It takes its host's time."""

import time

from concordance.node.search.scorer import open_scorer
from tests.simulation.machine.scheduler import world

FACTORY = f"{__name__}:PlugIn"


class PlugIn:
    def __init__(self, name, options):
        self._scorer = open_scorer(name, options)
        self.fingerprint = self._scorer.fingerprint

    def score(self, question, candidates):
        time.sleep(world.process.host.scoring_s)
        return self._scorer.score(question, candidates)
