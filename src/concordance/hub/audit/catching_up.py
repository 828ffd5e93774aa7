"""Whether this hub holds what the others do: epochs, orders, confirmations and summaries alike.

*Recovery* happens once in a run, and only shows that a replica has got back what it may have lost.
It can fall behind again at any time, by a cut, a pause or a slow line. So `lag` goes by the present
links alone. It knows only what has arrived on them, so whoever must be sure starts a round.
"""

from dataclasses import dataclass

from concordance.hub.audit.record import Audit
from concordance.hub.consensus.peers import Peers
from concordance.hub.consensus.replication import Replication
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.currency import Currency
from concordance.hub.refusal import HubRefusal

_COPY_S = 5.0


@dataclass(frozen=True)
class CatchingUp:
    """The parts of a hub that copy from the others."""

    peers: Peers
    replication: Replication
    epochs: Epochs
    currency: Currency
    confirmations: ConfirmationStore
    audit: Audit | None

    def lags(self) -> list[str]:
        """Why this hub lacks epochs, orders or confirmations. Summaries have their own alert."""
        ahead = {
            "an epoch": self.replication.ahead(),
            "standing orders": self.currency.exchange.ahead(),
            "confirmed diagnoses": self.confirmations.ahead(),
        }
        problems = self.epochs.problem, self.currency.problem, self.confirmations.problem
        return list(dict.fromkeys(filter(None, problems))) or [
            f"catching up: copying {what} from {', '.join(names)}"
            for what, names in ahead.items()
            if names
        ]

    def lag(self) -> str | None:
        """The first known reason why this hub may lack something that the replicas hold."""
        peers = self.peers
        if not peers.is_replica:
            return "it only answers, and holds no other hub's summaries"
        away = peers.away() + [name for name in peers.answering if not peers.is_connected(name)]
        # A summary is safe on any two disks, of which one is a replica's.
        if not peers.reach_majority or (self.audit and peers.away() and len(away) > 1):
            return f"it could not reach {', '.join(away)}"
        return next(iter(self.lags()), self.audit.lag if self.audit else None)

    async def to_disk(self) -> str | None:
        """Returns once this disk has all that was acknowledged before the call, or refuses.

        That holds if there is then no `lag`, and it returns no doubt.
        """
        await self.currency.read_majority_to_disk()
        await self.confirmations.read_majority_to_disk()
        unread = await self.audit.catch_up(_COPY_S) if self.audit else []
        # Links keep their order, so each replica has told of its epochs before those echoes.
        has_epochs = await self.replication.changes.until(self.replication.has_all_on_disk, _COPY_S)
        if not has_epochs or any(map(self.peers.is_connected, unread)):
            raise HubRefusal("not_saved", "this hub is still copying from the others")
        if unread:
            return f"it could not reach {', '.join(unread)}, which may have answered alone"
        return None
