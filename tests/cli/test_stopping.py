"""When the next node of a rolling upgrade may go."""

from types import SimpleNamespace

from concordance.cli.stopping import obstacle, room, take_places
from concordance.wire.api import NodeStatus, ReplicaStatus


def view(missing=(), number=2):
    nodes = [
        NodeStatus(name=str(at), connected=True, member=at < 40, next_member=True, confirmed=True)
        for at in range(41)
    ]
    for at in missing:
        nodes[at].missing = "its fingerprint has changed"
    epoch = SimpleNamespace(number=number, budget=8)
    refusing = "too many nodes are missing" if len(missing) > 8 else None
    return SimpleNamespace(
        hub="hub",
        epoch=epoch,
        nodes=nodes,
        refusing=refusing,
        budget_in_use=len(missing),
        alerts=[],
    )


def test_it_keeps_places_for_stalls_at_the_hub_that_has_fewest():
    views = [view(), view(range(4))]
    assert (room(views[:1]), room(views), room(views, spare=0)) == (5, 1, 4)
    assert not obstacle(views, {"9"}, None)
    assert "3 is missing: its fingerprint" in obstacle(views, {"9", "10"}, None)


def test_a_node_that_is_missing_already_or_no_member_takes_no_place():
    assert not obstacle([view(range(5))], {"0", "40"}, None)


def test_only_hubs_that_answer_have_a_say():
    cut_off, behind = view(range(40)), view(range(8), number=1)
    assert room([view(), cut_off, behind]) == 5
    assert "no hub is answering" in obstacle([cut_off, behind], {"0"}, 0)


def test_kept_places_are_not_taken_for_an_outage():
    (seen := view(range(8))).nodes[20].stopping = True
    assert "20 was told" in obstacle([seen], {"21"}, 0)


def test_no_place_is_kept_at_just_one_hub_of_three_as_behind_a_balancer():
    views, claims = {name: view() for name in "abc"}, []
    for name, each in views.items():
        each.hub, each.replicas = name, [ReplicaStatus(other, True, None) for other in views]

    def reaching(names):
        seen = {name: views[name] for name in names}
        return SimpleNamespace(
            statuses=lambda: seen, announce_stops=lambda _, nodes: claims.append(nodes) or seen
        )

    assert "load balancer" in (take_places(reaching("a"), {"1"}, 0) or "")
    assert not claims
    assert take_places(reaching("ab"), {"1"}, 0) is None
