"""What must hold at every size. Each takes a calibrated cluster, and leaves it whole."""

import random

import pytest

from concordance import Client, TooManyMissing
from concordance.client.profile import Profile
from concordance.measure.evaluation.asking import evaluate
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate, eventually, labelled
from tests.end_to_end.switchable import switch

SILENCES = ("dead", "paused", "raise", "nan", "negative")
_MOST_TRIES = 5


def sets_from(cluster, hub, count=20):
    with Client(Profile([cluster.urls[hub]], cluster.token)) as client:
        answers = [client.ask(each.question, each.candidates) for each in labelled(cluster)[:count]]
    return [(answer.epoch, answer.answers, answer.missing) for answer in answers]


def whole_sets_from(cluster, hub, count=20):
    """The sets with every node's reply, since only the same replies need give the same set.

    The hub must be ready to ask every node, as it does one that has failed earlier questions. It
    may still pass over one that is 10 ms late.
    """
    nodes = cluster.status(hub).nodes
    assert [(e.name, e.missing) for e in nodes if e.missing and not e.failed_in_a_row] == []
    with Client(Profile([cluster.urls[hub]], cluster.token)) as client:
        return [_whole_set(client, each) for each in labelled(cluster)[:count]]


def _whole_set(client, case):
    tries = [client.ask(case.question, case.candidates)]
    while (whole := tries[-1]).missing:
        assert len(tries) < _MOST_TRIES, [each.missing for each in tries]
        tries.append(client.ask(case.question, case.candidates))
    for each in tries:
        assert each.epoch == whole.epoch
        assert {kept.text for kept in each.answers} >= {kept.text for kept in whole.answers}
    return whole.epoch, whole.answers, whole.missing


def the_budget_is_answered_and_one_more_is_refused(cluster, silence):
    epoch = cluster.status("hub-0").epoch
    names = [name for name in cluster.nodes if name not in epoch.muted][: epoch.budget + 1]
    first = labelled(cluster)[0]
    try:
        with Client.from_profile(cluster.profile) as client:
            _silence(cluster, names[:-1], silence)
            assert client.ask(first.question, first.candidates).missing == names[:-1]
            _silence(cluster, names[-1:], silence)
            with pytest.raises(TooManyMissing) as refusal:
                client.ask(first.question, first.candidates)
            assert refusal.value.missing == names
    finally:
        switch(cluster, names, "honest")
        if silence in ("dead", "paused"):
            cluster.restart(*names)
        eventually(lambda: all(sets_from(cluster, hub, 1)[0][2] == [] for hub in cluster.hubs))


def hubs_may_die(cluster):
    first = cluster.status("hub-0").epoch.number
    before = whole_sets_from(cluster, "hub-0")
    cluster.kill("hub-0")
    assert whole_sets_from(cluster, "hub-1") == whole_sets_from(cluster, "hub-2") == before

    report = calibrate(cluster)
    assert report.outcome == "acknowledged"
    assert report.epoch > first
    served, status = whole_sets_from(cluster, "hub-1"), cluster.status("hub-1")
    assert {epoch for epoch, _, _ in served} == {report.epoch}

    cluster.kill(*cluster.hubs)
    cluster.restart(*cluster.hubs)
    for hub in cluster.hubs:
        assert whole_sets_from(cluster, hub) == served
        restored = cluster.status(hub)
        assert (restored.epoch, restored.table_checksum) == (status.epoch, status.table_checksum)


def under_attack(cluster, lie, liars, killed, calibration, heldout):
    """The liars take part in the calibration, and the killed nodes die after it."""
    bad = random.Random(0).sample(cluster.nodes, liars + killed)
    try:
        cluster.restart(*bad[:liars], lie=lie)
        with Client.from_profile(cluster.profile) as client:
            questions = labelled(cluster, "calibration")[:calibration]
            # A zero cutoff would keep everything, and so is refused unless forced.
            assert client.calibrate(CalibrationRequest(questions)).outcome == "acknowledged"
            cluster.kill(*bad[liars:])
            return evaluate(client.profile, labelled(cluster)[:heldout])
    finally:
        cluster.restart(*bad)


def coverage_holds(cluster, lie, liars, killed, calibration, heldout):
    found = under_attack(cluster, lie, liars, killed, calibration, heldout)
    assert found.answered == heldout, found.refusals
    assert found.coverage >= 0.95
    assert found.mean_set_size < 25  # of 50: keeping everything would cover too


def _silence(cluster, names, silence):
    if silence == "dead":
        cluster.kill(*names)
    elif silence == "paused":
        cluster.pause(*names)
    else:
        switch(cluster, names, silence)
