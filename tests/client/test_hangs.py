"""No lost connection, finalizer or exit handler leaves a call waiting."""

import asyncio
import subprocess
import sys

import pytest

from concordance.client import racing
from concordance.client.errors import TooManyMissing
from concordance.wire import api
from tests.client.scripted_hub import answer, problem, scripted
from tests.client.test_blocking import beside_hubs

PROGRAMS = {
    "a half-read ask_all is collected on the client's own thread": """
gc.disable()
client = Client(profile)
cycle = [client.ask_all(["q"] * 2000)]
next(cycle[0]), cycle.append(cycle)
del cycle
async def collect():
    gc.collect()
client._run(collect())
print(client.ask("q").epoch)
""",
    "an exit handler runs after the client's own": """
client = Client(profile)
client.ask("q")
flush = lambda: print(client.ask("q").epoch)
""",
}


@pytest.mark.parametrize("program", PROGRAMS)
def test_a_client_still_answers_after(program):
    def work(profile, hubs):
        source = (
            "import atexit, gc\n"
            "flush = lambda: None\n"
            "atexit.register(lambda: flush())\n"
            "from concordance import Client\n"
            "from concordance.client.profile import Profile\n"
            f"profile = Profile({profile.hubs!r}, 'token')\n{PROGRAMS[program]}"
        )
        command = [sys.executable, "-c", source]
        return subprocess.run(command, capture_output=True, text=True, timeout=30)

    done = beside_hubs(work)
    assert (done.stderr, done.stdout) == ("", "1\n")


@pytest.fixture
def replying(monkeypatch):
    """Runs a call at hubs that give these replies in turn. With None, only probes get through."""
    monkeypatch.setattr(racing, "_COPY_AFTER_S", 0.05, raising=False)

    def run(call, *replies, count=1):
        async def reply(body):
            given = left.pop(0) if left else None
            return await given() if callable(given) else given or await asyncio.Event().wait()

        async def main():
            async with scripted(count=count) as (client, hubs), asyncio.timeout(30):
                client._slowest_answer_s = 0
                for hub in hubs:
                    hub.reply = reply
                return await call(client)

        left = list(replies)
        return asyncio.run(main())

    return run


@pytest.mark.parametrize("count", [1, 3])
def test_a_question_gets_past_connections_that_are_lost_without_a_word(replying, count):
    assert replying(lambda c: c.ask("q"), *[None] * (count + 1), answer(), count=count) == answer()


def test_a_request_to_every_hub_gets_past_a_lost_connection(replying):
    outcomes = replying(lambda client: client.resume("t", None), None, api.Done("done"))
    assert list(outcomes.values()) == [api.Done("done")]


def test_a_copys_refusal_ends_the_call_unless_it_is_for_load(replying):
    async def slowly():
        await asyncio.sleep(1)
        return answer()

    assert replying(lambda client: client.ask("q"), slowly, problem("rate_limited")) == answer()
    with pytest.raises(TooManyMissing):
        replying(lambda client: client.ask("q"), None, problem("too_many_missing"))


def test_a_request_that_must_not_run_twice_gets_no_copy(replying):
    async def slowly():
        await asyncio.sleep(0.5)
        return api.Done("first")

    done = replying(lambda client: client.remove_service("drugs"), slowly, api.Done("second"))
    assert done == api.Done("first")
