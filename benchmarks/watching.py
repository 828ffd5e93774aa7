"""Records what one machine and its processes spend their time on, for `breakdown.py`.

    python benchmarks/watching.py DATA OUT

It writes a line to OUT/watch.jsonl each second until it is stopped. DATA/run has the processes.
"""

import json
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

MACHINE = (
    "user",
    "kernel",
    "idle",
    "disk_wait",
    "stolen",
    "bytes_in",
    "bytes_out",
    "disk",
    "written",
)
PROCESS = "user", "kernel", "runnable", "loop", "loop_runnable"
_TICK_S, _SECTOR_BYTES = 1 / os.sysconf("SC_CLK_TCK"), 512


def rows_of(path):
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def machine():
    """In the order of MACHINE. Traffic is that of the busiest device, since tunnels repeat it."""
    user, nice, system, idle, waiting, hard, soft, stolen = map(int, rows_of("/proc/stat")[0][1:9])
    ticks = user + nice, system + hard + soft, idle, waiting, stolen
    traffic = max(((int(e[1]), int(e[9])) for e in rows_of("/proc/net/dev")[2:]), key=sum)
    disk = max(rows_of("/proc/diskstats"), key=lambda row: int(row[12]))
    busy = int(disk[12]) / 1000, int(disk[9]) * _SECTOR_BYTES
    return [*(round(each * _TICK_S, 2) for each in ticks), *traffic, *busy]


def process(pid):
    """In the order of PROCESS, with its children. `runnable` is time spent waiting for a core."""
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user, kernel = ((int(stat[at]) + int(stat[at + 2])) * _TICK_S for at in (11, 12))
    spent = np.array([user, kernel, 0, 0, 0])
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            ran_s, waited_s, _ = (int(each) / 1e9 for each in rows_of(task / "schedstat")[0])
            spent[2] += waited_s
            if task.name == str(pid):
                spent[3:] = ran_s, waited_s
            for child in (task / "children").read_text().split():
                spent[:3] += process(int(child))[:3]
    return spent


def spin_ms():
    """The processor time of a fixed piece of Python, which shows a slower machine."""
    began_s = time.thread_time()
    sum(each * each for each in range(10_000))
    return round(1000 * (time.thread_time() - began_s), 3)


def probed(path):
    """The rows that probe/sitecustomize.py has written whole."""
    data, at = path.read_bytes(), 0
    while (end := at + 4 + int.from_bytes(data[at : at + 4])) <= len(data):
        yield msgspec.msgpack.decode(data[at + 4 : end])
        at = end


def condense(folder, out):
    """Keeps of each answer when half, 90% and all of its counted replies had come, and the last."""
    for path in folder.glob("*.answers"):
        if rows := list(probed(path)):
            times, stages_s, waits_ms = (np.array(each, float) for each in zip(*rows, strict=True))
            replies_ms = np.nanpercentile(waits_ms, (0, 50, 90, 100), axis=1).T
            np.savez_compressed(
                out / f"{path.name}.npz",
                times=times,
                stages_ms=(1000 * stages_s).astype(np.float16),
                replies_ms=replies_ms.astype(np.float16),
                last=np.nanargmax(waits_ms, axis=1).astype(np.uint16),
                missing=np.isnan(waits_ms).sum(axis=1).astype(np.uint16),
            )
    for path in folder.glob("*.batches"):
        if len(rows := np.array(list(probed(path)))):
            seconds, second = np.unique(rows[:, 0].astype(int), return_inverse=True)
            sums = [np.bincount(second, each) for each in (None, rows[:, 1], rows[:, 2])]
            np.savez_compressed(out / f"{path.name}.npz", seconds=seconds, sums=np.float32(sums))


def main():
    data, out = map(Path, sys.argv[1:])
    with (out / "watch.jsonl").open("a", buffering=1) as file:
        while True:
            processes = {}
            for path in data.glob("run/*.pid"):
                with suppress(OSError, ValueError):
                    processes[path.stem] = process(int(path.read_text())).round(3).tolist()
            row = round(time.time(), 2), spin_ms(), machine(), processes
            file.write(json.dumps(row, separators=",:") + "\n")
            time.sleep(1)


if __name__ == "__main__":
    main()
