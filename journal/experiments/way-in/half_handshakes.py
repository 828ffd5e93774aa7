"""Many half-finished HTTPS handshakes end at once. How long does another caller wait meanwhile?

Run it from the repository's root, with that on PYTHONPATH.
"""

import multiprocessing
import socket
import ssl
import struct
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from concordance.hub.http.tls import HttpsCertificate
from concordance.wire.service import raise_descriptor_limit
from tests.hub.http_stage import echo, serving, write_certificate
from tests.hub.test_http_connection import exchange, request


def flood(ending):
    context, begun = ssl.create_default_context(cafile=files[0]), []
    for number in range(3_000):
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
        each = stage.connect(f"127.0.1.{1 + number % 200}", shake_hands=False)
        with suppress(ssl.SSLWantReadError):
            tls.do_handshake()
        each.sendall(outgoing.read())
        incoming.write(each.recv(1 << 16))
        tls.do_handshake()
        begun.append((each, outgoing.read()))
    for each, last in begun:
        with suppress(OSError):
            if ending == "finished":
                each.sendall(last)
            elif ending == "reset":
                each.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    time.sleep({"timed out": 11, "finished": 1}.get(ending, 0))


raise_descriptor_limit()
with tempfile.TemporaryDirectory() as folder:
    files = write_certificate(Path(folder))
    with serving(echo, HttpsCertificate(*files), files[0]) as stage, stage.connect() as caller:
        for ending in "closed", "reset", "finished", "timed out":
            (child := multiprocessing.Process(target=flood, args=[ending])).start()
            longest_s, until_s = 0, time.monotonic() + 1
            while (sent_s := time.monotonic()) < until_s:
                assert exchange(caller, request(b"a")) == (200, b"a")
                longest_s = max(longest_s, time.monotonic() - sent_s)
                until_s = sent_s + 1 if child.is_alive() else until_s
                time.sleep(0.002)
            print(f"{ending}: {1e3 * longest_s:.0f} ms")
