"""A helper's process, which does jobs until its socket closes. helpers.py is the hub's end.

Each frame from the hub is a list of jobs, or else says which epochs to hold. It gets one `Report`.
"""

import gc
import mmap
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from concordance.hub.answering.deciding import Concluded, Concluding, Examined, Examining
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.parcels import unpacked
from concordance.wire.frames import FrameReader, frame

Job = Examining | Concluding
Result = Examined | Concluded
Order = list[tuple[int, Job]] | dict[int, str]  # by the hub's number for an epoch: a job, or a path

MOST_FRAME_BYTES = 1 << 30
_FIRST_QUESTION = "A fever, and no rash"  # so that no caller waits for the reader to be built
_READ_BYTES = 256 << 10
_OBJECTS_PER_COLLECTION = 100_000


class Report(msgspec.Struct, array_like=True):
    """A job that raised anything has no result. The hub then does it, and meets the same."""

    results: list[Result | None]
    took_s: float  # of processor time


def _result(job: Job, epoch: PreparedEpoch) -> Result | None:
    try:
        return job.do(epoch)
    except Exception:
        return None


def _mapped(path: str) -> PreparedEpoch:
    """All helpers share the pages of its tables."""
    with Path(path).open("rb") as file:
        parcel = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    epoch: PreparedEpoch = unpacked(memoryview(parcel))
    _result(Examining(_FIRST_QUESTION, None, True), epoch)
    return epoch


def _serve(link: socket.socket) -> None:
    reader, decode = FrameReader(MOST_FRAME_BYTES), msgspec.msgpack.Decoder(Order).decode
    epochs: dict[int, PreparedEpoch] = {}
    while data := link.recv(_READ_BYTES):
        for payload in reader.feed(data):
            began_s, order = time.thread_time(), decode(payload)
            if isinstance(order, dict):
                epochs = {key: epochs.get(key) or _mapped(path) for key, path in order.items()}
                report = Report([], 0)
                gc.collect()
            else:
                results = [_result(job, epochs[key]) for key, job in order]
                report = Report(results, time.thread_time() - began_s)
            link.sendall(frame(msgspec.msgpack.encode(report)))


if __name__ == "__main__":
    gc.freeze()
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
    with suppress(ConnectionError):
        _serve(socket.socket(fileno=int(sys.argv[1])))
