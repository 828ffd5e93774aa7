"""A plug-in scorer that is the built-in one, until a file named for its node scripts it."""

import ctypes
import json
import os
import random
import time
from pathlib import Path

from concordance.node.search.scorer import open_scorer

FACTORY = "tests.faults.scorers:Scripted"
PLAIN = "tests.faults.scorers:Plain"
BATCH_DEPENDENT = "tests.faults.scorers:BatchDependent"
SERVED = "tests.faults.scorers:Served"


def script(cluster, name, **settings):
    """`delay_s`, `blocks_s`, `raises` and `crashes`, on questions in `only`, and not `cached`;
    `noise` in levels; `drifted`, `drifted_on` some questions, or `drifted_in` one value of the
    option `edition`; `lists_of`, the lengths that it can score. None changes its fingerprint.
    """
    draft = cluster.processes[name].data_dir / "script.draft"
    draft.write_text(json.dumps(settings))
    draft.rename(draft.with_suffix(".json"))


def is_delaying(cluster, name):
    """Whether a script that `tells` has met one of its questions."""
    return (cluster.processes[name].data_dir / "script.met").exists()


def calls_of(cluster, name):
    """How many questions a script that `counts` has met."""
    return (cluster.processes[name].data_dir / "script.calls").stat().st_size


class Scripted:
    def __init__(self, name, options):
        self._scorer = open_scorer(name, options)
        self._path = Path(options["snapshot"]).parents[1] / "script.json"
        self._script, self._edition = (None, {}), options.get("edition", 0)
        self.fingerprint = self._scorer.fingerprint

    def score(self, question, candidates):
        settings = self._settings()
        is_cached = question in settings.get("cached", ())
        if not is_cached and question in settings.get("only", [question]):
            if settings.get("tells"):
                self._path.with_suffix(".met").touch()
            if settings.get("counts"):
                with self._path.with_suffix(".calls").open("ab") as calls:
                    calls.write(b".")
            fewest, most = settings.get("lists_of", (0, len(candidates)))
            if settings.get("raises") or not fewest <= len(candidates) <= most:
                raise RuntimeError(f"cannot score {question}")
            if settings.get("crashes"):
                os._exit(1)
            if "blocks_s" in settings:  # holding the GIL, as a runaway regular expression does
                ctypes.PyDLL(None).usleep(int(settings["blocks_s"] * 1e6))
            time.sleep(settings.get("delay_s", 0))
        weights = list(self._scorer.score(question, candidates))
        if noise := settings.get("noise"):
            weights = [each * 2 ** random.gauss(0, noise / 8) for each in weights]
        is_drifted = settings.get("drifted") or settings.get("drifted_in") == self._edition
        is_drifted = is_drifted or question in settings.get("drifted_on", ())
        return weights[::-1] if is_drifted else weights

    def _settings(self):
        stamp = self._path.stat().st_mtime_ns if self._path.exists() else None
        if stamp != self._script[0]:
            self._script = stamp, json.loads(self._path.read_text())
        return self._script[1]


class Plain:
    """Scores as `Scripted` does with no script."""

    def __init__(self, name, options):
        scorer = open_scorer(name, options)
        self.score, self.fingerprint = scorer.score, scorer.fingerprint


class BatchDependent(Scripted):
    """Like a model that is quantised for each batch: it is exact only for a question on its own."""

    def score_batch(self, requests):
        error = min(len(requests) - 1, 4) / 10
        weights = [self.score(*request) for request in requests]
        return [[each[0] + error * sum(each), *each[1:]] for each in weights]


class Served:
    """Like a model server: a call takes `call_s`, and `each_s` more for each question in it."""

    def __init__(self, name, options):
        self._call_s, self._each_s = options.pop("call_s"), options.pop("each_s")
        self._scorer = open_scorer(name, options)
        self.fingerprint = self._scorer.fingerprint
        self._known = {}

    def score(self, question, candidates):
        return self.score_batch([(question, candidates)])[0]

    def score_batch(self, requests):
        time.sleep(self._call_s + self._each_s * len(requests))
        keys = [(question, *candidates) for question, candidates in requests]
        for key in set(keys) - self._known.keys():
            self._known[key] = list(self._scorer.score(key[0], list(key[1:])))
        return [self._known[key] for key in keys]
