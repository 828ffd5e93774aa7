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

## The whole proof

This section proves [the guarantee for standing orders](../docs/guarantees.md#standing-orders).

A replica's map only grows: a withdrawn order stays in it, with a higher version. A map
is *saved* when a majority of voting replicas have had exactly that map on disk. A replica that starts
votes only when all the others hold what it does, so it never votes with less than it had.

Any two saved maps share a voter, and so one of them includes the other. The sum of a map's versions
therefore puts the saved maps in order. That sum is the map's *mark*.

A hub acknowledges an order after three steps. First, a map with the order is saved. Next, that map's mark
is stored on a majority of disks. Last, K − A members pin the mark, as they pin epochs. 2A + 1 of them must be
confirmed and in the hub's epoch, which shows that no other members have taken over.

Later, a hub confirms that its own orders are current in one of two ways:

1. A majority of voting replicas send it all that they hold. At least one of them holds the order.
2. 2A + 1 confirmed members show it no higher mark than its own. At most A of them missed the mark and at
   most A lie, so at least one is honest and pinned it. If that node has restarted, the majority that
   confirmed it has told it the mark again. So the hub's mark is at least as high, and it holds the order.

Each admin request waits for a new confirmation. A question needs no separate one, because an answer takes
2A + 1 confirmed replies, and every node shows its mark before it replies. Marks are sealed with the hubs'
secret, so a liar can't stop a hub by making one up.

An epoch with other members or another budget takes three steps before any hub serves it. First, all but the budget of the
previous members pin it, so they can acknowledge no more orders. Next, a hub reads a majority, and so has the mark of every order
that they did acknowledge. Last, K − A of the new members pin that mark. So the second way holds for them too.

A hub also reads a majority as soon as every replica has shown it the new epoch, since none of them can then acknowledge an order in an older one.
If it has not done that, and reaches no majority within 1.5 s, it asks the previous members. K − A of them must be confirmed and in the new epoch, and show no
higher mark than its own. An honest one of those was among the 2A + 1 that echoed an acknowledged order's mark in the old epoch, so it shows that mark.

### Noticing a loss

If a majority of disks is lost, new orders soon raise the hubs' mark above the lost one. So each order also leaves a
*receipt* in the map, with a random name and a version above all earlier receipts. A mark names its map's last receipt, and
counts them all. Every later map must have that receipt, and as many that are no later. A hub checks this for each mark
that a node shows, and tells a node of no mark until it has seen the node's own. An answering-only hub checks its own mark
against the orders that each replica sends. Mutings' receipts are counted apart, since any calibration ends a loss of those alone.

A hub that finds a receipt missing announces an *alarm*, which is a mark above all those in use. That stops every hub, and a
replica then saves the loss. `hub/ledger/marks.py` has the format.

### The ledger

The ledger gives each write of an order its version, and a second one does so for confirmations. It runs steps 1 and 2 above on *entries*
in place of epochs. Each entry names its parent, so the saved ones form one chain. It holds all the writes that were waiting at its hub.

A write names a *revision*, which is the newest saved entry that its caller had seen. It enters the chain only if none of its keys has been
given another value since. So a write that arrives late can't undo a later one. Even a write that changes nothing makes an entry, and so shuts
out the earlier ones. Copies of a write enter the chain only once.

A saved entry's values go into the replica's *map*, with a version from the entry's number, and the entry is then forgotten. Until then it is one item of
the map, and is copied and backed up with it. Numbers keep above the time. So after a loss of most disks, a later entry still beats a lost one that a backup brings back.

An order that acts at once is a *hold*, which lies over the map until an entry names it. A hub saves the holds that it has before it gives a revision, so a
caller can lift only what it could have seen. The revision for a grant is also a new entry, which is [acknowledged](../docs/guarantees.md#standing-orders) first. Any hub that takes a
request afterwards has that entry. So a hold that lacks it is the earlier, and gives way to a write that names that revision.

### Answering-only hubs

Neither proof above asks anything of the hub that answers, except that it checks the nodes' replies and
marks. So both hold for an [answering-only hub](../docs/operator.md#answering-only-hubs), as long as nothing counts it.

| For | It takes | It gives |
|---|---|---|
| Epochs | The state that each replica sends, and the files that it names | No vote and no state. It says which table it has built, and a proposer waits up to 1 s more for that. |
| The fence | The nodes' pins | Settled activations, but it never vouches. A node also ignores a vouch from any hub that its configuration lacks. |
| Orders | Orders and marks. It confirms them in either way, and the first needs a majority without it. | Nothing. Replicas take no order or mark from it, and its reports are not counted. |
| Confirmations | All of them | Its draws, and any erasure that it holds. It can't write a diagnosis. |
| Audit summaries | None | Its own. It is not counted as a copy, or as a clock. |

The authority's signed list of addresses names these hubs. That list is a standing order, and each
announcement carries it to the nodes. A node that pins a removal's mark therefore drops that hub. So does
one that has forgotten it, by the time that it is confirmed. That leaves the hub too few nodes to answer.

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
