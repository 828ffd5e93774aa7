"""`compare`, and the rival rules."""

import json

import numpy as np
import pytest

from concordance.lab.compare import rivals
from concordance.lab.compare.rules import RULES
from concordance.lab.compare.study import ATTACKS
from concordance.lab.liars.band import Band
from tests.clusters import concordance
from tests.lab.made_up_scores import BUDGET, LIARS, made_up, made_up_open, save


def test_each_statistic_is_what_its_name_says():
    support = np.array([9, 1, 100, 4, 0, 2, 5], np.uint16)
    assert rivals.mean(support, 2) == pytest.approx(121 / 7)
    assert rivals.median(support, 2) == 4
    assert rivals.median(support[1:], 2) == 3
    assert rivals.trimmed(support, 2) == pytest.approx(11 / 3)
    assert rivals.lowest(support, 2) == pytest.approx(12 / 5)
    assert rivals.highest(support, 2) == pytest.approx(120 / 5)


def test_a_rivals_price_is_the_least_that_lifts_a_candidate():
    rival = rivals.calibrated(made_up(400), BUDGET, rivals.mean)
    table = made_up(5, seed=1).with_rows(LIARS, 255)
    lacking = (rival.cutoff * table.nodes - table.support.sum(axis=1)).clip(0) / len(LIARS)
    prices = rival.price(table.levels, np.array(LIARS))
    assert (prices >= lacking).all() and (prices <= lacking * 2 ** (1 / 8))[lacking <= 1024].all()


def test_the_histogram_filter_catches_high_calibration_but_not_blending_in():
    known = made_up(1000)
    caught = {
        way: set(rivals.outliers(Band(f"hide:{way}", LIARS, known).calibrate(known), BUDGET))
        for way in ("high", "blend")
    }
    assert caught["high"] == set(LIARS)
    assert not caught["blend"] & set(LIARS)


@pytest.mark.long
def test_compare_finds_the_attack_that_breaks_each_unsafe_rule(tmp_path):
    save(tmp_path, "labelled", made_up(640))
    arguments = ["--budget", BUDGET, "--draws", 2, "--survey-draws", 1, "--json"]
    done = concordance("compare", "--scores", tmp_path, *arguments, "--plot", tmp_path / "a.png")
    comparison = json.loads(done.stdout)
    assert len(comparison["survey"]) == len(RULES) * len(ATTACKS)
    lines = {line["rule"]: line for line in comparison["headlines"]}
    for rule in ("plain average", "trimmed mean", "Rob-FCP filter"):
        assert lines[rule]["least_covering"]["share_below_promise"] == 1
    for rule in ("honest alone", "certified trim", "no scaling", "bare rule"):
        assert lines[rule]["least_covering"]["coverage"] >= 0.95
    sizes = {rule: line["largest"]["mean_set_size"] for rule, line in lines.items()}
    assert sizes["honest alone"] < sizes["bare rule"] == sizes["no scaling"]  # by whole votes
    sizes = {
        e["rule"]: e["mean_set_size"] for e in comparison["survey"] if e["attack"] == "flood:zero"
    }
    assert sizes["honest alone"] < sizes["bare rule"] < sizes["no scaling"]
    assert (tmp_path / "a.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.long
def test_compare_works_on_open_questions(tmp_path):
    save(tmp_path, "labelled", made_up_open(840))
    arguments = ["--budget", BUDGET, "--draws", 1, "--survey-draws", 1, "--json"]
    comparison = json.loads(concordance("compare", "--scores", tmp_path, *arguments).stdout)
    lines = {line["rule"]: line for line in comparison["headlines"]}
    assert lines["plain average"]["least_covering"]["coverage"] < 0.9
    assert lines["bare rule"]["least_covering"]["coverage"] >= 0.95
    assert lines["no scaling"]["largest"]["mean_set_size"] > comparison["conditions"] - 1 == 1999


@pytest.mark.long
def test_compare_scores_a_workload_and_prints_its_tables(small_workload):
    done = concordance("compare", small_workload, "--draws", 1, "--survey-draws", 1)
    assert "7 nodes, of which 1 lie" in done.stdout
    assert all(f"| {name} " in done.stdout for name in (*RULES, *ATTACKS))


@pytest.mark.parametrize(
    ("questions", "arguments", "message"),
    [
        (215, [], "needs 216 distinct questions, not 215"),
        (300, ["--budget", 5], "budget"),
        (300, ["--plot", "picture.docx"], "expected one of"),
    ],
)
def test_compare_refuses_at_once_what_it_cannot_do(tmp_path, questions, arguments, message):
    save(tmp_path, "labelled", made_up(questions))
    done = concordance("compare", "--scores", tmp_path, *arguments, check=False)
    assert done.returncode and message in done.stderr and len(done.stderr.splitlines()) == 1
