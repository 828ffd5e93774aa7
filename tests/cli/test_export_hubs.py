"""An export reads only from hubs that have themselves heard the nodes' lists of removals."""

from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec import Struct

from concordance.cli.commands import cases
from concordance.errors import ConcordanceError


class Profile(Struct):
    hubs: list[str]


def hubs_read(links):
    """`links` gives the nodes that are linked to each hub, of abcde with a budget of 1."""

    def view(hub):
        nodes = [SimpleNamespace(name=name, connected=name in links[hub]) for name in "abcde"]
        replicas = [SimpleNamespace(connected=True)] * len(links)
        return mock.Mock(
            answering_only=False, epoch=None, stored_epoch=1, nodes=nodes, replicas=replicas
        )

    def connect(profile):
        client = mock.MagicMock(profile=profile)
        client.__enter__.return_value = client
        client.statuses.return_value = {hub: view(hub) for hub in profile.hubs}
        client.epoch.return_value.summary = SimpleNamespace(members=list("abcde"), budget=1)
        return client

    clients = mock.Mock(side_effect=connect, from_profile=lambda *_: connect(Profile(list(links))))
    with (
        mock.patch("concordance.client.blocking.Client", clients),
        mock.patch.object(cases, "_LINKS_S", 0),
        cases._reading(None, None, None, witnessed=True) as (client, _),
    ):
        return client.profile.hubs


def test_a_hub_that_is_cut_off_from_the_nodes_is_not_read():
    assert hubs_read({"hub-0": "", "hub-1": "abc", "hub-2": "abcd"}) == ["hub-2"]


def test_the_links_of_different_hubs_do_not_add_up():
    with pytest.raises(ConcordanceError, match="too few nodes are linked"):
        hubs_read({"hub-0": "ab", "hub-1": "cd", "hub-2": "e"})
