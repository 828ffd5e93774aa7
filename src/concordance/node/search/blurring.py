"""More rules for counts that a hub reads outright, before and after a hospital changes.

A rounded count shows the patient who tips it. So a group's size is blurred, and each cell is
rounded up or down by lot, in steps that are large beside one patient. A cell keeps its mean, so the
sum over many hospitals loses less than any one table does. journal/tables.md has the attacks.

All lots depend on the group's patients, and on no other part of a catalogue.
"""

import numpy as np

from concordance.node.search.arithmetic import Floats, Integers, draw_for
from concordance.node.search.cases import Cases
from concordance.node.search.cells import Bar, CellChooser, Cells, Usual, rounded

_BLUR = 2  # times the root of a size: the most that is added to it, or taken off
_STEP = 4  # times the floor, about
_COINCIDENCE = 0.002  # as in cells.py


def chooser_for_a_table(usual: Usual, floor: int, seed: int) -> CellChooser:
    """At a floor of 1, counts are exact."""
    if floor == 1:
        return CellChooser(usual, Bar.flat(floor), floor, seed)
    return _BlurringChooser(usual, Bar.beyond_chance(floor, _COINCIDENCE), floor, seed)


class _BlurringChooser(CellChooser):
    _left_out = 1 / 3

    def _sizes(self, cases: Cases, asked: Integers) -> Floats:
        blurred = asked + _BLUR * np.sqrt(asked) * (2 * self._draws(cases, 1) - 1)
        is_shown = (blurred >= self._floor) & (super()._sizes(cases, asked) > 0)
        sizes: Floats = rounded(blurred, self._floor) * is_shown / (1 - self._left_out)
        return sizes

    def _rounded(self, cases: Cases, cells: Cells) -> Cells:
        counted = cells.counted * cells.patients[cells.groups]
        step = counted / np.rint(counted / (_STEP * self._floor)).clip(1)
        seeds = (self._draws(cases, 2) * 2**53).astype(np.uint64)
        draws = draw_for(cells.vocabulary[cells.rows] ^ seeds[cells.groups])
        having = step * np.floor(cells.having / step + draws)
        kept = having > 0
        return cells._replace(rows=cells.rows[kept], groups=cells.groups[kept], having=having[kept])
