"""Server CPU for one 1.5 kB JSON request and a small reply, under each HTTP front.

pip install starlette uvicorn httptools; python fronts.py
"""

import asyncio
import os
import socket
import subprocess
import sys
from pathlib import Path

import aiohttp
import uvloop

REPLY = b'{"answers": []}' + b" " * 300
REQUESTS = 30_000


def serve_uvicorn(app, listening):
    import uvicorn

    quiet = {"log_level": "warning", "access_log": False, "proxy_headers": False}
    uvicorn.run(app, fd=listening.fileno(), lifespan="off", **quiet)


def starlette(listening):
    from starlette.applications import Starlette
    from starlette.responses import Response
    from starlette.routing import Route

    async def answer(request):
        request.headers.get("authorization")
        await request.body()
        return Response(REPLY, media_type="application/json")

    serve_uvicorn(Starlette(routes=[Route("/", answer, methods=["POST"])]), listening)


def bare_asgi(listening):
    async def app(scope, receive, send):
        await receive()
        headers = [(b"content-length", b"%d" % len(REPLY))]
        await send({"type": "http.response.start", "status": 200, "headers": headers})
        await send({"type": "http.response.body", "body": REPLY})

    serve_uvicorn(app, listening)


def aiohttp_web(listening):
    from aiohttp import web

    async def answer(request):
        request.headers.get("authorization")
        await request.read()
        return web.Response(body=REPLY, content_type="application/json")

    app = web.Application()
    app.router.add_post("/", answer)
    web.run_app(app, sock=listening, access_log=None, print=None, loop=uvloop.new_event_loop())


async def ask(port, count):
    async def caller(session):
        for _ in range(count // 20):
            async with session.post(f"http://127.0.0.1:{port}/", data=b" " * 1500) as response:
                assert await response.read() == REPLY

    async with aiohttp.ClientSession(headers={"Authorization": "Bearer x"}) as session:
        await asyncio.gather(*(caller(session) for _ in range(20)))


def cpu_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


FRONTS = {each.__name__: each for each in (starlette, bare_asgi, aiohttp_web)}

if len(sys.argv) > 1:
    FRONTS[sys.argv[1]](socket.socket(fileno=int(sys.argv[2])))
else:
    for name in [*FRONTS] * 2:
        with socket.create_server(("127.0.0.1", 0)) as listening:
            listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            port, number = listening.getsockname()[1], listening.fileno()
            command = [sys.executable, __file__, name, str(number)]
            with subprocess.Popen(command, pass_fds=[number]) as server:
                uvloop.run(ask(port, 1000))
                before_s = cpu_s(server.pid)
                uvloop.run(ask(port, REQUESTS))
                print(f"{name}: {(cpu_s(server.pid) - before_s) / REQUESTS * 1e6:.0f} µs a request")
                server.kill()
