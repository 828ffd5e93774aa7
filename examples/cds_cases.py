"""Makes labelled cases in the CDS Hooks service's own wording, from past patients' charts.

    python examples/cds_cases.py charts.jsonl > cases.jsonl
    concordance calibrate cases.jsonl --catalogue catalogue.jsonl

Each line of the charts is one patient: the hook's `prefetch`, with every page of its findings in
one bundle, the `time` when the chart was opened, and the `answer` as it turned out.
"""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from concordance import ConcordanceError
from concordance.files.charts import DAYS, MALFORMED, UnreadableChart, time_in, worded


def cases_in(lines, days=DAYS):
    """One for each chart that the service would have asked about, and the number of the others."""
    cases, tags, alike, unasked = [], set(), Counter(), 0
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
            cases.append({"question": question, "answer": answer, "occurrence": alike[question]})
        else:
            unasked += 1
    return cases, unasked


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("charts", type=Path)
    parser.add_argument("--days", type=int, default=DAYS, help="as the service is given")
    given = parser.parse_args()
    try:
        with given.charts.open(encoding="utf-8-sig") as file:
            cases, unasked = cases_in(file, given.days)
    except (ConcordanceError, OSError, UnicodeError) as error:
        sys.exit(f"{given.charts}: {error}")
    sys.stdout.writelines(json.dumps(each) + "\n" for each in cases)
    print(f"{len(cases)} cases; charts with no recent finding: {unasked}", file=sys.stderr)
