"""How long the event loop stalls while a thread encodes or decodes a calibration.

PYTHONPATH=. python journal/experiments/epoch-protocol/codec_stall.py
"""

import asyncio
import time
from functools import partial

import msgspec

from concordance.epoch.codec import calibration_digest, decode_calibration
from concordance.epoch.record import Calibration, digest
from tests.epoch.builders import make_calibration


async def worst_stall_ms(work):
    worst_s = 0.0
    job = asyncio.ensure_future(asyncio.to_thread(work))
    while not job.done():
        began_s = time.perf_counter()
        await asyncio.sleep(0.001)
        worst_s = max(worst_s, time.perf_counter() - began_s)
    return round(worst_s * 1000)


async def main():
    for questions in (2000, 20_000):
        calibration = make_calibration("question", questions, nodes=40, candidates=50)
        data = msgspec.msgpack.encode(calibration)
        print(f"{questions} questions, {len(data) / 1e6:.1f} MB")
        for name, work in {
            "digest, whole": partial(digest, calibration),
            "digest, in pieces": partial(calibration_digest, calibration),
            "decode, whole": partial(msgspec.msgpack.decode, data, type=Calibration),
            "decode, in pieces": partial(decode_calibration, data),
        }.items():
            print(f"  {name}: {[await worst_stall_ms(work) for _ in range(3)]} ms")


asyncio.run(main())
