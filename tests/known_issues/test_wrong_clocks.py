"""An answer's time is that of the hub that gave it, and is compared with other hubs' times."""

import asyncio
import time
from functools import partial
from types import SimpleNamespace

from concordance.hub.config import TokenEntry
from concordance.hub.http.confirming import Confirming
from concordance.hub.ledger.callers.tokens import Tokens
from concordance.hub.ledger.standing import StandingOrders
from concordance.node.record.erasing import Eraser
from concordance.wire.messages import Order
from tests.clusters import eventually
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import Files, batch, read


@known("the answer seems to be from after the new token's issue")
def test_an_earlier_tokens_answer_from_a_fast_hub_is_not_its_namesakes():
    now_ms = int(time.time() * 1000)
    hub = SimpleNamespace(tokens=SimpleNamespace(reissued_ms=lambda _: now_ms))

    def is_an_earlier_tokens(fast_by_ms):
        answer_id = f"hub-0-{now_ms - 1_000 + fast_by_ms:x}-0123456789"
        return Confirming._is_namesake(
            SimpleNamespace(_hub=hub), SimpleNamespace(name="ehr"), answer_id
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


@known("its order's version stands for its time of issue")
def test_a_name_passes_to_its_new_token_by_the_clock_though_versions_have_run_ahead(tmp_path):
    tokens, ahead_us = Tokens((), orders := StandingOrders(tmp_path)), time.time_ns() // 999
    issuing = [partial(tokens.issuing, TokenEntry("ehr", "ask", e * 64), None) for e in "ab"]
    before_ms = time.time_ns() // 10**6
    for step, change in enumerate([issuing[0], partial(tokens.revoking, "ehr"), issuing[1]]):
        orders.merge({key: Order(ahead_us + step, value) for key, value in change().items()})
    with the_fault():
        assert before_ms <= tokens.reissued_ms("ehr") <= time.time() * 1000
