"""What the replays of one calibration have shown of each member. There is no I/O or clock here."""

import math
import random
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice

from concordance.epoch.record import Calibration, EpochRecord, ScoredQuestion
from concordance.hub.nodes.catches import Rows, name_of_case
from concordance.hub.nodes.noise import NoiseWatch, hardest
from concordance.hub.nodes.repeats import Lean, differs, with_answer_at
from concordance.merge.levels import FULL_REACH
from concordance.wire.messages import Catch

_OUTLIERS = 2  # of a node's failed cases, that it need not repeat however few those are
_MOST_SILENCES = 3
PROBES, _MOST_PROBES = 4, 64  # at once
_QUEUEING_SHARE = 1 / 32  # of a replay's deadline. Other hubs may be asking live questions.
_IDLE_SHARE = 1 / 4  # likewise, if they can't be

Cases = list[ScoredQuestion]


class Sweep:
    """The cases that one process has yet to repeat before it first counts."""

    def __init__(self, process: bytes = b"", cases: Iterable[ScoredQuestion] = ()) -> None:
        self.process, self.left = process, {id(each): each for each in cases}
        self.heard: dict[int, bytes] = {}  # its replies to other hubs, by the case's id
        self.is_stuck = False  # it answered none of the last, so another case must show why
        self.width = PROBES
        self._quickest_s = math.inf
        self._silences = Counter[int]()

    def pace(self, took_s: float, deadline_s: float, *, is_whole: bool, is_in_use: bool) -> None:
        """Asks more at once for as long as that takes no longer, as with a model that batches.

        A node that answers nobody need only keep the deadline. A busy hub's own delays then don't
        shrink its rounds, which would make that hub busier.
        """
        if is_whole:
            self._quickest_s = min(self._quickest_s, took_s)
        most_s = self._quickest_s + _QUEUEING_SHARE * deadline_s
        has_room = is_whole and took_s <= max(most_s, 0 if is_in_use else _IDLE_SHARE * deadline_s)
        self.width = min(2 * self.width, _MOST_PROBES) if has_room else max(self.width // 2, PROBES)

    def next_heard(self) -> list[tuple[ScoredQuestion, bytes]]:
        """Some of the cases that are left and need not be asked, with their replies."""
        self.heard = {key: reply for key, reply in self.heard.items() if key in self.left}
        return [(self.left[key], self.heard[key]) for key in islice(self.heard, _MOST_PROBES)]

    def next_to_ask(self, sendable: Callable[[Cases], Iterable[ScoredQuestion]]) -> Cases:
        """The first that are left. Any that may not be sent are dropped."""
        while first := list(islice(self.left.values(), self.width)):
            asked = list(sendable(first))
            for key in set(map(id, first)).difference(map(id, asked)):
                del self.left[key]
            if asked:
                return asked
        return []

    def end(self) -> None:
        """For when it has passed elsewhere."""
        self.left.clear()
        self.heard.clear()

    def note(self, asked: list[ScoredQuestion], answered: list[ScoredQuestion]) -> None:
        """One that it keeps failing beside others is dropped, since silence costs no coverage."""
        sent, done = set(map(id, asked)), set(map(id, answered))
        self.is_stuck = bool(self.left) and not done
        self._silences.update(sent - done if done else ())
        done.update(at for at in sent if self._silences[at] >= _MOST_SILENCES)
        for key in done:
            self.left.pop(key, None)
        if not self.left:
            self.end()


@dataclass
class Standing:
    """What replays have shown of one member, over all its links."""

    lean: Lean = field(default_factory=Lean)
    watch: NoiseWatch | None = None  # if it is noisy, and so can't be judged by one reply
    heeded: dict[bytes, int] = field(default_factory=dict)  # each catch's time, by its row
    is_caught: bool = False
    # A node must pass the questions that it failed, and not just a luckier draw.
    failed: list[ScoredQuestion] = field(default_factory=list)
    pending: list[ScoredQuestion] = field(default_factory=list)  # that it has yet to repeat
    # It may be wrong on only some calls, as when one backend in four has another model.
    owed: int = 0
    sweep: Sweep = field(default_factory=Sweep)

    def watch_afresh(self, noise: int, *, was_scored_twice: bool) -> None:
        """Forgets the replays so far."""
        self.watch = NoiseWatch(noise, was_scored_twice=was_scored_twice)
        self.lean = self.watch.lean


class Replayed:
    """One calibration's cases that can be asked again, and each member's standing, by seat."""

    def __init__(self, record: EpochRecord, calibration: Calibration) -> None:
        self.record = record
        self.questions = sample = calibration.sample(len(calibration.cutoff))
        self.extra = calibration.extra  # of these, only the answers' levels are known
        self.cases = [*sample, *self.extra]
        self.places = {id(each): at for at, each in enumerate(self.cases)}
        self.standings = [Standing() for _ in record.members]
        self.row = Rows(record, calibration).name  # by seat
        noises = dict(calibration.noises)
        self._hard = hardest(sample, record.ramp, record.steps, record.budget) if noises else set()
        for member, standing in zip(record.members, self.standings, strict=True):
            if member.name in noises:
                is_twice = member.name in calibration.scored_twice
                standing.watch_afresh(noises[member.name], was_scored_twice=is_twice)

    @cached_property
    def _named(self) -> list[tuple[bytes, ScoredQuestion]]:
        return [(name_of_case(each.asked), each) for each in self.cases]

    def begin_sweep(self, seat: int, process: bytes, dice: random.Random) -> None:
        """Starts a process that has yet to pass on every case, unless it has begun already."""
        if self.standings[seat].sweep.process == process:
            return
        cases = [each for each in self.cases if is_recorded(each, seat)]
        self.standings[seat].sweep = Sweep(process, dice.sample(cases, len(cases)))

    def owe(self, seat: int, catches: Collection[Catch], just_failed: list[ScoredQuestion]) -> None:
        """Starts the member on all that it must repeat for these catches."""
        standing, names = self.standings[seat], {name for each in catches for name in each.cases}
        names.update(name_of_case(each.asked) for each in just_failed)
        named = [(name, each) for name, each in self._named if is_recorded(each, seat)]
        earlier = [each for name, each in named if name in names and each not in just_failed]
        standing.is_caught, standing.failed = True, just_failed + earlier
        standing.pending = list(standing.failed)
        standing.sweep.heard.clear()  # they may be from before it is mended
        if names - {name for name, _ in named} or not all(each.cases for each in catches):
            standing.pending += [each for name, each in named if name not in names]
        own = (each.run_length for each in catches if each.row == self.row(seat))
        standing.owed = max(own, default=0)
        standing.heeded.update((each.row, each.time_ms) for each in catches)

    def note(self, seat: int, probe: ScoredQuestion, reply: bytes) -> tuple[bool, bool]:
        """Whether this replay shows a change, and whether the reply is the very same.

        A noisy node's shows a change together with those before it.
        """
        standing = self.standings[seat]
        if probe.replies:
            recorded = probe.replies[seat] or b""
        else:
            level = probe.levels[seat] - (standing.watch.noise if standing.watch else 0)
            recorded = with_answer_at(level, reply, probe.asked)
        if watch := standing.watch:
            watch.note(reply, recorded, probe, probe.asked.as_read in self._hard)
            return watch.has_changed, reply == recorded
        if differs(reply, recorded, probe.asked):
            return True, False
        standing.lean.note(reply, recorded, probe)
        return False, reply == recorded

    def fallen(self, seat: int) -> list[ScoredQuestion] | None:
        """The cases that show it, if its right answers keep falling, alone or with other nodes'."""
        standing = self.standings[seat]
        if suspects := standing.lean.suspects():
            return suspects
        still = [each for each in standing.failed if standing.lean.shift(each) > 0]
        if len(still) > max(len(standing.failed) // 2, _OUTLIERS):
            return still
        if not standing.watch:
            return None
        everyone = [each.watch for each in self.standings if each.watch]
        return [] if standing.watch.falls_with(everyone, self.record.budget) else None


def is_recorded(case: ScoredQuestion, seat: int) -> bool:
    """Whether a replay could be compared: with the member's reply, or a level that can fall."""
    return case.replies[seat] is not None if case.replies else case.levels[seat] < FULL_REACH
