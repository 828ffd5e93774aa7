"""A running consortium in which three of seven hospitals' scorers are far too sure."""

from concordance import Client
from concordance.measure.load.recheck import recheck
from tests.clusters import calibrate, labelled


def test_p1_each_node_gets_a_step_and_traces_and_explain_give_the_same_sets(make_cluster):
    cluster = make_cluster(hubs=1, scorer="tests.end_to_end.switchable:SureIfOdd")
    report = calibrate(cluster, questions=1200)
    assert any("their own scale" in each for each in report.notes)
    steps = cluster.status("hub-0").epoch.steps
    assert min(steps[1::2]) > max(steps[::2])
    with Client.from_profile(cluster.profile) as client:
        cases = [each for each in labelled(cluster) if each.group != "rare"][:100]
        answers = [client.ask(each.question, each.candidates, trace=True) for each in cases]
        assert recheck(answers, client.epoch) == (len(answers), [])
        assert client.explain(answers[0].answer_id).matches
    sets = [{kept.text for kept in each.answers} for each in answers]
    assert sum(case.answer in each for case, each in zip(cases, sets, strict=True)) >= 95
