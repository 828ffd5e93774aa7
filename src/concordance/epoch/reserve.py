"""Answers from members that have restarted, and have repeated only a sample of their scores.

A plug-in's new process is missing until it has repeated every stored reply. If more than the budget
restart together, nothing is answered for that long. With `reserve_for_restarts`, hubs then save an
epoch with a *reserve*: half of the miss rate is set aside for changes that nobody has seen, and the
rank is for the other half. In that epoch a process counts once it has repeated the *sample*.

Every process gets the same sample, from the main cohort. Take the questions on which any process
that has restarted scores otherwise than it was calibrated. If they are more than the reserve, the
sample has one of them, but for once in 1,000. On all other questions the set is the one that the
calibrated scorers would give. So the misses add up to at most the miss rate.

It would not do to drop those that fail the sample and count the rest, since many small changes
could each slip through. So one failure there spoils the sample for all, until that member is scored
again. Hubs know of it from the catches, which they store and share. A few cases before the sample,
the *screen*, take out grossly changed processes at no such cost.

The bound is for the main cohort's questions as a whole, so it proves no other cohort or stratum.
"""

import math

from msgspec.structs import replace

from concordance.epoch.bridge import own_rule
from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import rank_in
from concordance.merge.rank import RISK

SCREEN = 12  # cases


def reserve_for(alpha: float) -> float:
    """The share of questions that may have changed."""
    return alpha / 2


def sample_size(alpha: float) -> int:
    """How many cases show that no more than the reserve have changed."""
    return math.ceil(math.log(RISK) / math.log1p(-reserve_for(alpha)))


def with_reserve(record: EpochRecord, reserve: float, questions: int) -> EpochRecord:
    """A draft with this reserve, or with none for 0. `questions` is `questions_for_table`."""
    draft = replace(record, number=0, parent=record.number, reserve=reserve)
    return replace(draft, rank=rank_in(draft, questions))


def differ_in_reserve(one: EpochRecord, other: EpochRecord) -> bool:
    """And in nothing else. Its sets then contain the other's, so neither need bridge the other."""
    same = replace(one, reserve=other.reserve, rank=other.rank)
    return one.reserve != other.reserve and own_rule(same) == own_rule(other)
