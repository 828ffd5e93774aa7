"""A scorer that asks the hospital's own HTTP service, such as a language model over its records.

Put this file on the node's PYTHONPATH, and add to the node's configuration:

    [scorer]
    factory = "http_scorer:open_scorer"
    concurrency = 8
    batch_size = 32
    options = { url = "http://127.0.0.1:9000/score", timeout_s = 10 }

The service takes a POST, and names the model and records that it used in `version`:

    {"min_patients": 5, "requests": [{"question": "...", "candidates": ["...", "..."]}]}
    {"version": "model-7/records-2031-04", "weights": [[0.9, 0.1]]}

The service must apply the privacy floor itself. The epoch's deadline must cover its answer time.
"""

import json
import urllib.error
import urllib.request
from collections.abc import Mapping, Sequence
from typing import Any

from concordance.node.plugins import Busy

Request = tuple[str, Sequence[str]]


class HttpScorer:
    def __init__(self, url: str, timeout_s: float, min_patients: int) -> None:
        self._url, self._timeout_s, self._min_patients = url, timeout_s, min_patients
        # Questions must not pass through a proxy that the environment happens to name.
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.fingerprint: str = self._post([])["version"]

    def score(self, question: str, candidates: Sequence[str]) -> list[float]:
        return self.score_batch([(question, candidates)])[0]

    def score_batch(self, requests: Sequence[Request]) -> list[list[float]]:
        """Any failure raises, so the node counts as missing. Zeros would count as its opinion."""
        reply = self._post(requests)
        if reply["version"] != self.fingerprint:
            raise RuntimeError("the service has changed: restart the node, then calibrate")
        return list(reply["weights"])

    def _post(self, requests: Sequence[Request]) -> Any:
        body = {
            "min_patients": self._min_patients,
            "requests": [{"question": text, "candidates": list(each)} for text, each in requests],
        }
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(self._url, json.dumps(body).encode(), headers)
        try:
            with self._opener.open(request, timeout=self._timeout_s) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            if error.code in (429, 503):  # the node then waits, and calls again
                raise Busy(f"the service said {error.code}") from error
            raise


def open_scorer(name: str, options: Mapping[str, Any]) -> HttpScorer:
    return HttpScorer(options["url"], options.get("timeout_s", 10), options["min_patients"])
