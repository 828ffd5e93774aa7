"""Pauses three of ten nodes during a calibration. Put tests/outside/recorders on PYTHONPATH."""

import threading
import time

from consortium import Consortium


def stall(rig, stall_s):
    time.sleep(1.5)
    rig.pause(rig.nodes[:3])
    time.sleep(stall_s)
    rig.resume(rig.nodes[:3])


with Consortium(["--hospitals", 10, "--documents", 600], seed=5) as rig:
    rig.settle(calibrated=False)
    rig.calibrate("hub-0", 800, is_open=True, force=True)
    for stall_s in (0.7, 1.5, 0.7, 1.5):
        (thread := threading.Thread(target=stall, args=(rig, stall_s))).start()
        report = rig.calibrate("hub-0", force=True, trial=True)
        print(stall_s, report.get("outcome"), report.get("detail"), flush=True)
        thread.join()
        time.sleep(1)
