"""Runs pytest on the simulated machine: `python -m tests.simulation.inside TEST...`.

Any test of a cluster may be named. Its processes, sockets and clock are then simulated.
"""

import os
import sys
from time import process_time

from tests.simulation import machine


def main():
    scratch = machine.switch_on()
    import pytest

    from tests.simulation.machine.scheduler import START_S, world

    world.reseed(int(os.environ.get("SEED", 0)))
    os.environ["PYTEST_DISABLE_PLUGIN_AUTOLOAD"] = "1"
    options = ["-o", "addopts=", "--import-mode=importlib", "-p", "tests.simulation.plugin"]
    options += [
        "-p",
        "no:logging",
        "-p",
        "no:unraisableexception",
        "-p",
        "no:cacheprovider",
        "-q",
        "-s",
        "--disable-warnings",
    ]
    with scratch as folder:
        status = pytest.main([*options, "--runxfail", f"--basetemp={folder}/0", *sys.argv[1:]])
    took = f"{world.now_s - START_S:.0f} s in {process_time():.0f} s of processor time"
    print(f"SEED={world.seed}: {took}, trace {world.trace.hexdigest()[:12]}", flush=True)
    os._exit(status)  # the threads that still wait must not be woken


if __name__ == "__main__":
    main()
