"""Measures how well each node repeats its calibration scores, before the epoch relies on them.

A model's results may depend on the other questions in its batch, so some of the cases are asked
again, alone and in new company. A noisy node is then asked all that may be replayed, so that no
lucky outlier is kept for it to repeat. hub/nodes/noise.py says what else is done about noise.
"""

import asyncio
import random
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain, cycle
from typing import NamedTuple

from concordance.epoch.record import ScoredQuestion
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.noise import Move, far_for, lowered, move_of, noise_of
from concordance.hub.nodes.outcome import Outcome, Panel
from concordance.hub.nodes.repeats import Lean
from concordance.merge.levels import FULL_REACH, levels_at

_SHARE_ASKED_AGAIN = 0.1
_FEWEST, _MOST = 48, 500
_FIRST_SIZES, _LATER_SIZES = (8, 1, 1, 1, 1) * 4, (8, 1, 8)  # of batches
_NOT_ASKED = "not asked"  # a fingerprint that no node has
_SHORTEST_GAP_S = 0.016  # any less, and the fan-out would join the batches


class Repeats(NamedTuple):
    """What asking again has shown."""

    outcomes: list[Outcome]
    unrepeatable: list[int]  # seats
    noises: dict[int, int]  # by seat, for those that have any
    usual: dict[int, dict[int, bytes]]  # by a case's id and a seat, in place of a lucky reply

    def applied(
        self, scored: Sequence[ScoredQuestion], left_behind: Collection[int]
    ) -> Iterator[ScoredQuestion]:
        """The cases as a calibration keeps them. An unrepeatable node is as if it were down."""
        down = {*self.unrepeatable, *left_behind}
        for each in scored:
            if usual := self.usual.get(id(each)):
                replies = (usual.get(seat, reply) for seat, reply in enumerate(each.replies))
                each = ScoredQuestion(each.asked, tuple(replies))
            yield (lowered(each, self.noises) if self.noises else each).without(down)


async def ask_again(
    fanout: Fanout,
    panel: Panel,
    scored: Sequence[ScoredQuestion],
    rate_per_s: float,
    check: Callable[[], None],
) -> Repeats:
    """A reply that is missing, then or now, shows nothing. `check` raises to stop the asking."""
    whole = [each for each in scored if each.replies]
    count = min(max(_FEWEST, int(_SHARE_ASKED_AGAIN * len(scored))), _MOST, len(whole))
    random.shuffle(whole)
    sizes = chain(_FIRST_SIZES, cycle(_LATER_SIZES))
    outcomes = await _ask(fanout, panel, whole[:count], sizes, rate_per_s, check)
    repeats = Repeats(outcomes[:], [], {}, {})

    def pairs(seat: int) -> list[tuple[bytes, bytes, ScoredQuestion]]:
        return [
            (now, then, probe)
            for probe, outcome in zip(whole, outcomes, strict=False)
            if (now := outcome.replies[seat]) is not None
            and (then := probe.replies[seat]) is not None
        ]

    for seat in range(len(panel.names)):
        if (noise := await _noise_in(pairs(seat))) is None:
            repeats.unrepeatable.append(seat)
        elif noise:
            repeats.noises[seat] = noise
    if repeats.noises:
        own = [e if at in repeats.noises else _NOT_ASKED for at, e in enumerate(panel.fingerprints)]
        noisy = replace(panel, fingerprints=own)
        outcomes += await _ask(fanout, noisy, whole[count:], sizes, rate_per_s, check)
    for seat, noise in repeats.noises.items():
        await asyncio.sleep(0)
        for now, then, probe in pairs(seat):
            levels = [min(e, FULL_REACH) for e in levels_at((now, then), probe.asked.answer)]
            if 2 * (levels[0] - levels[1]) > far_for(noise):
                repeats.usual.setdefault(id(probe), {})[seat] = now
    return repeats


async def _ask(
    fanout: Fanout,
    panel: Panel,
    probes: Sequence[ScoredQuestion],
    sizes: Iterator[int],
    rate_per_s: float,
    check: Callable[[], None],
) -> list[Outcome]:
    asked, gap_s = list[asyncio.Future[Outcome]](), _SHORTEST_GAP_S
    while batch := probes[len(asked) :][: next(sizes)]:
        await asyncio.sleep(gap_s)
        if len(batch) == 1 and 0 < len(asked) < _FEWEST:  # a busy server would batch it with those
            await asyncio.wait(asked[-1:], timeout=max(_FIRST_SIZES) / rate_per_s)
        check()
        asked += [fanout.ask(panel, p.asked.as_read, list(p.asked.candidates)) for p in batch]
        gap_s = max(len(batch) / rate_per_s, _SHORTEST_GAP_S)
    return [await each for each in asked]


async def _noise_in(pairs: Sequence[tuple[bytes, bytes, ScoredQuestion]]) -> int | None:
    """None if the node can't count."""
    lean, moves = Lean(), list[Move]()
    for now, then, probe in pairs:
        if now != then:
            await asyncio.sleep(0)  # live questions share this loop
            lean.note(now, then, probe)
        moves.append(move_of(now, then, probe))
    # More of the first were asked alone, so a scorer that is wild only then shows among those.
    noise = None if noise_of(moves[:_FEWEST]) is None else noise_of(moves)
    return None if noise == 0 and lean.suspects() else noise


def explain_unrepeatable(names: Sequence[str]) -> str:
    """Tells the operator which nodes did not repeat their scores, and the usual cure."""
    return (
        f"{', '.join(names)} gave other scores when asked the same questions again, by more than "
        "noise explains, which counts as being down. If a scorer's results depend on its batch, "
        "its hospital should set `scorer.batch_size = 1`"
    )


def explain_noises(noises: Mapping[str, int]) -> str:
    """Tells the operator which nodes are noisy, and what the cutoffs pay for it."""
    shares = ", ".join(f"{name} by {1 - 2 ** (-each / 8):.0%}" for name, each in noises.items())
    return f"some scorers are noisy, so the cutoffs allow for their chances to fall: {shares}"
