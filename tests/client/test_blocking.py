"""The blocking client, profiles, and programs that never close their client."""

import asyncio
import inspect
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance import AsyncClient, Client, ConcordanceError
from concordance.client.profile import Profile, read_profile
from concordance.wire import api
from tests.client.scripted_hub import answer, scripted, server_tls

CARELESS_PROGRAMS = {
    "blocking": "client = Client(profile); print(client.ask('q', ['a']).epoch)",
    "dropped": "Client(profile).status(); gc.collect(); print(Client(profile).ask('q').epoch)",
    "two loops": (
        "client = AsyncClient(profile); asyncio.run(client.status());"
        "print(asyncio.run(client.ask('q', ['a'])).epoch)"
    ),
    "reopened": "one = Client(profile); one.status(); one.close(); print(one.ask('q').epoch)",
}


def beside_hubs(work):
    async def run():
        async with scripted() as (client, hubs):
            return await asyncio.to_thread(work, client.profile, hubs)

    return asyncio.run(run())


@pytest.mark.parametrize("program", CARELESS_PROGRAMS)
def test_a_client_that_is_never_closed_leaves_no_warning_and_loads_no_numpy(program):
    def work(profile, hubs):
        source = (
            "import asyncio, gc, sys\n"
            "from concordance import AsyncClient, Client\n"
            "from concordance.client.profile import Profile\n"
            f"profile = Profile({profile.hubs!r}, 'token')\n"
            f"{CARELESS_PROGRAMS[program]}\n"
            "print([name for name in sys.modules if 'numpy' in name or '.merge' in name])"
        )
        command = [sys.executable, "-W", "always::ResourceWarning", "-c", source]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    done = beside_hubs(work)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "1\n[]\n")


def test_p4_threads_that_share_a_client_each_get_their_own_answer_in_epoch_order():
    async def reply(body):
        number = int(body["question"])
        await asyncio.sleep(number % 3 / 1000)
        served = answer(epoch=max(number // 20 + 1, body["min_epoch"]))
        served.answer_id = body["question"]
        return served

    def work(profile, hubs):
        for hub in hubs:
            hub.reply = reply
        seen = [0]

        def ask(number):
            before = max(seen)
            got = client.ask(str(number), iter(["a"]))
            seen.append(got.epoch)
            return got.answer_id, got.epoch >= before

        with Client(profile) as client, ThreadPoolExecutor(16) as pool:
            return list(pool.map(ask, [number * 7 % 300 for number in range(300)]))

    assert beside_hubs(work) == [(str(number * 7 % 300), True) for number in range(300)]


def calibrating_until(hubs, is_over):
    async def reply(body):
        if "question" in body:
            return answer()
        for _ in range(3000):
            if not is_over():
                await asyncio.sleep(0.01)
        return api.CalibrationReport(outcome="trial", epoch=None)

    for hub in hubs:
        hub.reply, hub.status.calibrating = reply, api.Progress(1, 2)


def test_a_progress_callback_may_call_its_client():
    seen = []

    def work(profile, hubs):
        calibrating_until(hubs, lambda: seen)
        caller = threading.current_thread()

        def on_progress(progress):
            is_here = threading.current_thread() is caller  # on the loop's, it would never return
            seen.append(is_here and (progress, client.ask("q", ["a"])))

        with Client(profile) as client:
            return client.calibrate(api.CalibrationRequest(), on_progress).outcome

    assert beside_hubs(work) == "trial"
    assert seen[0] == (api.Progress(1, 2), answer())


@pytest.mark.parametrize("kind", [Client, AsyncClient])
def test_an_error_in_a_progress_callback_is_logged_and_ends_nothing(kind, caplog):
    seen = []

    def on_progress(progress):
        seen.append(progress)
        raise KeyError("a slip")

    def work(profile, hubs):
        calibrating_until(hubs, lambda: len(seen) > 1)
        report = kind(profile).calibrate(api.CalibrationRequest(), on_progress)
        return report if kind is Client else asyncio.run(report)

    assert beside_hubs(work).outcome == "trial"
    assert len(seen) > 1
    assert "a slip" in caplog.text


def test_a_hub_is_believed_only_with_its_authority(make_cluster):
    files = make_cluster(start=False).config("hub-0").tls

    async def ask(ca_file):
        async with scripted(server_tls(files), ca_file) as (client, _):
            return await client.ask("q", ["a"])

    assert asyncio.run(ask(files.authority)) == answer()
    with pytest.raises(ConcordanceError, match="certificate is not trusted"):
        asyncio.run(ask(None))


def test_both_clients_have_the_same_methods():
    def methods(kind):
        found = inspect.getmembers(kind, inspect.isfunction)
        return {name: inspect.signature(each) for name, each in found if name[0] != "_"}

    blocking, awaited = methods(Client), methods(AsyncClient)
    assert blocking.pop("ask_all").parameters == awaited.pop("ask_all").parameters  # generators
    assert blocking == awaited


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('hubs = ["http://hub.example.org"]\ntoken = "t"', "unencrypted"),
        ('hubs = ["127.0.0.1:80"]\ntoken = "t"', "not a hub's URL"),
        ('hubs = ["https://hub.example.org:https"]\ntoken = "t"', "not a hub's URL"),
        ('hubs = []\ntoken = "t"', "at least one"),
        ('hubs = ["http://localhost:1"]', "needs `token`"),
        ('hubs = ["http://localhost:1"]\ntokn = "t"', "unknown field `tokn`"),
        ('hubs = ["https://localhost:1"]\ntoken = "t"\nca_file = "absent.pem"', "absent.pem"),
    ],
)
def test_a_bad_profile_names_the_cause(tmp_path, text, cause):
    (tmp_path / "client.toml").write_text(text)
    with pytest.raises(ConcordanceError, match=cause):
        Client.from_profile(tmp_path / "client.toml")


def test_the_profile_comes_from_the_environment_and_hides_its_tokens(tmp_path, monkeypatch):
    (tmp_path / "client.toml").write_text('hubs = ["http://[::1]:1"]\ntoken = "secret"')
    monkeypatch.setenv("CONCORDANCE_PROFILE", str(tmp_path / "client.toml"))
    assert read_profile() == Profile(["http://[::1]:1"], "secret")
    assert "secret" not in repr(read_profile())
