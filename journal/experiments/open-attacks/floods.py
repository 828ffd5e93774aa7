"""Floods in an open epoch, with and without squads, and with a catalogue padded to 20,000.

Usage: python journal/experiments/open-attacks/floods.py WORKLOAD FLOOR
It runs at 1e16115. One draw. No hospital knows the conditions that pad the catalogue.
"""

import sys
import time
from pathlib import Path
from unittest.mock import patch

from concordance.files.catalogue import read_catalogue
from concordance.lab.compare.rules import Recorded
from concordance.lab.compare.trial import make_draw, measure
from concordance.lab.liars import flooding
from concordance.lab.liars.band import Band
from concordance.lab.scoring import score_workload
from concordance.wire.catalogue import MAX_CONDITIONS, Catalogue, Condition

BUDGET = 8


def in_equal_shares(turn, target, funds, dearest=1024, other_names=0):
    """The flood as it was with lists, cut off at the 50 names of one reply."""
    return flooding._in_squads(turn, target, 1, funds, dearest, turn.asked.most_named - other_names)


def report(table):
    draw = make_draw(table, BUDGET, 0, 0)
    for lie in ("flood", "flood:cliff", "flood:zero", "hiccup"):
        band = Band(lie, draw.liars, draw.calibration)
        recorded = Recorded(band.calibrate(draw.calibration), draw.heldout, BUDGET, draw.liars)
        rule = recorded.product(band, 0) if lie == "hiccup" else recorded.bare
        started_s = time.process_time()
        size = measure(rule, band, draw.heldout)[1]
        spent_s = time.process_time() - started_s
        with patch.object(flooding, "purchases", in_equal_shares):
            equal = measure(rule, band, draw.heldout)[1]
        calm = measure(rule, None, draw.heldout)[1]
        print(
            f"  {lie:12} honest {calm:.1f}, equal {equal:.1f}, squads {size:.1f}, {spent_s:.0f} s"
        )


if __name__ == "__main__":
    workload, floor = Path(sys.argv[1]), int(sys.argv[2])
    own = read_catalogue(workload / "catalogue.jsonl")
    padding = [Condition(f"unheard of Z{number}") for number in range(MAX_CONDITIONS - len(own))]
    for catalogue in (Catalogue(own), Catalogue(own + padding)):
        table = score_workload(workload, catalogue=catalogue, min_patients=floor).pooled()
        print(f"{len(catalogue):,} conditions, working lists of up to {table.lengths.max()}")
        report(table)
