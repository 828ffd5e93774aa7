import asyncio
import os
import signal
import subprocess
import sys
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


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_the_signal_that_stops_a_hub_spares_a_worker_that_is_still_loading(number, monkeypatch):
    def start_and_signal(*arguments, start=subprocess.Popen, **named):
        (child := start(*arguments, **named)).send_signal(number)
        return child

    async def scenario():
        worker = Worker()
        assert await worker.run(int, "7") == 7
        await worker.aclose()

    monkeypatch.setattr(subprocess, "Popen", start_and_signal)
    asyncio.run(scenario())


def test_a_busy_worker_ends_quietly_with_a_hub_that_is_killed():
    hub = """
import asyncio, os
from concordance.hub.worker import Worker
work = f"import os, time; os.kill({os.getpid()}, 9); time.sleep(600)"
asyncio.run(Worker().run(exec, work))
"""
    # This returns only once the child has closed the output that it inherited.
    ended = subprocess.run([sys.executable, "-c", hub], capture_output=True, timeout=60)
    assert (ended.returncode, ended.stderr) == (-9, b"")
