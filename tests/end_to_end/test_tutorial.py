"""Runs the manual's `console` blocks as they stand, each page's in one shell. Only ports change."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from concordance.lab.cluster.ports import claim_port

DOCS = Path(__file__).parents[2] / "docs"
TUTORIAL = DOCS / "tutorial.md"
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
until [ "$(concordance status --json | grep -o '"connected":true,"member"' | wc -l)" -ge 14 ]; do
  [ "$(jobs -rp | wc -l)" = 8 ] || { tail ./*.log; exit 1; }
  sleep 1
done"""


def commands(page):
    blocks = "".join(re.findall(r"```console\n(.*?)```", page.read_text(), re.DOTALL))
    return re.findall(r"^\$ (for .*?^  done|[^\n]*)$", blocks, re.DOTALL | re.MULTILINE)


def follow(page, folder):
    """Returns what the commands print."""
    script = "\n".join(
        WAIT_FOR_HUB + each + WAIT_FOR_NODES if each.startswith("for ") else each
        for each in commands(page)
    )
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with claim_port() as link, claim_port() as http:
        script = script.replace(":7400", f":{link.getsockname()[1]}")
        script = script.replace(":7443", f":{http.getsockname()[1]}")
        done = subprocess.run(
            ["bash", "-c", PRELUDE + script],
            cwd=folder,
            env={**os.environ, "PATH": path},
            capture_output=True,
            text=True,
        )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.long
def test_the_tutorial_runs_and_shows_what_it_says(tmp_path):
    said = follow(TUTORIAL, tmp_path)
    assert "heart block" in said
    assert (tmp_path / "report.html").exists()

    coverages = list(map(float, re.findall(r"^Coverage +([\d.]+)%", said, re.MULTILINE)))
    _, calm, flooded, _ = map(float, re.findall(r"Mean set size +([\d.]+)", said))
    assert len(coverages) == 4
    assert min(coverages) >= 95
    assert flooded > calm


@pytest.mark.long
def test_the_operators_example_of_a_guide_uses_one(tmp_path):
    assert "The guide is in use" in follow(DOCS / "operator.md", tmp_path)


@pytest.mark.quick
def test_the_tutorial_teaches_at_most_ten_terms():
    assert 0 < len(re.findall(r"(?<!\*)\*\w[^*\n]*\*(?!\*)", TUTORIAL.read_text())) <= 10
