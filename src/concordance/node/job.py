"""One question that a node owes a hub, and the estimate of when it expires."""

import time
from dataclasses import dataclass

from concordance.node.scorer import OpenScorer
from concordance.wire.channel import Channel
from concordance.wire.messages import Decline, Reply

_WINDOW_MS = 2_000


@dataclass(slots=True)
class Job:
    channel: Channel
    id: int
    epoch: int
    confirmed: bool  # as the pin stood when it admitted this epoch
    scorer: OpenScorer
    question: str
    candidates: list[str]
    expires_s: float

    @property
    def hub(self) -> str:
        return self.channel.peer.name

    def time_left_s(self) -> float:
        return self.expires_s - time.monotonic()

    def reply(self, support: bytes) -> None:
        self.channel.send(Reply(self.id, self.confirmed, support))

    def fail(self) -> None:
        self.channel.send(Decline(self.id, "failed"))


class HubClock:
    """Tells how long a question has queued on its way here, without synchronised clocks.

    The quickest recent delivery stands for no queueing. Only recent ones count, as clocks drift.
    """

    def __init__(self) -> None:
        self._least_lags_ms: dict[int, float] = {}

    def queued_ms(self, sent_ms: int, now_ms: float) -> float:
        window, lag_ms = sent_ms // _WINDOW_MS, now_ms - sent_ms
        earlier = self._least_lags_ms.get(window - 1, lag_ms)
        current = min(self._least_lags_ms.get(window, lag_ms), lag_ms)
        self._least_lags_ms = {window - 1: earlier, window: current}
        return lag_ms - min(earlier, current)
