"""Epochs on made-up scores, for 7 nodes and a budget of 2."""

from concordance.epoch.cohorts import cohorts_for
from concordance.epoch.record import CalibrationQuestion, EpochRecord, Member, ScoredQuestion
from concordance.merge.levels import reply_to
from concordance.merge.rank import rank
from concordance.wire.catalogue import Catalogue, Condition
from tests.replies import pack

NODES, BUDGET = 7, 2
COMMON, RARE = 60, 20
CATALOGUE = Catalogue(
    Condition(f"condition {at:02}", f"C{at}", stratum="rare" if at >= COMMON else None)
    for at in range(COMMON + RARE)
)


def listed(dice, length):
    """A question whose answer is the first candidate. The longer its list, the less that gets."""
    weights = dice.exponential(1, (NODES, length)) ** 2
    weights[:, 0] += dice.uniform(20, 120)
    asked = CalibrationQuestion(f"case {dice.random()}", tuple(map(str, range(length))), 0)
    return ScoredQuestion(asked, tuple(pack(row) for row in weights))


def open_question(dice, answer, knowers=NODES):
    """Each node names a few conditions at random, and those that know the answer name it too."""
    replies = []
    for node in range(NODES):
        weights = dict(zip(dice.choice(len(CATALOGUE), 6).tolist(), dice.random(6), strict=True))
        weights.pop(answer, None)
        if node < knowers:
            weights[answer] = dice.uniform(0.5, 4)
        replies.append(reply_to(list(weights), list(weights.values())))
    return ScoredQuestion(CalibrationQuestion(f"case {dice.random()}", (), answer), tuple(replies))


def record_for(calibration, **changes):
    cohorts = cohorts_for([each.asked for each in calibration.cutoff], 135)
    fields = {
        "number": 1,
        "parent": 0,
        "members": tuple(Member(f"node-{node}", "") for node in range(NODES)),
        "budget": BUDGET,
        "alpha": 0.05,
        "rank": rank(cohorts[0].cases),
        "deadline_ms": 400,
        "muted": (),
        "calibration_digest": b"",
        "cohorts": cohorts,
    }
    return EpochRecord(**fields | changes)


def holds(kept, index):
    return any(each == index for each, _ in kept)


def removals(stored, pool=None):
    """How many removed cases a plan or a calibration pays for."""
    return sum(not e.is_held and pool in (None, e.pool) for e in stored.history.unscored)
