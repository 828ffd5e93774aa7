"""Founding, joining, renewing and revoking, on files alone."""

import hashlib
import shutil
import ssl
from contextlib import suppress
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.x509.oid import NameOID

from concordance.client.profile import read_profile
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.node.config import NodeConfig
from concordance.provision.authority import Authority
from concordance.provision.founding import found
from concordance.provision.joining import make_request, sign_request
from concordance.provision.plan import parse_hub
from concordance.wire import certificates
from concordance.wire.tls import Credentials, identify


def join(authority, folder, name="mercy", **options):
    sign_request(authority, make_request(folder, name), **options)
    shutil.copytree(authority.kit(name), folder, dirs_exist_ok=True)
    return read_settings(folder / "node.toml", NodeConfig)


def hub_config(authority):
    return read_settings(authority.kit("hub-0") / "hub.toml", HubConfig)


def shake_hands(server_files, client_files, hostname=None):
    """In memory, with the checks that Python 3.13 makes by default. Returns both identities."""
    server, client = Credentials(server_files).server, Credentials(client_files).client
    client.check_hostname = hostname is not None
    for context in (server, client):
        context.verify_flags |= ssl.VERIFY_X509_STRICT
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = [client.wrap_bio(down, up, server_hostname=hostname), server.wrap_bio(up, down, True)]
    for end in ends * 3:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return [(peer.role, peer.name) for peer in (identify(end.getpeercert()) for end in ends)]


def custom_request(path, name, role, key):
    parts = [(NameOID.ORGANIZATIONAL_UNIT_NAME, role), (NameOID.COMMON_NAME, name)]
    subject = x509.Name([x509.NameAttribute(*part) for part in parts])
    builder = x509.CertificateSigningRequestBuilder().subject_name(subject)
    builder = builder.add_extension(x509.BasicConstraints(True, None), critical=True)
    path.write_bytes(certificates.pem(builder.sign(key, hashes.SHA256())))
    return path


def test_kits_pass_strict_verification_and_a_hub_serves_its_own_host(authority, tmp_path):
    hub, node = hub_config(authority).tls, join(authority, tmp_path / "mercy").tls
    assert shake_hands(hub, node, "hub0.example.org") == [("hub", "hub-0"), ("node", "mercy")]
    assert shake_hands(hub, hub) == [("hub", "hub-0")] * 2
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        shake_hands(hub, node, "hub1.example.org")


def test_a_hospital_cannot_serve(authority, tmp_path):
    with pytest.raises(ssl.SSLCertVerificationError, match="purpose"):
        shake_hands(join(authority, tmp_path / "mercy").tls, hub_config(authority).tls)


def test_secrets_are_private_and_stay_where_they_belong(authority, tmp_path):
    join(authority, tmp_path / "mercy")
    secrets = [*tmp_path.rglob("*.key"), *tmp_path.rglob("secret"), *tmp_path.rglob("client.toml")]
    assert len(secrets) == 12
    assert {path.stat().st_mode & 0o777 for path in secrets} == {0o600}
    sent = {path.name for path in authority.kit("mercy").iterdir()}
    assert sent == {"node.toml", "tls.crt", "authority.crt"}


def test_hubs_hold_only_the_hashes_of_tokens(authority):
    profile = read_profile(authority.directory / "client.toml")
    stored = {token.role: token.sha256 for token in hub_config(authority).tokens}
    kits = b"".join(path.read_bytes() for path in authority.directory.glob("kits/*/*"))
    for role, token in (("ask", profile.token), ("admin", profile.admin_token)):
        assert stored[role] == hashlib.sha256(token.encode()).hexdigest()
        assert token.encode() not in kits


def test_a_real_node_is_private_by_default(authority, tmp_path):
    config = join(authority, tmp_path / "mercy")
    assert config.min_patients == 5
    assert config.support_step > 1


def test_a_request_gives_only_its_name_and_key(authority, tmp_path):
    request = custom_request(tmp_path / "r.csr", "mercy", "hub", certificates.new_key())
    certificate = sign_request(authority, request)
    assert certificates.name_and_role(certificate) == ("mercy", "node")
    assert not certificate.extensions.get_extension_for_class(x509.BasicConstraints).value.ca


@pytest.mark.parametrize(
    ("name", "cause"), [("hub-1", "a hub's name"), ("../x", "not a name"), ("x\n", "not a name")]
)
def test_a_request_for_a_bad_name_is_refused(authority, tmp_path, name, cause):
    request = custom_request(tmp_path / "r.csr", name, "node", certificates.new_key())
    with pytest.raises(ConcordanceError, match=cause):
        sign_request(authority, request)


def test_a_weak_key_and_a_wrong_file_are_refused(authority, tmp_path):
    weak = rsa.generate_private_key(65537, 1024)
    with pytest.raises(ConcordanceError, match="under 2048 bits"):
        sign_request(authority, custom_request(tmp_path / "r.csr", "mercy", "node", weak))
    with pytest.raises(ConcordanceError, match="not a signing request"):
        sign_request(authority, authority.certificate_path)


def test_a_known_name_takes_another_key_only_on_the_operators_word(authority, tmp_path):
    join(authority, tmp_path / "mercy")
    request = make_request(tmp_path / "other", "mercy")
    with pytest.raises(ConcordanceError, match="--new-key"):
        sign_request(authority, request)
    replacement = sign_request(authority, request, new_key=True)
    assert authority.renew("mercy", 10).public_key() == replacement.public_key()


def test_a_revoked_key_is_never_signed_again(authority, tmp_path):
    join(authority, tmp_path / "mercy")
    authority.renew("mercy", 10)
    assert len(authority.revoke("mercy")) == 2
    assert len(authority.revoke("mercy")) == 2  # so that a failed command can be run again
    with pytest.raises(ConcordanceError, match="revoked"):
        authority.renew("mercy", 10)
    with pytest.raises(ConcordanceError, match="revoked"):
        sign_request(authority, tmp_path / "mercy" / "mercy.csr", new_key=True)


def test_no_key_is_overwritten(authority, tmp_path):
    make_request(tmp_path / "mercy", "mercy")
    with pytest.raises(ConcordanceError, match="already exists"):
        make_request(tmp_path / "mercy", "mercy")
    with pytest.raises(ConcordanceError, match="already exists"):
        found(authority.directory, [parse_hub("hub-0=a.example.org")])


def test_the_saved_sample_of_an_operators_folder_opens():
    authority = Authority(Path(__file__).parents[1] / "samples" / "consortium-1")
    assert [hub.url for hub in authority.consortium.hubs] == ["https://hub0.example.org:7443"]
    assert [certificates.name_and_role(each) for each in authority.issued("*")] == [
        ("hub-0", "hub")
    ]


def test_a_renewal_changes_one_file_so_that_a_node_dials_again_only_once(authority):
    def stamps():
        return {path.name: path.stat().st_ino for path in authority.kit("hub-0").iterdir()}

    before = stamps()
    authority.renew("hub-0", 100)
    assert [name for name, stamp in stamps().items() if stamp != before[name]] == ["tls.crt"]
