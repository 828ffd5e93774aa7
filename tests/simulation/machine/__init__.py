"""A simulated machine under the unchanged product. It replaces parts of the standard library.

scheduler   The clock, and whose turn it is
threads     Threads and locks
processes   Children and signals
network     Sockets and the event loop
disks       Syncs, file locks and power cuts
chance      Clocks, keys and hashes

It can't show what depends on processor time, on a race between two lines that don't wait, or on
uvloop or the native threads. TLS is real, but overlooks certificates' dates.
"""

import os
import sys
import tempfile
from pathlib import PurePath

ENVIRONMENT = {"PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1", "TZ": "UTC"}
is_on = False


def switch_on():
    """For good, and before any of the product is imported. It may start this program again.

    It gives a temporary folder, whose name the seed neither decides nor is affected by.
    """
    global is_on
    if not ENVIRONMENT.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, {**os.environ, **ENVIRONMENT})
    assert "concordance" not in sys.modules
    scratch, tempfile._name_sequence = tempfile.TemporaryDirectory(), None
    # So no set's order depends on that name. It must come before any path is a key.
    PurePath.__hash__ = lambda path: hash(path.name)
    if plant := os.environ.get("PLANT"):
        from tests.simulation.plants import PLANTS

        PLANTS[plant].take_root()
    from tests.simulation.machine import chance, disks, network, processes, scheduler, threads

    scheduler.world.begin()
    for part in (threads, chance, network, disks, processes):
        part.install()
    processes.adopt_root()
    from concordance.hub.audit import appender
    from concordance.wire import _pump, pump
    from tests.hub.plain_appender import PlainAppender
    from tests.wire.no_pump import NoPump

    pump.Pump, _pump.watch = NoPump, lambda path: False
    appender.Appender = PlainAppender
    from concordance.hub.answering import helpers

    helpers.most_helpers = int  # none, since no job takes any time here
    chance.date_the_product()
    from concordance.lab.chaos import rig
    from tests.simulation.machine import wiring

    rig.Network, rig.Clocks, is_on = wiring.Network, wiring.Clocks, True
    return scratch
