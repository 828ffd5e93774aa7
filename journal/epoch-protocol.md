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

## The steps in 0.5.0

There is no leader. Each replica syncs its whole state to disk and then sends it to the others. They
merge it with their own, sync, and reply with votes. The replica that proposes an epoch needs a majority
three times.

1. It *reserves* a number. Only this replica may then use that number, and it knows every epoch that was
   saved below it.
2. It writes the epoch's record. The epoch is then *saved*.
3. It stores an *activation*, which is a signed statement that the epoch is saved. The activation is then
   *settled*, and nodes may see it.

Between steps 2 and 3, the replica builds its table of cutoffs, and waits for the other reachable replicas to build
theirs: up to 15 s, or five times its own build if that is longer. Any replica can finish an epoch whose proposer has died.

A voter may lose its disk just after it has voted. Two rules make that safe. A replica counts votes only on
what its own disk holds. And a replica that starts votes only once all the others hold the same as it does.
So it gets back whatever it voted for before it votes again.

`hub/epochs/lifecycle.py` follows an epoch through these steps.

### The fence

A hub that is paused or cut off may not know that a newer epoch exists. The nodes stop it from answering,
and this is called the *fence*.

A node *pins* the highest activation that it has seen, and scores only in that epoch. It keeps the pin in
memory, since its disk could be an old copy. After a restart it is *confirmed* once a majority of voting
replicas have each vouched that they hold nothing higher than they showed it. A replica doesn't vouch
while it holds an activation that is not yet settled.

An answer needs K − A replies in its epoch, and 2A + 1 of them must come from confirmed nodes.
[P4](../docs/guarantees.md#p4-order) shows that a stale hub can never collect those, whatever its disk or clock says.
While some nodes are unconfirmed, and fewer than 3A + 1 and 3/8 of A are confirmed, each question first waits for
2A + 1 confirmed nodes to echo a probe in its epoch. That takes the place of the confirmed replies, and costs a round trip.

### The roll call

An epoch with other members is served once all but the budget of the previous ones have pinned it. If more are gone than that, they may only be
cut off, with a stale hub among them. So the hubs *call the roll*, once 2A + 1 of the previous members have pinned the epoch. Each replica, and each
answering-only hub that any replica lists, gives its *word* that it knows of the epoch and of the call. All the words together stand for the missing pins.

**P4 still holds.** A process that gave its word answers in no older epoch. Any other process started after the call, perhaps from an old disk.
A hub that starts answers only once one of these is true:

1. It is confirmed, as a node is: a majority of voting replicas have vouched to it, or it can vouch itself. It then knows every epoch that was settled before it started.
2. K − A members are confirmed and in its epoch. But A + 1 honest ones had pinned the new epoch before the call, and are never again confirmed in an older one.

With fewer than 2A + 1 left, nothing that such a hub sees can tell it of the change. `member retire --switched-off` then counts the named nodes as having pinned it.
P4 holds if they never run again, or if no hub starts from an older disk while it is cut off with them. The roll call also assumes that you stopped any hub that you removed.

## Left alone

With one of three replicas dead and another restarted, nothing can be saved. Crash vectors would not
help there, since only one replica's disk is known to be current. With five they might shorten a
recovery, and were not tried.
