"""An evaluation's statistics, its page and its pacing."""

import math
import re

import pytest

from concordance.client.errors import Unreachable
from concordance.client.in_flight import InFlightLimit
from concordance.measure.evaluation import verdicts
from concordance.measure.evaluation.report import render
from concordance.measure.evaluation.totals import AnswerTotals
from concordance.merge.binomial import binomial_at_most, wilson_interval
from concordance.wire.api import KeptCandidate, LabelledQuestion, NotExcluded, Trace
from concordance.wire.catalogue import Condition
from tests.client.scripted_hub import answer


def test_the_binomial_tail_equals_the_sum_in_integers():
    exact = sum(math.comb(200, k) * 19**k for k in range(186)) / 20**200
    assert binomial_at_most(185, 200, 0.95) == pytest.approx(exact)


def test_each_end_of_the_interval_is_where_the_score_test_just_rejects():
    for end in wilson_interval(95, 100):
        assert abs(0.95 - end) / math.sqrt(end * (1 - end) / 100) == pytest.approx(1.96, abs=1e-3)


def test_only_a_group_that_is_clearly_under_is_called_out_and_names_stay_text():
    totals, served = AnswerTotals(["north", "south"]), answer()
    served.missing = ["south"]
    served.trace = Trace(["a", "b"], {"north": [512, 512]}, {"north": 3.0})
    for group, hits, misses in [("common", 970, 30), ("unlucky", 18, 2), ("<i>rare", 10, 10)]:
        for right in "a" * hits + "b" * misses:
            totals.add(LabelledQuestion("q", right, ["a", "b"], group), served)
    found = totals.conclude(1040)
    assert (found.coverage, found.clearly_under) == (998 / 1040, False)
    assert [group.name for group in found.groups if group.clearly_under] == ["<i>rare"]
    assert [(node.missing, node.support_for_answer) for node in found.nodes] == [(0, 0.5), (1, 0)]
    page = render(found, "<script>.csv")
    assert "The group &lt;i&gt;rare is clearly under 95%" in page
    assert "<i>rare" not in page and "<script>" not in page


def test_each_group_gets_a_verdict_and_refused_and_ungrouped_questions_keep_their_rows():
    totals = AnswerTotals([])
    for group, hits, misses in [("good", 980, 20), ("bad", 80, 20), ("few", 20, 0), (None, 9, 1)]:
        for right in "a" * hits + "b" * misses:
            totals.add(LabelledQuestion("q", right, group=group), answer(), False)
    for group in ("good", "lost", "lost"):
        totals.refused(LabelledQuestion("q", "a", group=group), Unreachable("no hub"))
    found = totals.conclude(1133)
    assert [(each.name, each.verdict, each.answered, each.refused) for each in found.groups] == [
        ("lost", "unclear", 0, 2),
        ("bad", "fails", 100, 0),
        ("(no group)", "unclear", 10, 0),
        ("good", "holds", 1000, 1),
        ("few", "unclear", 20, 0),
    ]
    page = render(found, "cases.csv")
    assert "Coverage holds" in page and "3 questions were refused" in page
    assert "nan" not in page and "calibration used" not in page


@pytest.mark.parametrize("source", ["catalogue", "default list", "own list"])
@pytest.mark.parametrize(("wide", "shown"), [(500, "holds"), (501, "wide")])
def test_coverage_is_not_called_a_success_if_most_sets_rule_little_out(source, wide, shown):
    totals = AnswerTotals(
        [],
        [Condition(text) for text in "abcd"] if source == "catalogue" else [],
        default_candidates=[*"abcd"] if source == "default list" else [],
    )
    for number in range(1000):
        served = answer()
        served.answers = [KeptCandidate(text, 0) for text in ("abc" if number < wide else "ab")]
        listed = [*"abcd"] if source == "own list" else None
        totals.add(LabelledQuestion("q", "a", listed, "adult"), served)
    found = totals.conclude(1000)
    assert (found.verdict, found.wide_sets) == ("holds", wide)
    page = render(found, "cases.csv")
    assert re.findall(r'class="(?:verdict )?(holds|wide)"', page) == [shown] * 3
    assert (
        ("501 of 1,000 hold over half" in page) == ("Coverage holds:" not in page) == (wide > 500)
    )


def test_the_calibrations_own_questions_are_warned_of_and_prove_nothing():
    totals = AnswerTotals([])
    for number in range(1000):
        totals.add(LabelledQuestion(f"case {number}", "a"), answer(), is_used=number < 990)
    found = totals.conclude(1000)
    assert (found.coverage, found.verdict, found.groups) == (1, "unclear", [])
    page = render(found, "cases.csv")
    assert "The calibration used 990 of these" in page and "told from 10 new questions" in page


def test_a_bridges_sets_are_warned_of_and_prove_nothing():
    totals, served = AnswerTotals([]), answer()
    served.bridged = True
    for number in range(1000):
        totals.add(LabelledQuestion(f"case {number}", "a"), served, is_used=False)
    found = totals.conclude(1000)
    assert (found.verdict, found.seen_in_calibration, found.bridged) == ("unclear", 0, 1000)
    assert "1,000 sets also held the last one" in render(found, "cases.csv")


def test_a_stratum_counts_the_set_and_those_not_excluded_together():
    catalogue = [Condition(text, stratum="<b>rare") for text in "abcd"] + [Condition("e")]
    totals, served = AnswerTotals(["north"], catalogue), answer()
    served.not_excluded = [NotExcluded("b", None, True), NotExcluded("c", None, False)]
    served.trace = Trace(["a"], {"north": [1024]}, {"north": 3.0})
    for right in "a" * 10 + "b" * 20 + "c" * 30 + "d" * 20 + "e" * 20:
        totals.add(LabelledQuestion("q", right), served)
    found = totals.conclude(100)
    [rare] = found.strata
    assert (rare.answered, rare.coverage, rare.clearly_under) == (80, 60 / 80, True)
    assert (rare.coverage_of_answers, rare.coverage_of_backed) == (10 / 80, 30 / 80)
    assert (found.coverage, found.mean_not_excluded, found.mean_backed) == (0.1, 2, 1)
    assert found.nodes[0].support_for_answer == 0.1  # nothing, where it didn't name the answer
    assert "The stratum &lt;b&gt;rare is clearly under" in render(found, "cases.csv")


@pytest.mark.parametrize(("not_excluded", "verdict"), [("bcdef", "wide sets"), ("b", "holds")])
def test_a_stratum_that_excludes_nothing_is_not_said_to_hold(not_excluded, verdict):
    catalogue = [Condition("a"), *(Condition(text, stratum="rare") for text in "bcdef")]
    totals, served = AnswerTotals(["north"], catalogue), answer()
    served.not_excluded = [NotExcluded(text, None, False) for text in not_excluded]
    for _ in range(200):
        totals.add(LabelledQuestion("q", "b"), served)
    assert verdicts.words(totals.conclude(200).strata[0]) == verdict


def test_the_window_opens_past_stalling_nodes_and_closes_when_most_nodes_slow_down():
    window = InFlightLimit(deadline_ms=400)
    for _ in range(200):
        window.answered(400, [5] * 32)
    assert window.size >= 100
    for _ in range(300):
        window.answered(400, [250] * 32)
    assert window.size == 2


def test_with_no_sight_of_the_nodes_a_stalled_cluster_gets_a_modest_window():
    window = InFlightLimit(deadline_ms=400)
    for _ in range(200):
        window.answered(402, [])
    assert window.size == 16
