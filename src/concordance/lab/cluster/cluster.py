"""Starting, breaking and stopping the processes of a test cluster."""

import fcntl
import http.client
import os
import signal
import socket
import sys
import time
import tomllib
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import Any, Self, cast

import msgspec
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.errors import Refusal, Unreachable
from concordance.errors import ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.lab.cluster import readiness
from concordance.lab.cluster.layout import (
    LAYOUT_FILE,
    PROCESSES_FILE,
    Recipe,
    erase_cluster,
    read_layout,
    write_cluster,
)
from concordance.lab.cluster.ports import HOST, claim_port
from concordance.lab.cluster.process import Process, kill_all, stop_all
from concordance.lab.liars import launch
from concordance.lab.liars.lies import parse
from concordance.lab.workload import CATALOGUE
from concordance.node.config import NodeConfig
from concordance.provision.authority import Authority
from concordance.provision.founding import HUB_CONFIG, PROFILE
from concordance.provision.joining import NODE_CONFIG
from concordance.provision.storage import write_file, write_settings
from concordance.wire.api import Status
from concordance.wire.catalogue import Catalogue

RESTART_LIMIT_S = 30.0
_UP_LIMIT_S = 3600.0  # nodes may have millions of documents to index
_STATUS_TIMEOUT_S = 2.0
_BYSTANDER_WAIT_S = 3.0
_POLL_S = 0.1
# With dozens of processes on one machine, a thread for each core in each only wastes memory.
_THREAD_LIMITS = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "RAYON_NUM_THREADS"), "1"
)


class Cluster:
    """Opens a cluster's folder. As a context manager, it stops every process at the end."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self._layout = read_layout(self.directory)
        self.workload = self._layout.recipe.workload
        self.hubs, self.nodes = self._layout.hubs, self._layout.nodes
        replicas = self._layout.recipe.hubs
        self.replicas, self.answering = self.hubs[:replicas], self.hubs[replicas:]
        self.processes = {name: Process(self.directory, name) for name in self.hubs + self.nodes}
        self.profile = self.directory / PROFILE
        profile = tomllib.loads(self.profile.read_text())
        self.urls = {name: hub.url for name, hub in Authority(self.directory).book.hubs.items()}
        self.token: str = profile["token"]
        self.admin_token: str = profile["admin_token"]
        self._environments: dict[str, dict[str, str]] = {}
        self._node_program: str | None = None
        self._port_markers: list[socket.socket] = []

    @classmethod
    def create(cls, directory: Path, recipe: Recipe) -> Self:
        """Write the files and start nothing, so that `configure` and `route` can come first."""
        markers = [claim_port() for _ in range(2 * (recipe.hubs + recipe.answering_hubs))]
        recipe = replace(recipe, workload=recipe.workload.resolve())
        write_cluster(directory.resolve(), recipe, [each.getsockname()[1] for each in markers])
        cluster = cls(directory)
        cluster._port_markers = markers
        return cluster

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.down()

    def region(self, index: int, of: int = 3) -> tuple[list[str], list[str]]:
        """The hubs and the nodes of one region, when both are dealt to the regions in turn."""
        return self.hubs[index::of], self.nodes[index::of]

    def config_path(self, name: str) -> Path:
        """The process's `hub.toml` or `node.toml`. An unknown name is an error."""
        self._select([name])
        return self.directory / "kits" / name / (HUB_CONFIG if name in self.hubs else NODE_CONFIG)

    def config(self, name: str) -> HubConfig | NodeConfig:
        """The process's configuration, read afresh from its file."""
        if name in self.hubs:
            return read_settings(self.config_path(name), HubConfig)
        return read_settings(self.config_path(name), NodeConfig)

    def configure(self, name: str, **changes: Any) -> None:
        """Change fields of a process's configuration, from its next start."""
        write_settings(self.config_path(name), replace(self.config(name), **changes))

    def place_for(self, name: str) -> str:
        """An address on free ports, as `hub add` takes it. `welcome` that hub afterwards."""
        self._port_markers += [claim_port(), claim_port()]
        link, http = (marker.getsockname()[1] for marker in self._port_markers[-2:])
        return f"{name}={HOST},link_listen={HOST}:{link},http_listen={HOST}:{http}"

    def welcome(self, name: str) -> None:
        """Lets this object start and stop a replica that was added. The layout doesn't list it."""
        self.hubs.append(name)
        self.replicas.append(name)
        self.processes[name] = Process(self.directory, name)
        self.urls[name] = Authority(self.directory).book.hubs[name].url
        data_dir = self.processes[name].data_dir
        audit = cast(HubConfig, self.config(name)).audit
        self.configure(
            name, data_dir=data_dir, audit=audit and replace(audit, folder=data_dir / "audit")
        )

    def set_environment(self, name: str, variables: dict[str, str]) -> None:
        """Give a process extra environment variables, from its next start."""
        self._environments[name] = variables

    def set_node_program(self, module: str | None) -> None:
        """Nodes next start as this module, if any, with a liar's arguments and perhaps no lie."""
        self._node_program = module

    def route(self, name: str, hub: str, address: str) -> None:
        """Make `name` dial `hub` at another address, such as a relay's, from its next start."""
        config = self.config(name)
        if isinstance(config, NodeConfig):
            self.configure(name, routes={**(config.routes or {}), hub: address})
            return
        consortium = config.consortium
        hubs = [
            replace(each, link_address=address) if each.name == hub else each
            for each in consortium.hubs
        ]
        self.configure(name, consortium=replace(consortium, hubs=tuple(hubs)))

    def up(self) -> None:
        """Start every process and wait until all are ready, or leave none running."""
        try:
            self.restart(*self.processes, wait=False)
            self._announce_answering_hubs()
            self.wait_ready(*self.processes, limit_s=_UP_LIMIT_S)
        except BaseException:
            self.down()
            raise

    def down(self) -> None:
        """Stops every process and frees the ports. The files stay."""
        self.stop(*self.processes)
        while self._port_markers:
            self._port_markers.pop().close()

    def restart(self, *names: str, lie: str | None = None, wait: bool = True) -> None:
        """Stop those that run, and start all. Nodes come back honest unless given a `lie`.

        Without `wait`, it asks nothing of the hubs, and liars make do with the scores on record.
        """
        commands = {name: self._command(name, lie) for name in names}
        if lie and (hubs := [name for name in names if name in self.hubs]):
            raise ConcordanceError(f"only nodes can lie, and {hubs[0]} is a hub")
        if lie and wait and parse(lie).recorded_parts:
            self.record_for(lie, self._likely_catalogues())
        for name in set(names).intersection(self.nodes):
            launch.LiarsFolder(self.directory).enlist(name, lie)
        self.stop(*names)
        _uninterrupted(lambda: self._start(commands))
        if wait:
            self.wait_ready(*names)

    def record_for(self, lie: str, catalogues: Iterable[Catalogue | None]) -> None:
        """Some lies need every node's true scores, with each catalogue. None stands for lists."""
        if parts := parse(lie).recorded_parts:
            from concordance.lab.liars.recording import record_honest  # loads NumPy

            configs = {name: self.config_path(name) for name in self.nodes}
            for catalogue, part in product(catalogues, parts):
                record_honest(self.directory, self.workload / f"{part}.jsonl", catalogue, configs)

    def stop(self, *names: str) -> None:
        """Stops these processes in good order. An interrupt does not cut that short."""
        _uninterrupted(lambda: stop_all(self._select(names)))

    def kill(self, *names: str) -> None:
        """Sends SIGKILL, as in a crash, and waits for the processes to end."""
        kill_all(self._select(names))

    def pause(self, *names: str) -> None:
        """Freezes these processes with SIGSTOP. Their connections stay open."""
        for process in self._select(names):
            process.send(signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        """Wakes paused processes with SIGCONT."""
        for process in self._select(names):
            process.send(signal.SIGCONT)

    def status(self, hub: str) -> Status:
        """One hub's view. Raises OSError if it gives none."""
        address = self.urls[hub].removeprefix("http://")
        connection = http.client.HTTPConnection(address, timeout=_STATUS_TIMEOUT_S)
        try:
            headers = {"Authorization": f"Bearer {self.admin_token}"}
            connection.request("GET", "/v1/status", headers=headers)
            body = (response := connection.getresponse()).read()
            if response.status != 200:
                raise ConnectionError(f"{hub} gave no status: {body.decode(errors='replace')}")
            return msgspec.json.decode(body, type=Status)
        except (http.client.HTTPException, msgspec.DecodeError) as error:
            raise ConnectionError(f"{hub} gave no status: {error}") from error
        finally:
            connection.close()

    def wait_ready(self, *names: str, limit_s: float = RESTART_LIMIT_S) -> None:
        """Wait until these hubs vote, these nodes are connected, and a question would count them.

        Any other process may be dead or paused, so none of them can make this fail.
        """
        deadline_s = time.monotonic() + limit_s
        hubs = [name for name in names if name in self.hubs]
        nodes = [name for name in names if name in self.nodes]
        silent: set[str] = set()

        def look() -> dict[str, Status]:
            self._check_running(names)
            return self._statuses(hubs, silent)

        def unmet(nodes: Collection[str]) -> str | None:
            return next(readiness.unmet(look(), hubs, nodes), None)

        if reason := _poll(lambda: unmet(nodes), deadline_s):
            raise ConcordanceError(f"not ready after {limit_s:.0f} s: {reason}")
        deadline_s = min(deadline_s, time.monotonic() + RESTART_LIMIT_S)
        if hubs:
            running = [name for name in self.nodes if self.processes[name].running]
            _poll(lambda: unmet(running), min(deadline_s, time.monotonic() + _BYSTANDER_WAIT_S))
        _poll(lambda: readiness.unsettled(look(), len(self.replicas)), deadline_s)

    def _announce_answering_hubs(self) -> None:
        book = Authority(self.directory).book
        if book.statement and book.answering:
            self.wait_ready(*self.replicas, limit_s=_UP_LIMIT_S)
            with Client.from_profile(self.profile) as client:
                client.move_hubs(book.statement)

    def _statuses(self, started: Collection[str], silent: set[str]) -> dict[str, Status]:
        """A hub that was not just started and times out is taken as paused, and joins `silent`."""
        statuses = {}
        for hub in filter(self.urls.__contains__, self.hubs):  # less any that were removed
            try:
                if hub not in silent:
                    statuses[hub] = self.status(hub)
            except TimeoutError:
                if hub not in started:
                    silent.add(hub)
            except OSError:
                pass
        if not statuses:
            silent.clear()  # they may only have been slow
        return statuses

    def _check_running(self, names: Collection[str]) -> None:
        for process in self._select(names):
            if not process.running:
                raise ConcordanceError(
                    f"{process.name} stopped: {process.last_words()} (see {process.log})"
                )

    def _select(self, names: Collection[str]) -> list[Process]:
        for name in names:
            if name not in self.processes:
                raise ConcordanceError(f"{self.directory} has no process named {name!r}")
        return [self.processes[name] for name in names]

    def _likely_catalogues(self) -> list[Catalogue | None]:
        """The active epoch's, where None stands for lists. With no epoch, either may come."""
        with suppress(Refusal, Unreachable), Client.from_profile(self.profile) as client:
            if epoch := client.status().epoch:
                return [Catalogue(client.catalogue()) if epoch.conditions else None]
        own = self.workload / CATALOGUE
        return [None, Catalogue(read_catalogue(own))] if own.exists() else [None]

    def _command(self, name: str, lie: str | None) -> list[str]:
        config = self.config_path(name)
        if self._node_program and name in self.nodes:
            arguments = map(str, (self.directory, self.workload, config, lie or ""))
            return [sys.executable, "-P", "-m", self._node_program, *arguments]
        if lie:
            return launch.command(self.directory, self.workload, config, lie)
        role = "hub" if name in self.hubs else "node"
        return [sys.executable, "-P", "-m", "concordance", role, "run", str(config)]

    def _start(self, commands: Mapping[str, Sequence[str]]) -> None:
        import_path = filter(None, [*self._layout.import_path, os.environ.get("PYTHONPATH")])
        environment = {**_THREAD_LIMITS, **os.environ, "PYTHONPATH": os.pathsep.join(import_path)}
        folder = Path(self._layout.folder)
        folder = folder if folder.is_dir() else self.directory
        markers = [marker.fileno() for marker in self._port_markers]
        for name, command in commands.items():
            extra = self._environments.get(name, {})
            self.processes[name].start(command, folder, environment | extra, markers)
        with (self.directory / LAYOUT_FILE).open() as lock:  # restarts may run side by side
            fcntl.flock(lock, fcntl.LOCK_EX)
            listing = msgspec.json.encode({name: self._describe(name) for name in self.processes})
            write_file(self.directory / PROCESSES_FILE, msgspec.json.format(listing) + b"\n")

    def _describe(self, name: str) -> dict[str, object]:
        process = self.processes[name]
        return {
            "pid": process.pid,
            "data_dir": str(process.data_dir),
            **({"url": self.urls[name]} if name in self.urls else {}),
            "config": str(self.config_path(name)),
            "log": str(process.log),
        }


def bring_up(directory: Path, recipe: Recipe) -> Cluster:
    """Make a cluster and start it, or start a stopped one again with its data."""
    if (directory / LAYOUT_FILE).exists():
        cluster = Cluster(directory)
        if any(process.running for process in cluster.processes.values()):
            raise ConcordanceError(f"the cluster in {directory} is running; use `cluster down`")
        if read_layout(directory).recipe != replace(recipe, workload=recipe.workload.resolve()):
            raise ConcordanceError(f"{directory} holds a different cluster; name a new folder")
        cluster.up()
        return cluster
    cluster = Cluster.create(directory, recipe)
    try:
        cluster.up()
    except BaseException:
        erase_cluster(directory)  # so that the corrected command can name the same folder
        raise
    return cluster


def _poll(obstacle: Callable[[], object], deadline_s: float) -> object:
    """Return the obstacle that remains at the deadline, if any."""
    while (found := obstacle()) and time.monotonic() < deadline_s:
        time.sleep(_POLL_S)
    return found


def _uninterrupted(work: Callable[[], None]) -> None:
    """Signals interrupt only the main thread, so Ctrl-C cannot leave a process unaccounted for."""
    with ThreadPoolExecutor(1) as thread:
        thread.submit(work).result()
