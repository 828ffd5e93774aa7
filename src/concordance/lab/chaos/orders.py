"""Revokes tokens and quarantines nodes while hubs lose their disks, and records what followed."""

import asyncio
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import msgspec
import uvloop

from concordance.client.errors import Refusal, Unreachable
from concordance.client.hubs import successes
from concordance.client.transport import Request, Transport
from concordance.errors import ConcordanceError
from concordance.lab.chaos.history import Fault, Ordered, TokenUse
from concordance.lab.chaos.rig import Rig, two_way
from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import AskRequest, Done, TokenRequest

_TRY_TOKEN_EVERY_S = 0.03
_BEFORE_THE_ORDERS_S = 0.5
_AFTER_THE_RESTART_S = 4.0  # a hub takes a second or two to start
_AFTER_THE_REPAIR_S = 1.0


class Operator:
    """Each round revokes one token and quarantines one node, and then some hubs lose their disks.

    Make it before any disk is copied, so that a rollback brings back tokens that are still valid.
    """

    def __init__(self, rig: Rig, suspects: Sequence[str], rounds: int, seed: int) -> None:
        self._rig, self._cluster, self._history = rig, rig.cluster, rig.history
        self._suspects, self._random = suspects, random.Random(seed)
        with client_of(rig.cluster, rig.cluster.hubs[0]) as client:
            self._tokens = [client.issue_token(TokenRequest(f"leaked-{n}")) for n in range(rounds)]

    def play(self, tell: Callable[[str], None]) -> bool:
        """Returns whether service came back after every round."""
        first = self._random.randrange(2)
        for number, token in enumerate(self._tokens, first):
            with self._trying(token.name, token.token or ""):
                if not self._play_round(token.name, number, tell):
                    return False
        return True

    def _play_round(self, token: str, number: int, tell: Callable[[str], None]) -> bool:
        rig, draw, hubs = self._rig, self._random, self._cluster.replicas
        lost = (*draw.sample(hubs, (len(hubs) - 1) // 2), *self._cluster.answering)
        loss = Fault("wipe" if number % 2 else "rollback", lost)
        apart = Fault("partition", cuts=two_way(lost, self._cluster.hubs))
        misses_orders, suspect = draw.random() < 0.5, draw.choice(self._suspects)
        hub = draw.choice([name for name in hubs if not (misses_orders and name in lost)])
        tell(f"revoke a token and quarantine {suspect} on {hub}; {loss.kind} {', '.join(lost)}")
        time.sleep(_BEFORE_THE_ORDERS_S)
        cut = rig.inject(apart) if misses_orders else None
        with client_of(self._cluster, hub) as client:

            def quarantine(lift: bool = False) -> Done:
                return successes(client.quarantine(suspect, lift=lift, force=True)).popitem()[1]

            self._give(Ordered("revocation", token), partial(client.revoke_token, token))
            self._give(hold := Ordered("quarantine", suspect), quarantine)
            cut = cut or rig.inject(apart)  # so that they come back with nobody to copy from
            rig.mend(rig.inject(loss))
            time.sleep(_AFTER_THE_RESTART_S)
            rig.mend(cut)
            if rig.settle(excused=[suspect]).obstacle:
                return False
            time.sleep(_AFTER_THE_REPAIR_S)
            hold.lifted_s = time.monotonic()
            quarantine(lift=True)
        return True

    def _give(self, order: Ordered, give: Callable[[], Done]) -> None:
        self._history.orders.append(order)
        try:
            if give().remark is None:
                order.acknowledged_s = time.monotonic()
        except ConcordanceError:
            pass

    @contextmanager
    def _trying(self, name: str, token: str) -> Iterator[None]:
        """Asks every hub with the token, again and again, while the block runs."""
        stopping, asked = threading.Event(), self._history.questions[0]
        body = msgspec.json.encode(AskRequest(asked.question, [*(asked.candidates or ())] or None))

        async def keep_trying(transport: Transport, hub: str) -> None:
            post = Request("POST", "/v1/answers", token, body)
            while not stopping.is_set():
                sent_s = time.monotonic()
                try:
                    status, _ = await transport.exchange(self._cluster.urls[hub], post)
                    self._history.token_uses.append(TokenUse(name, hub, sent_s, status))
                except (Refusal, Unreachable):
                    pass
                await asyncio.sleep(_TRY_TOKEN_EVERY_S)

        async def try_all() -> None:
            await asyncio.gather(*map(partial(keep_trying, Transport(None)), self._cluster.hubs))

        with ThreadPoolExecutor(1) as thread:
            done = thread.submit(uvloop.run, try_all())
            try:
                yield
            finally:
                stopping.set()
            done.result()
