import asyncio
import time

from concordance.client.vigil import Vigil


def released(prepare, epoch=1):
    """How many of 200 waiting calls may ask again within a second."""

    async def run():
        vigil, give_up_s = Vigil(), time.monotonic() + 1
        calls = asyncio.gather(*(vigil.wait(epoch, give_up_s) for _ in range(200)))
        await asyncio.sleep(0.001)
        prepare(vigil)
        return sum(await calls)

    return asyncio.run(run())


def test_few_calls_ask_again_until_a_hub_answers_in_their_epoch():
    assert 1 <= released(lambda vigil: None) <= 20
    assert released(lambda vigil: vigil.answered(1), epoch=2) <= 20
    assert released(lambda vigil: vigil.answered(1)) == 200
