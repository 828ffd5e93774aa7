"""A whole consortium on the simulated machine, for a test to script. See test_examples.py.

It is a `Rig`, so its `cluster` and the helpers of tests/faults work as they do on real processes.
Here `time.sleep` costs little, and threads take turns. It adds the faults that only a simulated
machine can have.
"""

from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.files.catalogue import read_catalogue
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import Rig, two_way
from concordance.lab.chaos.sightings import client_of
from concordance.lab.cluster.layout import Recipe
from concordance.lab.workload import CATALOGUE
from concordance.wire.api import CalibrationRequest
from tests.clusters import concordance, labelled
from tests.simulation.machine.disks import Disk
from tests.simulation.machine.processes import running_on
from tests.simulation.machine.scheduler import world

_OF_DISKS = "hang", "break"


class Consortium(Rig):
    def __init__(self, folder, workload, **recipe):
        super().__init__(folder, Recipe(workload, **{"budget": 2, **recipe}))
        self.hubs, self.nodes = self.cluster.hubs, self.cluster.nodes
        self.history.catalogue = read_catalogue(workload / CATALOGUE)
        self.history.questions = self._common("heldout")
        self.cases = self._common("calibration")
        self._disks = {}
        for name in self.cluster.processes:
            world.host(name).before_start = partial(self._mount, name)

    def __exit__(self, *error):
        super().__exit__(*error)
        if not any(error):
            assert not (found := list(self.tracebacks())), found[0]

    def up(self):
        self.cluster.up()
        return self

    def first_epoch(self, cases=300, **settings):
        request = CalibrationRequest(self.cases[:cases], catalogue=self.history.catalogue)
        calibrated = self.calibrate(self.hubs[0], replace(request, **settings))
        assert calibrated.outcome == "acknowledged", calibrated

    def client(self, hub=None):
        """A new one, which has seen no epoch. It knows just this hub, or else all."""
        return client_of(self.cluster, hub) if hub else Client.from_profile(self.cluster.profile)

    def ask(self, hub=None, index=0, **options):
        with self.client(hub) as client:
            return client.ask(self.history.questions[index].question, **options)

    def command(self, *arguments, check=True):
        """Runs `concordance` with the operator's profile."""
        profile = {"CONCORDANCE_PROFILE": str(self.cluster.profile)}
        return concordance(*arguments, check=check, env=profile)

    def apart(self, side, other=None):
        """A partition, for `during` or `inject`. By default it is from every other process."""
        others = other or [name for name in self.cluster.processes if name not in side]
        return Fault("partition", cuts=two_way(side, others))

    def cut_power(self, *names, by_chance=False):
        """They fall silent, and lose all or some of what is unsynced. `mend` starts them."""
        for host in map(world.host, names):
            host.is_off = True
            for process in running_on(host):
                process.kill()
        injection = self.inject(Fault("kill", names))
        for name in names:
            self._disks[name].cut_power(by_chance)
        return injection

    def hung_disk(self, name):
        """No sync ends within the block."""
        return self.during(Fault("hang", (name,)))

    @contextmanager
    def holding_back(self, request):
        """Plain HTTP that begins with these bytes stays on its way until the block ends."""
        world.held_back.append(request)
        try:
            yield
        finally:
            world.held_back.remove(request)

    def inject(self, fault):
        """Also takes "hang" and "break", with which a disk's syncs never end, or fail."""
        for name in fault.names if fault.kind in _OF_DISKS else ():
            world.host(name).disk_fault = fault.kind
        return super().inject(fault)

    def mend(self, injection, recovery_s=None):
        for name in injection.fault.names if injection.fault.kind in _OF_DISKS else ():
            world.host(name).disk_fault = None
        super().mend(injection, recovery_s)

    def tracebacks(self):
        for name, process in self.cluster.processes.items():
            log = process.log.read_text() if process.log.exists() else ""
            if (at := log.find("Traceback")) >= 0:
                yield f"{name}: {log[log.rfind(chr(10), 0, max(at - 1, 0)) + 1 :][:4000]}"

    def _mount(self, name):
        (host := world.host(name)).is_off = False
        self._disks[name] = Disk(host, self.cluster.processes[name].data_dir)

    def _common(self, part):
        """Among a few hundred cases, a handful that no hospital knows would make a cutoff zero."""
        questions = labelled(self.cluster, part)
        return [replace(each, candidates=None) for each in questions if each.group == "common"]
