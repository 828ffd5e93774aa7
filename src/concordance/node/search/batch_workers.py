"""Shares a large hospital's batches among child processes, and takes their results in order.

The parent reads the export, which is a third of the work. So more than a few children gain nothing.
A child has one batch at a time, and ends when its input does, even if the parent is killed.
"""

import pickle
import sys
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from contextlib import ExitStack, suppress
from itertools import islice
from subprocess import PIPE, Popen
from typing import IO, cast

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.merge.workers import usable_cores
from concordance.node.search.batches import BatchReader, ReadBatch

_BATCH_DOCUMENTS = 2000
_BATCH_CHARACTERS = 2_000_000
_BATCHES_ALONE = 25  # a child takes a second to start and to fill its caches
_MOST_CHILDREN = 3


def read_batches(
    documents: Iterable[Document], is_punctuated: bool
) -> Generator[ReadBatch, None, None]:
    """They are the same with any number of cores. Close it to end the children."""
    batches, reader = _batches(documents), BatchReader()
    most = min(usable_cores() - 1, _MOST_CHILDREN)
    for batch in islice(batches, _BATCHES_ALONE if most else None):
        yield reader.read(batch, is_punctuated)
    del reader
    with ExitStack() as stack:
        busy: deque[_Child] = deque()
        for batch in batches:
            if len(busy) < most:
                stack.callback((child := _Child()).end)
            else:
                yield (child := busy.popleft()).result()
            child.give(batch, is_punctuated)
            busy.append(child)
        yield from (each.result() for each in busy)


def _batches(documents: Iterable[Document]) -> Iterator[list[Document]]:
    batch, characters = [], 0
    for document in documents:
        batch.append(document)
        characters += len(document.text)
        if len(batch) == _BATCH_DOCUMENTS or characters > _BATCH_CHARACTERS:
            yield batch
            batch, characters = [], 0
    if batch:
        yield batch


class _Child:
    """A process pool would run the caller's main script again, or fork a node's threads."""

    def __init__(self) -> None:
        command = [sys.executable, "-P", "-m", __name__]
        self._process = Popen(command, stdin=PIPE, stdout=PIPE, start_new_session=True)
        self._input = cast(IO[bytes], self._process.stdin)
        self._output = cast(IO[bytes], self._process.stdout)

    def give(self, batch: list[Document], is_punctuated: bool) -> None:
        with suppress(BrokenPipeError):  # `result` tells
            pickle.dump((batch, is_punctuated), self._input)
            self._input.flush()

    def result(self) -> ReadBatch:
        try:
            return cast(ReadBatch, pickle.load(self._output))
        except (EOFError, pickle.UnpicklingError):
            status = self.end()
            raise ConcordanceError(f"a process that reads notes ended with {status}") from None

    def end(self) -> int:
        with suppress(BrokenPipeError), self._process:
            self._process.kill()
        return self._process.wait()


def _be_child() -> None:
    reader = BatchReader()
    with suppress(EOFError, pickle.UnpicklingError, BrokenPipeError):
        while True:
            pickle.dump(reader.read(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
            sys.stdout.flush()


if __name__ == "__main__":
    _be_child()
