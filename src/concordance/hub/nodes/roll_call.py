"""Decides which nodes are absent for one batch of questions. It knows no sockets or clocks.

A node sends a receipt before it reads a batch, so the lack of one says nothing about the
questions. Such a node is left out of every group, and the rule has `spare` places to make up for
it. The danger is in the timing. If an overdue node were let back in whenever its scores beat the
answer, liars could hurry or delay each answer, and so choose between two honest groups.

So a node that misses its timer is *marked*, and its receipt unmarks it only while more nodes are
marked than there are spare places, earliest receipt first. Let S be the honest nodes that miss
their timers, which liars can't influence. Then, once the roll is closed:

    either all of S is absent, or at least `spare` nodes are.

Either way the rule's groups may leave out every liar and all of S. If S is larger than `spare`, the
same holds for the `spare` of them whose receipts are last. That one group's set is in every answer.

An earlier question may be what has silenced a node, and the next is often on the same topic. So a
node that is *in doubt* is never marked. It is not awaited past its timer either, and is unfinished.
"""

from collections import deque
from collections.abc import Iterable, Set


def places_for_overdue(budget: int, spare: int, quarantined: int) -> int:
    """How many nodes a roll call may pass over.

    An absent node's reply is let in if nothing else makes up the quorum, and it then loses its
    spare place. That is harmless only if it stands in for a liar that took the question. So the
    nodes passed over must fit in the budget beside the quarantined ones and `spare` that fail.
    """
    return max(min(spare, budget - spare - quarantined), 0) if quarantined else spare


class RollCall:
    """The receipts for one batch, from the unmuted nodes that are not quarantined."""

    def __init__(
        self,
        spare: int,
        awaited: Iterable[str],
        unreachable: Iterable[str],
        in_doubt: Set[str] = frozenset(),
    ) -> None:
        self._spare = spare
        self._in_doubt = in_doubt
        self._unmarked = set(awaited)  # with no receipt yet, and time left to send one
        self.unreceipted = self._unmarked.copy()  # those, and the overdue
        self._overdue: set[str] = set()  # marked, and may yet send a receipt
        self._returned: deque[str] = deque()  # marked, and have sent one since
        self.absent = set(unreachable) - in_doubt  # the marked; final once the roll is closed
        self.given_up: set[str] = set()  # in doubt, and would otherwise have been marked
        self.busy: set[str] = set()  # those that will fail the batch for lack of time
        self.closed = not self._unmarked

    def lacks_receipt(self, name: str) -> bool:
        """Whether a receipt from this node is still possible and has not come."""
        return name in self.unreceipted

    def lacking(self) -> set[str]:
        """The nodes whose receipts are still possible and have not come."""
        return self.unreceipted.copy()

    def take_receipt(self, name: str, *, is_busy: bool = False) -> None:
        """Counts a receipt. A late one unmarks its node only if the spare places run out."""
        if is_busy:
            self.busy.add(name)
        if name in self._overdue:
            self._overdue.remove(name)
            self._returned.append(name)
        self._unmarked.discard(name)
        self.unreceipted.discard(name)
        self._update()

    def mark_overdue(self, name: str) -> None:
        """The node has missed its timer, for this batch or for an earlier one."""
        if name in self._unmarked:
            self._unmarked.remove(name)
            if name not in self._in_doubt:
                self._overdue.add(name)
            self._mark(name)

    def mark_gone(self, name: str) -> None:
        """No receipt will come: the node has left the epoch, or its link has closed."""
        if self.lacks_receipt(name):
            self._unmarked.discard(name)
            self._overdue.discard(name)
            self.unreceipted.remove(name)
            self._mark(name)

    def pass_deadline(self) -> None:
        """Marks every node that still has no receipt as absent for good."""
        for name in self.lacking():
            self.mark_gone(name)

    def _mark(self, name: str) -> None:
        (self.given_up if name in self._in_doubt else self.absent).add(name)
        self._update()

    def _update(self) -> None:
        while self._returned and len(self.absent) > self._spare:
            self.absent.remove(self._returned.popleft())
        fits = len(self.absent) <= self._spare
        self.closed = not self._unmarked and (fits or not self._overdue)
