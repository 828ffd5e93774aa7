"""Plug-ins that are offered far more than they can score."""

import asyncio

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.lab.synth.workload import write_workload
from concordance.wire.api import DEFAULT_DEADLINE_MS, TokenRequest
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


@pytest.mark.large
@pytest.mark.parametrize(("threads", "fewest"), [(1, 285), (32, 240)])
def test_a_flood_of_plug_ins_leaves_another_token_its_answers(
    make_cluster, tmp_path, threads, fewest
):
    cluster = plug_ins(make_cluster, tmp_path, threads, DEFAULT_DEADLINE_MS)
    with Client.from_profile(cluster.profile) as client:
        greedy, other = (client.issue_token(TokenRequest(name)).token for name in "ab")

    async def compete():
        await offer(cluster, other, 300, 2)
        both = offer(cluster, greedy, 80, 10, 50), offer(cluster, other, 30, 10, 3)
        return await asyncio.gather(*both)

    answers = [sum(is_answered for _, is_answered in each) for each in asyncio.run(compete())]
    print("answers of the greedy token and the other:", answers)
    assert answers[1] >= fewest


def test_at_four_times_capacity_four_fifths_of_capacity_are_answered(make_cluster, tmp_path):
    cluster = plug_ins(make_cluster, tmp_path, threads=5, deadline_ms=1_000)
    for name in cluster.nodes:
        script(cluster, name, delay_s=0.25)  # 20 a second
    asyncio.run(offer(cluster, cluster.token, 10, 2))
    answers = sum(each for _, each in asyncio.run(offer(cluster, cluster.token, 80, 6))[80:])
    print("answers, of a capacity of 100:", answers)
    assert answers >= 80
