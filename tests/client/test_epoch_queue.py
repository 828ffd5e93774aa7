import asyncio
import time

from concordance.client.epoch_queue import EpochQueue


def released(prepare, epoch=1):
    """How many of 200 waiting calls may ask again within a second."""

    async def run():
        queue, give_up_s = EpochQueue(), time.monotonic() + 1
        calls = asyncio.gather(*(queue.wait(epoch, give_up_s) for _ in range(200)))
        await asyncio.sleep(0.001)
        prepare(queue)
        return sum(await calls)

    return asyncio.run(run())


def test_few_calls_ask_again_until_a_hub_answers_in_their_epoch():
    assert 1 <= released(lambda queue: None) <= 20
    assert released(lambda queue: queue.release(1), epoch=2) <= 20
    assert released(lambda queue: queue.release(1)) == 200
