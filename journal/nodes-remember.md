# Nodes remember, and backups are written once

## The problem

Only replicas remembered anything durably, so every restore had to guess. Five known issues had that one cause, and each had
a failing test: a revoked token worked until a node linked, an older epoch was served once every node had restarted, a later
backup undid a new order if a clock had been ahead, a backup replaced a newer one, and other orders were simply gone.

Release 0.6.0 answered with detection. Marks counted *receipts* so that a loss could not be hidden, a loss began an *era*,
an *alarm* stopped every hub until a calibration, and versions jumped 2.2 years ahead of the clock for each loss. A backup
compared itself with the file that it was about to replace. Each of those had needed a second and a third mend.

## The design

The proof is in [the guarantees](../docs/guarantees.md#after-a-loss-of-disks). These were the choices.

**A node stores its pin before it echoes it.** Any reply in a new epoch is an echo, so a link's messages wait for that one
write, for at most 0.2 s. Orders hold nothing up. The node echoes a probe at once, with a flag that says whether its disk has
caught up, and only acknowledgements look at the flag. The first plan was to withhold the echo. But questions use the same
probes around a change of epoch, and would have waited for the disks.

**Orders travel in the pages that nodes already kept for removed cases.** A node treats a page as opaque bytes, so nodes of
0.6.0 keep orders too, and no code asks for a node's version.

| Option | Why not |
|---|---|
| One sealed copy of the whole map, of which the highest mark wins | Every order sends it all to every node. A restored hub's higher mark would also replace the last copy of a lost order. |
| A log of changes | Hubs keep no old values, so they could not tell which pages a node may drop. |
| The same pages from every replica, sealed with the secret alone | An answering-only hub has the secret. With one node's help, its thief could have minted an admin token. Two replicas could also each have a node drop the page that covered the other's. |

So each replica signs its own pages, and drops only its own. That costs a node three copies. Keys are spread over buckets
of 32 to 64, and an order longer than a page is cut into pieces, since an issuer's certificates may take 32 KB.

**The gate is the vote.** The plan was a new check in front of every token. It turned out that every way of trusting a token
already rests on voting replicas. So a replica that no majority has outlived simply doesn't vote until it has heard the
nodes. That needed no new message, and it also covers a stale survivor beside two empty disks, which a rule about "any
replica that outlived the start" would have let through.

**Status stays open after a plain restart.** Otherwise a power cut with a region down would blind the operator exactly when
they need to see which nodes are missing. After `hub restore` the disk is known to be old, so status waits too.

**An incarnation is claimed before it is used.** With one step, a replica could write under a number that no node had stored,
and the next restore could take the same one. It is stored where the era was, so hubs of 0.6.0 compare marks as before. The
first begins at 2^52, above any version that a clock gave.

**Prunings are left out of the pages.** A lost pruning that came back would delete every calibration in the backup, since
the one that it kept is lost too.

**A backup refuses a file that exists.** Moving the earlier file aside would have kept nightly jobs working, but would have
filled their disks with copies of erased diagnoses, unasked. A draft is locked while it is written, so the next backup can
tell a stray one from a running one. An unnamed file needs no sweeping, but network file systems can't make one.

## Wrong guesses

- An empty replica could match the restored one's orders before it had copied that one's epochs. It then took itself for a
  new consortium, and voted with no node heard. The test of a lost muting found it, since that backup had no orders at all.
- A restriction that a cut-off replica could not save now often outlives that replica's disk, through the nodes. One test
  had counted on its being lost.
- Members that the operator has written off must not be waited for, or a retirement could not outlast a restart.

## How it was checked

`tests/epoch/test_remembering_nodes.py` runs the real hubs' code against the bound: with 8 liars of 40, an order comes back
at 15 old disks and not at 16. Its random runs lose every replica's disk eight times each, and fail if either the cold start
or the hearing is left out. With a fixed incarnation number they failed too, since no hub could get past the lost marks.
The explorer keeps P4 with nodes on any old disk, and loses it if a node counts its stored pin as confirmed.

By hand, three real hubs were upgraded from 0.6.0 one at a time, with a token issued and revoked at every hub after each
step. All three disks were then wiped, and a backup of 0.6.0 restored. Nodes that still ran 0.6.0 brought back a later token,
a revocation and a quarantine.

## What it costs

These are processor times for one replica, on a shared machine, with orders of about 130 bytes.

| Orders | Its pages at each node | Sealing them all | One change, to each node | Sealing that |
|---|---|---|---|---|
| 100 | 13 KB | 0.6 ms | 6.5 KB | 0.13 ms |
| 2,000 | 268 KB | 5.9 ms | 8.9 KB | 0.17 ms |
| 25,000 | 3.4 MB | 87 ms | 12.7 KB | 0.76 ms |

An order's acknowledgement now waits for the nodes' disks, and so do the first questions of a new epoch. Neither was timed.

After all replicas restart together, more than the budget of absent members now stops orders as well as answers, until
`hub resume`. An answering-only hub no longer stops the others over orders that it alone still has, which matters only if
the nodes' disks are lost too. It does hand back revoked tokens and erasures.

Clocks still give the stamps of removed cases, which are names more than an order, and the numbers of the authority's
statements of addresses. Both are also kept above all that is known.

## What is left

- **A restriction at a hub that is wholly cut off can undo a later lift that reached no nodes.** Both orders of those two
  writes leave every disk the same, and neither was acknowledged.
- **Before the first epoch, a rollback can revive a used invitation** if no node has linked. No disk then differs from one on
  which it was never used.
- **An erasure misses earlier backups.** A key for each diagnosis, kept by the nodes and dropped at the erasure, could shut
  those. A lying node would keep its copy, and calibrations hold the same text, so it was not built. Nothing can reach an export.
- **A disabled clinician's token works until it expires.** It is the same signed text as before. Hubs would have to ask the
  provider on each request, which OpenID Connect offers for access tokens but not for ID tokens.
- **Hosts that serve CDS Hooks each accept an EHR's token once.** They would need a shared write for every call.
