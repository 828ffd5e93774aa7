"""How far three suggested findings raise the right answer, on Phenopackets cut to three findings.

    python -m benchmarks.checks PHENOPACKETS FOLDER [--seed 1] [--lies hide mimic flood]

It starts 40 nodes and a hub in a new folder. The calibration has whole cases, and the same again
cut. A check turns out present if the patient's whole record has it, and otherwise absent. Each
rival draws three findings that the question lacks, and they reorder the set in the same way.
"""

import argparse
import json
import random
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean, median, quantiles, stdev

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.hub.checks.case_counts import FLOOR, key_of
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.reading.findings import Finding
from concordance.reading.questions import read_question
from concordance.wire.api import CalibrationRequest
from concordance.wire.calls import NO_PATIENT
from examples.public_workload import distinct, make_files, read_phenopackets

KEPT, LIARS = 3, 8
RIVALS = "random", "random, of the first 10", "random, that hubs can weigh"


def present_in(text: str) -> list[str]:
    found = read_question(text).findings
    return sorted({each.words.lower() for each in found if each.mark == "present"})


def cut(case: dict, dice: random.Random) -> dict:
    own = present_in(case["question"])
    question = ", ".join(dice.sample(own, min(KEPT, len(own)))).capitalize() + "."
    return case | {"question": question}


def write_workload(source: Path, folder: Path, dice: random.Random) -> tuple[list, dict]:
    """Returns each question with all of its patient's findings, and each condition's findings."""
    files, findings = make_files(distinct(read_phenopackets(source)), 40, dice), defaultdict(list)
    for each in files["calibration"]:
        findings[each["answer"]] += present_in(each["question"])
    whole = [each for each in files["heldout"] if len(present_in(each["question"])) > KEPT]
    files["heldout"] = [cut(each, dice) for each in whole]
    files["calibration"] += [cut(each, dice) for each in files["calibration"]]
    folder.mkdir(parents=True)
    for name, rows in files.items():
        (folder / f"{name}.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    records = [{key_of(Finding(e)) for e in present_in(each["question"])} for each in whole]
    return list(zip(files["heldout"], records, strict=True)), findings


def drawn(pools: list[list[str]], question: str, dice: random.Random) -> list[str]:
    """Each is a random finding of a random condition."""
    chosen: list[str] = []
    for _ in range(KEPT):
        taken = {*present_in(question), *chosen}
        if left := [own for pool in pools if (own := [e for e in pool if e not in taken])]:
            chosen.append(dice.choice(dice.choice(left)))
    return chosen


def measure(client: Client, cases: list, findings: dict, seed: int) -> None:
    dice, places, sizes, waits_ms = random.Random(seed), defaultdict(list), [], defaultdict(list)
    weighable = {
        c: [e for e, n in Counter(own).items() if n >= FLOOR] for c, own in findings.items()
    }

    def timed(name: str, call, *arguments, **settings):
        started_s = time.perf_counter()
        result = call(*arguments, **settings)
        waits_ms[name].append(1000 * (time.perf_counter() - started_s))
        return result

    for case, record in cases:
        answer = timed("ask", client.ask, case["question"], question_id=NO_PATIENT)
        sizes.append(len(texts := [each.text for each in answer.answers]))
        if case["answer"] not in texts:
            continue
        places["first set"].append(1 + texts.index(case["answer"]))
        own = [findings[each] for each in texts]
        pools = own, own[:10], [weighable.get(each, []) for each in texts]
        picks = {"suggested": [e.finding for e in timed("checks", client.checks, answer).checks]}
        picks |= {e: drawn(p, case["question"], dice) for e, p in zip(RIVALS, pools, strict=True)}
        for name, picked in picks.items():
            marks = ["present" if key_of(Finding(e)) in record else "absent" for e in picked]
            found = timed("reorder", client.checks, answer, [*map(Finding, picked, marks)])
            after = [each.text for each in found.reordered(answer).answers]
            assert sorted(after) == sorted(texts)
            places[name].append(1 + after.index(case["answer"]))
    first = places["first set"]
    covered = len(first) / len(cases)
    print(f"  {len(cases)} questions, sets of {fmean(sizes):.0f}, covered {covered:.1%}")
    for name, own in places.items():
        gains = [a - b for a, b in zip(first, own, strict=True)]
        reciprocal = [1 / b - 1 / a for a, b in zip(first, own, strict=True)]
        print(
            f"  {name:28} place {fmean(own):5.1f}, first {own.count(1) / len(own):.1%},",
            f"places gained {with_error(gains)}, reciprocal rank gained {with_error(reciprocal)}",
        )
    for name, own in waits_ms.items():
        slow = quantiles(own, n=100)[-1]
        print(
            f"  {name}: first {own[0]:.0f} ms, median {median(own):.1f}, 99% {slow:.1f}", flush=True
        )


def with_error(values: list[float]) -> str:
    return f"{fmean(values):.3f} ± {stdev(values) / len(values) ** 0.5:.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("phenopackets", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lies", nargs="*", default=["hide", "mimic", "flood"])
    given = parser.parse_args()
    workload = given.folder / "workload"
    cases, findings = write_workload(given.phenopackets, workload, random.Random(given.seed))
    recipe = Recipe(workload, hubs=1, budget=LIARS, deadline_ms=2000)
    with Cluster.create(given.folder / "cluster", recipe) as cluster:
        cluster.configure("hub-0", automatic_muting=False)
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            labelled = read_questions(workload / "calibration.jsonl").questions
            catalogue = read_catalogue(workload / "catalogue.jsonl")
            client.calibrate(CalibrationRequest(questions=labelled, catalogue=catalogue))
            for lie in None, *given.lies:
                if lie:
                    cluster.restart(*cluster.nodes[:LIARS], lie=lie)
                print(f"{LIARS} liars: {lie}" if lie else "honest")
                measure(client, cases, findings, given.seed)


if __name__ == "__main__":
    main()
