"""Counts the labelled words that each reader of questions gets right, flags or misreads.

    python benchmarks/reading.py [FILE] [--errors]

A line has a snippet, `||`, and checks that are parted by `;`. A check is `words=LABEL`, where the
label is P (present), A (absent), H (history), N (another person's) or S (sought). A value's check
is `@test:words=LABEL`, with the test's name in the table, and L (low), U (high) or O (normal).
The snippets beside this file are invented and model-labelled. The reader has been tuned on them.
"""

import argparse
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from concordance.reading.findings import Finding
from concordance.reading.questions import FIRST_READER, READER, read_question

SNIPPETS = Path(__file__).with_name("reading_snippets.txt")
LABELS = {"present": "P", "absent": "A", "relative": "N", "sought": "N"}

Snippet = tuple[str, list[str]]


def snippets_in(path: Path) -> Iterator[Snippet]:
    for line in path.read_text(encoding="utf-8").splitlines():
        text, _, checks = line.partition(" || ")
        yield text.replace("\\n", "\n").replace("\\t", "\t"), checks.split("; ")


def level_of(finding: Finding) -> str:
    if finding.mark == "absent":
        return "O"
    if finding.mark != "present" or finding.past:
        return "of another time or person"
    is_high = re.search("high|raised|elevated|fever", finding.text)
    return "U" if is_high else "L" if "low" in finding.text else ""


def judged(snippet: Snippet, reader: str) -> Iterator[str]:
    """For each check: right, flagged, wrong, or "no level" for a value that stayed plain words."""
    findings, unread, _ = read_question(snippet[0], reader)
    flagged = " | ".join([*unread, *(each.text for each in findings if not each.understood)])
    for check in snippet[1]:
        words, _, label = check.rpartition("=")
        test, _, words = words.removeprefix("@").lower().rpartition(":")
        names = (test, "fever") if test == "temperature" else (test or words,)
        own = [each for each in findings if any(name in each.text.lower() for name in names)]
        if test:
            found = set(map(level_of, own)) - {""}
        else:  # a name that was split is judged by its last word
            own = own or [each for each in findings if words.split()[-1] in each.text.lower()]
            found = {"H" if each.past else LABELS[each.mark] for each in own}
            found = {"A"} if any(f"non-{words}" in each.text for each in own) else found
        if re.search(rf"(?i)(?<!\w){re.escape(words)}", flagged):
            yield "flagged"
        elif test and not found:
            yield "no level"
        else:
            yield "right" if found == {label.replace("S", "N")} else "wrong"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("file", type=Path, nargs="?", default=SNIPPETS)
    parser.add_argument("--errors", action="store_true", help="print today's reader's")
    options = parser.parse_args()
    for reader in FIRST_READER, READER:
        counts = Counter[str]()
        for snippet in snippets_in(options.file):
            for check, verdict in zip(snippet[1], judged(snippet, reader), strict=True):
                counts[verdict] += 1
                if options.errors and reader == READER and verdict != "right":
                    print(verdict, check, repr(snippet[0]), sep=" | ")
        shares = (f"{n} {kind} ({n / counts.total():.1%})" for kind, n in counts.most_common())
        print(f"{reader}: {', '.join(shares)}")


if __name__ == "__main__":
    main()
