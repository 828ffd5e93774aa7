"""Child processes and signals. `python -m concordance...` runs here, and any other command really.

All processes share the imported modules. Each has its own arguments, environment, streams and log,
and its own variables in the few modules that keep some for the whole process.
"""

import concurrent.futures
import importlib
import io
import logging
import os
import runpy
import signal
import subprocess
import sys
import traceback
import warnings
from functools import cache, partial
from pathlib import Path
from subprocess import DEVNULL, PIPE, STDOUT
from types import ModuleType

from tests.simulation.machine.network import FIRST_DESCRIPTOR, pair
from tests.simulation.machine.scheduler import Process, Waiters, world

_MODULES_WITH_STATE = (
    "concordance.hub.briefly",
    "concordance.hub.disk",
    "concordance.hub.faults",
    "concordance.node.looking",
    "concordance.node.search.fit_turns",
)
_FIRST_PID = 1 << 24  # above every real one
_STARTING_S = 0.05, 0.5
_RealPopen = subprocess.Popen
_children = {}  # by pid


@cache
def _code_of(module):
    return module.__loader__.get_code(module.__name__)


def _is_variable(name, value):
    return not (name.startswith("__") or callable(value) or isinstance(value, ModuleType))


def _module_state(is_fresh):
    for module in map(importlib.import_module, _MODULES_WITH_STATE):
        values = vars(module)
        if is_fresh:
            exec(_code_of(module), values := {"__name__": module.__name__})
        yield vars(module), {name: e for name, e in values.items() if _is_variable(name, e)}


def _namespaces(argv, streams, environment, is_fresh=True):
    root = logging.getLogger()
    return [
        (
            vars(sys),
            {"argv": argv, **dict(zip(("stdin", "stdout", "stderr"), streams, strict=True))},
        ),
        (vars(os), {"environ": environment}),
        (vars(root), {"handlers": [] if is_fresh else root.handlers}),
        *_module_state(is_fresh),
    ]


class Popen:
    """As much of the real one as the product and its tests use."""

    __class_getitem__ = classmethod(lambda kind, _: kind)

    def __new__(cls, command, **named):
        words = [each for each in map(str, command) if each != "-P"]
        if words[:2] == [sys.executable, "-m"] and words[2].startswith(("concordance", "tests.")):
            return super().__new__(cls)
        return _RealPopen(command, **named)

    def __init__(self, command, *, stdin=None, stdout=None, stderr=None, text=False, **named):
        self.args, self._is_text, self._waiters = command, text, Waiters()
        self._module, *arguments = map(str, command[command.index("-m") + 1 :])
        kits = [Path(e).parent.name for e in arguments if e.endswith(("hub.toml", "node.toml"))]
        parent = world.process
        process = self.process = Process(world.host(kits[0]) if kits else parent.host, [])
        self.pid = _FIRST_PID + next(world.numbers)
        process.group, process.blocked = parent.group, set(parent.blocked)
        if named.get("start_new_session"):
            process.group = self.pid
            process.host.before_start()
        process.folder = str(named.get("cwd") or parent.folder)
        process.at_end += [self._waiters.wake, self._close_sockets]
        for descriptor in named.get("pass_fds", ()):
            if descriptor >= FIRST_DESCRIPTOR:
                parent.descriptors[descriptor].give_to(process)
            else:
                process.at_end.append(partial(os.close, os.dup(descriptor)))
        self.stdin, its_input = self._stream(stdin, "r", sys.stdin)
        self.stdout, its_output = self._stream(stdout, "w", sys.stdout)
        self.stderr, its_errors = (
            (None, its_output) if stderr == STDOUT else self._stream(stderr, "w", sys.stderr)
        )
        streams, environment = (its_input, its_output, its_errors), named.get("env") or os.environ
        process.namespaces = _namespaces([self._module, *arguments], streams, dict(environment))
        _children[self.pid] = self
        world.spawn(process, self._main, world.dice.uniform(*_STARTING_S))

    def _stream(self, given, mode, inherited):
        """The parent's end, if it has one, and the child's."""
        if given is None:
            return None, inherited
        if given == PIPE:
            ours, theirs = pair()
            theirs.hand_to(self.process)
            with ours:
                file = ours.makefile("wb" if mode == "r" else "rb")
            its = io.TextIOWrapper(theirs.makefile(f"{mode}b"), line_buffering=True)
            return io.TextIOWrapper(file) if self._is_text else file, its
        descriptor = os.open(os.devnull, os.O_RDWR) if given == DEVNULL else os.dup(given.fileno())
        file = os.fdopen(descriptor, mode, buffering=1)
        self.process.at_end.append(file.close)
        return None, file

    def start_afresh(self):
        """As `execv` of its own command, for a process that writes to a log."""
        old, pid, waiters = self.process, self.pid, self._waiters
        self._close_sockets()
        for child in _children.values():
            if child.process.group == old.group and child is not self:
                child.kill()
        passed = [each for each in old.at_end if getattr(each, "func", None) is os.close]
        old.at_end = [each for each in old.at_end if each not in (*passed, self._close_sockets)]
        self.__init__(self.args, stdin=DEVNULL, stdout=sys.stdout, stderr=STDOUT)
        del _children[self.pid]
        self.pid, self._waiters = pid, waiters
        self.process.at_end += [*passed, waiters.wake]
        old.end(0)

    def _main(self):
        status = 0
        try:
            runpy.run_module(self._module, run_name="__main__")
        except SystemExit as end:
            status = end.code if isinstance(end.code, int) else int(bool(end.code))
        except BaseException:
            traceback.print_exc()
            status = 1
        sys.stdout.flush()
        self.process.end(status)

    def _close_sockets(self):
        for end in list(self.process.descriptors.values()):
            end.take_from(self.process)

    @property
    def returncode(self):
        return self.process.status

    def poll(self):
        return self.process.status

    def wait(self, timeout=None):
        if not self._waiters.until(lambda: self.process.status is not None, timeout):
            raise subprocess.TimeoutExpired(self.args, timeout)
        return self.process.status

    def communicate(self, input=None, timeout=None):
        if self.stdin:
            with self.stdin:
                if input:
                    self.stdin.write(input)
        self.wait(timeout)
        return tuple(each and each.read() for each in (self.stdout, self.stderr))

    def send_signal(self, number):
        process = self.process
        if process.status is not None or number in process.blocked:
            return
        handler = process.handlers.get(number, signal.SIG_DFL)
        if number == signal.SIGSTOP:
            process.pause()
        elif number == signal.SIGCONT:
            process.resume()
        elif callable(handler):
            world.spawn(process, partial(handler, number, None))
        elif number and handler == signal.SIG_DFL:
            process.end(-number)

    def terminate(self):
        self.send_signal(signal.SIGTERM)

    def kill(self):
        self.send_signal(signal.SIGKILL)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.wait()


def running_on(host):
    return [e for e in _children.values() if e.process.host is host and e.poll() is None]


def _kill_group(group, number):
    members = [e for e in _children.values() if e.process.group == group and e.poll() is None]
    if not members:
        raise ProcessLookupError
    for each in members:
        each.send_signal(number)


def _set_handler(number, handler):
    before = world.process.handlers.get(number, signal.SIG_DFL)
    world.process.handlers[number] = handler
    return before


def _block(how, numbers):
    """For all its threads. A signal that comes meanwhile is dropped."""
    before = world.process.blocked
    world.process.blocked = {*numbers, *(before if how == signal.SIG_BLOCK else ())}
    return before


def _in_place_of_processes(count=None, context=None):
    return concurrent.futures.ThreadPoolExecutor(count)


def install():
    exit_really, kill = os._exit, os.kill
    os._exit = lambda code: (exit_really if world.process is world.root else world.process.end)(
        code
    )
    os.kill = lambda pid, n: _children[pid].send_signal(n) if pid in _children else kill(pid, n)
    os.execv = lambda *_: next(
        each for each in _children.values() if each.process is world.process
    ).start_afresh()
    os.killpg, signal.signal, signal.pthread_sigmask = _kill_group, _set_handler, _block
    warnings.filterwarnings("ignore", ".* found in sys.modules", RuntimeWarning)  # of `runpy`
    os.setpriority = os.waitid = signal.alarm = signal.setitimer = lambda *_: None
    subprocess.Popen, concurrent.futures.ProcessPoolExecutor = Popen, _in_place_of_processes


def adopt_root():
    """Once the product can be imported."""
    streams = sys.stdin, sys.stdout, sys.stderr
    world.root.namespaces = _namespaces(sys.argv, streams, os.environ, is_fresh=False)
    logging.getLogger().setLevel(logging.INFO)
