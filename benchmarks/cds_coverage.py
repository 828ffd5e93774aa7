"""How often the CDS Hooks service's cards hold the diagnosis, beside typed questions.

    python benchmarks/cds_coverage.py [--seed 1]

Each synthetic question is turned back into a FHIR chart: age and sex in a Patient, signs and
denials as examinations, and tests as flagged results. How long the illness has lasted is lost.
A service gets only the categories that its prefetch asks for. Another `--workload` brings its own
charts.jsonl, each line a question and its prefetch.
"""

import argparse
import asyncio
import json
import re
import tempfile
from datetime import UTC, datetime
from pathlib import Path
from statistics import fmean

from aiohttp.test_utils import TestClient, TestServer

from concordance import AsyncClient
from concordance.cds import service
from concordance.cds.cases import cases_in
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from concordance.merge.binomial import wilson_interval
from concordance.wire.api import CalibrationRequest

GIVEN = {}
SEEN = datetime.now(UTC).isoformat()
TYPED = re.compile(
    r"(\d+)-year-old (\w+) with (.*) for \d \w+\.(?: (?:No|Denies|Negative for) (.*)\.)? What.*"
)


def observation(finding, is_present, is_test=False):
    level, _, test = finding.partition(" ")
    name, category = finding, "imaging" if is_test else "exam"
    fields = {"valueBoolean": is_present}
    if level in ("raised", "low") and (is_test or " " not in test):
        flag = {"raised": "H", "low": "L"}[level] if is_present else "N"
        name, category = test, "laboratory"
        fields = {"valueQuantity": {"value": 1}, "interpretation": [{"coding": [{"code": flag}]}]}
    elif finding.endswith(" antibodies"):
        category = "laboratory"
        fields = {"valueCodeableConcept": {"text": "Positive" if is_present else "Negative"}}
    fields |= {"code": {"coding": [{"display": name}]}, "category": [{"text": category}]}
    fields |= {"status": "final", "effectiveDateTime": SEEN, "issued": SEEN}
    return {"resource": {"resourceType": "Observation", **fields}}


def chart(age, is_woman, entries):
    born = f"{datetime.now(UTC).year - age}-01-01"
    patient = {"birthDate": born, "gender": "female" if is_woman else "male"}
    return {"patient": patient, "findings": {"resourceType": "Bundle", "entry": entries}}


def prefetch_for(question):
    if question in GIVEN:
        return GIVEN[question]
    age, sex, present, denied = TYPED.fullmatch(question).groups()
    entries = [observation(each, True) for each in re.split(", | and ", present)]
    entries += [observation(each, False) for each in (denied or "").split(" or ") if each]
    return chart(int(age), sex == "woman", entries)


def as_asked_for(prefetch, query):
    entries = prefetch["findings"]["entry"]
    wanted = [each for each in entries if each["resource"]["category"][0]["text"] in query]
    return prefetch | {"findings": {"entry": wanted}}


async def typed_sets(client, cases):
    return [([each.text for each in (await client.ask(e.question)).answers], True) for e in cases]


async def card_sets(client, cases):
    """Each card's set, and whether it claims the guarantee. A chart with no set gives None."""
    sets = []
    query = service.SERVICE["prefetch"]["findings"]
    async with TestClient(TestServer(service.make_app(client, (), 30))) as ehr:
        for case in cases:
            body = {"prefetch": as_asked_for(prefetch_for(case.question), query)}
            cards = (await (await ehr.post("/cds-services/differential", json=body)).json())[
                "cards"
            ]
            detail = cards[0]["detail"].replace("\\", "") if cards else ""
            assert not cards or "could not answer" not in cards[0]["summary"], detail
            listed = re.findall(r"^- (.*)", detail.split("Not ruled out")[0], re.M)
            sets.append((listed, "at least 95%" in detail) if "answer's id" in detail else None)
    return sets


def report(title, cases, sets):
    cases = [case for case, shown in zip(cases, sets, strict=True) if shown]
    sets = [shown for shown in sets if shown]
    held = sum(case.answer in listed for case, (listed, _) in zip(cases, sets, strict=True))
    low, high = wilson_interval(held, len(cases))
    print(
        f"  {title:16} covered {held / len(cases):.1%} ({low:.1%} to {high:.1%}), "
        f"size {fmean(len(listed) for listed, _ in sets):.1f}, "
        f"95% claimed for {sum(claims for _, claims in sets)} of {len(cases)}",
        flush=True,
    )


async def measure(cluster, count):
    typed = read_questions(cluster.workload / "calibration.jsonl").questions
    cases = read_questions(cluster.workload / "heldout.jsonl").questions[:count]
    catalogue, now = read_catalogue(cluster.workload / "catalogue.jsonl"), datetime.now(UTC)
    charts = [
        json.dumps({"prefetch": prefetch_for(e.question), "time": str(now), "answer": e.answer})
        for e in typed
    ]
    made, *_, of_charts = cases_in(charts)
    async with AsyncClient.from_profile(cluster.profile) as client:
        for name, questions in ("typed", typed), ("charts", made):
            request = CalibrationRequest(questions=questions, catalogue=catalogue)
            await client.calibrate(request, service=None if name == "typed" else of_charts)
            print(f"Calibrated on {len(questions)} cases: {name}")
            if name == "typed":
                report("typed questions", cases, await typed_sets(client, cases))
            else:
                report("the service", cases, await card_sets(client, cases))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workload", type=Path)
    parser.add_argument("--cases", type=int, default=1000)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        if workload := given.workload:
            GIVEN.update(map(json.loads, (workload / "charts.jsonl").read_text().splitlines()))
        else:
            write_workload(workload := Path(folder, "workload"), 10, 5000, given.seed, indexed=True)
        recipe = Recipe(workload, hubs=1, budget=2, deadline_ms=2000)
        with Cluster.create(Path(folder, "cluster"), recipe) as cluster:
            cluster.up()
            asyncio.run(measure(cluster, given.cases))
