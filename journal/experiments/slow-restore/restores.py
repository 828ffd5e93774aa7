"""Times the last step of upgrading.py again and again, on real hubs: `restores.py OLD_PYTHON N`.

Every disk is lost, a backup of 0.4.0 is restored at one hub, and the hubs start with no node up.
"""

import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "tests/outside/recorders"))
from consortium import Consortium, command

new, sys.executable = sys.executable, sys.argv[1]
with Consortium(["--hospitals", 4, "--documents", 600], seed=5) as rig:
    assert rig.calibrate("hub-0", 300, is_open=True, force=True)["outcome"] == "acknowledged"
    kept, revoked = rig.issue("kept"), rig.issue("revoked")
    rig.call("hub-0", "/v1/tokens/revoked", method="DELETE")
    command("hub", "backup", rig.processes["hub-0"]["config"], backup := rig.folder / "old.zip")
    rig.kill(rig.nodes)
    sys.executable = new
    for _ in range(int(sys.argv[2])):
        rig.kill(rig.hubs)
        for hub in rig.hubs:
            rig.lose_disk(hub)
            rig.commands[hub][0] = new
        command("hub", "restore", rig.processes[random.choice(rig.hubs)]["config"], backup)
        started_s = time.monotonic()
        rig.start(random.sample(rig.hubs, len(rig.hubs)))
        while not all(rig.call(hub, "/health/live", timeout_s=2)[0] for hub in rig.hubs):
            time.sleep(0.05)
        up_s = time.monotonic()
        while rig.call("hub-0", "/v1/status", token=kept)[0] != 200:
            assert time.monotonic() < up_s + 20, [rig.log(hub)[-1500:] for hub in rig.hubs]
        print(f"up in {up_s - started_s:.1f} s, trusts {time.monotonic() - up_s:.1f} s later")
