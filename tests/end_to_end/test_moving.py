"""`hub move`, on a real cluster in which only the moved hub gets new files or a restart."""

import shutil
import urllib.request

import msgspec
import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Refusal
from concordance.lab.cluster.ports import claim_port
from concordance.provision.authority import Authority
from concordance.wire import certificates
from concordance.wire.addresses import AddressBook, Place, sign_addresses
from tests.clusters import calibrate, concordance, eventually, labelled


def is_whole(cluster):
    statuses = [cluster.status(hub) for hub in cluster.hubs]
    return all(
        status.voting and not status.budget_in_use and all(r.connected for r in status.replicas)
        for status in statuses
    )


def test_every_process_follows_a_hub_that_moves_even_if_it_was_away(make_cluster, tmp_path):
    cluster = make_cluster()
    calibrate(cluster, 200)
    operator, away = tmp_path / "operator", cluster.nodes[0]
    shutil.copytree(cluster.directory, operator, ignore=shutil.ignore_patterns("data", "logs"))
    cluster.stop(away)
    cluster.kill("hub-1")
    with claim_port() as first, claim_port() as second:
        link, http = (f"127.0.0.1:{each.getsockname()[1]}" for each in (first, second))
        place = f"hub-1=127.0.0.1,link_listen={link},http_listen={http}"
        said = concordance("hub", "move", operator, place).stdout
        assert f"told when they next reach a hub: {away}" in said
        shutil.copy(operator / "kits/hub-1/tls.crt", cluster.directory / "kits/hub-1")
        cluster.configure("hub-1", link_listen=link, http_listen=http)
        cluster.urls["hub-1"] = f"http://{http}"
        cluster.restart("hub-1", away)
        eventually(lambda: is_whole(cluster))
        with Client.from_profile(operator / "client.toml") as client:
            assert client.statuses()[f"http://{http}"].hub == "hub-1"
        with urllib.request.urlopen(cluster.urls["hub-0"]) as page:
            assert f"http://{http}" in page.headers["Content-Security-Policy"]
        checked = concordance("doctor", cluster.config_path(away)).stdout
        assert f"hub-1 at {link} accepts this certificate" in checked

        cluster.stop("hub-0", "hub-2")  # so that nobody can tell the node again
        cluster.restart(away)
        assert next(node for node in cluster.status("hub-1").nodes if node.name == away).connected


def test_only_the_authoritys_newest_word_moves_a_hub(shared_cluster, tmp_path):
    config = shared_cluster.config("hub-0")
    known = config.consortium
    here = [Place(hub.name, hub.link_address, hub.url) for hub in known.hubs]
    elsewhere = [replace(place, link_address="x.test:1") for place in here]
    forged = sign_addresses(known, 5, elsewhere, certificates.new_key())
    with Client.from_profile(shared_cluster.profile) as client:
        with pytest.raises(Refusal, match="authority did not sign"):
            client.move_hubs(forged)
        assert client.ask((case := labelled(shared_cluster)[0]).question, case.candidates)

    shutil.copytree(shared_cluster.directory / "authority", tmp_path / "authority")
    older, newer = map(Authority(tmp_path).readdress, (elsewhere, here))
    book = AddressBook(known, config.tls.authority, tmp_path)
    for addresses in (newer, older, replace(older, number=newer.number + 1), forged):
        book.take(msgspec.json.encode(addresses))
        assert tuple(book.hubs.values()) == known.hubs
    assert book.number == newer.number


def test_a_replica_that_has_lost_word_of_a_move_is_dialled_by_the_others(make_cluster):
    cluster = make_cluster(start=False)
    with claim_port() as vacated:
        for moved in ("hub-1", "hub-2"):  # as its configuration has them, once its disk is lost
            cluster.route("hub-0", moved, f"127.0.0.1:{vacated.getsockname()[1]}")
        cluster.restart(*cluster.hubs)
        assert all(cluster.status(hub).voting for hub in cluster.hubs)
