# A disk that hangs

## The problem

With `fsync` hanging at one of three replicas, that hub still showed `voting`, so clients went on choosing it. Seven of 21 `token issue` commands
failed after 11 s, `calibrate` blamed the two healthy hubs, and SIGTERM did not end the process. Every writer handled an error, and none handled silence.

Reading for the whole kind found more. Three writes ran on the event loop itself, so `hub move` would have frozen such a hub. All the others shared the
default thread pool with searches. And the healthy hubs waited for the hung one: 1.5 s after each order, and 15 s for its table in each calibration.

## Options

| Option | Verdict |
|---|---|
| A time limit on each write, raised as `DiskError` | Unsafe. A thread can't be cancelled, so an abandoned write of the protocol's state could land after a later one. |
| Refuse every command while some write is slow | A large calibration is a slow write. And three hubs on one slow disk would all refuse, where they used to wait. |
| **Time every write in one place, and act on that elsewhere** | Chosen. No writer changes its order, and a new one gets it by calling `disk.write`. |

There are two levels. Any write of 3 s only changes what the hub *says*: it stops showing `voting`, and tells its peers. That is harmless if wrong, since a
client falls back on such a hub. Giving up a command needs more: a small trial write that has hung for 6 s. That is under the 10 s wait for a majority, so
the error names the right disk with no change to the code that waits. The trial also finds a hung disk on an idle hub.

Python joins its threads at exit, and a hub's own stop writes too. So once a hub is stopping, a watcher ends the process if a write stalls, and during its start a signal ends it at once. That is as safe as a kill.

## What went wrong

- The command was first run as a task of its own, to be cancelled. That hid its processor time from `CostlyTurns`, which times the caller's coroutine. It is now an `asyncio.timeout`.
- The news was first a new field of `Heartbeat`. Fields are positional, and the one before it was being deleted, so an older hub would have closed the link.
- The test's last step, a restart, took 36 s, and load was my first guess. It was another bug: a hub that starts on the epoch before the current one waited 16 deadlines for replays that it had already dropped.

## What is left

Only syncs and writes are covered. A `rename` during `prune`, the look at free space and the log still run on the loop. If those hang, the hub looks paused,
which the others tolerate, but it then needs SIGKILL. A command that was given up may still take effect, and says so.

Of the same 21 commands, none now fails. `tests/faults/test_hung_disks.py` hangs real syncs with a preloaded library.
