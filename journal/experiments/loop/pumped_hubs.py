"""Has a second pump carry the links between hubs. TRIAL='import pumped_hubs'.

A slow line would be taken for dead, since a pump tells only of whole frames.
"""

from functools import cache

from concordance.wire import _pump, pump
from concordance.wire.channel import BETWEEN_HUBS, WITH_NODE
from concordance.wire.stream import TlsStream


@cache
def second():
    pump.WITH_NODE = BETWEEN_HUBS
    made, pump.WITH_NODE = pump.Pump().__enter__(), WITH_NODE
    return made


async def open(stream, channel, timeout_s, plain=TlsStream.open):
    await plain(stream, channel, timeout_s)
    if channel.close_reason is None and channel.peer.role == "hub":
        second().carry(stream, channel)
        if stream._is_moved:
            send, native = stream._line.send, second()._native
            stream._line = stream._line._replace(send=lambda e: (send(e), _pump.flush(native, 0)))


TlsStream.open = open
