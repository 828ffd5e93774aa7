"""Joining with a one-time invitation, and certificates that renew themselves."""

import asyncio
import errno
import os
import shutil
import socket
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace

from concordance import Client, ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.hub.keys import read_signing_key
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.cluster.process import Process, stop_all
from concordance.node import renewing
from concordance.node.config import IDENTITY, NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.provision.authority import Authority
from concordance.provision.doctor.examination import examine
from concordance.provision.inviting import Invitation, invite, join
from concordance.provision.joining import make_request, sign_request
from concordance.provision.storage import read_certificate, read_key, write_settings
from concordance.wire import certificates, tickets
from concordance.wire.addresses import AddressBook
from concordance.wire.tls import Credentials, Identity, TlsFiles, identify, key_number
from tests.clusters import calibrate, concordance, eventually, freeze, node_status
from tests.end_to_end.proxy import running_proxy
from tests.faults.test_orders import call


@pytest.fixture(scope="module")
def hubs(tmp_path_factory, small_workload):
    """A cluster of which only the replicas run."""
    with Cluster.create(tmp_path_factory.mktemp("hubs"), Recipe(small_workload)) as cluster:
        cluster.restart(*cluster.hubs, wait=False)
        await_votes(cluster)
        yield cluster


def await_votes(hubs):
    with Client.from_profile(hubs.profile) as client:
        eventually(lambda: all(getattr(e, "voting", 0) for e in client.statuses().values()), 120)


def invited(hubs, name, **options):
    return invite(Authority(hubs.directory), [name], 1, **options)[0]


def joined(hubs, folder, name, **options):
    join(folder, invited(hubs, name, **options))
    return read_settings(folder / "node.toml", NodeConfig)


def age(hubs, config, days=60):
    """Signs the node's certificate again, as it would be with so many days left."""
    path = renewing.Newest(config).files().key
    old, key = read_certificate(path), read_key(path)
    first = Authority(hubs.directory).issued(config.name)[-1].serial_number
    start_s = int(old.not_valid_before_utc.timestamp())
    parent = Identity(config.name, "node", first, 0, valid_from_s=start_s)
    signer = "hub-0", read_signing_key(hubs.config("hub-0"))
    aged = certificates.new_descendant(
        parent, *signer, role="node", key=key.public_key(), days=days
    )
    for each in filter(Path.exists, (path, config.data_dir / IDENTITY)):
        each.write_bytes(certificates.pem(aged) + certificates.key_pem(key))


def renew(config):
    book = AddressBook(config.consortium, config.tls.authority, config.data_dir)
    asyncio.run(renewing.renew(config, book))


def signed_by_hand(hubs, name, days_ago):
    """Its certificate has 60 days left."""
    authority = Authority(hubs.directory)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(certificates, "BACKDATING", timedelta(days=days_ago))
        sign_request(authority, make_request(authority.kit(name), name), 60)
    concordance("member", "add", name, "--profile", hubs.profile)
    return read_settings(authority.kit(name) / "node.toml", NodeConfig)


def doctor(folder):
    return concordance("doctor", folder / "node.toml", check=False).stdout


def in_order(path, first):
    """A copy of an invitation that tries this hub first."""
    invitation = read_settings(path, Invitation)
    listed = invitation.consortium.hubs
    turned = replace(invitation.consortium, hubs=listed[first:] + listed[:first])
    write_settings(copy := path.with_suffix(f".{first}"), replace(invitation, consortium=turned))
    return copy


@contextmanager
def running(folder):
    node = Process(folder, "node")
    command = [sys.executable, "-P", "-m", "concordance", "node", "run", "node.toml"]
    node.start(command, folder, os.environ, [])
    try:
        yield
    finally:
        stop_all([node])


@pytest.mark.long
def test_a_hospital_joins_with_one_command_and_its_node_renews_with_a_new_key(hubs, tmp_path):
    path = concordance("consortium", "invite", hubs.directory, "mercy").stdout.splitlines()[0]
    assert "mercy has joined" in concordance("node", "join", "node", path, cwd=tmp_path).stdout
    folder = (tmp_path / "node").rename(tmp_path / "moved")
    config = read_settings(folder / "node.toml", NodeConfig)
    assert doctor(folder).count("accepts this certificate") == 3
    assert "node mercy, with its key" in doctor(folder)
    with pytest.raises(ConcordanceError, match="too early"):
        renew(config)
    age(hubs, config)
    shutil.copytree(folder, tmp_path / "copy", ignore=shutil.ignore_patterns("next-*"))
    first = read_certificate(config.tls.certificate)
    (folder / "notes.csv").write_text("id,patient,text\nn1,p1,A cough.\n")
    concordance("node", "init", folder / "node.toml")
    concordance("node", "index", folder / "node.toml", folder / "notes.csv")

    def shows_renewal():
        now = read_certificate(config.tls.certificate)
        shown = {node_status(hubs, "mercy", hub).certificate_expires_s for hub in hubs.hubs}
        return now != first and shown == {now.not_valid_after_utc.timestamp()}

    with running(folder):
        eventually(shows_renewal, 60)
        assert node_status(hubs, "mercy").next_member
    assert read_key(config.tls.key).public_key() != first.public_key()
    assert {each.stat().st_mode & 0o77 for each in config.tls.key.parent.iterdir()} == {0}
    with pytest.raises(ConcordanceError, match="already used"):
        renew(read_settings(tmp_path / "copy/node.toml", NodeConfig))


@pytest.mark.long
def test_a_node_that_was_signed_by_hand_renews_itself_until_it_is_revoked(hubs):
    config = signed_by_hand(hubs, "veteran", days_ago=305)
    first = read_certificate(config.tls.certificate)
    renew(config)
    shutil.rmtree(config.data_dir)
    second = read_certificate(renewing.Newest(config).files().certificate)
    assert second.public_key() != first.public_key()
    examined = doctor(config.kit)
    assert f"valid until {second.not_valid_after_utc:%Y-%m-%d}" in examined
    assert examined.count("accepts this certificate") == 3
    with Client.from_profile(hubs.profile) as client:
        client.revoke_certificate(f"{first.serial_number:x}")
    assert doctor(config.kit).count("turns this certificate away") == 3
    config.tls.key.unlink()
    sign_request(Authority(hubs.directory), make_request(config.kit, "veteran"), 5, new_key=True)
    assert renewing.Newest(config).files() == config.tls


@pytest.mark.long
def test_a_certificate_ends_once_its_renewal_is_in_use(hubs, tmp_path):
    age(hubs, config := joined(hubs, tmp_path / "node", "renewed"))
    shutil.copytree(tmp_path / "node", tmp_path / "copy")
    renew(config)
    assert doctor(tmp_path / "copy").count("accepts this certificate") == 3
    assert doctor(tmp_path / "node").count("accepts this certificate") == 3
    eventually(lambda: doctor(tmp_path / "copy").count("turns this certificate away") == 3)
    assert doctor(tmp_path / "node").count("accepts this certificate") == 3


@pytest.mark.long
def test_a_renewal_that_the_hubs_have_lost_still_ends_the_earlier_key(make_cluster, tmp_path):
    (cluster := make_cluster(hubs=1, start=False)).restart("hub-0", wait=False)
    await_votes(cluster)
    age(cluster, config := joined(cluster, tmp_path / "node", "renewed"))
    shutil.copytree(tmp_path / "node", tmp_path / "copy")
    with forgetting(cluster, tmp_path):
        renew(config)
    assert "accepts this certificate" in doctor(tmp_path / "node")
    assert "turns this certificate away" in doctor(tmp_path / "copy")
    cluster.restart("hub-0", wait=False)
    await_votes(cluster)
    with pytest.raises(ConcordanceError, match="newer certificate"):
        renew(read_settings(tmp_path / "copy/node.toml", NodeConfig))


@pytest.mark.long
def test_revoking_a_key_ends_the_keys_that_it_was_renewed_to(hubs):
    config = signed_by_hand(hubs, "robbed", days_ago=305)
    renew(config)
    age(hubs, config, 61)
    renew(config)
    with Client.from_profile(hubs.profile) as client:
        client.revoke_certificate(f"{key_number(read_key(config.tls.key).public_key()):x}")
    assert doctor(config.kit).count("turns this certificate away") == 3


@pytest.mark.long
def test_no_node_ties_anothers_key_to_its_own_by_sending_that_ones_request(hubs, monkeypatch):
    config = signed_by_hand(hubs, "schemer", days_ago=305)
    theirs = certificates.new_request("victim", certificates.new_key())
    monkeypatch.setattr(certificates, "new_request", lambda *_: theirs)
    with pytest.raises(ConcordanceError, match="no signing request of schemer"):
        renew(config)


@pytest.mark.long
def test_neither_a_renewal_by_hand_nor_one_damaged_copy_takes_a_node_off_its_new_key(hubs):
    config = signed_by_hand(hubs, "habitual", days_ago=305)
    renew(config)
    Authority(hubs.directory).renew("habitual", 400)
    path = renewing.Newest(config).files().key
    assert path == config.kit / IDENTITY
    path.write_bytes(path.read_bytes()[:-60])
    assert renewing.Newest(config).files().key == config.data_dir / IDENTITY
    age(hubs, config, 20)  # so its own renewing has failed, and the operator's is wanted
    assert renewing.Newest(config).files() == config.tls


@pytest.mark.long
def test_neither_a_certificate_for_under_a_year_nor_a_hubs_can_be_spent(hubs, tmp_path):
    config = signed_by_hand(hubs, "on-trial", days_ago=30)
    with pytest.raises(ConcordanceError, match="under a year"):
        renew(config)
    book = AddressBook(config.consortium, config.tls.authority, tmp_path)
    with pytest.raises(ConcordanceError, match=r"^hub-0, hub-1, hub-2: hung up before"):
        asyncio.run(renewing.spend(hubs.config("hub-1").tls, [tmp_path / "pem"], config, book))


@pytest.mark.long
def test_a_node_renews_again_and_again_from_a_read_only_secret(hubs, tmp_path):
    """Kubernetes links each name of a Secret into a folder that nobody can write in."""
    secret = tmp_path / "secret"
    config = joined(hubs, made := secret / "made", "in-a-pod")
    age(hubs, config, 50)
    write_settings(made / "node.toml", replace(config, data_dir=tmp_path / "volume"))
    files = made.rename(secret / "..2027_01_01")
    (secret / "..data").symlink_to(files.name)
    for file in files.iterdir():
        (secret / file.name).symlink_to(f"..data/{file.name}")
    config = read_settings(secret / "node.toml", NodeConfig)
    newest, before = renewing.Newest(config), config.tls.key.read_bytes()
    credentials = Credentials(newest.files())
    keys = {certificates.key_pem(read_key(config.tls.key))}

    def write(path, *rest, usual=renewing.write_durably, **options):
        if path.is_relative_to(secret):  # no mode would stop root
            raise OSError(errno.EROFS, "Read-only file system")
        usual(path, *rest, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(renewing, "write_durably", write)
        for _ in range(2):
            renew(config)
            assert credentials.refresh(newest.files()) and not credentials.refresh(newest.files())
            keys.add(certificates.key_pem(read_key(newest.files().key)))
            age(hubs, config)
    assert len(keys) == 3 and config.tls.key.read_bytes() == before
    assert doctor(secret).count("accepts this certificate") == 3


@pytest.mark.long
def test_an_invitation_that_is_used_at_three_hubs_at_once_lets_one_in(hubs, tmp_path):
    for name in (f"race-{number}" for number in range(5)):
        copies = [in_order(path, first) for path in [invited(hubs, name)] for first in range(3)]
        with ThreadPoolExecutor(3) as threads:
            tries = [threads.submit(join, tmp_path / each.name, each) for each in copies]
        failures = [str(each.exception()) for each in tries if each.exception()]
        assert len(failures) == 2 and all("already used" in each for each in failures)
        assert len(list(tmp_path.glob(f"{name}.*/identity/node.pem"))) == 1


@pytest.mark.long
def test_a_join_that_fails_after_its_invitation_is_spent_can_be_run_again(hubs, tmp_path):
    path = invited(hubs, "unlucky")
    (obstacle := tmp_path / "identity/node.pem").mkdir(parents=True)
    with pytest.raises(OSError, match="directory"):
        join(tmp_path, path)
    obstacle.rmdir()
    assert join(tmp_path, in_order(path, 1))[1].is_member


@pytest.mark.long
def test_a_join_that_stored_its_certificate_can_be_run_again_too(hubs, tmp_path):
    join(tmp_path, path := invited(hubs, "twice"))
    (tmp_path / "node.toml").unlink()  # as if the disk had filled just before it
    for _ in range(2):
        assert join(tmp_path, path)[1].is_member and (tmp_path / "node.toml").exists()


@pytest.mark.long
def test_a_new_invitation_once_used_ends_earlier_ones_and_their_renewals(hubs, tmp_path):
    stolen = joined(hubs, tmp_path / "thief", "anew")
    age(hubs, stolen)
    mislaid = shutil.copy(invited(hubs, "anew", again=True), tmp_path)
    time.sleep(1)  # certificates count whole seconds
    own = joined(hubs, tmp_path / "hospital", "anew", again=True)
    with pytest.raises(ConcordanceError, match="later invitation"):
        join(tmp_path / "finder", Path(mislaid))
    with pytest.raises(ConcordanceError, match="later invitation"):
        renew(stolen)
    age(hubs, own)
    renew(own)
    assert len(list(own.tls.key.parent.glob("next-*"))) == 1


@contextmanager
def forgetting(cluster, folder, *, votes=True):
    """Its one hub then starts again, with its disk as it was before the block."""
    data_dir = cluster.processes["hub-0"].data_dir
    freeze(cluster, "hub-0")
    shutil.copytree(data_dir, folder / "disk")
    cluster.resume("hub-0")
    yield
    cluster.kill("hub-0")
    shutil.rmtree(data_dir)
    shutil.move(folder / "disk", data_dir)
    cluster.restart("hub-0", wait=False)
    await_votes(cluster) if votes else eventually(lambda: call(cluster, "hub-0", cluster.token), 60)


@pytest.mark.long
def test_a_used_invitation_stays_used_when_every_hubs_disk_is_rolled_back(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200)
    path = Path(shutil.copy(invited(cluster, "mercy"), tmp_path))
    with forgetting(cluster, tmp_path, votes=False):
        cluster.wait_ready()
        join(tmp_path / "hospital", path)
        cluster.pause(*cluster.nodes)
    with pytest.raises(ConcordanceError, match="no majority"):
        join(tmp_path / "finder", path)
    cluster.resume(*cluster.nodes)
    await_votes(cluster)
    with pytest.raises(ConcordanceError, match="already used"):
        join(tmp_path / "finder", path)
    time.sleep(1)  # certificates count whole seconds
    assert joined(cluster, tmp_path / "hospital", "mercy", again=True)


@pytest.mark.long
def test_before_any_epoch_a_nodes_certificate_shows_its_invitation_used(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, start=False)
    cluster.restart("hub-0", wait=False)
    await_votes(cluster)
    with forgetting(cluster, tmp_path):
        join(tmp_path / "hospital", path := invited(cluster, "mercy"))
    assert "accepts this certificate" in doctor(tmp_path / "hospital")
    with pytest.raises(ConcordanceError, match="newer certificate"):
        join(tmp_path / "finder", path)
    assert join(tmp_path / "hospital", path)[1].is_member


@pytest.mark.long
def test_a_hospital_cannot_have_a_replica_sign_without_end(hubs, tmp_path):
    """Each ticket for its key would otherwise hold a link, and start rounds among the replicas."""
    path, started_s, signed = invited(hubs, "greedy"), time.monotonic(), 0
    for _ in range(80):
        with suppress(ConcordanceError):
            signed += bool(join(tmp_path, path))
    assert 10 <= signed <= 3 * (10 + 0.1 * (time.monotonic() - started_s))
    assert joined(hubs, tmp_path / "other", "modest")


@pytest.mark.long
def test_a_copy_of_the_operators_folder_cannot_renew_a_key_past_its_revocation(hubs, tmp_path):
    invited(hubs, "copied")
    shutil.copytree(hubs.directory / "authority", tmp_path / "copy/authority")
    copy = Authority(tmp_path / "copy")
    sign_request(copy, make_request(kit := copy.kit("copied"), "copied"), new_key=True)
    time.sleep(1)  # certificates count whole seconds
    options = "--consortium", hubs.directory, "--profile", hubs.profile
    concordance("member", "revoke", "copied", *options)
    copy.renew("copied", 365)
    assert doctor(kit).count("turns this certificate away") == 3


@pytest.mark.long
def test_a_hospital_joins_through_its_proxy_and_its_node_keeps_that(hubs, tmp_path):
    path, listed = invited(hubs, "walled"), Authority(hubs.directory).consortium.hubs
    with running_proxy({hub.link_address for hub in listed}, "site:pass") as proxy:
        for wrong, cause in ((proxy.address, "must look like"), (f"http://{proxy.address}", "407")):
            with pytest.raises(ConcordanceError, match=cause):
                join(tmp_path, path, wrong)
        join(tmp_path, path, url := f"http://site:pass@{proxy.address}")
    assert proxy.tunnels and read_settings(tmp_path / "node.toml", NodeConfig).proxy == url
    config = tmp_path / "node.toml"
    assert config.stat().st_mode & 0o077 == 0
    assert "support_step" not in config.read_text()
    config.chmod(0o644)
    assert "node.toml is open to every user" in next(examine(config)).text


@pytest.mark.long
def test_with_no_majority_nobody_joins_and_the_invitation_is_kept(hubs, tmp_path):
    path, others = invited(hubs, "patient"), hubs.hubs[1:]
    hubs.kill(*others)
    with pytest.raises(ConcordanceError, match=r"hub-0: .*majority.*cannot be reached"):
        join(tmp_path, path)
    hubs.restart(*others, wait=False)
    await_votes(hubs)
    assert not (tmp_path / "node.toml").exists() and join(tmp_path, path)


@pytest.mark.long
@pytest.mark.parametrize("way", ["the command", "its invitation alone", "its name alone"])
def test_a_revocation_covers_every_renewal_and_ends_renewing(hubs, tmp_path, way):
    config = joined(hubs, tmp_path, name := way.replace(" ", "-"))
    age(hubs, config)
    renew(config)
    age(hubs, config)
    (first,) = Authority(hubs.directory).issued(name)
    with Client.from_profile(hubs.profile) as client:
        if way == "the command":
            options = "--consortium", hubs.directory, "--profile", hubs.profile
            concordance("member", "revoke", name, *options)
        elif way == "its invitation alone":
            client.revoke_certificate(f"{first.serial_number:x}")
        else:
            client.revoke_certificate("1", name, int(first.not_valid_before_utc.timestamp()) + 1)
    with pytest.raises(ConcordanceError, match=r"^hub-0, hub-1, hub-2: .*revoked"):
        renew(config)
    assert doctor(tmp_path).count("turns this certificate away") == 3
    _, verdict = join(tmp_path, invited(hubs, name, again=True))
    assert verdict.is_member == (way != "the command")
    assert doctor(tmp_path).count("accepts this certificate") == 3


@pytest.mark.long
def test_a_removed_member_does_not_renew_and_an_invitation_can_be_withdrawn(hubs, tmp_path):
    config, unused = joined(hubs, tmp_path / "a", "leaver"), invited(hubs, "mistake")
    age(hubs, config)
    concordance("member", "remove", "leaver", "--profile", hubs.profile)
    with pytest.raises(ConcordanceError, match="leaver is not a member"):
        renew(config)
    options = "--consortium", hubs.directory, "--profile", hubs.profile
    concordance("member", "revoke", "mistake", *options)
    with pytest.raises(ConcordanceError, match="revoked"):
        join(tmp_path / "b", unused)


@pytest.mark.long
def test_a_node_that_was_signed_by_hand_keeps_its_settings_and_exclusions(hubs):
    old, folder = hubs.config("hospital-00"), hubs.config_path("hospital-00").parent
    with pytest.raises(ConcordanceError, match="another node's"):
        joined(hubs, folder, "stranger")
    new = joined(hubs, folder, "hospital-00", again=True)
    assert ExclusionsFile.of(new).path == ExclusionsFile.of(old).path
    assert replace(new, tls=old.tls, exclusions=old.exclusions) == old
    hubs.restart("hospital-00", wait=False)
    eventually(lambda: node_status(hubs, "hospital-00").connected, 60)
    hubs.stop("hospital-00")


@pytest.mark.long
def test_a_hub_of_another_authority_is_refused(hubs, authority, tmp_path):
    (path,) = invite(authority, ["mercy"], 1)
    elsewhere = Authority(hubs.directory).consortium
    write_settings(path, replace(read_settings(path, Invitation), consortium=elsewhere))
    with pytest.raises(ConcordanceError, match="certificate verify failed"):
        join(tmp_path / "node", path)


@pytest.mark.parametrize(("role", "second"), [("node", ""), ("hub", ""), ("node", "OU=hub")])
def test_hubs_trust_a_replicas_signature_for_a_node_but_not_for_a_hub(
    authority, tmp_path, monkeypatch, role, second
):
    def subject(name, unit, usual=certificates._subject):
        more = x509.Name.from_rfc4514_string(second if unit == role else "")
        return x509.Name([*usual(name, unit), *more])

    monkeypatch.setattr(certificates, "_subject", subject)
    hub, key = read_settings(authority.kit("hub-0") / "hub.toml", HubConfig), certificates.new_key()
    signer = Identity("hub-1", tickets.ROLE, 1, 0), hub.name, read_signing_key(hub)
    signed = certificates.new_descendant(*signer, role=role, key=key.public_key(), days=1)
    (path := tmp_path / "pem").write_bytes(certificates.pem(signed) + certificates.key_pem(key))
    server = Credentials(hub.tls, tickets.signers(hub.consortium)).server
    client = Credentials(TlsFiles(hub.tls.authority, path, path)).client
    ours, theirs = socket.socketpair()
    with ThreadPoolExecutor(1) as thread:
        taken = thread.submit(server.wrap_socket, ours, server_side=True)
        with client.wrap_socket(theirs):
            refusal = taken.exception()
    assert isinstance(refusal, ssl.SSLCertVerificationError) if role == "hub" else refusal is None
    if refusal is None:
        with taken.result() as link:
            assert identify(link.getpeercert()).role == "node"


def test_an_applicant_says_no_hello_to_a_hub_of_0_4_0_which_would_give_it_the_seat(authority):
    sign_request(authority, make_request(authority.kit("mercy"), "mercy"))
    config = read_settings(authority.kit("mercy") / "node.toml", NodeConfig)
    old = Credentials(read_settings(authority.kit("hub-0") / "hub.toml", HubConfig).tls).server
    old.set_alpn_protocols([])

    def hear():
        with suppress(ConnectionError), old.wrap_socket(port.accept()[0], server_side=True) as link:
            return link.recv(1)

    with socket.create_server(("127.0.0.1", 0)) as port, ThreadPoolExecutor(1) as thread:
        port.settimeout(60)
        heard, routes = thread.submit(hear), {"hub-0": f"127.0.0.1:{port.getsockname()[1]}"}
        alone = replace(config.consortium, hubs=config.consortium.hubs[:1])
        with pytest.raises(ConcordanceError, match="signs no certificates"):
            renew(replace(config, consortium=alone, routes=routes))
    assert not heard.result()


def test_one_command_invites_250_from_a_spreadsheets_file(authority, tmp_path):
    names = [f"site-{number}" for number in range(250)]
    (listed := tmp_path / "names.csv").write_text(
        "\r\n".join(["Hospital", *names, ""]), "utf-8-sig"
    )
    concordance("consortium", "invite", authority.directory, "--file", listed)
    written = list((authority.directory / "invitations").iterdir())
    assert {each.stem for each in written} == set(names)
    assert {each.stat().st_mode & 0o77 for each in written} == {0}


@pytest.mark.parametrize(
    ("name", "cause"),
    [("../up", "not a name"), ("hub-0", "a hub's"), ("new", "2 times"), ("known", "--again")],
)
def test_one_bad_name_stops_every_invitation(authority, name, cause):
    invite(authority, ["known"], 1)
    with pytest.raises(ConcordanceError, match=cause):
        invite(authority, ["new", name], 1)
    assert not authority.issued("new")
    with pytest.raises(ConcordanceError, match="renews by itself"):
        authority.renew("known", 365)


def test_an_expired_or_damaged_invitation_is_named_as_such(tmp_path):
    sample = Path(__file__).parents[1] / "samples/invitation-1"
    with pytest.raises(ConcordanceError, match="expired on"):
        join(tmp_path / "node", sample)
    for content in (sample.read_bytes()[:900], b"", b"\xff\xfe"):
        (tmp_path / "cut").write_bytes(content)
        with pytest.raises(ConcordanceError, match="not an invitation"):
            join(tmp_path / "node", tmp_path / "cut")
    assert not (tmp_path / "node").exists()


def test_hubs_that_forget_a_revoked_invitation_are_noticed_even_after_it_expires(authority):
    invite(authority, ["mercy"], days=0)
    (revoked,) = authority.revoke("mercy")
    assert authority.revoked_beyond(()) == [revoked]
    assert not authority.revoked_beyond({f"{revoked.serial_number:x}"})
