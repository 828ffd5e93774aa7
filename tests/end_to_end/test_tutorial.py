"""Runs the commands of docs/tutorial.md as they stand, in one shell. Only two ports change."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from concordance.lab.cluster.ports import claim_port

TUTORIAL = Path(__file__).parents[2] / "docs" / "tutorial.md"
PRELUDE = """set -e
trap 'set +e; kill $(jobs -p); wait; for each in test guided; do
  concordance cluster down $each; done; :' EXIT
"""
# What the tutorial tells its reader to wait for. The status lists each of the 7 nodes twice.
WAIT_FOR_HUB = """
for attempt in $(seq 100); do
  [[ "$(concordance status --json 2> /dev/null)" = *'"voting":true'* ]] && break
  sleep 0.2
done
"""
WAIT_FOR_NODES = """
for attempt in $(seq 100); do
  [ "$(concordance status --json | grep -o '"connected":true,"member"' | wc -l)" -ge 14 ] && break
  sleep 0.2
done"""


def commands():
    blocks = "".join(re.findall(r"```console\n(.*?)```", TUTORIAL.read_text(), re.DOTALL))
    return re.findall(r"^\$ (for .*?^  done|[^\n]*)$", blocks, re.DOTALL | re.MULTILINE)


@pytest.mark.long
def test_the_tutorial_runs_and_shows_what_it_says(tmp_path):
    script = "\n".join(
        WAIT_FOR_HUB + each + WAIT_FOR_NODES if each.startswith("for ") else each
        for each in commands()
    )
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with claim_port() as link, claim_port() as http:
        script = script.replace(":7400", f":{link.getsockname()[1]}")
        script = script.replace(":7443", f":{http.getsockname()[1]}")
        done = subprocess.run(
            ["bash", "-c", PRELUDE + script],
            cwd=tmp_path,
            env={**os.environ, "PATH": path},
            capture_output=True,
            text=True,
        )
    assert done.returncode == 0, done.stdout + done.stderr
    assert "heart block" in done.stdout
    assert "The guide is in use" in done.stdout
    assert (tmp_path / "report.html").exists()

    coverages = list(map(float, re.findall(r"^Coverage +([\d.]+)%", done.stdout, re.MULTILINE)))
    calm, flooded, muted, _ = map(float, re.findall(r"Mean set size +([\d.]+)", done.stdout))
    assert len(coverages) == 4
    assert min(coverages) >= 95
    assert flooded > max(calm, muted)
