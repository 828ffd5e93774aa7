"""Malformed replies, of every kind that a hub must shrug off."""

from concordance.node.job import Job
from concordance.wire.frames import frame
from concordance.wire.messages import MAX_NODE_FRAME_BYTES, Reply

# These cost the liar its link, and so a second or two in which it can send nothing else.
_ONE_BROKEN_FRAME_IN = 200
_BROKEN_FRAMES = (frame(b"\xc1 not a message"), (MAX_NODE_FRAME_BYTES + 1).to_bytes(4))


def send_garbage(job: Job, turn: int) -> None:
    fitting = bytes(2 * len(job.candidates))
    rounds, kind = divmod(turn, _ONE_BROKEN_FRAME_IN)
    if kind == _ONE_BROKEN_FRAME_IN - 1:
        job.channel.write(_BROKEN_FRAMES[rounds % len(_BROKEN_FRAMES)])
        return
    match kind % 5:
        case 0:
            job.reply(fitting + b"\0\0")  # one candidate too many
        case 1:
            job.reply(fitting[1:])  # not even whole numbers
        case 2:
            job.reply(b"\xff" * len(fitting))  # too much support
        case 3:
            job.channel.send(Reply(job.id + (1 << 40), job.confirmed, fitting))  # never asked
            job.reply(b"")
        case _:
            job.reply(b"")
            job.reply(fitting)  # a second copy, which must not undo the first
