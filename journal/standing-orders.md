# Standing orders get a majority

The first design kept orders outside the epoch protocol: a map in which the latest wall-clock time
won, passed from hub to hub whole. [replays-and-orders.md](replays-and-orders.md) gives the reasons,
and lists one cost. There were four, each reproduced on 87e40e9:

- A wiped hub accepted a revoked admin token for its first 20 ms, and a token issued then worked
  everywhere for good. A rolled-back hub that was cut off served revoked tokens for as long as that lasted.
- `token revoke` succeeded on one disk.
- An older lift from a clock 60 s fast beat a newer quarantine.
- At 23,170 tokens the map passed the 4 MiB frame limit, and no hub could link.

The constraints pulled against each other. A quarantine must act with no majority. One restarted hub
must still answer. Questions may not gain a round trip. And old hubs must go on exchanging orders with
new ones.

## A second Paxos register, or the same map

Running a second `Replica` for orders would have reused the explorer's proof. But quarantines with no
majority and old hubs both need a map that merges, so there would have been two stores of orders and
rules for their disagreeing. It was not built.

The map stayed, with a read from a majority before each write. Versions became counters: one above the
known version of that key. The old microsecond versions are just large counters, so nothing had to be
converted, and old hubs merge the new orders unchanged.

## What a node can pin

Nodes vouch for epochs by pinning a number. The map has no such number. The highest version won't do,
because holding version 9 of one key says nothing about version 8 of another. Nodes can't compare
checksums, and a vector with an entry for each run of each hub grows for ever.

What works is to call a map saved only when a majority have had *exactly* that map on disk. Any two
saved maps then share a voter, so one includes the other, and the sum of the versions ranks them. This
is lattice agreement at its simplest. A node pins the highest sealed sum, as opaque bytes.

The worry was that exact equality would never come while orders kept arriving at three hubs. Callers
wait for their orders, though, so the stream stops until the maps agree, and all those waiting finish
together: 32 callers got 630 to 691 orders a second, where one got about 55. Orders sent open loop could
starve it, and would fail after 11.5 s. That was not measured.

Epochs need the stages "stored" and "settled", and a hub that doesn't vouch between them. Marks don't,
because nothing is promised before the acknowledgement. They need something else. Counting the nodes
that had already pinned the mark is wrong: a node can pin it early, restart, and be confirmed by two
hubs that don't have it yet. So the count is of echoes to a probe that starts *after* the mark is on a
majority. The same probe then confirms a lone hub's admin requests.

Two more holes came from writing the proof, before any test:

- `confirmed` was to be read from the node's `Standing`. That can arrive after an echo that carried
  the node's older mark, so the flag travels in the same message as the mark.
- "My mark is at least my order's sum" doesn't show that the saved map includes my order: others'
  orders can make up the sum. The hub waits until it has counted a majority for its own disk.

## A lift against a quarantine

With counters alone, a quarantine on a cut-off hub loses to any two orders given on the other side.
Making such a quarantine leap a million versions fails on paper, when two cut-off hubs both leap. Each
quarantine is now an order under a random key of its own, and a lift withdraws the keys that it has
seen. The price is that an older quarantine, which the lift had not seen, also survives. That errs on
the safe side, and a second lift ends it.

## Whom an unsure hub refuses

Exempting `status` was tempting, since that is what an operator wants just then, and one fault test
read it from a rolled-back hub. But it names every hospital, and "no token" is a rule that can be
checked. The 503 carries the reason instead. A hub that confirmed once and is then cut off from
everything does still show its status. Stopping that would take a lease, and so a clock.

Old nodes pin nothing. Not counting them would have stopped a lone hub from answering until 17
hospitals had upgraded, which can take months. They are counted, and the docs say so.

If all disks are lost, nodes show a mark that no hub will ever reach. Ignoring it once a majority agree
would quietly revive revoked tokens. Hubs refuse questions instead, until a calibration, which is
already the way out for a lost epoch. That starts a new era, the first part of every mark.

## The file

Rewriting one JSON file made each order cost as much as all of them. It is now an SQLite table, with a
checksum of the whole that is kept by XOR as orders change. A test that flips each byte of the file
found two faults in the first version: a flipped `user_version` read as an empty store, and the mark
was outside the checksum. The cost was 18, 17 and 22 ms an order at 0, 20,000 and 200,000 tokens
(`benchmarks/orders.py`, at 79287a6, on a busy machine). On a 7-node cluster, issuing a token took 6 to
8 ms with three old hubs, and 11 to 14 ms with three new ones.

Replicas that differ at all when they link send each other everything, in pages. Comparing checksums
of buckets would send less, and was not needed at these sizes.

## Checks

The simulation's world holds the invariant at every request, for 20 seeds each at 3 and 5 hubs. It
finds a violation with each of these taken out: the nodes' marks, confirming admin requests, the
majority of disks, and 2A + 1 lowered to A. The explorer does not cover orders.

The upgrade was run by hand on 7 nodes against a checkout of 87e40e9, hubs first and then nodes first.
At each mix, tokens were issued and revoked and a quarantine lifted through every hub, with a new hub
wiped, an old one wiped, and a new one alone. An old backup was restored at the end.

## Pruning, and numbers after a restore

Replicas copy back any file that another holds, so a deletion has to be a fact that they share. An order
for each deleted file would break when a later calibration has the same digest, which deterministic
scorers make likely. The order is an epoch's number instead, and each replica works out the files.

After every disk and every node's memory is lost, only clients know the highest epoch. Letting a
client's `min_epoch` raise the next number would let any token use up the numbers. Skipping a fixed
million fails when one backup is restored twice. So a restore skips to the Unix time. The numbers are
ugly, but they need nobody's memory.

## When a hub may say 401

In a partition, a hub that still had the nodes refused a new token as false. The nodes can vouch that a hub holds every
*acknowledged* order, but a token that was saved on the other side is not one. So only a majority of hubs can show
that a token is unknown.

A round for each false token would let anyone make the replicas talk, so those of 20 ms share one. Using a round that
had already begun would be free, but would miss a token that was saved just after it. A hub remembers the hashes that it has
seen revoked, so a lone hub still says 401 to those.

The remark that an order may not be in force was words at the end of a message, and four commands lost it. It is now a field,
and one function turns it into an exit status. I first made `quarantine` fail with a remark too. That broke its promise to work with no
majority, so it stays the exception.
