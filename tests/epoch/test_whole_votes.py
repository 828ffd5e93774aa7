"""An epoch's sets against a search of every group, on each path that makes a set."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.cohorts import cohorts_for
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    Member,
    ScoredQuestion,
)
from concordance.epoch.rule import EpochRule, questions_for_table, rank_in, terms_of_floors
from concordance.hub.muting.terms import Mutes
from concordance.measure.support_table import levels_of
from concordance.merge.levels import reply_of
from concordance.merge.ramps import sloped
from concordance.wire.catalogue import Catalogue, Condition

NODES, BUDGET, QUESTIONS, SHORT, LONG = 10, 3, 1200, 12, 24
CATALOGUE = Catalogue(
    Condition(f"condition {at:02}", stratum=None if at % 3 else "rare") for at in range(LONG)
)
RARE = sorted(CATALOGUE.strata["rare"])


def draw(dice, length):
    """The answer, and each node's levels. Nobody names the last few candidates."""
    answer, appeal = int(dice.integers(length - 3)), dice.normal(0, 1, length)
    appeal[answer] += dice.normal(3, 1)
    weights = np.exp(appeal + dice.normal(0, 1, (NODES, length)))
    weights[:, -3:] = 0
    knows = dice.random((NODES, 1)) < 0.9
    return answer, levels_of(1024 * knows * weights / weights.sum(axis=1, keepdims=True))


def by_every_group(answers, support, nodes, least, rank, ramp):
    """What some group of at least `least` of these nodes keeps."""
    answers, support = (np.array([*ramp, 0]).take(each, mode="clip") for each in (answers, support))
    sizes = range(least, len(nodes) + 1)
    groups = np.array([np.isin(range(NODES), e) for n in sizes for e in combinations(nodes, n)])
    cutoffs = np.sort(groups @ answers.astype(int))[:, [rank - 1]]
    return set(np.flatnonzero((groups @ support.astype(int) >= cutoffs).any(axis=0)).tolist())


@pytest.mark.parametrize("is_open", [False, True], ids=["lists", "open"])
@pytest.mark.parametrize("has_table", [True, False], ids=["table", "floors"])
@pytest.mark.parametrize(
    ("cap", "slope", "muted"),
    [(1024, (), 0), (24, (), 0), (64, (), 2), (8, (), 1), (1024, sloped(56, 8), 1)],
)
def test_p6_a_set_holds_the_honest_nodes_set_and_the_plain_one(
    monkeypatch, is_open, has_table, cap, slope, muted
):
    if not has_table:
        monkeypatch.setattr("concordance.merge.limits.MAX_TABLE_BYTES", 0)
    dice = np.random.default_rng(cap)
    lengths = np.array([LONG if is_open or at % 2 else SHORT for at in range(QUESTIONS)])
    drawn = [draw(dice, length) for length in lengths]
    scored = tuple(
        ScoredQuestion(
            CalibrationQuestion("case", () if is_open else CATALOGUE.texts[:length], answer),
            tuple(reply_of(enumerate(row)) for row in support),
        )
        for length, (answer, support) in zip(lengths, drawn, strict=True)
    )
    calibration = Calibration(scored, catalogue=CATALOGUE if is_open else None)
    outline = EpochRecord(
        number=1,
        parent=0,
        members=tuple(Member(str(node), "") for node in range(NODES)),
        budget=BUDGET,
        alpha=0.05,
        rank=0,
        deadline_ms=400,
        muted=(),
        calibration_digest=b"",
        cohorts=cohorts_for([each.asked for each in scored], 199),
        cap=cap / 1024,
        slope=slope,
        risk_parts=26,
    )
    mutes = Mutes().muting(map(str, range(muted)), "operator", "", 0)
    record = mutes.applied_to(outline, questions_for_table(outline, calibration))
    rules = EpochRule(record, calibration)
    answers = np.array([support[:, answer] for answer, support in drawn]).T
    own = np.isin([answer for answer, _ in drawn], RARE) if is_open else lengths == LONG
    terms, own_rank = terms_of_floors(record, int(own.sum()))
    unmuted, sizes = list(range(muted, NODES)), set()
    least, shortened = len(unmuted) - BUDGET, 0
    short_ranks = [rank_in(replace(record, alpha=0.2), each.cases) for each in record.cohorts]
    for _ in range(40):
        length = LONG if is_open else int(dice.choice([SHORT, LONG]))
        true, liars = draw(dice, length)[1], dice.choice(NODES, BUDGET, replace=False)
        sent, missing = true.copy(), dice.permutation(NODES)[: dice.integers(BUDGET + 1)]
        sent[liars] = draw(dice, length)[1][liars]
        replies = [None if n in missing else reply_of(enumerate(sent[n])) for n in range(NODES)]
        whole = np.where(np.isin(range(NODES), missing)[:, None], 0, sent)
        honest, heard = ([n for n in unmuted if n not in out] for out in (liars, missing))
        rule = rules.proven_for("case", () if is_open else CATALOGUE.texts[:length])
        cases, rank, ramp, short_rank = answers, record.rank, record.ramp, short_ranks[0]
        if rule is not rules:
            cases, rank, ramp, short_rank = answers[:, own], own_rank, terms.ramp, short_ranks[1]
        decision = rule.decision(replies, length)
        kept = {at for at, _ in decision.kept}
        shown = kept | {at for at, _ in rule.not_excluded(replies, decision.kept)}
        sizes.add(len(kept))
        short = {at for at, _ in rule.shortlisted(replies, decision.kept)}
        assert by_every_group(cases, true, honest, least, short_rank, ramp) <= short <= kept
        shortened += short < kept
        for support, nodes in ((true, honest), (sent, heard), (whole, unmuted)):
            wanted = by_every_group(cases, support, nodes, least, rank, ramp)
            assert wanted <= kept
            if is_open:
                more = by_every_group(answers[:, own], support, nodes, least, own_rank, terms.ramp)
                assert more.intersection(RARE) <= shown
            if nodes is heard:
                assert wanted.isdisjoint(decision.precautions)
        assert kept == wanted or not decision.exact
        assert len(kept) == len(decision.kept)
    assert len(sizes) > 2 and shortened
