"""Two cohorts on a whole consortium: from the refusal to a bridge, a trace and the audit record."""

from itertools import islice

import pytest
from msgspec.structs import replace

from concordance.client.errors import NotProven
from concordance.lab.synth.questions import brief_questions
from concordance.lab.synth.world import make_world
from concordance.measure.load.recheck import recheck
from concordance.wire.api import BRIDGE_S, CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Catalogue

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def test_p1_short_cases_prove_short_questions_and_leave_long_ones_their_sets(make_consortium):
    consortium = make_consortium(bridge_s=BRIDGE_S)
    consortium.first_epoch()
    brief = [LabelledQuestion(*e) for e in islice(brief_questions(make_world(7, 300, 0)), 660)]
    for number, each in enumerate(brief):
        each.occurrence = number + 1
    long = [each.question for each in consortium.history.questions[:20]]
    with consortium.client("hub-1") as client:
        before = [client.ask(each).answers for each in long]
        with pytest.raises(NotProven, match="too short"):
            client.ask("chest pain and fever")

        report = client.calibrate(CalibrationRequest(brief[:600], add=True))
        assert [each.longest is None for each in report.cohorts] == [True, False]
        assert client.ask("chest pain and fever").coverage == 0.95
        assert [client.ask(each).answers for each in long] == before

        client.mute("hospital-03")
        answers = [client.ask(each.question, trace=True) for each in brief[600:]]
        assert {(each.trace.cohort, each.bridged) for each in answers} == {(1, True)}
        catalogue = Catalogue(consortium.history.catalogue)
        assert recheck(answers, client.epoch, catalogue) == (60, [])
        assert recheck(answers, lambda n: replace(client.epoch(n), others=[]), catalogue)[1]
        assert all(client.explain(each.answer_id).matches for each in answers[:5])
