"""The scorer of `national.py`, which `outages.py` can make as slow as a model."""

import os
import time

from national_scorer import Cheap

QUESTION_S = "OUTAGES_QUESTION_S"


class Model(Cheap):
    def __init__(self, name, options):
        super().__init__(name, options)
        self._question_s = float(os.environ.get(QUESTION_S, 0))
        self.inline = not self._question_s

    def best(self, question, count):
        if self._question_s:
            time.sleep(self._question_s)
        return super().best(question, count)
