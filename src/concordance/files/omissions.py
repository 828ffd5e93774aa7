"""What indexing left out, and why."""

from collections import Counter


class Omissions:
    """For each reason, a count and the first example. A reason completes "Left out ..."."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._examples: dict[str, str] = {}

    def add(self, reason: str, example: object = "", count: int = 1) -> None:
        """Counts things left out for this reason, and keeps the first example."""
        if count:
            self.counts[reason] += count
            self._examples.setdefault(reason, str(example))

    def lines(self) -> list[str]:
        """One sentence for each reason, to show to the operator."""
        return [
            f"Left out {reason}: {count:,}"
            + (f", such as {self._examples[reason]!r}." if self._examples[reason] else ".")
            for reason, count in self.counts.items()
        ]
