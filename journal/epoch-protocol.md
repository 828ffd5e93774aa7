# The epoch protocol

The problem: keep P3 and P4 while hubs crash, pause and come back with old or empty disks, with no
pause at failover and no extra round trip on a question. The starting plan was single-register Paxos
with the ballot as the epoch number, recovery from all the others, and the nodes as a fence. This
note covers how that became code, and where the first version was wrong.

## One message, not a message for each phase

Written out the usual way, the plan needs a request and a reply for each of reserve, write, store the
activation, catch up and recover. Every field of a replica's state only rises, though. So there is
one exchange: send the whole state; the receiver takes the higher of each field, and says which of the
asker's numbers it backs. Restoring a backup is the same merge, which is why it can't go backwards.
The version with a message for each phase was not built.

Two details make that sound:

- A replica takes any higher record, even one below its promise, but *votes* for it only while its
  promise is that record's number. Without the second half, the explorer shows a saved epoch 3 that
  ignores a saved epoch 2, in 8 steps.
- Two promises for one number merge into a promise to nobody. Giving each hub its own residue of the
  numbers would avoid ties, but users would see epochs 3, 6 and 9.

A tempting shortcut is to count a record as saved on seeing it in a majority's gossip. A late message
from a disk that has since been wiped would then be counted. So a replica counts only votes on what
its own disk held when it asked.

## What was wrong at first

**Hearing from each replica once is not recovery.** With five replicas, and a record on A, B and C:
C is wiped, and then A. C hears from the empty A. A recovers from B. B is wiped, and C hears from the
empty B. Now C votes without the record, though no more than two disks were ever lost at once. The
explorer could not find this, since it takes five replicas and three losses. It came from trying to
write the proof down, and `test_protocol.py` reproduced it. Two fixes were weighed: collect twice and
compare every replica's run, or wait until all the others hold the *same* state. The second is four
lines, changes no message, and costs nothing when the disk is current. It makes A hand the record to
C before A counts as repaired.

**Past epochs were repaired too late.** A replica first voted as soon as it had the newest record,
and copied history in the background by following each record's parent. One simulation run of 80 (3
hubs, seed 31 at the time) ended with an acknowledged past epoch on no disk at all. A walk along
parents also stops at any record that was never saved and is lost. Now replicas compare a checksum of
their file names, copy the difference, and vote only once the checksums agree. The price is a longer
recovery. On a 7-node loopback cluster, a wiped hub voted 3.0 s after its start with 50 epochs (91 MB)
before the change, and 6.8 s after with 150 epochs (288 MB). It can answer questions meanwhile.

**A wiped hub idled for two seconds.** Nodes reconnect before peers do, so its first try at fetching
the record failed and it slept. It now tries again the moment that the record is on disk. With a
20,000-question record (36 MB at 7 nodes), the log had shown 2.1 s from recovery to a built table, of
which the table took 0.2 s.

**A seed did not repeat its run,** because peers were visited in a set's order. A test now compares
two processes with different hash seeds.

## An activation that may not be on a majority

A replica that has stored activation N, without knowing that a majority has, may not show N: a node
could pin it, restart, and be confirmed at N − 1 by the others. Nor may it vouch for N − 1, since it
may be the one replica that a confirming majority shares with N's. So it announces N − 1 and doesn't
vouch. The explorer breaks P4 in 5 and 6 steps if either half is left out.

## A change of members

The fence counts within one membership. With wholly new members, the old ones and a stale hub can go
on serving: `test_membership.py` shows it. Waiting for the previous epoch's members is not enough
either, because that epoch may itself still be waiting. So each record lists every earlier membership
that is still open. The first replica to see them closed raises a `fenced` number in its state, and
the calibration is acknowledged once a majority hold that. Removed members can then leave for good.
There is no override for more than A of them being gone already: silent nodes look just like nodes
that serve a stale hub behind a partition.

## Files, not SQLite

The data is one small state and large immutable blobs. As plain files named by their digest, damage
costs one blob, a piece is a `pread`, and repair is a copy. SQLite was not built or timed. The order
of writing follows [fsync(2)](https://man7.org/linux/man-pages/man2/fsync.2.html): syncing a file
does not sync its name, so the folder is synced too. A failed write is redone in a new file, and the
replica sends nothing until one succeeds.

## A thread does not keep the codec off the event loop

One msgspec call holds the interpreter's lock from start to end. Coding one question at a time gives
the same bytes. This is the event loop's longest stall, in three runs on a busy 32-core EPYC VM, with
40 nodes and 50 candidates (`experiments/epoch-protocol/codec_stall.py`):

| | 2,000 questions, 9.5 MB | 20,000 questions, 95 MB |
|---|---|---|
| Digest, whole | 9–21 ms | 113–122 ms |
| Digest, in pieces | 4–7 ms | 1–7 ms |
| Decode, whole | 34–38 ms | 399–463 ms |
| Decode, in pieces | 10 ms | 25–127 ms |

The stall that remains in decoding is probably the garbage collector. Freeing a 20,000-question
calibration also took 60–100 ms. Keeping calibrations as flat arrays should remove both, and was not
tried.

## Making the explorer fit

Stepping each node would multiply the states. Nodes never affect each other, so a state
carries the *set* of conditions that a node could be in by now, and the fence is checked for every
draw from that set. That covers any number of node restarts in every scope. Each call into the real
code is cached by its arguments. The larger scopes ran at 10,000 to 22,000 states a second.

Each step taken out, with the length of the shortest run that it finds:

| Taken out | What breaks | Steps |
|---|---|---|
| The proposer's own fsync before reserving | One number gets two records | 10 |
| The proposer's own fsync before writing | A saved epoch is on a minority | 8 |
| Recovery | The same | 5 |
| Recovery from all, leaving a majority | The same | 6 |
| Ignoring replies from before a restart | The same | 8 |
| Refusing a vote to an outbid record | A saved epoch is skipped | 8 |
| Settling an activation before showing it | An older epoch is answered | 5 |
| Not vouching below a stored activation | The same | 6 |
| Not vouching while recovering | The same | 7 |
| Confirmation by a majority, leaving one hub | The same | 6 |
| The 2A + 1 confirmed replies, or just one of them | The same | 6 |

It does not cover the copying of files, changes of members, three epochs in flight, or restarts among
five replicas. The simulation does, by sampling.

## Left alone

With one of three replicas dead and another restarted, nothing can be saved. Crash vectors would not
help there, since only one replica's disk is known to be current. With five they might shorten a
recovery, and were not tried.
