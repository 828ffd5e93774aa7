"""What nodes tell a hub of the others, and how much of it the hub believes."""

from types import SimpleNamespace

import pytest

from concordance.hub.audit.referrals import Referrals
from concordance.node.links import HubLinks
from concordance.wire.messages import Announcement, Heartbeat, Standing
from tests.hub.test_peers import CONSORTIUM, Link

NAMES = [f"node-{seat}" for seat in range(40)]


def referrals(told, quarantined=(), quiet=(), new=()):
    """What hub-0 makes of these nodes' word, at a budget of 8."""
    by_name = {
        name: SimpleNamespace(
            paired_hubs=hubs,
            fingerprints=() if name in new else ("fingerprint",),
            channel=SimpleNamespace(responsive=name not in quiet),
        )
        for name, hubs in told.items()
    }
    panel = SimpleNamespace(seats=dict.fromkeys(NAMES), quorum=32)
    epochs = SimpleNamespace(active=SimpleNamespace(panel=panel, record=SimpleNamespace(budget=8)))
    links = SimpleNamespace(by_name=by_name, quarantined=frozenset(quarantined))
    book = SimpleNamespace(hubs={f"hub-{n}": SimpleNamespace(url=f"url-{n}") for n in range(3)})
    return Referrals("hub-0", SimpleNamespace(), epochs, links, book)


def elsewhere(told, **others):
    return referrals(told, **others).elsewhere()


@pytest.mark.parametrize("why", ["quarantined", "quiet", "new"])
def test_a_hub_takes_itself_for_alone_only_on_the_word_of_a_quorum(why):
    told = dict.fromkeys(NAMES, ())
    assert referrals(told, **{why: NAMES[:8]}).hears_nodes()
    assert not referrals(told, **{why: NAMES[:9]}).hears_nodes()


@pytest.mark.parametrize("lie", [("hub-1",), ("hub-1",) * 8, ("hub-1", "hub-2"), ("nobody",)])
def test_a_budget_of_liars_cannot_stop_a_hub_that_is_truly_alone(lie):
    honest = dict.fromkeys(NAMES[8:], ("hub-0",))
    assert elsewhere(honest | dict.fromkeys([*NAMES[:8], "no member"], lie)) is None


def test_a_budget_of_liars_cannot_hide_a_paired_hub_even_if_each_hub_lacks_a_budget_of_nodes():
    liars, far_from_it, far_from_here = NAMES[:8], NAMES[8:16], NAMES[16:24]
    told = dict.fromkeys(NAMES, ("hub-1",)) | dict.fromkeys(liars + far_from_it, ())
    assert elsewhere(told, quiet=far_from_here) == "url-1"


def test_quarantined_and_quiet_nodes_are_not_believed():
    told = dict.fromkeys(NAMES[:9], ("hub-2",))
    assert elsewhere(told) == "url-2"
    assert elsewhere(told, quarantined=NAMES[:1]) is elsewhere(told, quiet=NAMES[:1]) is None


def test_a_node_tells_of_a_paired_hub_for_as_long_as_it_hears_it():
    versions = SimpleNamespace(
        find=None, mark_in_use=lambda *_: None, fingerprints=(), snapshots=()
    )
    node = HubLinks(CONSORTIUM, None, versions, None, None)
    lone, paired = Link(node, "hub-0"), Link(node, "hub-1")

    def last_told():
        node.received(lone, [Heartbeat()])
        return [each for each in lone.sent if type(each) is Standing][-1].paired_hubs

    node.received(paired, [Announcement(None, True, "", is_paired=True)])
    assert last_told() == ("hub-1",)
    paired.responsive = False
    assert last_told() == ()
    paired.responsive = True
    assert last_told() == ("hub-1",)
    node.closed(paired)
    assert last_told() == ()
