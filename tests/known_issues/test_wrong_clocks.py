"""A line of a node's record lacks the hub's time, if the hub or the node ran 0.5.0."""

import asyncio
import time

from concordance.node.record.erasing import Eraser
from tests.clusters import eventually
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import Files, batch, read


@known("the node is told a time at which it was not asked")
def test_a_question_that_a_slow_hub_answered_is_erased_once_that_clock_is_right(tmp_path):
    files, now_s = Files(tmp_path, 1 << 20), int(time.time())
    files.append([batch(now_s - 5_000), batch(now_s - 1_000)])

    async def erase():
        (eraser := Eraser(files)).hear([now_s - 5_000, now_s - 1_000 - 600], now_s)
        running = asyncio.create_task(eraser.run())
        await asyncio.to_thread(eventually, lambda: not read(tmp_path)[0].text)
        running.cancel()

    asyncio.run(erase())
    with the_fault():
        assert not read(tmp_path)[1].text
