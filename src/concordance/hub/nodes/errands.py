"""Sends each node of a panel its own questions, for long work in which no node waits for another.

A node's questions are numbered from 0, and its responses are handed on in stretches.
"""

import itertools
import time
from bisect import bisect_right
from collections.abc import Callable, Sequence
from functools import cache, lru_cache
from typing import Self

import msgspec

from concordance.epoch.record import CalibrationQuestion
from concordance.epoch.shapes import scored_in_case
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.reading.questions import Read
from concordance.wire.messages import Decline, FromNode, Question, Questions, Replies, Reply

_IDS = 1 << 24  # for each set of errands
_FIRST_IDS = itertools.count(1 << 48, _IDS)  # which the fan-out never reaches
_MOST_OUT_BYTES, _BESIDE_A_CASE_BYTES = 1 << 20, 10
_MOST_ENCODED = 4_096  # only a node that is further behind has its questions encoded again

_encode = msgspec.msgpack.Encoder().encode

# Gets a seat, a question's number, and what the node sent for it and the next. None is a decline.
Take = Callable[[int, int, Sequence[bytes | None]], None]


def size_of(case: CalibrationQuestion) -> int:
    """About the bytes that it takes to send. Its findings take as many as its text."""
    return len(_encode((case.as_read, case.as_read, case.candidates))) + _BESIDE_A_CASE_BYTES


def most_at_once(sizes: Sequence[int]) -> int:
    """How many cases of these sizes may be out, and still leave a link room for live questions."""
    totals = list(itertools.accumulate(sorted(sizes, reverse=True)))
    return max(bisect_right(totals, _MOST_OUT_BYTES), 1)


class Errands:
    """Responses are heard for the length of a `with` block. `take` must check them."""

    def __init__(self, links: NodeLinks, panel: Panel, take: Take) -> None:
        self._links, self._panel, self._take = links, panel, take
        self._first_id = next(_FIRST_IDS)
        self._worded = cache(self._wording_of)  # once for all the nodes
        self._encoded = lru_cache(_MOST_ENCODED)(self._question)

    def __enter__(self) -> Self:
        self._links.errands.append(self._hear)
        return self

    def __exit__(self, *exception: object) -> None:
        self._links.errands.remove(self._hear)

    def can_send(self, seat: int) -> bool:
        """Whether the node is there, with the panel's scorer and catalogue."""
        panel = self._panel
        terms = panel.names[seat], panel.fingerprints[seat], None, panel.catalogue_digest
        return self._links.absence(*terms) is None

    def send(self, seat: int, number: int, cases: Sequence[CalibrationQuestion]) -> None:
        """The first gets this number. No answer leaves the hub."""
        panel, ids = self._panel, itertools.count(self._first_id + number)
        channel = self._links.by_name[panel.names[seat]].channel
        questions = _encode(list(map(self._encoded, ids, cases)))
        longest = max([len(each.candidates) for each in cases])
        channel.allow(len(cases), len(cases) * panel.largest_reply_bytes(longest), panel.deadline_s)
        terms = int(time.monotonic() * 1000), panel.deadline_ms, msgspec.Raw(questions)
        batch = Questions(panel.epoch, panel.scorer_at(seat), *terms, panel.catalogue_digest)
        batch.reach, batch.takes_blocks = panel.reach, True
        channel.send_now(batch)

    def _question(self, id: int, case: CalibrationQuestion) -> msgspec.Raw:
        text, findings = self._worded(case)
        return msgspec.Raw(_encode(Question(id, text, [*case.candidates], findings=findings)))

    def _wording_of(self, case: CalibrationQuestion) -> tuple[str, bytes]:
        """The calibration has read it already, in a thread, to find its cohort."""
        reader = next(iter(self._panel.readers.values()), None)
        read = Read((), (), scored_in_case(case, reader).packing) if reader else None
        return self._panel.worded(case.as_read, read)

    def _hear(self, name: str, messages: list[FromNode]) -> None:
        if (seat := self._panel.seats.get(name)) is None:
            return
        stretches: list[tuple[int, list[bytes | None]]] = []
        next_id = None
        for each in messages:
            if type(each) is Replies:
                stretches.append((each.id - self._first_id, [*each.supports]))
                next_id = None
            elif type(each) is Reply or type(each) is Decline:
                if each.id != next_id:
                    stretches.append((each.id - self._first_id, []))
                stretches[-1][1].append(each.support if type(each) is Reply else None)
                next_id = each.id + 1
        for number, sent in stretches:
            if 0 <= number < _IDS:
                self._take(seat, number, sent)
