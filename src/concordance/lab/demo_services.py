"""The demo's further services: cards for patients' charts, and questions over guidelines."""

import asyncio
import dataclasses
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from concordance.cds.cards import card_for
from concordance.cds.charts import worded
from concordance.client.asynchronous import AsyncClient
from concordance.client.blocking import Client
from concordance.errors import ConcordanceError
from concordance.files.questions import read_questions
from concordance.lab.synth.services import add_services, charts
from concordance.lab.synth.world import World
from concordance.lab.workload import SERVICES
from concordance.measure.evaluation.asking import evaluate
from concordance.wire.api import DEFAULT_SERVICE, CalibrationRequest, LabelledQuestion
from concordance.wire.calls import NO_PATIENT
from concordance.wire.catalogue import Condition

_CALIBRATING = 600
_CARD_S = 20.0  # a demo's machine may be far slower than a hospital's


class FurtherServices:
    """Make it before the nodes start, since it adds to their documents."""

    def __init__(
        self, workload: Path, world: World, heldout: int, say: Callable[[str], None]
    ) -> None:
        self._workload, self._say = workload, say
        self._chart: dict[str, Any] = next(charts(dataclasses.replace(world, seed=world.seed + 1)))
        self._cards, self._documents = add_services(workload, world, _CALIBRATING, heldout)

    def calibrate(self, client: Client, catalogue: list[Condition]) -> None:
        """Each has cases and cutoffs of its own."""
        self._say(
            f"Calibrating two more services, on {_CALIBRATING} cases each: `{self._cards}` for "
            f"patients' charts, and `{self._documents}` for lists of answers over guidelines."
        )
        charted, listed = (self._read(e, "calibration") for e in (self._cards, self._documents))
        requests = {
            self._cards: CalibrationRequest(charted, catalogue=catalogue),
            self._documents: CalibrationRequest(listed, evidence="reference"),
        }
        for service, request in requests.items():
            if client.calibrate(request, service=service).outcome != "acknowledged":
                raise ConcordanceError("too few nodes took up the new epoch")

    def show_card(self, client: Client) -> None:
        """As a records system would get it."""

        async def card() -> Any:
            opened = datetime.fromisoformat(self._chart["time"])
            async with AsyncClient(client.profile) as asking:
                chart = worded(self._chart["prefetch"], at=opened)
                shown = await card_for(asking, chart, _CARD_S, question_id=NO_PATIENT)
                return chart.question, shown["summary"]

        self._say('A chart reads "{}" Its card says "{}".\n'.format(*asyncio.run(card())))

    def measure(self, client: Client, typed: Sequence[LabelledQuestion]) -> None:
        """Asks all three at once, each as fast as the hubs answer."""
        self._say("\nAsking all three services at once, while those nodes lie to each.")
        kinds = {
            DEFAULT_SERVICE: ("Typed questions", typed),
            self._cards: ("Cards", self._read(self._cards, "heldout")),
            self._documents: ("Documents", self._read(self._documents, "heldout")),
        }

        def row(service: str) -> str:
            (kind, questions), started_s = kinds[service], time.monotonic()
            found = evaluate(replace(client.profile, service=service), questions)
            if not found.answered:
                raise ConcordanceError(f"{service} answered no question: {found.first_refusal}")
            rate = found.answered / (time.monotonic() - started_s)
            return (
                f"{kind:16}{found.coverage:7.1%}{found.mean_set_size:10.1f}   "
                f"{found.answered} of {found.questions}, at {rate:.0f} a second"
            )

        with ThreadPoolExecutor(len(kinds)) as threads:
            rows = list(threads.map(row, kinds))
        self._say("\n".join([f"{'':14}{'Coverage':>9}{'Set size':>10}   Answered", *rows]))

    def _read(self, service: str, part: str) -> list[LabelledQuestion]:
        return read_questions(self._workload / SERVICES / service / f"{part}.jsonl", None).questions
