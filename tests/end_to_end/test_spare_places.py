"""Spare places as an operator and a caller see them, on 7 nodes with a budget of 2."""

import time

import pytest

from concordance import Client
from concordance.client.errors import CalibrationFailed
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.end_to_end.switchable import FACTORY, switch


def test_p5_p6_answers_show_each_status_and_explain_gives_the_same_set(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    assert calibrate(cluster, cap=1).spare == 1  # so that an unfinished node always shows
    muted = cluster.status("hub-0").epoch.muted
    away, other, *_ = (name for name in cluster.nodes if name not in muted)
    asked = labelled(cluster)[0]

    def statuses_and_tolerance():
        answer = client.ask(asked.question, asked.candidates, trace=True)
        explanation = client.explain(answer.answer_id)
        assert explanation.matches
        assert (explanation.answers, explanation.unfinished) == (answer.answers, answer.unfinished)
        assert any(kept.precaution for kept in answer.answers) == bool(answer.unfinished)
        return [answer.trace.statuses[name] for name in answer.missing], answer.liars_tolerated

    with Client.from_profile(cluster.profile) as client:
        cluster.kill(away)
        eventually(lambda: cluster.status("hub-0").budget_in_use == 1)
        assert statuses_and_tolerance() == (["absent"], 2)
        switch(cluster, [other], "raise")
        for _ in range(20):  # however long its service is down
            assert statuses_and_tolerance() == (["absent", "unfinished"], 2)
        switch(cluster, [other], "honest")
        assert statuses_and_tolerance() == (["absent"], 2)
        time.sleep(1)  # two that go together get whole votes for that long
        cluster.kill(other)
        eventually(lambda: cluster.status("hub-0").budget_in_use == 2)
        assert statuses_and_tolerance() == (["absent", "absent"], 1)
        cluster.restart(other)
        concordance("quarantine", away, "--profile", cluster.profile)
        eventually(lambda: client.ask(asked.question, asked.candidates).missing == [away])
        assert statuses_and_tolerance() == (["quarantined"], 1)


def test_p1_p5_nodes_that_go_together_have_whole_votes_until_they_have_stayed_away(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, cap=1)
    gone, asked = cluster.nodes[:2], labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        cluster.kill(*gone)
        eventually(lambda: cluster.status("hub-0").budget_in_use == 2)
        first = client.ask(asked.question, asked.candidates)
        time.sleep(1.1)
        later = client.ask(asked.question, asked.candidates)
        assert (first.missing, first.unfinished, first.liars_tolerated) == (gone, gone, 2)
        assert (later.missing, later.unfinished, later.liars_tolerated) == (gone, [], 1)
        assert len(first.answers) > len(later.answers)
        for answer in (first, later):
            assert client.explain(answer.answer_id).answers == answer.answers


@pytest.mark.long
def test_the_number_that_an_operator_chose_stays_and_the_default_follows_the_budget(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster)
    concordance("calibrate", "--spare", "0", "--profile", cluster.profile)
    with Client.from_profile(cluster.profile) as client:
        requests = [{}, {"spare": 1}, {"budget": 1}, {"budget": 2}]
        assert [client.calibrate(CalibrationRequest(**r)).spare for r in requests] == [0, 1, 0, 1]
        with pytest.raises(CalibrationFailed, match="from 0 to the budget"):
            client.calibrate(CalibrationRequest(spare=3))
