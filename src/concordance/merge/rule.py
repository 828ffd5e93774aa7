"""The rule as an epoch applies it: to raw replies, with a cap, muting and spare places."""

import hashlib
from collections.abc import Collection, Sequence
from functools import partial
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.merge.cutoffs import DEFAULT_THREADS, WHOLE_VOTE, Row, cutoffs_by_spare_used
from concordance.merge.errors import RuleError
from concordance.merge.inputs import as_nodes, as_support
from concordance.merge.limits import check_missing, check_size, check_spare
from concordance.merge.sharpening import check_power, sharpen
from concordance.merge.sparse import PAIR_BYTES
from concordance.merge.votes import NO_CAP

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

    kept: list[tuple[int, int]]  # (candidate index, assured support), best first, ties by index
    precautions: frozenset[int]  # the candidates kept only because missing nodes got a whole vote
    exact: bool  # whether it is proved to be the rule's own set, and not a superset
    liars_tolerated: int  # among the nodes that were not left out


class Margin(NamedTuple):
    """How near a candidate came to the set, in capped support."""

    support: int  # from all the nodes that count
    shortfall: int  # what the group nearest to its cutoff lacked. 0: it is kept.


class Rule:
    """Decides sets for one epoch. Building takes seconds and releases the GIL.

    With no `spare` places this is the plain rule, in which every missing node uses up a place of
    the budget. With some, a missing node is one of three kinds:

    - *absent*: left out of every group. For each of the first `spare`, groups may leave out one
      more node.
    - *unfinished*: stays in the groups, with a whole vote for every candidate.
    - *quarantined*: left out of every group. It is a known liar, so it gets no spare place.

    `strict` gives every missing node a whole vote, so it needs no assumption about absence.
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
        # Off by default: see CalibrationRequest in wire/api.py.
        strict: bool = False,
        spare: int = 0,
        table: bool = True,
        threads: int = DEFAULT_THREADS,
    ) -> None:
        support = as_support(answer_support, "calibration", "questions")
        self._members = len(support)
        check_size(self._members, budget, support.shape[1])
        check_power(power)
        check_spare(spare, budget)
        muted = as_nodes(muted, self._members, "muted")
        self._unmuted = [node for node in range(self._members) if node not in muted]
        if len(self._unmuted) <= (deepest := budget + spare):
            sizes = f"a budget of {budget}" + (f" with {spare} spare places" if spare else "")
            raise RuleError(f"{sizes} needs at least {deepest + 1} unmuted nodes")
        self._budget, self._spare, self._power, self._strict = budget, spare, power, strict
        support = support[self._unmuted]
        places = 0 if strict else spare
        self._by_spare_used = cutoffs_by_spare_used(
            support, budget, places, rank, threads, table, cap
        )
        plain, *deeper = self._by_spare_used
        self.smallest_cutoff = plain.smallest
        self.smallest_with_spare = self._by_spare_used[-1].smallest
        zeros = (used for used, each in enumerate(self._by_spare_used) if each.smallest == 0)
        self.absences_that_fill = min(zeros, default=self._members)  # every set, from so many on
        self.exact = plain.exact  # whether every set is exact while no node is absent
        checksums = "".join(each.checksum for each in self._by_spare_used)
        self.checksum = hashlib.sha256(checksums.encode()).hexdigest() if deeper else checksums

    def decide(self, replies: Sequence[bytes | None], candidates: int) -> list[tuple[int, int]]:
        """The set alone, where every missing node is absent."""
        return self.decision(replies, candidates).kept

    def decision(
        self,
        replies: Sequence[bytes | None],
        candidates: int,
        unfinished: Collection[int] = (),
        quarantined: Collection[int] = (),
    ) -> Decision:
        """`replies` holds every member's raw reply, or None. Muted members' are not read.

        A member with None is absent, unless it is listed as `unfinished` or `quarantined`.
        """
        if len(replies) != self._members:
            raise RuleError(f"expected replies of {self._members} members, not {len(replies)}")
        heard = [replies[node] for node in self._unmuted]
        missing = [node for node in self._unmuted if replies[node] is None] if None in heard else []
        check_missing(len(missing), self._budget)
        credited, spare_used, tolerated = self._treat(missing, unfinished, quarantined)
        cutoffs = self._by_spare_used[spare_used]
        decide = partial(cutoffs.decide, candidates=candidates, power=self._power)
        kept, exact = decide(heard, depth=self._budget + spare_used, suspects=tolerated)
        precautions: frozenset[int] = frozenset()
        if credited:
            without = {index for index, _ in kept}
            rows, depth = self._with_credit(replies, credited, tolerated)
            kept, exact = decide(rows, depth=depth, suspects=tolerated)
            precautions = frozenset(index for index, _ in kept if index not in without)
        kept.sort(key=itemgetter(1), reverse=True)  # stable, so ties stay in index order
        return Decision(kept, precautions, exact, tolerated)

    def margins(
        self,
        replies: Sequence[bytes | None],
        candidates: int,
        unfinished: Collection[int] = (),
        quarantined: Collection[int] = (),
    ) -> list[Margin]:
        """Each candidate's margin, for responses that `decision` has accepted."""
        missing = [node for node in self._unmuted if replies[node] is None]
        credited, spare_used, tolerated = self._treat(missing, unfinished, quarantined)
        rows, depth = self._with_credit(replies, credited, tolerated)
        cutoffs = self._by_spare_used[spare_used]
        found = cutoffs.shortfalls(rows, candidates, depth=depth, power=self._power)
        return list(map(Margin._make, found))

    def kept_against(
        self, support: NDArray[np.uint16], liars: Collection[int], absent: Collection[int]
    ) -> NDArray[np.bool_]:
        """Which candidates are kept if the `liars` give each a whole vote.

        `support` is sharpened, as (members, candidates). The `absent` take spare places.
        """
        credited, spare_used, tolerated = self._treat(list(absent), (), ())

        def kept(some: NDArray[np.uint16]) -> list[int]:
            replies = [None if node in absent else row.tobytes() for node, row in enumerate(some)]
            rows, depth = self._with_credit(replies, [*liars, *credited], tolerated)
            decide = self._by_spare_used[spare_used].decide
            return [at for at, _ in decide(rows, some.shape[1], depth=depth, suspects=0)[0]]

        candidates = support.shape[1]
        found = np.full(candidates, bool(kept(np.zeros_like(support[:, :1]))))
        for first in () if found.all() else range(0, candidates, _CANDIDATES_AT_ONCE):
            some = slice(first, first + _CANDIDATES_AT_ONCE)
            found[some][kept(support[:, some])] = True
        return found

    def _with_credit(
        self, replies: Sequence[bytes | None], credited: list[int], tolerated: int
    ) -> tuple[list[Row], int]:
        """The unmuted nodes' rows with whole votes put in, and how many a group may leave out."""
        rows: list[Row] = [WHOLE_VOTE if n in credited else replies[n] for n in self._unmuted]
        return rows, tolerated + rows.count(None)

    def _treat(
        self, missing: list[int], unfinished: Collection[int], quarantined: Collection[int]
    ) -> tuple[list[int], int, int]:
        """The nodes that get a whole vote, the spare places used and the liars tolerated."""
        if not self._spare:
            return missing if self._strict else [], 0, self._budget - len(missing)
        silent = [node for node in missing if node not in quarantined]
        credited = [node for node in silent if self._strict or node in unfinished]
        spare_used = min(self._spare, len(silent) - len(credited))
        return credited, spare_used, self._budget + spare_used - (len(missing) - len(credited))
