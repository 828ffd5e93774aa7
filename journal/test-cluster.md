# The test cluster: knowing its processes, its ports and when it is ready

`cluster up` leaves 43 processes running, and a later, unrelated command must stop or restart exactly
those. Tests kill and pause them behind its back. Only the chosen designs below were built: the others
were rejected on their failure cases, not by measurement.

## Is this pid still ours?

| Option | Fails on |
|---|---|
| `kill(pid, 0)` | A zombie looks alive, and a recycled pid gets our SIGKILL |
| Pid and start time from `/proc`, or psutil | Works, but is Linux only or a native dependency, and zombies still need a case of their own |
| A supervisor process | It is one more thing to kill, pause and clean up |
| **A lock on the pid file, inherited by the process** | Nothing found. The kernel drops it when the process ends, reaped or not |

Each process leads its own session, so signals go to its group and reach anything that a scorer started.
Ctrl-C then reaches only the starter, which must do all the cleaning up. An interrupt inside `Popen`
would lose a pid. Blocking signals is no cure, as children inherit the mask, so starting and stopping
run in a second thread, which signals don't interrupt.

## Ports

Binding port 0 gives a port from the range that outgoing connections use. With 40 nodes redialling a
dead hub several times a second, one of them can take its port before it restarts. So ports come from
below that range. A random free port is still not enough: it is free for the seconds until the hub
listens, and again whenever a test kills the hub. With ten clusters starting at once, the chance that
one of them picks another's port is about 7% (60 ports of 22,768). A UDP socket on the same number
therefore marks the port. The first processes inherit it, so it needs no registry and never goes stale.

## Ready

"Connected" is too early: a restarted node does not count until its replay check ends, so the next
question would list it as missing. "Counts" is too strict: a changed, quarantined or garbage-sending
node never will. And any process that was not restarted may be dead or paused. So the wait has three parts:

1. It must hold that restarted hubs vote, and restarted nodes are connected to every hub that replies.
2. After a hub's restart, the other running nodes get 3 s to return. A paused one can't fail the command.
3. Replay checks, confirmation and the epoch's table get the rest of the 30 s, and can't fail it either.

On a 32-core AMD EPYC VM at a load of about 50, 223 processes came up in 8.8 s and stopped in 1.6 s.
Restarting a hub and a node among them took 2.8 s. On 2 of those cores, 43 came up in 10 to 12 s.
