"""The hubs as witnesses of each node's exclusions.

A node that comes back whole from a backup can't tell that it has excluded anyone since, and would
score cases on their own patients' notes. But each change to its exclusions has a *mark*, which it
shows the hubs and writes on any cases that it draws. A calibration keeps the marks beside the cases
that rest on them, and a hub shows a node its own before it asks anything. A node that lacks one
scores no calibration. A liar's false marks bar only itself.

A replica tells the others a mark before it says that it has it, and tells all that it has on each
new link. A calibration needs a majority, so its hub knows every mark that a majority has saved.

The commands that index or exclude ask the replicas too: see node/witnesses.py. Nothing here knows
sockets or clocks.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from concordance.wire.draw_marks import with_check
from concordance.wire.tickets import MarksKept

Marks = tuple[tuple[str, int], ...]  # each with its node's name

_KEPT = 16  # of a node's newest. One that has heard of a lost mark makes no more.


def with_draws(stored: Marks, cases: Iterable[LabelledQuestion]) -> Marks:
    """The stored marks, and those that these cases were drawn under."""
    given = {_read(each.draw_mark) for each in cases if each.draw_mark}
    return tuple(sorted(given.union(stored)))


def _read(text: str) -> tuple[str, int]:
    name, rest = text.split("@")
    mark = rest.rpartition("-")[2]
    if text != with_check(name, int(mark)):
        detail = (
            f"the draw_mark {text!r} is mistyped, or is from before version 0.6.0. Give the one "
            "that `node index` prints when it is given these patients' list"
        )
        raise HubRefusal("invalid_request", detail)
    return name, int(mark)


class ExclusionMarks:
    """Those that nodes have shown the replicas, and those of its last calibration."""

    def __init__(self) -> None:
        self.heard: dict[str, list[int]] = {}
        self.tell: Callable[[dict[str, list[int]]], None] = lambda marks: None  # the other replicas
        self._required: dict[str, set[int]] = {}
        self._waiting: dict[str, tuple[int, Callable[[MarksKept], object]]] = {}

    def hear(self, name: str, mark: int) -> None:
        """A node shows its newest, or 0."""
        if mark and self.add(name, [mark]):
            self.tell({name: [mark]})

    def add(self, name: str, marks: Iterable[int]) -> bool:
        """Whether any of them is news."""
        before = self.heard.get(name, [])
        self.heard[name] = sorted({*marks, *before})[-_KEPT:]
        return self.heard[name] != before

    def witness(self, name: str, mark: int, reply: Callable[[MarksKept], object]) -> None:
        """Hears a mark, and replies once it is on disk. A node's next request replaces its last."""
        self.hear(name, mark)
        self._waiting[name] = mark, reply

    def note_saved(self, on_disk: Mapping[str, list[int]]) -> None:
        """Call it often, with what the disk has of `heard`. No dropped mark is awaited."""
        for name, (mark, reply) in list(self._waiting.items()):
            if mark in on_disk.get(name, ()) or mark not in self.heard.get(name, ()):
                del self._waiting[name]
                reply(MarksKept(self.of(name)))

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
