"""The curl example."""

import json
import os
import shutil
import subprocess

import pytest


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_the_curl_example_gets_an_answer(shared_cluster, pytestconfig):
    settings = {**os.environ, "HUB": shared_cluster.urls["hub-0"], "TOKEN": shared_cluster.token}
    printed = subprocess.check_output([pytestconfig.rootpath / "examples/ask.sh"], env=settings)
    assert json.loads(printed)["coverage"] == 0.95
