"""After any change of replicas or keys, each documented recovery works, and writes resume."""

import random
import shutil
import time

import pytest

from concordance.client.blocking import Client
from concordance.provision.authority import Authority
from concordance.provision.revoking import give
from concordance.wire.addresses import AddressBook
from tests.clusters import eventually
from tests.simulation.operated import Operated
from tests.simulation.test_two_replicas import works

pytestmark = [pytest.mark.simulated, pytest.mark.long]

THREE = "hub-0", "hub-1", "hub-2"


@pytest.fixture
def site(tmp_path, small_workload):
    with Operated(tmp_path, small_workload) as site:
        yield site


@pytest.fixture
def read_only_kits(monkeypatch):
    """As under systemd, in a container, and in Kubernetes."""
    monkeypatch.setattr(AddressBook, "can_write_kit", False, raising=False)


def grow(site, **options):
    site.found(replicas=1, **options)
    site.add("hub-1")
    site.add("hub-2")


def test_a_grown_consortiums_first_replica_never_goes_it_alone(site):
    grow(site)
    site.kill("hub-0")
    assert "warning" in site.back_up("hub-0")[1]
    saved = site.issue("hub-1")
    site.lose_disks("hub-0")
    site.kill(*site.running)
    site.start("hub-0")
    time.sleep(10)
    assert not works(lambda: site.tokens("hub-0")) and not site.issue("hub-0")
    site.start("hub-1", "hub-2", *site.nodes)
    site.await_service(*THREE, holding=[saved])


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_nor_does_it_vouch_for_writes_that_it_has_lost(site, read_only_kits, is_cut_off):
    """If nobody can tell it of the others at first, it starts afresh once somebody does."""
    grow(site)
    site.kill("hub-2")
    saved = site.issue("hub-1")
    site.lose_disks("hub-0")
    site.kill("hub-1", *site.nodes * is_cut_off)
    site.start("hub-0")
    has_served = any(time.sleep(0.2) or works(lambda: site.tokens("hub-0")) for _ in range(30))
    assert is_cut_off or not has_served
    site.start("hub-2", *site.nodes * is_cut_off)
    time.sleep(15)
    assert not (site.votes("hub-0") or site.votes("hub-2") or site.issue("hub-0"))
    site.start("hub-1")
    site.await_service(*THREE, holding=[saved])


def test_status_asks_for_the_file_that_a_first_replicas_read_only_kit_lacks(site, read_only_kits):
    grow(site, hospitals=0, calibrate=False)
    assert "addresses.json" in str(site.status("hub-0").to_do)
    site.copy_kit("hub-0", "addresses.json")
    assert "addresses.json" not in str(site.status("hub-0").to_do)
    site.kill(*THREE)
    site.lose_disks("hub-0")
    site.start("hub-0")
    time.sleep(10)
    assert not works(lambda: site.tokens("hub-0"))


def test_a_consortium_grows_before_its_first_epoch(site):
    grow(site, hospitals=0, calibrate=False)
    site.kill("hub-0")
    assert site.issue("hub-1")


def test_an_empty_replica_finds_others_that_its_kit_has_never_heard_of(site, read_only_kits):
    site.found()
    site.replace("hub-0", "hub-3")
    site.replace("hub-1", "hub-4")
    site.lose_disks("hub-2")
    site.kill(*site.nodes)  # so that only hubs can tell it
    before = len(site.log("hub-2"))
    site.start("hub-2")
    eventually(lambda: "linked to hub hub-4" in site.log("hub-2")[before:])
    site.start(*site.nodes)
    site.await_service("hub-2", "hub-3", "hub-4")


@pytest.mark.parametrize("kits", ["of the hosts", "of the operator"])
@pytest.mark.parametrize("backed_up", ["before", "after"])
def test_a_restore_follows_a_replacement_and_a_new_key(site, read_only_kits, kits, backed_up):
    hubs = "hub-1", "hub-2", "hub-3"
    backup, _ = site.found().back_up("hub-1")
    site.replace("hub-0", "hub-3")
    site.rekey("hub-2")
    if backed_up == "after":
        backup, _ = site.back_up("hub-1")
    saved = site.issue("hub-1")
    site.lose_disks(*hubs)
    for name in hubs if kits == "of the operator" else ():
        shutil.rmtree(site.home(name))
        site.copy_kit(name)
    site.command("hub", "restore", site.config("hub-1"), backup)
    site.start(*hubs)
    site.await_service(*hubs, holding=[saved])


def test_a_replica_takes_a_new_key_while_it_is_down_and_stops_on_an_ended_one(site):
    go_back = site.found().take_image("hub-0")
    site.await_votes(*THREE)
    site.kill("hub-0")
    said = site.hub("rekey", "hub-0").stdout
    site.copy_kit("hub-0", *(e for e in ("signing.key", "addresses.json") if e in said))
    site.start("hub-0")
    site.await_votes("hub-0")
    site.hub("rekey", "hub-0", "--end-old")
    site.lose_disks("hub-0")
    site.start("hub-0")
    site.await_service("hub-0")
    go_back()
    site.start("hub-0")
    assert site.running["hub-0"].wait(30) and "has ended the key" in site.log("hub-0")


@pytest.mark.parametrize("ending", ["a new key", "a theft"])
def test_nodes_bring_back_the_orders_though_only_those_know_their_certificates(site, ending):
    grow(site)  # so that one key signs for all the hospitals
    if ending == "a new key":
        site.rekey("hub-0")
    else:
        site.kill("hub-0")
        site.hub("remove", "hub-0", "--stolen")
    hubs = [name for name in THREE if name in site.running]
    saved = eventually(lambda: site.issue("hub-1"), 60)
    site.await_nodes(*hubs)
    time.sleep(3)
    site.lose_disks(*hubs)
    site.start(*hubs)
    site.await_nodes(*hubs)
    eventually(lambda: works(lambda: site.tokens("hub-1")) and saved in site.tokens("hub-1"), 60)


def test_a_replica_that_cannot_store_a_statement_starts_afresh_only_once(site, monkeypatch):
    site.found(replicas=5, hospitals=0, calibrate=False).kill("hub-2")
    site.hub("remove", "hub-0")
    site.kill("hub-0")
    monkeypatch.setattr(AddressBook, "store", lambda _: None)  # as on a full disk
    before = len(site.log("hub-2"))
    site.start("hub-2")
    time.sleep(20)
    assert site.log("hub-2")[before:].count("starting afresh, since") == 1
    assert site.status("hub-2")


def test_a_hospital_that_has_yet_to_start_outlasts_the_key_that_signed_for_it(site):
    late = site.found(replicas=1, hospitals=0, calibrate=False).join()
    site.rekey("hub-0")
    site.start(late)
    site.await_nodes("hub-0")


@pytest.mark.parametrize("way_out", ["again", "again after a restart", "taken back"])
def test_the_addition_of_a_second_replica_is_cut_short(site, way_out):
    words = "add", site.found(replicas=1).place("hub-1"), "--replica"
    shutil.copytree(site.operator, before := site.folder / "before")
    site.hub(*words)
    kit = site.operator / "kits" / "hub-1"  # as if the reply had never come
    shutil.copytree(
        kit, before / "kits" / "hub-1", ignore=shutil.ignore_patterns("[!s]*", "secret")
    )
    shutil.rmtree(site.operator)
    before.rename(site.operator)
    if way_out == "taken back":
        site.hub("remove", "hub-1", "--stolen")
        return site.await_service("hub-0")
    if way_out == "again after a restart":
        site.restart(*site.running)
        time.sleep(3)
    site.hub(*words)
    site.hub(*words)
    site.install("hub-1")
    return site.await_service("hub-0", "hub-1")


@pytest.mark.parametrize("hospitals", [4, 5])
def test_a_stolen_replica_is_removed_while_another_is_down(site, hospitals):
    site.found(hospitals=hospitals).kill("hub-2")
    saved = site.issue("hub-0")
    assert site.hub("remove", "hub-1", "--stolen", check=False).returncode
    site.restart("hub-0", "hub-2")
    site.await_service("hub-0", "hub-2", holding=[saved])
    site.hub("remove", "hub-1", "--stolen")


@pytest.mark.parametrize("how", ["plainly", "as stolen", "after its key was revoked"])
def test_one_of_two_replicas_is_removed(site, how):
    saved = site.found(replicas=2).issue("hub-1")
    if how == "after its key was revoked":  # where a refused removal of 0.7.0 left it
        with Client(site.profile) as client:
            works(lambda: give(client, Authority(site.operator).issued("hub-1"), None))
        site.restart("hub-0")
        time.sleep(3)
    site.hub("remove", "hub-1", *["--stolen"] * (how != "plainly"))
    site.await_service("hub-0", holding=[saved])


def test_a_replica_crashes_as_it_hears_of_a_removal_with_no_witnesses(site):
    site.found(hospitals=4).add("hub-3")
    before = (stored := site.home("hub-2") / "data" / "addresses.json").read_bytes()
    command = site.begin("remove", "hub-0")
    while stored.read_bytes() == before:
        time.sleep(0.001)
    site.restart("hub-2")
    command.wait()
    site.await_service("hub-1", "hub-2", "hub-3")


def test_two_replicas_go_on_after_every_disk_went_back(site):
    site.found()
    eventually(lambda: all("writes are saved by" in site.log(name) for name in THREE))
    time.sleep(2)
    images = list(map(site.take_image, THREE))
    for away, other in zip(THREE, THREE[1:] + THREE[:1], strict=True):
        site.await_votes(*THREE)
        site.kill(away)
        assert site.issue(other)
        site.start(away)
    site.kill(*site.nodes)
    for go_back in images:
        go_back()
    site.start(*THREE)
    time.sleep(8)
    site.start(*site.nodes)
    site.await_service(*THREE)
    site.kill("hub-0")
    assert site.issue("hub-1")


@pytest.mark.parametrize("seed", range(4))
def test_commands_that_faults_cut_short_are_finished_by_a_repeat(site, read_only_kits, seed):
    """One disk at a time is lost. No saved order is, and writes resume each time."""
    dice = random.Random(seed)
    site.found(replicas=dice.choice((1, 3)), hospitals=dice.choice((4, 5)))
    hubs, saved = list(site.urls), []
    for turn in range(6):
        name, verb = dice.choice(hubs), dice.choice(("add", "remove", "rekey"))
        verb = "add" if len(hubs) < 3 else "remove" if len(hubs) > 4 else verb
        if verb == "add":
            words = verb, site.place(name := f"later-{turn}"), "--replica"
        else:
            words = verb, name, *["--stolen"] * (verb == "remove") * dice.randrange(2)
        command = site.begin(*words)
        time.sleep(dice.uniform(0, 0.8))
        site.restart(*dice.sample(hubs, dice.randrange(len(hubs) + 1)))
        time.sleep(dice.choice((0, 0.1, 3)))
        command.kill()
        print(*words)
        if all(time.sleep(3) or site.hub(*words, check=False).returncode for _ in range(3)):
            site.hub(*words)
        if verb == "remove":
            hubs.remove(name)
            site.kill(name)
        else:
            hubs += [name] * (verb == "add")
            site.kill(name)
            site.install(name)
        site.await_service(*hubs, holding=saved)
        saved.append(site.issue(hubs[0]))
        site.lose_disks(name := dice.choice(hubs))
        site.start(name)
        site.await_service(*hubs, holding=saved)
