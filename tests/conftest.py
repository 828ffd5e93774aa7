"""Fixtures for small real clusters: 3 hubs, 7 hospitals and a budget of 2."""

import os
from contextlib import ExitStack

import hypothesis
import pytest

from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from tests.clusters import PATIENT_DEADLINE_MS, calibrate

# For the workers of `pytest -n`, which all crawl if each has a BLAS thread for every core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# A busy machine is no failure, and speed is for the benchmarks.
hypothesis.settings.register_profile("untimed", deadline=None)
hypothesis.settings.load_profile("untimed")

SMALL = {"budget": 2, "deadline_ms": PATIENT_DEADLINE_MS}


@pytest.fixture(scope="session")
def small_workload(tmp_path_factory):
    directory = tmp_path_factory.mktemp("workload")
    write_workload(directory, hospitals=7, documents=300, seed=0, plain=True)
    return directory


@pytest.fixture
def make_cluster(tmp_path_factory, small_workload):
    """Makes uncalibrated clusters, which stop with the test. Keywords are `Recipe`'s fields.

    With `start=False`, call `configure` or `route` and then `up`.
    """
    with ExitStack() as stack:

        def make(*, start=True, **recipe):
            recipe = Recipe(**{"workload": small_workload, **SMALL, **recipe})
            cluster = stack.enter_context(
                Cluster.create(tmp_path_factory.mktemp("cluster"), recipe)
            )
            if start:
                cluster.up()
            return cluster

        yield make


@pytest.fixture(scope="module", autouse=True)
def _free_kept_tables(tmp_path_factory):
    """Pytest keeps the files of its last runs, and a whole cluster's tables take 660 MB."""
    yield
    for pattern in ("*/data/*/tables/*", "*/*/data/*/tables/*"):
        for path in tmp_path_factory.getbasetemp().glob(pattern):
            path.unlink(missing_ok=True)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory, small_workload):
    """One calibrated cluster for all the tests that change nothing in it."""
    recipe = Recipe(small_workload, **SMALL)
    with Cluster.create(tmp_path_factory.mktemp("shared"), recipe) as cluster:
        cluster.up()
        calibrate(cluster)
        yield cluster
