"""Divides labelled cases into those for a calibration and those that check it.

Each patient's side is a lot that their wording fixes. So a second run divides alike, in whatever
order the files come, and more files or corrected answers move nobody. Patients who share a common
complaint each get their own lot, or one side would lack that complaint altogether. A copy goes with
its original, or the check would ask what the calibration had used.
"""

import hashlib
from collections import Counter
from collections.abc import Sequence

from concordance.files.copies import originals
from concordance.files.questions import told_apart
from concordance.wire.api import LabelledQuestion
from concordance.wire.catalogue import fold

_ONE_IN = 3


def divide(
    cases: Sequence[LabelledQuestion],
) -> tuple[list[LabelledQuestion], list[LabelledQuestion]]:
    """Those to calibrate on, and about a third to hold out. Each part keeps its order."""
    firsts = originals([(each.question, each.answer) for each in cases], told_apart(cases))
    turns, is_held = Counter[str](), {}
    for at in sorted(set(firsts), key=lambda at: (fold(cases[at].answer), at)):
        turns[wording := fold(cases[at].question)] += 1
        lot = hashlib.sha256(f"{turns[wording]} {wording}".encode()).digest()
        is_held[at] = int.from_bytes(lot) % _ONE_IN == 0
    sides = list(zip(cases, map(is_held.__getitem__, firsts), strict=True))
    return [each for each, held in sides if not held], [each for each, held in sides if held]
