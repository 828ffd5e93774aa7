"""With a node's defaults, a model server that takes batches answers about as much as it can."""

import asyncio

import pytest
from msgspec.structs import replace

from concordance.lab.synth.workload import write_workload
from tests.clusters import calibrate
from tests.faults.offering import offer
from tests.faults.scorers import SERVED


@pytest.mark.long
@pytest.mark.simulated
def test_a_server_that_gains_nothing_by_batches_is_not_given_ones_that_end_late(
    make_cluster, tmp_path
):
    """It scores 25 a second. A batch of 32 would take three deadlines."""
    write_workload(tmp_path, 4, 4_000, heldout=500, plain=True, indexed=True)
    cluster = make_cluster(workload=tmp_path, scorer=SERVED, start=False, budget=1, deadline_ms=400)
    for name in cluster.nodes:
        scorer = cluster.config(name).scorer
        options = scorer.options | {"call_s": 0, "each_s": 0.04}
        cluster.configure(name, scorer=replace(scorer, concurrency=1, options=options))
    cluster.up()
    calibrate(cluster, 200, force=True)
    answers = sum(each for _, each in asyncio.run(offer(cluster, cluster.token, 75, 5))[75:])
    print("answers, of a capacity of 100:", answers)
    assert answers >= 60
