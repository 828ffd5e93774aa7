"""The client in programs that fork, change loops or close it, and behind proxies that misreply."""

import asyncio
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from concordance import AsyncClient, Client
from concordance.client.errors import Unreachable
from concordance.client.profile import Profile
from concordance.wire import api
from tests.client.scripted_hub import answer, scripted
from tests.client.test_blocking import beside_hubs

NESTED = b'{"a":' * 100_000 + b"1" + b"}" * 100_000


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@pytest.mark.parametrize("then", ["client.close()", "pass"])
def test_a_child_that_is_forked_after_a_call_exits_cleanly(host, then):
    def work(profile, hubs):
        source = (
            "import os, resource, sys\n"
            "from concordance import Client\n"
            "from concordance.client.profile import Profile\n"
            "resource.setrlimit(resource.RLIMIT_CORE, (0, 0))\n"
            f"client = Client(Profile([{hubs[0].url.replace('127.0.0.1', host)!r}], 'token'))\n"
            f"client.ask('q'); {then}\n"
            "if not (pid := os.fork()): sys.exit(0)\n"
            "print(os.waitpid(pid, 0)[1], client.ask('q').epoch)"
        )
        command = [sys.executable, "-c", source]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    assert beside_hubs(work).stdout == "0 1\n"


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("closes_loops", [True, False])
def test_each_call_may_have_a_loop_of_its_own(closes_loops):
    def work(profile, hubs):
        client, answers, loops = AsyncClient(profile), [], []
        for _ in range(5):
            loops.append(loop := asyncio.new_event_loop())
            loop.set_exception_handler(lambda *_: None)
            answers.append(loop.run_until_complete(asyncio.wait_for(client.ask("q"), 30)))
            if closes_loops:
                loop.close()
        asyncio.run(client.close())
        for loop in loops:
            loop.close()
        return answers

    assert beside_hubs(work) == [answer()] * 5


def test_loops_in_several_threads_may_share_a_client():
    def work(profile, hubs):
        client = AsyncClient(profile)

        async def ask_often():
            return [await asyncio.wait_for(client.ask("q"), 30) for _ in range(50)]

        with ThreadPoolExecutor(4) as threads:
            return list(threads.map(lambda _: asyncio.run(ask_often()), range(12)))

    assert beside_hubs(work) == [[answer()] * 50] * 12


@pytest.mark.parametrize(
    "page",
    [b"<html>Back soon</html>", b'{"down": true}', b'{"answer_id": "\xff"}', NESTED],
    ids=["html", "json", "bytes", "nested"],
)
def test_a_success_that_is_not_a_hubs_gets_a_failover(page):
    async def run():
        async with scripted() as (client, (proxy, *hubs)):
            proxy.reply = proxy.status = proxy.revision = msgspec.Raw(page)
            assert [await client.ask("q") for _ in range(6)] == [answer()] * 6
            for hub in hubs:
                hub.reply = api.Done("done")
            for _ in range(6):
                async with AsyncClient(client.profile) as fresh:
                    assert await fresh.prune(1) == api.Done("done")
            async with AsyncClient(Profile([proxy.url], "ask")) as alone:
                with pytest.raises(Unreachable, match="not a Concordance hub's"):
                    await alone.ask("q")

    asyncio.run(run())


def test_closing_a_client_gives_calls_in_flight_an_error_of_its_own():
    has_come = threading.Event()

    async def never(_):
        has_come.set()
        await asyncio.Event().wait()

    def work(profile, hubs):
        for hub in hubs:
            hub.reply = never
        client = Client(profile)
        with ThreadPoolExecutor(1) as pool:
            asking = pool.submit(client.ask, "q")
            assert has_come.wait(60)
            client.close()
            with pytest.raises(Unreachable, match="has closed"):
                asking.result(60)

    beside_hubs(work)


def test_y2_a_second_loop_leaves_the_calls_of_a_stopped_one_their_way_to_the_hubs():
    def work(client, hubs, their_loop):
        async def start():
            calls = []
            for _ in range(9):  # the later ones wait behind a probe that hangs
                calls.append(asyncio.create_task(client.ask("q")))
                await asyncio.sleep(0.05)
            return asyncio.gather(*calls)

        with asyncio.Runner() as first:
            calls = first.run(start())
            for hub in hubs:
                their_loop.call_soon_threadsafe(hub.running.set)
            assert asyncio.run(client.ask("q")) == answer()
            return first.run(asyncio.wait_for(calls, 30))

    async def run():
        async with scripted() as (client, hubs):
            for hub in hubs:
                hub.running.clear()
            return await asyncio.to_thread(work, client, hubs, asyncio.get_running_loop())

    assert asyncio.run(run()) == [answer()] * 9
