"""Plug-ins that are offered far more than they can score."""

import asyncio

import pytest
from msgspec.structs import replace

from concordance.lab.synth.workload import write_workload
from tests.clusters import calibrate
from tests.faults.offering import offer
from tests.faults.scorers import FACTORY, script

pytestmark = pytest.mark.long


def plug_ins(make_cluster, folder, threads, deadline_ms):
    write_workload(folder, 4, 4_000, heldout=500, plain=True, indexed=True)
    terms = {"budget": 1, "min_patients": 5, "deadline_ms": deadline_ms}
    cluster = make_cluster(workload=folder, scorer=FACTORY, start=False, **terms)
    for name in cluster.nodes:
        cluster.configure(name, scorer=replace(cluster.config(name).scorer, concurrency=threads))
    cluster.up()
    calibrate(cluster, 300, force=True, rate_per_s=100)
    return cluster


@pytest.mark.parametrize(("threads", "call_s", "deadline_ms"), [(4, 0.2, 400), (8, 1.0, 4000), (1, 0.3, 1000)])
def test_at_four_times_capacity_four_fifths_of_capacity_are_answered(
    make_cluster, tmp_path, threads, call_s, deadline_ms
):
    cluster, capacity_per_s = plug_ins(make_cluster, tmp_path, threads, deadline_ms), threads / call_s
    for name in cluster.nodes:
        script(cluster, name, delay_s=call_s)
    rate_per_s = int(4 * capacity_per_s)
    asked = asyncio.run(offer(cluster, cluster.token, rate_per_s, 16))
    print([sum(a for _, a in asked[s*rate_per_s:(s+1)*rate_per_s]) for s in range(16)], capacity_per_s, sum(w>0.05 and not a for w,a in asked))
    assert sum(is_answered for _, is_answered in asked[8 * rate_per_s :]) >= 0.8 * 8 * capacity_per_s
