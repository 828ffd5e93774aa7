"""Makes labelled cases in the service's own wording, from past patients' charts.

Each line of the charts is one patient: the hook's `prefetch`, with every page of its findings in
one bundle, the `time` when the chart was opened, and the `answer` as it turned out.
"""

import json
from collections import Counter
from collections.abc import Iterable

from concordance.errors import ConcordanceError
from concordance.files.charts import DAYS, MALFORMED, UnreadableChart, time_in, worded
from concordance.wire.api import LabelledQuestion


def cases_in(lines: Iterable[str], days: int = DAYS) -> tuple[list[LabelledQuestion], int]:
    """One for each chart that the service would have asked about, and the number of the others."""
    cases, tags, alike, unasked = [], set[str](), Counter[str](), 0
    for number, line in enumerate(lines, 1):
        if not line.strip():
            continue
        try:
            chart = json.loads(line)
            tag, question, _ = worded(chart["prefetch"], days, time_in(chart["time"]))
            answer = chart["answer"].strip()
        except UnreadableChart as error:
            raise ConcordanceError(f"line {number}: {error}") from None
        except MALFORMED:
            needed = "a `prefetch` of FHIR resources, a `time` and an `answer`"
            raise ConcordanceError(f"line {number} is not JSON with {needed}") from None
        tags.add(tag)
        if len(tags) > 1:
            raise ConcordanceError(f"line {number}: give every chart a `patient`, or none")
        if question:
            alike[question] += 1  # or two patients who read alike would count as one
            cases.append(LabelledQuestion(question, answer, occurrence=alike[question]))
        else:
            unasked += 1
    return cases, unasked
