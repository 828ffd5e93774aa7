"""Clusters wired for faults, at two sizes: 7 nodes with a budget of 2, and 40 with 8."""

from contextlib import ExitStack
from functools import partial

import pytest

from concordance.lab.chaos.rig import Rig
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from tests.clusters import PATIENT_DEADLINE_MS, labelled


@pytest.fixture(scope="session")
def forty_workload(tmp_path_factory):
    """With 3,000 held-out questions, a sound epoch measures under 95% once in 250 seeds."""
    directory = tmp_path_factory.mktemp("forty")
    write_workload(directory, documents=600, seed=0, heldout=3000, plain=True)
    return directory


@pytest.fixture
def make_rig(tmp_path_factory, request):
    """Starts uncalibrated clusters, which stop with the test. Keywords are `Recipe`'s fields.

    Live muting and rescoring are off, so that a test sees only the epochs that it makes.
    """
    with ExitStack() as stack:

        def make(nodes=7, *, start=True, **fields):
            workload = request.getfixturevalue("small_workload" if nodes == 7 else "forty_workload")
            budget = 2 if nodes == 7 else 8
            recipe = Recipe(
                workload,
                budget=budget,
                **{"deadline_ms": PATIENT_DEADLINE_MS, **fields},
            )
            rig = stack.enter_context(Rig(tmp_path_factory.mktemp("rig"), recipe))
            stack.callback(no_tracebacks, rig.cluster)
            rig.history.questions = labelled(rig.cluster)
            for hub in rig.cluster.hubs:
                rig.cluster.configure(hub, automatic_muting=False, automatic_rescoring=False)
            if start:
                rig.cluster.up()
            return rig

        yield make


@pytest.fixture
def make_bridged_rig(make_rig):
    """Its bridges outlast the test, which so sees only the epochs that it makes: five at most."""
    return partial(make_rig, bridge_s=3_600)


def no_tracebacks(cluster):
    for process in cluster.processes.values():
        log = process.log.read_text() if process.log.exists() else ""
        assert "Traceback" not in log, log[log.find("Traceback") :][:3000]
