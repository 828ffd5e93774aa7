import asyncio
import time

from concordance.client.epoch_queue import EpochQueue
from tests.client.scripted_hub import problem


def released(prepare, epoch=1):
    """How many of 200 waiting calls may ask again within a second."""

    async def run():
        queue, give_up_s = EpochQueue(), time.monotonic() + 1
        waits = [queue.wait(epoch, give_up_s, problem("epoch_not_ready")) for _ in range(200)]
        calls = asyncio.gather(*waits, return_exceptions=True)
        await asyncio.sleep(0.001)
        prepare(queue)
        return (await calls).count(None)

    return asyncio.run(run())


def test_few_calls_ask_again_until_a_hub_answers_in_their_epoch():
    assert 1 <= released(lambda queue: None) <= 20
    assert released(lambda queue: queue.release(1), epoch=2) <= 20
    assert released(lambda queue: queue.release(1)) == 200
