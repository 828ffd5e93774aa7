"""Coverage, set size and `not_excluded` on a live cluster in an open epoch, under each lie.

    python benchmarks/open_attacks.py WORKLOAD --min-patients 5 hide flood swamp

For each lie, a fifth of the nodes restart as liars, and the cluster calibrates. Every held-out
question is then asked with no list. Automatic muting is off, so only the calibration mutes anyone.
"""

import argparse
import random
import tempfile
import time
from pathlib import Path

from concordance.client.blocking import Client
from concordance.client.errors import Refusal
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.workload import CATALOGUE
from concordance.measure.asked_questions import read_for_epoch
from concordance.measure.evaluation.asking import evaluate
from concordance.merge.limits import default_budget
from concordance.wire.api import CalibrationRequest

HONEST = "none"
LIES = (HONEST, "hide", "flood", "flood:cliff", "flood:zero", "swamp", "alarm")
ADAPTING_S = 3  # for the liars to learn of a new epoch
HEADS = "lie | muted | answered | coverage | size | not excluded | backed | stratum: alone, both"


def measure(cluster: Cluster, client: Client) -> str:
    questions = read_questions(cluster.workload / "calibration.jsonl", None).questions
    catalogue = read_catalogue(cluster.workload / CATALOGUE)
    try:
        client.calibrate(CalibrationRequest(questions, catalogue=catalogue))
    except Refusal as refusal:
        return f"the calibration was refused: {refusal}"
    time.sleep(ADAPTING_S)
    heldout = read_for_epoch(client, cluster.workload / "heldout.jsonl", with_lists=False)
    found = evaluate(client.profile, heldout.questions)
    cells = [
        len(client.status().epoch.muted),
        f"{found.answered} of {found.questions}",
        f"{found.coverage:.1%}",
        *(
            f"{each:.1f}"
            for each in (found.mean_set_size, found.mean_not_excluded, found.mean_backed)
        ),
        *(f"{each.coverage_of_answers:.0%}, {each.coverage:.1%}" for each in found.strata),
    ]
    return " | ".join(map(str, cells))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("lies", nargs="*", default=LIES)
    parser.add_argument("--min-patients", type=int, default=5)
    parser.add_argument("--seed", type=int, default=0, help="picks the liars")
    options = parser.parse_intermixed_args()
    recipe = Recipe(options.workload, min_patients=options.min_patients)
    with tempfile.TemporaryDirectory() as folder, Cluster.create(Path(folder), recipe) as cluster:
        for hub in cluster.hubs:
            cluster.configure(hub, automatic_muting=False)
        cluster.up()
        liars = random.Random(options.seed).sample(
            cluster.nodes, default_budget(len(cluster.nodes))
        )
        print(HEADS)
        with Client.from_profile(cluster.profile) as client:
            for lie in options.lies:
                cluster.restart(*liars, lie=None if lie == HONEST else lie)
                print(lie, measure(cluster, client), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
