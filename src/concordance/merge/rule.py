"""The rule as an epoch applies it: to raw replies, with a cap, muting and whole votes."""

import math
from collections.abc import Collection, Iterable, Sequence
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.merge.assured import assured
from concordance.merge.cutoffs import DEFAULT_THREADS, Cutoffs
from concordance.merge.errors import RuleError
from concordance.merge.inputs import as_nodes, as_support
from concordance.merge.limits import check_missing, check_size
from concordance.merge.scaling import UNIT
from concordance.merge.sharpening import check_power, sharpen
from concordance.merge.sparse import PAIR_BYTES
from concordance.merge.votes import NO_CAP, cap_in_support, scale_of, votes
from concordance.merge.workers import BuildThreads

# So that no call holds the GIL for long.
_QUESTIONS_AT_ONCE = 64
_CANDIDATES_AT_ONCE = 8192


def answer_support(
    replies: Sequence[Sequence[bytes | None]], answers: Sequence[int], power: int
) -> NDArray[np.uint16]:
    """Each node's sharpened support for each answer, as (nodes, questions). Silence is zero.

    `replies` is indexed by question, then node.
    """
    support = np.zeros((len(replies[0]) if replies else 0, len(replies)), np.uint16)
    for question, (row, answer) in enumerate(zip(replies, answers, strict=True)):
        present = [node for node, reply in enumerate(row) if reply is not None]
        if present:
            whole = np.frombuffer(b"".join(filter(None, row)), "<u2").reshape(len(present), -1)
            support[present, question] = sharpen(whole, power)[:, answer]
    return support


def sparse_answer_support(
    replies: Sequence[Sequence[bytes | None]], answers: Sequence[int], power: int
) -> NDArray[np.uint16]:
    """`answer_support` for sparse replies, where each answer is a place in the catalogue."""
    support = np.zeros((len(replies[0]) if replies else 0, len(replies)), np.uint16)
    for first in range(0, len(replies), _QUESTIONS_AT_ONCE):
        some = slice(first, first + _QUESTIONS_AT_ONCE)
        sent = [reply or b"" for row in replies[some] for reply in row]
        width = max(PAIR_BYTES, *map(len, sent))
        named = np.frombuffer(b"".join([each.ljust(width, b"\0") for each in sent]), "<u2")
        named = named.reshape(-1, len(support), width // PAIR_BYTES, 2)
        is_answer = named[..., 0] == np.array(answers[some], np.uint16)[:, None, None]
        support[:, some] = (sharpen(named[..., 1], power) * is_answer).sum(axis=2).T
    return support


class Decision(NamedTuple):
    """A set, and what is known about it."""

    kept: list[tuple[int, int]]  # (candidate index, assured support), as `ordered` puts them
    precautions: frozenset[int]  # those that only missing nodes' whole votes keep
    exact: bool  # whether it is proved to be the rule's own set, and not a superset


def ordered(kept: Iterable[tuple[int, int]], precautions: Collection[int]) -> list[tuple[int, int]]:
    """Precautions come last. Each part has the most assured support first, and ties by index."""
    by_support = sorted(sorted(kept), key=itemgetter(1), reverse=True)
    if not precautions:
        return by_support
    firm = [each for each in by_support if each[0] not in precautions]
    return firm + [each for each in by_support if each[0] in precautions]


class Margin(NamedTuple):
    """How near a candidate came to the set, in capped support."""

    support: int  # from all the nodes that count
    shortfall: int  # what the group nearest to its cutoff lacked. 0: it is kept.


class Rule:
    """Decides sets for one epoch. Building takes seconds and releases the GIL.

    A missing node stays in every group, with a whole vote for every candidate. That is at least
    what it would have sent, so the set contains the one that the honest nodes would give with all
    of them replying. It doesn't matter why a node is missing, or who chose it.

    `table=False` uses certified floors even where a table fits.
    """

    def __init__(
        self,
        answer_support: NDArray[np.uint16],
        *,
        budget: int,
        rank: int,
        cap: float = NO_CAP,
        power: int = 1,
        muted: Collection[int] = (),
        table: bool = True,
        threads: int = DEFAULT_THREADS,
    ) -> None:
        support = as_support(answer_support, "calibration", "questions")
        self._members = len(support)
        check_size(self._members, budget, support.shape[1])
        check_power(power)
        muted = as_nodes(muted, self._members, "muted")
        self._unmuted = [node for node in range(self._members) if node not in muted]
        if len(self._unmuted) <= budget:
            raise RuleError(f"a budget of {budget} needs at least {budget + 1} unmuted nodes")
        self._budget, self._power, self._cap = budget, power, cap
        with BuildThreads(threads) as workers:
            cast = votes(support[self._unmuted], cap)
            self._cutoffs = Cutoffs(cast, budget, rank, workers, table)
        self.smallest_cutoff = math.ceil(self._cutoffs.smallest / scale_of(cap))
        # With fewer whole votes than this, a candidate needs some real support.
        self.votes_that_fill = math.ceil(self.smallest_cutoff / cap_in_support(cap))
        self.exact = self._cutoffs.exact  # whether every set is
        self.checksum = self._cutoffs.checksum

    def decide(self, replies: Sequence[bytes | None], candidates: int) -> list[tuple[int, int]]:
        """The set alone."""
        return self.decision(replies, candidates).kept

    def decision(self, replies: Sequence[bytes | None], candidates: int) -> Decision:
        """`replies` holds every member's raw reply, or None. Muted members' are not read."""
        if len(replies) != self._members:
            raise RuleError(f"expected replies of {self._members} members, not {len(replies)}")
        heard = [replies[node] for node in self._unmuted]
        missing = [row for row, reply in enumerate(heard) if reply is None]
        check_missing(len(missing), self._budget)
        support = self._support(heard, candidates)
        cast = votes(support, self._cap)
        kept = self._cutoffs.keep(cast).nonzero()[0]
        precautions: frozenset[int] = frozenset()
        support = support.take(kept, axis=1)
        if missing:
            support[missing] = 0
            is_firm = self._cutoffs.keep(cast.take(kept, axis=1), missing)
            precautions = frozenset(kept[~is_firm].tolist())
        pairs = zip(kept.tolist(), assured(support, self._budget).tolist(), strict=True)
        return Decision(ordered(pairs, precautions), precautions, self.exact)

    def margins(self, replies: Sequence[bytes | None], candidates: int) -> list[Margin]:
        """Each candidate's margin, for replies that `decision` has accepted."""
        heard, scale = [replies[node] for node in self._unmuted], scale_of(self._cap)
        cast = votes(self._support(heard, candidates), self._cap)
        found = zip(cast.sum(axis=0).tolist(), self._cutoffs.shortfalls(cast).tolist(), strict=True)
        return [Margin(total // scale, math.ceil(more / scale)) for total, more in found]

    def keeps(self, support: NDArray[np.uint16]) -> NDArray[np.bool_]:
        """Which of many candidates are kept. `support` is sharpened, as (members, candidates)."""
        found = np.empty(support.shape[1], np.bool_)
        for first in range(0, len(found), _CANDIDATES_AT_ONCE):
            some = slice(first, first + _CANDIDATES_AT_ONCE)
            found[some] = self._cutoffs.keep(votes(support[self._unmuted, some], self._cap))
        return found

    def _support(self, heard: Sequence[bytes | None], candidates: int) -> NDArray[np.uint16]:
        """Sharpened, with a whole unit for each candidate from a missing node."""
        whole = UNIT.to_bytes(2, "little") * candidates
        rows = [whole if reply is None else reply for reply in heard]
        if set(map(len, rows)) != {len(whole)} or set(map(type, rows)) != {bytes}:
            raise RuleError("a reply doesn't have one value for each candidate")
        support = np.frombuffer(b"".join(rows), "<u2").reshape(len(rows), candidates)
        if support.max(initial=0) > UNIT:
            raise RuleError(f"a reply has support over {UNIT}")
        if self._power > 1:
            support = sharpen(support, self._power)
            support[[reply is None for reply in heard]] = UNIT
        return support
