"""Answers' summaries, packed into blocks that never change, and read back from them.

Blocks are numbered from 0 within a *volume*. One run of one hub writes a volume, for one day and
one catalogue, and its name is that day followed by random bits. So no two writers ever share a
volume, however disks are lost or rolled back, and a count says which of its blocks a replica has.

A block is a zlib-compressed MessagePack list. A volume's first blocks list the catalogue's names,
so that it can be read without any epoch. Each later one lists summaries from a single second.
"""

import secrets
import zlib
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, groupby, repeat
from operator import sub
from typing import cast

import msgspec
from msgspec.structs import replace

from concordance.wire.api import (
    MAX_SERVICES,
    AuditEntry,
    AuditSummary,
    Candidate,
    account_of,
    service_of,
)
from concordance.wire.catalogue import Condition
from concordance.wire.messages import AuditBlock

DAY_S = 86_400
NAMES = -1  # in place of a block's second
UNNAMED = "condition {:05} of a pruned catalogue"  # for a summary that was made from an entry
_RANDOM_BITS = 40
_OPEN_VOLUMES = 2 * MAX_SERVICES  # since their answers come mixed, and catalogues change
_BLOCK_BYTES = 256 << 10  # and one item more, which still fits a frame between hubs

_encode = msgspec.msgpack.Encoder().encode


class StoredSummary(msgspec.Struct, array_like=True, gc=False, omit_defaults=True):
    """Conditions are a list's texts, or else the steps from one place in the catalogue to the next.

    Steps make a set of a thousand precautions, which are in order, compress to almost nothing.
    """

    answer_id: str
    time_ms: int
    caller: str
    epoch: int
    question_hash: bytes
    answers: list[int | str]
    not_excluded: list[int | str] | None
    # A reader skips any fields at the end that it doesn't know.
    draw: str | None = None  # see draws.py
    is_withdrawal: bool = False  # the answer was refused after all, so this cancels its summary
    unproven: bool = False
    entry: bytes = b""  # the encoded `AuditEntry`, which only the journal's frames carry
    ids: list[str | None] | None = None  # of a list's `answers`. Empty: it gave none. None: unknown

    def is_by(self, caller: str | None) -> bool:
        """Whether this is the name or the account that asked. None stands for anybody."""
        return caller in (None, self.caller, account_of(self.caller).removesuffix("/"))

    def named(self, names: Sequence[Candidate]) -> AuditSummary:
        """The summary as the API gives it. `names` are its volume's."""

        def conditions(stored: list[int | str], ids: list[str | None] | None) -> list[Candidate]:
            if names:
                places = accumulate(cast(list[int], stored))  # 0.7.0 filed some under other names
                return [
                    names[e] if e < len(names) else Candidate(UNNAMED.format(e)) for e in places
                ]
            return list(map(Candidate, cast(list[str], stored), ids or repeat(None)))

        return AuditSummary(
            self.answer_id,
            self.time_ms,
            self.caller,
            self.epoch,
            self.question_hash.hex(),
            conditions(self.answers, self.ids),
            None if self.not_excluded is None else conditions(self.not_excluded, None),
            unproven=self.unproven,
            service=service_of(self.answer_id),
            ids_unknown=not names and self.ids is None and bool(self.answers),
        )


def stored_form(
    places: Sequence[int], candidates: Sequence[str], listed: Collection[int] | None
) -> list[int | str]:
    """As a summary has these, less whatever the caller's list hid."""
    if candidates:
        return [candidates[place] for place in places]
    shown = places if listed is None else [*filter(set(listed).__contains__, places)]
    return list(map(sub, shown, [0, *shown]))


def summary_of(
    entry: AuditEntry, not_excluded: Sequence[int] | msgspec.Raw | None
) -> StoredSummary:
    """What came back to the caller.

    `not_excluded` may be its `stored_form`, encoded. The summary is then fit only to be encoded.
    """
    terms, stored = (entry.candidates, entry.listed), cast("list[int | str] | None", not_excluded)
    if not (not_excluded is None or isinstance(not_excluded, msgspec.Raw)):
        stored = stored_form(not_excluded, *terms)
    return StoredSummary(
        entry.answer_id,
        entry.time_ms,
        entry.caller,
        entry.epoch,
        bytes.fromhex(entry.question_hash),
        [*stored_form(entry.kept, *terms), *entry.unweighed],
        stored,
        unproven=entry.unproven,
    )


def without_entry(summary: StoredSummary) -> StoredSummary:
    """The summary alone."""
    return replace(summary, entry=b"")


class Packer:
    """Numbers new blocks. It has a volume for each of the last few days and catalogues.

    A catalogue is given by its `encoded`, which is empty for answers from callers' own lists.
    """

    def __init__(self) -> None:
        self._volumes: dict[tuple[int, bytes], int] = {}  # the last that was used is last
        self._blocks: dict[int, int] = {}  # by volume

    def __copy__(self) -> "Packer":
        other = Packer()
        other._volumes, other._blocks = dict(self._volumes), dict(self._blocks)
        return other

    def continues(self, day: int, catalogue: bytes) -> bool:
        """Whether such summaries go into a volume that is begun, and need no blocks of names."""
        return (day, catalogue) in self._volumes

    def leave(self, volumes: Collection[int]) -> None:
        """Puts no more blocks in these."""
        self._volumes = {key: each for key, each in self._volumes.items() if each not in volumes}

    def pack(
        self, day: int, catalogue: bytes, summaries: Iterable[StoredSummary]
    ) -> Iterator[AuditBlock]:
        """The blocks that hold the summaries. `day` is the one from which they are kept."""
        begun = self._volumes.pop((day, catalogue), None)
        volume = day << _RANDOM_BITS | secrets.randbits(_RANDOM_BITS) if begun is None else begun
        self._volumes[day, catalogue] = volume
        if len(self._volumes) > _OPEN_VOLUMES:
            del self._blocks[self._volumes.pop(next(iter(self._volumes)))]
        if begun is None:
            self._blocks[volume] = 0
            yield from self._cut(volume, NAMES, names_of(catalogue))
        for second, same in groupby(summaries, lambda each: each.time_ms // 1000):
            yield from self._cut(volume, second, map(without_entry, same))

    def _cut(self, volume: int, second: int, items: Iterable[object]) -> Iterator[AuditBlock]:
        encoded: list[msgspec.Raw] = []
        size_bytes = 0
        for item in items:
            if size_bytes >= _BLOCK_BYTES:
                yield self._block(volume, second, encoded)
                encoded, size_bytes = [], 0
            encoded.append(msgspec.Raw(_encode(item)))
            size_bytes += len(encoded[-1])
        if encoded:
            yield self._block(volume, second, encoded)

    def _block(self, volume: int, second: int, encoded: list[msgspec.Raw]) -> AuditBlock:
        data = zlib.compress(_encode(encoded))
        self._blocks[volume] += 1
        return AuditBlock(volume, self._blocks[volume] - 1, second, data)


@lru_cache(maxsize=_OPEN_VOLUMES)
def names_of(catalogue: bytes) -> list[Candidate]:
    """The conditions of an encoded catalogue."""
    conditions = msgspec.msgpack.decode(catalogue, type=list[Condition]) if catalogue else []
    return [Candidate(each.text, each.id) for each in conditions]


def day_of(volume: int) -> int:
    """The day of Unix time from which a volume is kept."""
    return volume >> _RANDOM_BITS


def summaries_in(block: AuditBlock) -> list[StoredSummary]:
    """There are none in a block of names."""
    if block.second == NAMES:
        return []
    return msgspec.msgpack.decode(zlib.decompress(block.data), type=list[StoredSummary])


def check(block: AuditBlock) -> None:
    """Raises `zlib.error` or `ValueError` unless its content is whole, and of its second."""
    first = msgspec.msgpack.decode(zlib.decompress(block.data), type=list[msgspec.Raw])[0]
    if block.second == NAMES:
        msgspec.msgpack.decode(first, type=Candidate)
    elif msgspec.msgpack.decode(first, type=StoredSummary).time_ms // 1000 != block.second:
        raise ValueError("a block is filed under the wrong time")


def names_in(block: AuditBlock) -> list[Candidate]:
    """Part of a catalogue."""
    return msgspec.msgpack.decode(zlib.decompress(block.data), type=list[Candidate])
