"""Made-up data for two further services: patients' charts, and questions over guidelines."""

import json
from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import count, islice
from pathlib import Path

import msgspec

from concordance.cds.cases import cases_in
from concordance.lab.synth.questions import questions
from concordance.lab.synth.world import ABSENT, FINDINGS, Dice, World
from concordance.lab.workload import PARTS, SERVICES, find_corpora

DOCUMENTS = "documents"

_BLOCK = 500
_GUIDELINES = 3  # for each condition, from different publishers
_TOLD_SHARE, _HELD_SHARE = 0.8, 0.6  # of its findings in each, and of the hospitals that hold each
_SEEN, _OPENED = "2026-06-15T08:00:00+00:00", "2026-06-15T09:00:00+00:00"


def add_services(workload: Path, world: World, calibrating: int, heldout: int) -> tuple[str, str]:
    """Gives the hospitals guidelines, and each service a folder of cases. Returns their names."""
    for hospital, corpus in enumerate(find_corpora(workload)):
        with corpus.open("a") as file:
            file.writelines(json.dumps(each) + "\n" for each in guidelines(world, hospital))
    charted = cases_in(map(json.dumps, islice(charts(world), calibrating + heldout)))
    # Other questions than the workload's own, which are secret from the nodes.
    listed = questions(replace(world, seed=world.seed + 1), short=True)
    cases: dict[str, Sequence[object]] = {charted.service: charted.made}
    cases[DOCUMENTS] = [*islice(listed, calibrating + heldout)]
    for service, own in cases.items():
        (folder := workload / SERVICES / service).mkdir(parents=True)
        for part, rows in zip(PARTS, (own[:calibrating], own[calibrating:]), strict=True):
            (folder / f"{part}.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows))
    return charted.service, DOCUMENTS


def guidelines(world: World, hospital: int) -> Iterator[dict[str, object]]:
    """The reference documents that it holds. Each is the same wherever it is held."""
    told = Dice(world.seed, 8).uniform(_GUIDELINES, *world.profiles.shape) < _TOLD_SHARE
    held = Dice(world.seed, 9, hospital).uniform(_GUIDELINES, len(world.names)) < _HELD_SHARE
    for publisher, condition in zip(*held.nonzero(), strict=True):
        own = world.profiles[condition][told[publisher, condition]]
        yield {
            "id": f"guideline-{publisher}-{condition}",
            "title": world.names[condition],
            "text": f"Look for {', '.join(FINDINGS[each] for each in own)}.",
            "reference": True,
        }


def charts(world: World) -> Iterator[dict[str, object]]:
    """Endless FHIR charts with their answers, as `cds cases` takes them."""
    for block in count():
        dice = Dice(world.seed, 10, block)
        conditions = dice.weighted(world.prevalence, _BLOCK)
        for condition, findings in zip(conditions, world.findings(conditions, dice), strict=True):
            born = f"{1940 + dice.below(65)}-01-01"
            patient = {"resourceType": "Patient", "birthDate": born}
            entries = [{"resource": _observation(FINDINGS[e])} for e in findings if e != ABSENT]
            prefetch = {
                "patient": patient,
                "findings": {"resourceType": "Bundle", "entry": entries},
            }
            yield {"prefetch": prefetch, "time": _OPENED, "answer": world.names[condition]}


def _observation(finding: str) -> dict[str, object]:
    return {
        "resourceType": "Observation",
        "status": "final",
        "code": {"text": finding},
        "valueBoolean": True,
        "effectiveDateTime": _SEEN,
        "issued": _SEEN,
    }
