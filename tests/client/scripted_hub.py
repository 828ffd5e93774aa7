"""A stand-in for a hub's HTTP front, whose replies, delays and pauses a test scripts."""

import asyncio
import ssl
from contextlib import AsyncExitStack, asynccontextmanager

import msgspec
from aiohttp import web

from concordance.client.asynchronous import AsyncClient
from concordance.client.profile import Profile
from concordance.wire import api
from concordance.wire.calls import CALL_HEADER, echo_of


def answer(epoch=1):
    return api.Answer("id", epoch, 0.95, True, [api.KeptCandidate("a", 0.5)], [], [])


def problem(code):
    return api.Problem("about:blank", code, api.STATUSES[code], code, "why", missing=["north"])


def status(voting=True):
    return api.Status(
        hub="hub",
        version="0",
        voting=voting,
        epoch=None,
        exact=None,
        table_checksum=None,
        budget_in_use=0,
        automatic_muting=True,
        certificate_expires_s=0,
        calibrating=None,
        replicas=[api.ReplicaStatus("hub", True, "0")],
        nodes=[],
        alerts=[],
    )


def summary(number):
    settings = dict.fromkeys(["parent", "budget", "rank", "deadline_ms", "power", "questions"], 1)
    settings |= {"digest": "", "members": [], "muted": [], "alpha": 0.05}
    return api.EpochSummary(number=number, longest_list=1, default_candidates=[], **settings)


def server_tls(files):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(files.certificate, files.key)
    return context


class ScriptedHub:
    """`reply` is what it says to all but status, revisions and probes, or an async function."""

    def __init__(self):
        self.reply = answer()
        self.status = status()
        self.revision = api.Revision(18)
        self.queries = []
        self.last_request = None
        self.on_request = lambda request: None
        self.calls = []  # the decoded bodies
        self.running = asyncio.Event()  # cleared: paused, with its connections open
        self.running.set()

    async def start(self, tls=None):
        self._runner = web.ServerRunner(web.Server(self._handle), shutdown_timeout=0.01)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", 0, ssl_context=tls).start()
        self.url = f"http{'s' if tls else ''}://127.0.0.1:{self._runner.addresses[0][1]}"

    async def kill(self):
        await self._runner.cleanup()

    async def _handle(self, request):
        await self.running.wait()
        reply = {"/health/live": api.Done("alive"), "/v1/status": self.status}.get(request.path)
        if request.path.endswith("-revisions"):
            reply = self.revision
        if reply is None:
            self.last_request = request
            self.on_request(request)
            self.queries.append(request.query_string)
            self.calls.append(body := msgspec.json.decode(await request.read() or b"null"))
            reply = await self.reply(body) if callable(self.reply) else self.reply
        await self.running.wait()
        status, echo = getattr(reply, "status", 200), {CALL_HEADER: echo_of(request.headers)}
        return web.Response(body=msgspec.json.encode(reply), status=status, headers=echo)


@asynccontextmanager
async def scripted(tls=None, ca_file=None, count=3):
    """Gives a client and its hubs."""
    async with AsyncExitStack() as stack:
        hubs = [ScriptedHub() for _ in range(count)]
        for hub in hubs:
            await hub.start(tls)
            stack.push_async_callback(hub.kill)
        profile = Profile([hub.url for hub in hubs], "ask", "admin", ca_file)
        yield await stack.enter_async_context(AsyncClient(profile)), hubs
