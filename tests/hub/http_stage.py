"""The real HTTP server on loopback, with a stub application behind it."""

import asyncio
import datetime
import ipaddress
import socket
import ssl
import threading
from concurrent.futures import Future
from contextlib import contextmanager

import uvloop
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from concordance.hub.http.bodies import Response, as_problem
from concordance.hub.http.server import Server
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import MAX_REQUEST_BYTES


def write_certificate(folder, *, days=365, key=None, host="127.0.0.1"):
    """A self-signed certificate. Returns its path and its key's."""
    key = key or ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "hub")])
    now = datetime.datetime.now(datetime.UTC)
    ends = now - datetime.timedelta(days=1), now + datetime.timedelta(days=days)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), x509.random_serial_number(), *ends)
        .add_extension(
            x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))]), False
        )
        .sign(key, hashes.SHA256())
    )
    paths, pem = (folder / "https.crt", folder / "https.key"), serialization.Encoding.PEM
    paths[0].write_bytes(certificate.public_bytes(pem))
    paths[1].write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return paths


async def echo(head, caller):
    """With any token, sends the body back. Without, it sends the path and reads no body."""
    if "authorization" not in head.headers:
        return Response(head.path.encode(), "text/plain")
    caller.identified(head.headers["authorization"])
    try:
        return Response(bytes(await caller.read_body(MAX_REQUEST_BYTES)), "text/plain")
    except HubRefusal as refusal:
        return as_problem(refusal)


class Stage:
    """A running server, and ways to call it."""

    def __init__(self, server, context):
        self.server = server
        self._context = context

    def connect(self, source="127.0.0.1", *, shake_hands=True):
        connection = socket.create_connection(self.server.address, 30, (source, 0))
        if self._context and shake_hands:
            return self._context.wrap_socket(connection, server_hostname="127.0.0.1")
        return connection

    def all_that_follows(self, data):
        with self.connect() as connection:
            connection.sendall(data)
            return connection.makefile("rb").read()


@contextmanager
def serving(application=echo, certificate=None, ca_file=None, reception=None):
    """Runs a server in a thread of its own."""
    started = Future()

    async def run():
        server = Server("127.0.0.1:0", certificate, application, reception)
        stopping = asyncio.Event()
        started.set_result((server, stopping, asyncio.get_running_loop()))
        await server.serve_until(stopping)

    thread = threading.Thread(target=lambda: uvloop.run(run()))
    thread.start()
    server, stopping, loop = started.result(30)
    try:
        yield Stage(server, ca_file and ssl.create_default_context(cafile=ca_file))
    finally:
        loop.call_soon_threadsafe(stopping.set)
        thread.join()
