"""Makes labelled cases in the service's own wording, from past patients' charts.

Each line of the charts is one patient: the hook's `prefetch`, with every page of its findings in
one bundle, the `time` when the chart was opened, and the `answer` as it turned out.
"""

import json
from collections import Counter
from collections.abc import Iterable
from datetime import datetime
from typing import NamedTuple

from concordance.cds.charts import DAYS, LongChart, worded
from concordance.cds.fhir import MALFORMED, Span, UnreadableChart
from concordance.errors import ConcordanceError
from concordance.wire.api import LabelledQuestion


class Cases(NamedTuple):
    """What a file of charts gave."""

    made: list[LabelledQuestion]
    unasked: int  # charts that the service would not have asked about
    left_out: int  # findings that were personal or unclear
    service: str  # that they are for. It is empty with no chart.


def cases_in(lines: Iterable[str], days: int = DAYS) -> Cases:
    """One for each chart that the service would have asked about."""
    cases, services, alike, unasked, left_out = [], set[str](), Counter[str](), 0, 0
    for number, line in enumerate(lines, 1):
        if not line.strip():
            continue
        try:
            chart = json.loads(line)
            read = worded(chart["prefetch"], days, _moment(chart["time"]))
            answer = chart["answer"].strip()
            if not answer:
                raise ValueError
        except LongChart:
            unasked += 1
            continue
        except UnreadableChart as error:
            raise ConcordanceError(f"line {number}: {error}") from None
        except MALFORMED:
            needed = "a `prefetch` of FHIR resources, a `time` and an `answer`"
            raise ConcordanceError(f"line {number} is not JSON with {needed}") from None
        services.add(read.service)
        if len(services) > 1:
            raise ConcordanceError(f"line {number}: give every chart a `patient`, or none")
        left_out += read.left_out
        if read.findings:
            question = read.whole
            alike[question] += 1  # or two patients who read alike would count as one
            cases.append(LabelledQuestion(question, answer, occurrence=alike[question]))
        else:
            unasked += 1
    return Cases(cases, unasked, left_out, "".join(services))


def _moment(written: str) -> datetime:
    if not (time := Span.written(written)).has_zone:
        raise UnreadableChart(
            "`time` needs an hour and its offset from UTC, as in 2026-06-15T09:00:00+02:00"
        )
    return time.first
