"""The hubs as witnesses of each node's exclusions.

A node that comes back whole from a backup can't tell that it has excluded anyone since, and would
score cases on their own patients' notes. But each change to its exclusions has a *mark*, which it
shows the hubs and writes on any cases that it draws. A calibration keeps the marks beside the cases
that rest on them, and a hub shows a node its own before it asks anything. A node that lacks one
scores no calibration. A liar's false marks bar only itself. Nothing here knows sockets or clocks.
"""

from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from concordance.wire.draw_marks import with_check

Marks = tuple[tuple[str, int], ...]  # each with its node's name

_KEPT = 16  # of a node's newest. One that has heard of a lost mark makes no more.


def with_draws(stored: Marks, cases: Iterable[LabelledQuestion]) -> Marks:
    """The stored marks, and those that these cases were drawn under."""
    given = {_read(each.draw_mark) for each in cases if each.draw_mark}
    if any({(name, mark + 1), (name, mark + 2)} <= given for name, mark in given):
        detail = "the draw_marks count up, as a spreadsheet fills them; give the printed one"
        raise HubRefusal("invalid_request", detail)
    return tuple(sorted(given.union(stored)))


def _read(text: str) -> tuple[str, int]:
    name, rest = text.split("@")
    check, _, mark = rest.rpartition("-")
    if check and text != with_check(name, int(mark)):
        detail = f"the draw_mark {text!r} is mistyped; give the one that `node index` printed"
        raise HubRefusal("invalid_request", detail)
    return name, int(mark)


class ExclusionMarks:
    """Those that nodes have shown this hub, and those of its last calibration."""

    def __init__(self) -> None:
        self.heard: dict[str, list[int]] = {}
        self._required: dict[str, set[int]] = {}

    def hear(self, name: str, mark: int) -> None:
        """A node shows its newest, or 0."""
        if mark:
            self.heard[name] = sorted({mark, *self.heard.get(name, ())})[-_KEPT:]

    def require(self, marks: Marks) -> set[str]:
        """Takes a calibration's. Returns the nodes for which that is news."""
        news = {name for name, mark in marks if mark not in self._required.get(name, ())}
        self._required = defaultdict(set)
        for name, mark in marks:
            self._required[name].add(mark)
        return news

    def of(self, name: str) -> tuple[int, ...]:
        """For an announcement to that node."""
        return tuple(sorted({*self.heard.get(name, ()), *self._required.get(name, ())}))

    def kept_in(self, calibration: Calibration) -> Calibration:
        """The calibration, with every node's newest marks."""
        names = sorted({*self.heard, *self._required})
        marks = tuple((name, mark) for name in names for mark in self.of(name)[-_KEPT:])
        return replace(calibration, history=replace(calibration.history, marks=marks))
