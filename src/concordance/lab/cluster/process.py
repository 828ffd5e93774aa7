"""One process of a cluster, which outlives the command that started it.

The process inherits a lock on its pid file, and the kernel drops that lock when it ends. So a held
lock proves that the pid is still this process's: neither a zombie nor a recycled pid holds it.
"""

import fcntl
import os
import signal
import subprocess
import threading
import time
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from concordance.errors import ConcordanceError

_GRACE_S = 10.0
_KILL_WAIT_S = 30.0
_LOG_TAIL_BYTES = 4096


class Process:
    """A hub or node that may or may not be running."""

    def __init__(self, directory: Path, name: str) -> None:
        self.name = name
        self.data_dir = directory / "data" / name
        self.log = directory / "logs" / f"{name}.log"
        self._pid_file = directory / "run" / f"{name}.pid"
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        """Of the latest start, whether or not it still runs."""
        text = self._pid_file.read_text() if self._pid_file.exists() else ""
        return int(text) if text else None

    @property
    def running(self) -> bool:
        """True of a paused process too."""
        if not self._pid_file.exists():
            return False
        with self._pid_file.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def start(
        self,
        command: Sequence[str],
        folder: Path,
        environment: Mapping[str, str],
        descriptors: Collection[int],
    ) -> None:
        """Starts the command in a session of its own, with its output appended to the log."""
        for path in (self.log, self._pid_file):
            path.parent.mkdir(exist_ok=True)
        self._pid_file.unlink(missing_ok=True)
        with self.log.open("ab") as log, self._pid_file.open("x") as pid_file:
            fcntl.flock(pid_file, fcntl.LOCK_EX)
            self._child = subprocess.Popen(
                command,
                cwd=folder,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=[pid_file.fileno(), *descriptors],
                start_new_session=True,
            )
            pid_file.write(str(self._child.pid))

    def send(self, number: signal.Signals) -> None:
        """Signal the process, and any that its scorer started."""
        if self.running and (pid := self.pid):
            with suppress(ProcessLookupError):
                os.killpg(pid, number)

    def wait(self, limit_s: float) -> None:
        """Return when the process ends, or after the limit."""

        def take_lock() -> None:
            with suppress(FileNotFoundError), self._pid_file.open() as file:
                fcntl.flock(file, fcntl.LOCK_SH)

        waiting = threading.Thread(target=take_lock, daemon=True)  # flock has no time limit
        waiting.start()
        waiting.join(limit_s)

    def reap(self) -> None:
        """Waits for the process to end, if this object started it."""
        if self._child:
            self._child.wait()
            self._child = None

    def last_words(self) -> str:
        """The log's last line that has words, to explain why the process ended."""
        with self.log.open("rb") as log:
            log.seek(max(0, self.log.stat().st_size - _LOG_TAIL_BYTES))
            lines = log.read().decode(errors="replace").splitlines()
        worded = [line.strip(" |") for line in lines if any(map(str.isalpha, line))]
        return worded[-1] if worded else "its log is empty"


def stop_all(processes: Collection[Process]) -> None:
    """Ask them to end, and kill those that do not."""
    for process in processes:
        process.send(signal.SIGTERM)
        process.send(signal.SIGCONT)  # a paused process acts on nothing until it is woken
    _outliving(processes, _GRACE_S)
    kill_all(processes)


def kill_all(processes: Collection[Process]) -> None:
    """Sends SIGKILL to each process, and raises if one outlives the wait."""
    for process in processes:
        process.send(signal.SIGKILL)
    if survivors := _outliving(processes, _KILL_WAIT_S):
        raise ConcordanceError(f"{survivors[0].name} (pid {survivors[0].pid}) does not end")
    for process in processes:
        process.reap()


def _outliving(processes: Collection[Process], limit_s: float) -> list[Process]:
    deadline_s = time.monotonic() + limit_s
    for process in processes:
        process.wait(max(deadline_s - time.monotonic(), 0))
    return [each for each in processes if each.running]
