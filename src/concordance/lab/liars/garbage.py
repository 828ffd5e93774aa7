"""Malformed replies, of every kind that a hub must shrug off."""

import struct

from concordance.merge.scaling import UNIT
from concordance.merge.sparse import MOST_NAMED
from concordance.node.job import Job
from concordance.wire.frames import frame
from concordance.wire.messages import MAX_NODE_FRAME_BYTES, Reply

# These cost the liar its link, and so a second or two in which it can send nothing else.
_ONE_BROKEN_FRAME_IN = 200
_BROKEN_FRAMES = (frame(b"\xc1 not a message"), (MAX_NODE_FRAME_BYTES + 1).to_bytes(4))


def send_garbage(job: Job, turn: int) -> None:
    """Answers the job with one kind of bad reply. Successive turns go through the kinds."""
    fitting = bytes(2 * len(job.candidates))  # no support at all, with a list or without
    malformed = _malformed_sparse(len(job.catalogue)) if job.catalogue else _malformed(fitting)
    short = b"\0" if job.catalogue else b""
    rounds, kind = divmod(turn, _ONE_BROKEN_FRAME_IN)
    if kind == _ONE_BROKEN_FRAME_IN - 1:
        job.channel.write(_BROKEN_FRAMES[rounds % len(_BROKEN_FRAMES)])
    elif (kind := kind % (len(malformed) + 2)) < len(malformed):
        job.reply(malformed[kind])
    elif kind == len(malformed):
        job.channel.send(Reply(job.id + (1 << 40), job.confirmed, fitting))  # never asked
        job.reply(short)
    else:
        job.reply(short)
        job.reply(fitting)  # a second copy, which must not undo the first


def _malformed(fitting: bytes) -> list[bytes]:
    return [
        fitting + b"\0\0",  # one candidate too many
        fitting[1:],  # not even whole numbers
        b"\xff" * len(fitting),  # too much support
    ]


def _malformed_sparse(conditions: int) -> list[bytes]:
    wrong_pairs = [
        [(conditions, 1)],  # outside the catalogue
        [(0, UNIT // 2), (0, UNIT // 2)],  # named twice
        [(1, 1), (0, 1)],  # out of order
        [(0, UNIT + 1)],  # too much support
        [(place, 1) for place in range(MOST_NAMED + 1)],  # too many names
    ]
    return [b"".join(struct.pack("<HH", *pair) for pair in pairs) for pairs in wrong_pairs]
