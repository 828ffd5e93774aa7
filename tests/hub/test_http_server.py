"""The server's certificate, and stopping it at an awkward moment."""

import asyncio
import socket
import ssl
import subprocess
import sys

import pytest
import uvloop
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import rsa
from msgspec.structs import replace

from concordance.files.settings import read_settings
from concordance.hub.app import Hub
from concordance.hub.config import HubConfig
from concordance.hub.http.server import Server
from concordance.hub.http.status import status_of
from concordance.hub.http.tls import HttpsCertificate, TlsSession
from concordance.provision.founding import found
from concordance.provision.plan import parse_hub
from tests.hub.http_stage import echo, write_certificate


@pytest.fixture
def config(tmp_path):
    kit = found(tmp_path / "kits", [parse_hub("hub-0=127.0.0.1")]).kit("hub-0")
    config = read_settings(kit / "hub.toml", HubConfig)
    return replace(config, http_listen="127.0.0.1:0", link_listen="127.0.0.1:0")


@pytest.mark.parametrize("turns", range(10))
def test_a_stop_while_a_caller_is_being_accepted_strands_nothing(config, caplog, turns):
    """As when a paused hub resumes, with callers and a SIGTERM waiting."""

    async def run():
        server, stopping = Hub(config).server, asyncio.Event()
        serving = asyncio.create_task(server.serve_until(stopping))
        await asyncio.sleep(0.01)
        with socket.create_connection(server.address) as caller:
            caller.sendall(b"GET /health/live HTTP/1.1\r\nHost: hub\r\n\r\n")
            for _ in range(turns):
                await asyncio.sleep(0)
            stopping.set()
            await serving
        return server._connections

    assert uvloop.run(run()) == set()
    assert caplog.text == ""


def test_a_hub_that_stops_finishes_the_requests_that_it_has_begun():
    async def run():
        async def stop_and_reply(head, caller):
            stopping.set()
            await asyncio.sleep(0.1)
            return await echo(head, caller)

        server, stopping = Server("127.0.0.1:0", None, stop_and_reply), asyncio.Event()
        with socket.create_connection(server.address, 30) as caller:
            caller.sendall(b"GET /last HTTP/1.1\r\nHost: hub\r\n\r\n")
            await server.serve_until(stopping)
            return caller.recv(1 << 16)

    reply = uvloop.run(run())
    assert reply.startswith(b"HTTP/1.1 200") and reply.endswith(b"/last")


def test_it_starts_on_a_python_that_has_no_name_for_a_socket_option(pytestconfig):
    program = (
        "import socket; vars(socket).pop('TCP_NOTSENT_LOWAT', None)\n"
        "from tests.hub.http_stage import serving\n"
        "with serving(): pass"
    )
    subprocess.run([sys.executable, "-c", program], cwd=pytestconfig.rootpath, check=True)


def served(certificate):
    """The certificate that a caller sees."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    caller, session = context.wrap_bio(incoming, outgoing), TlsSession(certificate.context)
    with pytest.raises(ssl.SSLWantReadError):
        caller.do_handshake()
    session.decrypt(outgoing.read())
    incoming.write(session.unsent())
    caller.do_handshake()
    return x509.load_der_x509_certificate(caller.getpeercert(binary_form=True))


def test_an_rsa_certificate_replaces_an_ecdsa_one(tmp_path):
    certificate = HttpsCertificate(*write_certificate(tmp_path))
    write_certificate(tmp_path, key=rsa.generate_private_key(65537, 2048))
    certificate.refresh()
    assert isinstance(served(certificate).public_key(), rsa.RSAPublicKey)


def test_a_renewal_that_does_not_load_is_logged_once_and_changes_nothing(tmp_path, caplog):
    path, key = write_certificate(tmp_path)
    certificate = HttpsCertificate(path, key)
    before = served(certificate)
    key.unlink()
    for _ in range(3):
        certificate.refresh()
    assert served(certificate) == before
    assert caplog.text.count("keeping the old") == 1


def test_an_expiring_http_certificate_raises_the_alert_until_it_is_renewed(config, tmp_path):
    async def run():
        path, key = write_certificate(tmp_path, days=5)
        hub = Hub(replace(config, http_certificate=path, http_key=key)).parts
        expected = "certificate_expiring: within 30 days for hub-0 (http_certificate)"
        assert expected in status_of(hub).alerts
        write_certificate(tmp_path, days=90)
        hub.https_certificate.refresh()
        assert expected not in status_of(hub).alerts

    uvloop.run(run())
