"""A revoked certificate turns a hub away from the others, as it does a node.

A hospital keeps a certificate that a replica's key signed, even after that key has ended.
"""

import ssl
import time
from contextlib import suppress

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance import Client
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.hub.keys import public_half, read_signing_key
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.nodes.enrolling import Enrolling
from concordance.hub.nodes.links import NodeLinks
from concordance.provision.founding import found
from concordance.provision.moving import begin_key, remove_hub
from concordance.provision.plan import parse_hub
from concordance.provision.storage import read_certificate
from concordance.wire import certificates, tickets
from concordance.wire.frames import Violation
from concordance.wire.tls import Credentials, Identity, TlsFiles, identify
from tests.clusters import eventually
from tests.provision.test_invitations import await_votes


@pytest.mark.long
def test_a_replica_whose_certificate_is_revoked_is_shut_out(make_cluster):
    cluster = make_cluster(start=False)
    cluster.restart(*cluster.hubs, wait=False)
    await_votes(cluster)
    stolen = read_certificate(cluster.config("hub-2").tls.certificate)
    with Client.from_profile(cluster.profile) as client:
        client.revoke_certificate(f"{stolen.serial_number:x}")

    def is_linked():
        time.sleep(0.1)
        return cluster.status("hub-0").replicas[2].connected

    # A busy machine may drop a link for a moment.
    eventually(lambda: not any(is_linked() for _ in range(100)), limit_s=3)


def shown_to(hub, credentials, folder, name, signer, key):
    """The identity that a hub finds in a handshake, if that replica signed the certificate."""
    own, ticket = certificates.new_key(), Identity(name, "ticket", 1, 0, valid_from_s=1_000)
    signed = certificates.new_descendant(
        ticket, signer, key, role="node", key=own.public_key(), days=9
    )
    (path := folder / "node.pem").write_bytes(certificates.pem(signed) + certificates.key_pem(own))
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    node = Credentials(TlsFiles(hub.tls.authority, path, path)).client.wrap_bio(back, there)
    server = credentials.server.wrap_bio(there, back, server_side=True)
    for side in node, server, node, server:
        with suppress(ssl.SSLWantReadError):
            side.do_handshake()
    return identify(server.getpeercert(), server)


def test_hospitals_keep_what_an_ended_key_signed_but_its_thief_can_sign_no_more(tmp_path):
    authority = found(tmp_path, [parse_hub(f"hub-{n}=host-{n}.test") for n in range(3)])

    def config(name):
        return read_settings(authority.kit(name) / "hub.toml", HubConfig)

    hub, old, stolen = config("hub-2"), *(read_signing_key(config(f"hub-{n}")) for n in (0, 1))
    credentials, orders = (
        Credentials(hub.tls, tickets.signers(hub.consortium)),
        StandingOrders(tmp_path),
    )
    links = NodeLinks(hub.consortium, orders, OrderPins(orders, b"secret"))
    honest = shown_to(hub, credentials, tmp_path, "north", "hub-1", stolen)
    Enrolling(hub, None, orders, None, links).note_shown(honest)

    begin_key(authority, "hub-0")
    remove_hub(authority, "hub-1", is_stolen=True)
    book, new = authority.book, read_signing_key(config("hub-0"))
    assert public_half(new) != public_half(old)
    credentials.trust(tickets.signers(book.consortium, book.former))
    credentials.refresh()
    links.follow(book.consortium, book.former)

    links.check_revocation(honest)
    for key in old, new:
        links.check_revocation(shown_to(hub, credentials, tmp_path, "south", "hub-0", key))
    for name in "north", "west":
        with pytest.raises(Violation):
            links.check_revocation(shown_to(hub, credentials, tmp_path, name, "hub-1", stolen))
    with pytest.raises(ssl.SSLError):
        shown_to(hub, credentials, tmp_path, "west", "hub-0", Ed25519PrivateKey.generate())
