"""One question, from its arrival to its record."""

import asyncio
from dataclasses import dataclass

from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.outcome import Outcome
from concordance.wire.api import DEFAULT_SERVICE, AskRequest


@dataclass(slots=True)
class Question:
    """The answerer fills in the later fields, whether it then answers or refuses."""

    request: AskRequest
    caller: str  # the name for the audit record
    token_hash: str = ""
    service: str = DEFAULT_SERVICE
    is_rehearsal: bool = False  # the hub's own, which is never shed, recorded or counted
    is_small: bool = False  # it came in an ordinary request, so a helper may work on it
    # The epoch that took it, once only load, the nodes or a lack of proof can get it refused.
    epoch: PreparedEpoch | None = None
    lack_of_proof: str | None = None  # why that epoch's set would claim nothing
    closed: asyncio.Future[Outcome] | None = None  # once every node has had its time
    answer_id: str = ""  # once it is on record
    is_unusual: bool = False
    listed: int = 0  # how many candidates its answer lists
    surcharge: int = 0  # in requests, for as much of a long list as its summary must keep
