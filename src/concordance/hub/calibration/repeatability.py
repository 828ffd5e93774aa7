"""Finds the nodes that can't repeat their calibration scores, before the epoch relies on them.

The usual cause is a model whose results depend on the other questions in its batch, as an int8
model's do. Such a node would pass calibration, and then fail the drift check for good. So some of
the questions are asked again, alone and in new company.
"""

import asyncio
import random
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from itertools import cycle

from concordance.epoch.record import ScoredQuestion
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.outcome import Outcome, Panel
from concordance.hub.nodes.repeats import Lean, differs

_SHARE_ASKED_AGAIN = 0.1
_FEWEST, _MOST = 34, 500
_BATCH_SIZES = (8, 1, 8)
_HIGHEST_PER_S = 500  # any faster, and the fan-out would join the batches


async def unrepeatable_seats(
    fanout: Fanout,
    panel: Panel,
    scored: Sequence[ScoredQuestion],
    rate_per_s: float,
    check: Callable[[], None],
) -> list[int]:
    """A reply that is missing, then or now, shows nothing. `check` raises to stop the asking."""
    whole = [each for each in scored if each.replies]
    count = min(max(_FEWEST, int(_SHARE_ASKED_AGAIN * len(scored))), _MOST, len(whole))
    probes, sizes = random.sample(whole, count), cycle(_BATCH_SIZES)
    asked: list[asyncio.Future[Outcome]] = []
    while batch := probes[len(asked) :][: next(sizes)]:
        await asyncio.sleep(max(_BATCH_SIZES) / min(rate_per_s, _HIGHEST_PER_S))
        check()
        asked += [fanout.ask(panel, p.asked.question, list(p.asked.candidates)) for p in batch]
    seats, leans = set(), defaultdict[int, Lean](Lean)
    for probe, outcome in zip(probes, asked, strict=True):
        replies = zip((await outcome).replies, probe.replies, strict=True)
        for seat, (now, then) in enumerate(replies):
            if now is None or then is None or now == then:
                continue
            leans[seat].note(now, then, probe)
            if differs(now, then, probe.asked, panel.reaches[seat] > 0):
                seats.add(seat)
    return sorted(seats | {seat for seat, lean in leans.items() if lean.suspects()})


def without_replies_of(
    seats: Collection[int], scored: list[ScoredQuestion]
) -> list[ScoredQuestion]:
    """The calibration as it would be if these nodes had been down."""
    return [each.without(seats) for each in scored]


def explain_unrepeatable(names: Sequence[str]) -> str:
    """Tells the operator which nodes did not repeat their scores, and the usual cure."""
    return (
        f"{', '.join(names)} gave other scores when asked the same questions again, which counts "
        "as being down. If a scorer's results depend on its batch, as an int8 model's do, its "
        "hospital should set `scorer.batch_size = 1`"
    )
