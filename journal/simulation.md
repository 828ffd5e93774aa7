# Whole consortia under one seed

## The problem

Many files in [bugs/](bugs) are about two things that met: a restore and a removal, a revert and a slow line, a kill and an
answer. Tests on real processes find those slowly, can't repeat them, and can't cut a machine's power. `tests/epoch/`
repeats, but has stand-ins for the hub and the node, so it can't see a bug in how the real parts are joined.

## Where to cut

| Option | What it needs | Verdict |
|---|---|---|
| One event loop for all processes. A context variable names the process, and each thread's job runs whole after a delay. | Replacements for about ten private parts of the product, such as the worker's call and the recorder's loop | A trial of 500 lines repeated its traces, and found no bug in 46 runs. It can't run a plug-in's threads, the blocking client or a command. Each change to those private parts would break it. |
| The same, but the product starts all threads from one module, and passes each hub its own disk and fault state | Edits at some 40 places that write to disk, and in a dozen modules that start threads | Not built. The product would carry a design that only its tests need, and blocking code still could not run. |
| **Every thread is a greenlet, and the standard library's seams are replaced** | The library `greenlet`, and no change to the product | Chosen |

With greenlets, a process is just some threads, each process has its own event loop, and anything may block. So
`subprocess.Popen` can run `python -m concordance hub run` in place, and the test clusters, the liars, the commands and the
existing tests all run as they stand. A kill is never giving those threads another turn. The simulator knows the names of
five modules that keep state for their process, which it swaps at each switch, and of three that call `datetime.now`.

The price is that it leans on some private names of Python 3.11's library, such as `threading._allocate_lock`.

## What makes a run repeat

The clock, `os.urandom`, new keys and the hash seed are fixed. Objects hash by a serial number, and the collector runs after a
fixed number of turns. A file that is synced gets the virtual date, since a snapshot's date is sent to hubs. OpenSSL reads the real
clock, so it is told to overlook dates, or the fixed date would one day make every certificate too old.

One failure did not repeat at first. The temporary folder's name was drawn after the seed was set, and a run that kept its
logs drew none.

Later one seed gave three traces. Logging every turn, and comparing two logs, showed where they parted. A node synced its
record's files in the order of a set of paths, and a path's hash depends on the temporary folder's name. They are now sorted. Any
other set of paths can do the same, and a folder with one name for all runs would be the whole fix. The traces also parted as a hub
took orders back from the nodes. That ended when the authority's ECDSA signatures, which the orders hold, were made the same in each run.

## Power cuts

A sync notes a file's bytes or a folder's names. After a cut, each other change is lost, kept or torn, by the seed. A scripted
cut loses them all, so that no test's verdict rests on luck. SQLite syncs inside C, so its files stay as last committed, and its
writes go on through a disk that hangs or fails. Whatever is on a disk when its process starts counts as synced.

A fifth of the acknowledgements in a storm are followed at once by a power cut or a lost disk. A fault at a random time seldom
falls in the few milliseconds in which a missing wait matters.

## Planted bugs

Every change to the product changes every trace, so a seed that finds a plant today may not tomorrow. Each plant thus has a
directed story, which passes without it. Twelve are found, and seven of those are real bugs, put back. A plant names a text and
no file, so moving code does not break it.

Four plants did not work as first written:

- **A wiped replica that votes at once** showed nothing. It trusts no token until it has the orders, so the story could not even
  ask. It was dropped.
- **One more missing node than the budget** changed no answer in the story, even with two of the counts loosened. It was dropped.
- **A missing node that gives no vote** was "found", but only because that line serves the checker, and hubs use the C kernel. It
  was replaced by one in the code that hubs run.
- **Unconfirmed nodes as a fence** passed, since the dead nodes' last messages were still on their way, and told the stale hub of
  the new epoch. The story now waits until those links have gone.

The random story is far less sure. One seed was tried on eight plants. It found the two missing syncs and the majority of one.
It passed two others, and ended early on three for an unrelated cause.

## What fresh seeds found

84 runs of the random story went to their end, on the code as it changed, and 8 failed. One of those is the last row
below. A run with an unrelated plant met the second, and directed stories the first.

| Found | Cause | Fix |
|---|---|---|
| A hub that was stopped just as it started a worker logged an internal error, and lost that work. Directed stories met it three times. | The child ignored the signal only once its imports were done. | It inherits the signal blocked. |
| A hub whose disk failed gave 500 for a calibration, so the client tried no other hub. | Reading the newest epoch first copies it to disk, and that error had no handler. | Any request that saves gives `not_saved` for a failed write. |
| A lone hub whose journal failed gave an answer whose replies were on no disk. | The store of summaries counted as a disk, and holds no replies. It takes a disk that fails for one file and not another. | None here. The story excuses it, since only SQLite's being outside the simulation brought it about. |

The other failures were the simulation's own, or the story expected too much after a restore. A power cut brought back a deleted write-ahead log, which damaged SQLite's file, and
emptied the script of a plug-in. Two hubs drew one port. The checker expected a quarantined node among the missing of an epoch
that it was no member of, and took a member's return for scores that had come back by mistake.

## Cost

These are processor times on a machine whose every core was busy, so they are rough.

| Run | Virtual time | Processor time |
|---|---|---|
| A directed story, with its start and first calibration | 5 to 20 s | 5 to 11 s |
| A seed | 85 to 270 s | 30 to 120 s |
| The test of 40 nodes in which half of the scorers overrun, unchanged | 67 s | 483 s |

The scheduler and the sockets are about a tenth of that. The rest is the product's own work, with no part over 7%. So the
tests of 40 nodes pass here whatever the host's speed, but take too long on their one core for CI. To compare the two versions of the
overrun test, `plants.py` has a node that makes one call at a time. The simulated test fails on it, in 234 s, since questions are then
refused as `overloaded`.

The stand-ins of `tests/epoch/actors.py` stay. Their tests reach into a replica's state, and cost far less than 5 s each.
