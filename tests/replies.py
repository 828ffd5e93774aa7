"""Replies for tests that play a node."""

import numpy as np

from concordance.measure.support_table import levels_of
from concordance.merge.levels import reply_of, reply_to
from concordance.merge.votes import gather, support_of


def pack(weights):
    """What an honest node sends for a list."""
    return reply_to(range(len(weights)), weights)


def giving(support):
    """This much to each candidate, even if no hub would take it."""
    return reply_of(enumerate(levels_of(np.asarray(support)).tolist()))


def support_in(reply, candidates):
    """As a trace shows it."""
    return support_of(gather([reply], range(candidates))[1])[0].tolist()
