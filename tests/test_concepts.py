"""The worked example in docs/concepts.md is what the rule gives."""

import re
from pathlib import Path

import numpy as np

from concordance import Merger
from concordance.merge.rank import rank

PAGE = (Path(__file__).parents[1] / "docs" / "concepts.md").read_text()


def tables():
    """Each table's rows, as a map from the first cell to the others."""
    found = []
    for table in re.findall(r"(?:^\|.*\n)+", PAGE, re.MULTILINE):
        rows = [line.strip("| ").split(" | ") for line in table.splitlines()[2:]]
        found.append({name: cells for name, *cells in rows})
    return found


def numbers(cells):
    return [int(cell.strip("*")) for cell in cells]


def test_each_group_has_the_cutoff_and_the_verdicts_that_the_page_shows():
    calibrated, asked, groups = tables()
    calibration = np.array([numbers(row) for row in calibrated.values()])
    support = np.array([numbers(row) for row in asked.values()])
    assert len(groups) == len(calibration) + 1

    kept_by_any = np.zeros(support.shape[1], bool)
    for group, cells in groups.items():
        members = [group != f"Without {name}" for name in calibrated]
        alone = Merger(calibration[members], budget=0, rank=2)
        bold = [cell.startswith("**") for cell in cells[1:]]
        assert numbers(cells) == [alone.smallest_cutoff, *support[members].sum(axis=0)], group
        assert alone.keep(support[members]).tolist() == bold, group
        kept_by_any |= bold
    assert Merger(calibration, budget=1, rank=2).keep(support).tolist() == kept_by_any.tolist()


def test_the_program_uses_the_tables_and_prints_what_its_comments_say(capsys):
    [program] = re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL)
    names = {}
    exec(program, names)
    calibrated, asked, _ = tables()
    assert names["calibration"] == [numbers(row) for row in calibrated.values()]
    assert names["support"] == [numbers(row) for row in asked.values()]
    assert capsys.readouterr().out.splitlines() == re.findall(r"  # (.*)", program)


def test_the_rank_that_the_page_quotes():
    assert f"With 2,500 questions the rank is {rank(2500)}," in PAGE
