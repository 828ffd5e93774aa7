"""Missing nodes as an operator and a caller see them, on 7 nodes with a budget of 2."""

from concordance import Client
from concordance.measure.load.recheck import recheck
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.end_to_end.switchable import FACTORY, switch


def test_p5_p6_every_kind_of_silence_gives_the_same_set_and_explain_repeats_it(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    calibrate(cluster, cap=1)  # so that a whole vote always shows
    epoch = cluster.status("hub-0").epoch
    assert epoch.rule == "whole-votes"
    first, second, *_ = (name for name in cluster.nodes if name not in epoch.muted)
    asked, answers = labelled(cluster)[0], []

    def ask_without(*names):
        answers.append(answer := client.ask(asked.question, asked.candidates, trace=True))
        explanation = client.explain(answer.answer_id)
        assert explanation.matches and explanation.answers == answer.answers
        assert (answer.missing, answer.liars_tolerated) == (list(names), 2)
        precautions = [kept.precaution for kept in answer.answers]
        assert any(precautions) == bool(names) and precautions == sorted(precautions)
        return answer.answers

    with Client.from_profile(cluster.profile) as client:
        calm = ask_without()
        switch(cluster, [first], "raise")
        failing = ask_without(first)
        assert {each.text for each in calm} < {each.text for each in failing}
        switch(cluster, [first], "honest")
        cluster.pause(first)
        assert ask_without(first) == failing
        cluster.kill(first)
        assert ask_without(first) == failing
        cluster.kill(second)
        assert len(ask_without(first, second)) >= len(failing)
        cluster.restart(first, second)
        concordance("quarantine", first, "--profile", cluster.profile)
        eventually(lambda: client.ask(asked.question, asked.candidates).missing == [first])
        assert ask_without(first) == failing
        assert answers[-1].trace.statuses[first] == "quarantined"
        assert recheck(answers, client.epoch) == (len(answers), [])
