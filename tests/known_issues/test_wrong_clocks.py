"""An answer's time is that of the hub that gave it, and is compared with other hubs' times."""

import asyncio
import time
from types import SimpleNamespace

from concordance.hub.http.confirming import Confirming
from concordance.node.record.erasing import Eraser
from tests.clusters import eventually
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import Files, batch, read


@known("its id has no mark of a token, and seems to be from after the new token's issue")
def test_an_earlier_tokens_answer_from_a_fast_hub_of_an_older_release_is_not_its_namesakes():
    now_ms = int(time.time() * 1000)
    hub = SimpleNamespace(tokens=SimpleNamespace(reissued_ms=lambda _: now_ms))

    def is_an_earlier_tokens(fast_by_ms):
        answer_id = f"hub-0-{now_ms - 1_000 + fast_by_ms:x}-0123456789"
        return Confirming._is_namesake(
            SimpleNamespace(_hub=hub), SimpleNamespace(name="ehr", sha256="a" * 64), answer_id
        )

    assert is_an_earlier_tokens(0)
    with the_fault():
        assert is_an_earlier_tokens(600_000)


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
