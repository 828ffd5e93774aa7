"""The least that one HTTPS exchange costs a Python caller at 300 a second. Runs at d8d82b4.

    python journal/experiments/http-library/floor.py async bare bare-uvloop

It adds two cases to benchmarks/client.py. They write fixed bytes, and parse nothing.
"""

import asyncio
import ssl
import sys
from pathlib import Path

import uvloop

sys.path.insert(0, str(Path(__file__).parents[3] / "benchmarks"))
import client as benchmark

from concordance.wire.api import Answer

MESSAGE = b"POST /v1/answers HTTP/1.1\r\n\r\n{" + benchmark.QUESTION.encode() + b"}"
ANSWER = Answer("", 1, 0.95, True, [None] * 3, [], [])


class Bare(asyncio.Protocol):
    def data_received(self, data):
        self.reply.set_result(ANSWER)


async def bare(profile, count, rate_per_s):
    loop, idle = asyncio.get_running_loop(), []
    tls, port = ssl.create_default_context(cafile=profile.ca_file), profile.hubs[0].split(":")[2]

    async def ask():
        pair = (
            idle.pop() if idle else await loop.create_connection(Bare, "127.0.0.1", port, ssl=tls)
        )
        pair[1].reply = loop.create_future()
        pair[0].write(MESSAGE)
        answer = await pair[1].reply
        idle.append(pair)
        return answer

    await benchmark.pace(ask, int(rate_per_s), rate_per_s)
    pacing_s, _ = await benchmark.pace(lambda: asyncio.sleep(0), count // 4, rate_per_s)
    cpu_s, answers = await benchmark.pace(ask, count, rate_per_s)
    return cpu_s - 4 * pacing_s, answers


benchmark.CASES["bare"] = lambda terms, _: asyncio.run(bare(*terms))
benchmark.CASES["bare-uvloop"] = lambda terms, _: uvloop.run(bare(*terms))
benchmark.main()
