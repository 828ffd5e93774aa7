"""Usage: protocol_liars.py [SEED]

Two of 10 hospitals play each of rogue.py's tricks under a light load, and through a calibration.
"""

import sys
import time

from consortium import FAILED, Consortium, expect
from rogue import TRICKS
from traffic import Traffic

SEED = int([*sys.argv, 0][1])


def calibrate(rig, hub):
    report = rig.calibrate(hub, force=True)
    expect(f"G1 a calibration at {hub}", report.get("outcome") == "acknowledged", rig.events[-1])


with Consortium(["--hospitals", 10, "--documents", 1500], seed=SEED) as rig:
    trick = rig.enlist_rogues(2)
    assert "epoch" in rig.calibrate("hub-0", 800, is_open=True, force=True), rig.events[-1]
    rig.settle()
    with Traffic(rig) as traffic:
        traffic.revoke("hub-0", "first", rig.issue("first", role="admin"))
        for name in TRICKS:
            trick.write_text(name)
            with traffic.serving(f"liars whose trick is `{name}`"):
                time.sleep(3)
                calibrate(rig, rig.dice.choice(rig.hubs))
    traffic.check()
sys.exit(bool(FAILED))
