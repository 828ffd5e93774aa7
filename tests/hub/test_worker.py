import asyncio
import os
from collections import Counter

import pytest

from concordance.hub.worker import Worker


def test_a_worker_keeps_its_object_passes_on_errors_and_is_replaced_when_it_dies():
    async def scenario():
        worker = Worker()
        first = await worker.run(os.getpid)
        await worker.hold(Counter, "aab")
        await worker.ask(Counter.update, "a")
        with pytest.raises(ValueError, match="invalid literal"):
            await worker.run(int, "x")
        assert await worker.ask(Counter.most_common, 1) == [("a", 3)]
        with pytest.raises(EOFError):
            await worker.run(os._exit, 1)
        assert await worker.run(os.getpid) not in (first, os.getpid())
        await worker.aclose()

    asyncio.run(scenario())
