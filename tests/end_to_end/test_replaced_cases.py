"""What ends when the cases are replaced, and what outlasts a small addition."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Refusal
from concordance.wire.api import CalibrationRequest, ConfirmedRequest, LabelledQuestion
from tests.clusters import concordance, eventually
from tests.end_to_end.test_guide import cluster, labelled  # noqa: F401
from tests.hub.guide.rare import CATALOGUE, patient


@pytest.mark.long
def test_one_more_case_keeps_live_coverage_and_newer_ones_end_the_extras(cluster):  # noqa: F811
    first, *others = CATALOGUE.conditions
    dice, catalogue = random.Random(0), [replace(first, stratum="rare"), *others]
    extra = [LabelledQuestion(patient(dice, 0), first.text) for _ in range(20)]
    with Client.from_profile(cluster.profile) as client, ThreadPoolExecutor(4) as threads:

        def calibrate(*cases, **terms):
            report = client.calibrate(CalibrationRequest(*cases, force=True, **terms))
            return " ".join(report.notes)

        def confirm(case):
            if (answer := client.ask(case.question)).sampled:
                client.confirm(answer.answer_id, case.question, case.answer)
            return answer.sampled

        calibrate(labelled(200, 1), catalogue=catalogue, extra_questions=extra)
        sampled = sum(threads.map(confirm, labelled(1_200, 2)))
        calibrate(labelled(1, 3), add=True)
        calibrate(labelled(200, 1) + labelled(1, 3) + labelled(1, 4))
        calibrate(catalogue=[*catalogue[:-1], replace(others[-1], synonyms=("the grippe",))])
        kept = eventually(lambda: client.status().live_coverage)
        assert kept.confirmed == sampled
        assert "count for nothing" not in calibrate(confirmed=ConfirmedRequest())

        def index(*options):
            for name in cluster.nodes[:3]:  # over the budget
                notes = cluster.workload / f"{name}.jsonl"
                added = {"id": f"new {len(options)}", "text": patient(dice, 0)}
                notes.write_text(f"{notes.read_text()}\n{json.dumps(added)}")
                concordance("node", "index", cluster.config_path(name), notes, *options)

        def keeps_confirmed():
            return "may have indexed" not in calibrate(trial=True)

        index()
        eventually(lambda: sum(bool(each.new_snapshot) for each in client.status().nodes) == 3)
        with pytest.raises(Refusal, match="most of the confirmed cases"):
            client.calibrate(CalibrationRequest(if_changed=True))
        index("--lag-days", "30")
        eventually(keeps_confirmed, 120)
        newest = ConfirmedRequest(newest=sampled)
        assert "20 extra cases count for nothing" in calibrate(confirmed=newest)
        calibrate(extra_questions=extra)
        assert "count for nothing" not in calibrate(confirmed=newest)
