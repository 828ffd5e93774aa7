"""When each question is due. The schedule is fixed before the run, so no answer can shift it."""

import itertools
import math
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec

from concordance.errors import ConcordanceError
from concordance.files.rows import json_rows
from concordance.files.streams import error_at, reading

MAX_ARRIVALS = 10_000_000


class Arrival(msgspec.Struct, frozen=True, gc=False):
    """When one question is due, from the start of the run. It is a line of `traffic.jsonl`."""

    at_s: Annotated[float, msgspec.Meta(ge=0, le=86_400)]
    question_index: Annotated[int, msgspec.Meta(ge=0)]


@dataclass(frozen=True)
class Traffic:
    """The shape of a load, from which a schedule is drawn."""

    rate_per_s: float = 300
    duration_s: float = 60
    poisson: bool = True  # otherwise evenly spaced
    hot_share: float = 0
    hot_questions: int = 20
    burst_factor: float = 1  # the rate is this many times higher in the last second of every ten
    # Fails unless only hot questions would repeat, so that warm caches can't flatter a run; the
    # difference was not measured. Off because it needs a distinct question for each other arrival.
    # Turn it on for figures to publish. No journal entry weighs it; journal/separate-machines.md
    # uses it.
    no_repeats: bool = False
    seed: int = 0


def schedule(traffic: Traffic, questions: int) -> list[Arrival]:
    """Questions that are not hot come in a shuffled order, each once before any comes twice."""
    _check(traffic)
    generator = random.Random(traffic.seed)
    order = generator.sample(range(questions), questions)
    hot = order[: traffic.hot_questions] if traffic.hot_share else []
    cold = order[len(hot) :] or hot
    cold_turns = itertools.cycle(cold)
    times_s = list(_times_s(traffic, generator))
    is_hot = [generator.random() < traffic.hot_share for _ in times_s]
    if traffic.no_repeats and is_hot.count(False) > len(cold):
        raise ConcordanceError(
            f"with no repeats this run needs {is_hot.count(False) + len(hot):,} distinct "
            f"questions, and the file has {questions:,}"
        )
    return [
        Arrival(at_s, generator.choice(hot) if is_one else next(cold_turns))
        for at_s, is_one in zip(times_s, is_hot, strict=True)
    ]


def read_traffic(path: Path, rows: Sequence[int]) -> list[Arrival]:
    """Reads traffic.jsonl. `rows` maps a row of the question file to its distinct question."""
    arrivals = []
    with reading(path), path.open(encoding="utf-8-sig") as file:
        for line, _, arrival in json_rows(path, file, msgspec.json.Decoder(Arrival).decode):
            if arrival.question_index >= len(rows):
                raise error_at(path, line, f"there are only {len(rows):,} questions")
            arrivals.append(Arrival(arrival.at_s, rows[arrival.question_index]))
    return sorted(arrivals, key=lambda arrival: arrival.at_s)


def _check(traffic: Traffic) -> None:
    if not (traffic.rate_per_s > 0 and traffic.duration_s > 0 and traffic.burst_factor >= 1):
        raise ConcordanceError("the rate and duration must be positive, and bursts at least 1")
    if (
        not traffic.rate_per_s * traffic.duration_s * (0.9 + traffic.burst_factor / 10)
        <= MAX_ARRIVALS
    ):
        raise ConcordanceError(f"one run holds at most {MAX_ARRIVALS:,} questions")


def _times_s(traffic: Traffic, generator: random.Random) -> Iterator[float]:
    """Draws arrivals at the plain rate, then squeezes the stretches that fall in a burst."""
    period_s = 9 + traffic.burst_factor
    plain_s = 0.0
    for count in itertools.count():
        if traffic.poisson:
            plain_s += generator.expovariate(traffic.rate_per_s)
        else:
            plain_s = count / traffic.rate_per_s
        within_s = plain_s % period_s
        at_s = 10 * math.floor(plain_s / period_s) + min(within_s, 9)
        at_s += max(within_s - 9, 0) / traffic.burst_factor
        if at_s >= traffic.duration_s:
            return
        yield at_s
