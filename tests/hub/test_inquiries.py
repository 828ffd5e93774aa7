"""Readers' slow requests: one at a time, few of them, and none once its caller has left."""

import asyncio

import pytest

from concordance.hub.http.inquiries import Inquiries
from concordance.hub.refusal import HubRefusal
from tests.hub.benches import until


class Readers:
    def __init__(self):
        self.line, self.begun, self.ended, self.gone = Inquiries(), [], [], set()
        self.may_end = asyncio.Event()

    def ask(self, name, subject=0, token="auditor"):
        async def work():
            self.begun.append(name)
            try:
                await self.may_end.wait()
                return name
            finally:
                self.ended.append(name)

        return asyncio.create_task(self.line.run(token, subject, work, lambda: name in self.gone))


def test_one_goes_at_a_time_and_those_of_one_epoch_go_together():
    async def main():
        readers = Readers()
        asked = [readers.ask(number, subject=number % 3) for number in range(9)]
        await until(lambda: readers.begun)
        assert readers.begun == [0]
        readers.may_end.set()
        assert await asyncio.gather(*asked) == [*range(9)]
        assert readers.begun == [0, 1, 4, 7, 2, 5, 8, 3, 6]

    asyncio.run(main())


def test_work_ends_or_never_begins_once_its_caller_has_left():
    async def main():
        readers = Readers()
        asked = [readers.ask(number, subject=number) for number in range(3)]
        for number in 1, 0:
            readers.gone.add(number)
            with pytest.raises(HubRefusal, match="has left"):
                await asked[number]
        await until(lambda: 2 in readers.begun)
        assert (readers.begun, readers.ended) == ([0, 2], [0])

    asyncio.run(main())


def test_a_token_has_few_places_and_gets_them_back():
    async def main():
        readers = Readers()
        for _ in range(2):
            readers.may_end.clear()
            asked = [readers.ask(number) for number in range(64)]
            asked.append(readers.ask(64, token="another"))
            with pytest.raises(HubRefusal, match="are waiting"):
                await readers.ask(65)
            readers.may_end.set()
            assert await asyncio.gather(*asked) == [*range(65)]

    asyncio.run(main())
