"""The simulation must find each planted bug."""

from pathlib import Path

import pytest

from tests.simulation.plants import PLANTS
from tests.simulation.plugin import INSIDE, run_module

BUGS = Path(__file__).parents[2] / "journal" / "bugs"


@pytest.mark.parametrize("name", PLANTS)
def test_a_plant_still_applies(name):
    for path, text in PLANTS[name].planted().items():
        compile(text, path, "exec")
    assert (BUGS / f"{name}.md").exists() == PLANTS[name].was_real


@pytest.mark.long
@pytest.mark.parametrize("name", [name for name in PLANTS if PLANTS[name].story])
def test_a_planted_bug_is_found(name, tmp_path):
    story = f"tests/simulation/test_stories.py::test_{PLANTS[name].story}"
    status, output = run_module(INSIDE, story, f"--basetemp={tmp_path}/run", PLANT=name)
    errors = [line for line in output.splitlines() if line.startswith("E ")]
    assert status == pytest.ExitCode.TESTS_FAILED, output
    assert any(PLANTS[name].shows in line for line in errors), output
    logs = list(tmp_path.rglob("*.log"))
    assert logs
    assert not [log for log in logs if "Traceback" in log.read_text()], "the plant causes a crash"
