"""What `hub move`, `add` and `remove` do to the operator's files, and what a failure leaves."""

import shutil
import stat
import time
from itertools import count
from types import SimpleNamespace

import msgspec
import pytest
from cryptography import x509
from msgspec.structs import replace

from concordance.cli.commands.consortium import _change
from concordance.client.profile import read_profile
from concordance.errors import ConcordanceError
from concordance.lab.cluster.ports import claim_port
from concordance.provision import founding
from concordance.provision.authority import Authority
from concordance.provision.moving import add_hub, move_hub, remove_hub, update_profile
from concordance.provision.plan import parse_hub
from concordance.provision.storage import read_certificate, read_key
from concordance.wire.addresses import AddressBook
from concordance.wire.certificates import new_key
from tests.clusters import concordance, eventually


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {path: path.read_bytes() for path in files}


@pytest.mark.parametrize(
    "change",
    [
        lambda at, tell: move_hub(at, parse_hub("hub-0=new.test"), 1, tell),
        lambda at, tell: add_hub(at, parse_hub("second=new.test"), 1, tell=tell),
        lambda at, tell: remove_hub(at, "extra", tell),
    ],
)
def test_a_refused_change_leaves_nothing_for_the_next_to_carry_out(authority, change):
    add_hub(authority, parse_hub("extra=extra.test"), 1)
    before, told = contents(authority.directory), []

    def refuse(addresses):
        told.append(addresses)
        raise ConcordanceError("no majority")

    with pytest.raises(ConcordanceError, match="no majority"):
        change(authority, refuse)
    assert contents(authority.directory) == before
    later = add_hub(Authority(authority.directory), parse_hub("third=third.test"), 1)
    assert [place.name for place in later.hubs] == ["extra", "third"]
    assert later.number > told[0].number


def test_the_commands_write_nothing_unless_a_hub_takes_the_change(shared_cluster, tmp_path):
    folder, profile = tmp_path / "operator", shared_cluster.profile
    founding.found(folder, [parse_hub("hub-0=a.test")])  # these hubs refuse its signature
    add_hub(Authority(folder), parse_hub("extra=b.test"), 1)
    before = contents(folder)
    for verb, what in ("move", "hub-0=c.test"), ("add", "other=c.test"), ("remove", "extra"):
        done = concordance("hub", verb, folder, what, "--profile", profile, check=False)
        assert "did not sign" in done.stderr
        assert contents(folder) == before


@pytest.mark.parametrize(
    "text",
    [
        "a=[2001:db8:1]",
        "a=[1.2.3.4]",
        "a=a.test,url=https://[2001:db8:1]:7443",
        "a=a.test,link_address=[:::]:7400",
        "a=a.test,url=https://a.test:99999",
    ],
)
def test_a_mistyped_address_is_refused_at_once(text):
    with pytest.raises(ConcordanceError):
        parse_hub(text)


def test_a_move_leaves_a_sites_own_addresses_for_the_other_hubs(authority, tmp_path):
    own = tuple(replace(hub, link_address="gateway.test:1") for hub in authority.consortium.hubs)
    site = AddressBook(
        replace(authority.consortium, hubs=own), authority.certificate_path, tmp_path
    )
    for name in ("hub-2", "hub-1"):
        site.take(msgspec.json.encode(move_hub(authority, parse_hub(f"{name}={name}.test"), 1)))
    dialled = [hub.link_address for hub in site.hubs.values()]
    assert dialled == ["gateway.test:1", "hub-1.test:7400", "hub-2.test:7400"]


def test_a_callers_profile_keeps_its_mode_and_its_link(authority, tmp_path):
    (service := tmp_path / "service").mkdir()
    shutil.copy(authority.certificate_path, service)
    real, link = service / "real.toml", tmp_path / "link.toml"
    real.write_text('hubs = ["https://a.test"]\ntoken = "t"\nca_file = "authority.crt"\n')
    real.chmod(0o640)
    link.symlink_to(real)
    update_profile(authority, link)
    assert link.is_symlink() and stat.S_IMODE(real.stat().st_mode) == 0o640
    assert len(read_profile(real).hubs) == 3 and read_profile(link).ca_file.exists()


def test_a_founding_that_fails_does_not_block_the_next(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError("the disk is full")

    plans = [parse_hub("hub-0=a.test")]
    (tmp_path / "notes.txt").touch()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
        patch.setattr(founding, "_config", fail)
        founding.found(tmp_path, plans)
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]
    founding.found(tmp_path, plans)


def test_a_change_of_hubs_is_refused_while_another_is_under_way(authority):
    add_hub(authority, parse_hub("extra=b.test"), 1)
    folder, before = authority.directory, contents(authority.directory)
    with authority.changing_hubs():
        for verb, what in ("move", "hub-0=c.test"), ("add", "other=c.test"), ("remove", "extra"):
            done = concordance("hub", verb, folder, what, check=False)
            assert (done.returncode, "another command is changing" in done.stderr) == (1, True)
    assert contents(folder) == before


def test_a_change_of_hubs_builds_on_one_that_ended_after_it_started(authority):
    add_hub(authority, parse_hub("old=a.test"), 1)
    second = Authority(authority.directory)
    with authority.changing_hubs():
        remove_hub(authority, "old")
    with second.changing_hubs():
        assert [place.name for place in add_hub(second, parse_hub("new=b.test"), 1).hubs] == ["new"]


def spot(request, name):
    def request_port():
        request.addfinalizer((held := claim_port()).close)
        return held.getsockname()[1]

    link, http = (request_port() for _ in range(2))
    return f"{name}=127.0.0.1,link_listen=127.0.0.1:{link},http_listen=127.0.0.1:{http}"


def test_an_older_copy_of_the_folder_does_not_bring_back_a_removed_hub(
    make_cluster, tmp_path, request
):
    cluster = make_cluster(hubs=1)
    folder = cluster.directory / "authority"

    def hub(command, argument):
        force = ["--force"] * (command == "remove")  # these hubs never run
        return concordance("hub", command, cluster.directory, argument, *force)

    def answering():
        return [each.name for each in cluster.status("hub-0").answering_hubs]

    hub("add", spot(request, "gone"))
    older = shutil.copytree(folder, tmp_path / "older")
    hub("remove", "gone")
    eventually(lambda: answering() == [])
    shutil.rmtree(folder)
    shutil.copytree(older, folder)
    hub("add", spot(request, "new"))
    eventually(lambda: answering() == ["new"])


@pytest.mark.parametrize("tick_s", [2, 0.002], ids=["seconds apart", "in one second"])
def test_a_change_from_one_copy_of_the_folder_does_not_undo_one_that_overtook_it(
    make_cluster, tmp_path, request, monkeypatch, tick_s
):
    cluster, clock = make_cluster(hubs=1), count(int(time.time()), tick_s)
    monkeypatch.setattr(
        "concordance.provision.authority.time", SimpleNamespace(time=lambda: next(clock))
    )

    def run(folder, change, *arguments, meanwhile=lambda: None):
        def act(_, tell):
            meanwhile()
            change(authority, *arguments, tell=tell)

        _change(authority := Authority(folder), act, None, cluster.profile)

    first, second = cluster.directory, tmp_path / "copy"
    run(first, add_hub, parse_hub(spot(request, "gone")), 1)
    shutil.copytree(first / "authority", second / "authority")
    adding = second, add_hub, parse_hub(spot(request, "new")), 1, cluster.config_path("hub-0")
    with pytest.raises(ConcordanceError, match="another change of hubs came first"):
        run(*adding, meanwhile=lambda: run(first, remove_hub, "gone"))
    assert cluster.status("hub-0").answering_hubs == []
    run(*adding)
    assert [each.name for each in cluster.status("hub-0").answering_hubs] == ["new"]


def test_a_folder_that_is_older_than_a_hub_moves_it_with_a_new_key(authority, tmp_path_factory):
    copy = Authority(shutil.copytree(authority.directory, tmp_path_factory.mktemp("old") / "copy"))
    add_hub(authority, parse_hub("extra=extra.test"), 1)
    copy.book.follow(authority.book.encoded)
    move_hub(copy, parse_hub("extra=new.test"), 1)
    certificate = read_certificate(copy.kit("extra") / "tls.crt")
    assert hosts_of(certificate) == ["new.test"]
    assert certificate.public_key() == read_key(copy.kit("extra") / "tls.key").public_key()


def hosts_of(certificate):
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return [str(each.value) for each in names]


def test_an_older_folder_renews_a_hub_for_the_host_that_it_has_now(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, answering_hubs=1)
    shutil.copytree(cluster.directory / "authority", tmp_path / "authority")
    renew = "consortium", "renew", tmp_path, (extra := cluster.hubs[-1])
    assert "no hub is in reach" in concordance(*renew).stderr
    link, port = cluster.config(extra).link_listen, cluster.urls[extra].rpartition(":")[2]
    place = f"link_listen={link},http_listen=127.0.0.1:{port},url=http://localhost:{port}"
    concordance("hub", "move", cluster.directory, f"{extra}=127.0.0.1,{place}")
    assert not concordance(*renew, "--profile", cluster.profile).stderr
    assert hosts_of(read_certificate(tmp_path / "kits" / extra / "tls.crt")) == ["localhost"]
    concordance("hub", "remove", cluster.directory, extra)
    refused = concordance(*renew, "--profile", cluster.profile, check=False)
    assert "no longer one of the hubs" in refused.stderr


def test_invitations_from_one_second_start_one_after_another(authority):
    starts = [authority.invite("north", new_key(), 1).not_valid_before_utc for _ in range(3)]
    assert starts == sorted(set(starts))
