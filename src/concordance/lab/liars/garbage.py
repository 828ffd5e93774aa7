"""Malformed replies, of every kind that a hub must shrug off."""

from concordance.merge.levels import FULL_REACH, MOST_NAMED, reply_of
from concordance.node.job import Job
from concordance.wire.frames import frame
from concordance.wire.messages import MAX_NODE_FRAME_BYTES, Reply

# These cost the liar its link, and so a second or two in which it can send nothing else.
_ONE_BROKEN_FRAME_IN = 200
_BROKEN_FRAMES = (frame(b"\xc1 not a message"), (MAX_NODE_FRAME_BYTES + 1).to_bytes(4))


def send_garbage(job: Job, turn: int) -> None:
    """Answers the job with one kind of bad reply. Successive turns go through the kinds."""
    fitting, short = b"", b"\0"
    malformed = _malformed(len(job.catalogue or job.candidates), job.catalogue is not None)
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


def _malformed(candidates: int, is_open: bool) -> list[bytes]:
    most = MOST_NAMED if is_open else candidates
    wrong = [
        [(candidates, 80)],  # outside the list or the catalogue
        [(0, 8), (0, 8)],  # named twice
        [(1, 80), (0, 80)],  # out of order
        [(0, 0), (1, 0)],  # too much support
        [(0, FULL_REACH)],  # no level
        [(place, 100) for place in range(most + 1)],  # too many names
    ]
    return list(map(reply_of, wrong))
