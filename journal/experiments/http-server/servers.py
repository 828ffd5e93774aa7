"""One stub hub behind each HTTP server: it checks a token, reads the body, waits 2 ms and replies.

    python servers.py NAME PORT [CERTIFICATE KEY]

Each server has the tightest bounds that its own settings offer. See compare.py.
"""

import asyncio
import ssl
import subprocess
import sys
from pathlib import Path

from concordance.wire.service import run_service

REPLY = b'{"answers": []}' + b" " * 300
TOKENS = {"Bearer ward", "Bearer other"}
NODES_S = 0.002


async def asgi(scope, receive, send):
    status = 200
    if scope["method"] == "POST":
        if dict(scope["headers"]).get(b"authorization", b"").decode() in TOKENS:
            body, more = bytearray(), True
            while more:
                message = await receive()
                body += message.get("body", b"")
                more = message.get("more_body", False)
            await asyncio.sleep(NODES_S)
            status = 200 if len(body) > 0 else 422
        else:
            status = 401
    headers = [(b"content-length", b"%d" % len(REPLY)), (b"content-type", b"application/json")]
    await send({"type": "http.response.start", "status": status, "headers": headers})
    await send({"type": "http.response.body", "body": REPLY})


async def rsgi(scope, protocol):
    status = 200
    if scope.method == "POST":
        if scope.headers.get("authorization") in TOKENS:
            body = await protocol.read()
            await asyncio.sleep(NODES_S)
            status = 200 if len(body) > 0 else 422
        else:
            status = 401
    protocol.write_bytes(status, [("content-type", "application/json")], REPLY)


def serve_uvicorn(port, files, http):
    import uvicorn

    tls = dict(zip(("ssl_certfile", "ssl_keyfile"), files, strict=False))
    quiet = {"log_level": "critical", "access_log": False, "proxy_headers": False}
    settings = {"lifespan": "off", "ws": "none", "timeout_keep_alive": 120, "backlog": 4096}
    uvicorn.run(asgi, port=port, http=http, **settings, **quiet, **tls)


def released(port, files):
    """uvicorn on httptools, with the subclass that 0.1.0 shipped."""
    show = ["git", "show", "87e40e9:src/concordance/hub/http/connection.py"]
    module = {}
    exec(subprocess.check_output(show, cwd=Path(__file__).parent), module)
    serve_uvicorn(port, files, module["Connection"])


def uvicorn_h11(port, files):
    serve_uvicorn(port, files, "h11")


def aiohttp(port, files):
    from aiohttp import web

    async def handle(request):
        status = 200
        if request.method == "POST":
            if request.headers.get("authorization") in TOKENS:
                async with asyncio.timeout(10):
                    body = await request.read()
                await asyncio.sleep(NODES_S)
                status = 200 if len(body) > 0 else 422
            else:
                status = 401
        return web.Response(body=REPLY, status=status, content_type="application/json")

    async def run(stopping):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER) if files else None
        if context:
            context.load_cert_chain(*files)
        runner = web.ServerRunner(web.Server(handle, access_log=None, keepalive_timeout=120))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", port, ssl_context=context, backlog=4096).start()
        await stopping.wait()

    run_service(run)


def granian(port, files):
    from granian import Granian
    from granian.http import HTTP1Settings

    Granian(
        "servers:rsgi",
        port=port,
        interface="rsgi",
        http="1",
        websockets=False,
        loop="uvloop",
        log_enabled=False,
        backlog=4096,
        http1_settings=HTTP1Settings(header_read_timeout=10_000, max_buffer_size=64 << 10),
        **dict(zip(("ssl_cert", "ssl_key"), map(Path, files), strict=False)),
    ).serve()


def ours(port, files):
    from concordance.hub.http.bodies import Response, as_problem
    from concordance.hub.http.server import Server
    from concordance.hub.http.tls import HttpsCertificate
    from concordance.hub.refusal import HubRefusal

    async def application(head, caller):
        status = 200
        if head.method == "POST":
            if (token := head.headers.get("authorization")) in TOKENS:
                caller.identified(token)
                try:
                    body = await caller.read_body(1 << 20)
                except HubRefusal as refusal:
                    return as_problem(refusal)
                await asyncio.sleep(NODES_S)
                status = 200 if len(body) > 0 else 422
            else:
                status = 401
        return Response(REPLY, "application/json", status)

    async def run(stopping):
        certificate = HttpsCertificate(*map(Path, files)) if files else None
        await Server(f"127.0.0.1:{port}", certificate, application).serve_until(stopping)

    run_service(run)


SERVERS = {each.__name__: each for each in (released, uvicorn_h11, aiohttp, granian, ours)}

if __name__ == "__main__":
    SERVERS[sys.argv[1]](int(sys.argv[2]), sys.argv[3:])
