# A ledger for orders and confirmations

## The problem

Orders were a last-writer-wins map. A write's place in order was a *ballot*, which its caller could reserve beforehand. Four known
issues, each with a failing test, came from that:

| Issue | Cause |
|---|---|
| A write with no ballot, given up, undid a later one | The hub gave it a fresh ballot when it arrived. Safety was the caller's option. |
| Two changes of hubs from two folders both succeeded | A map has no compare-and-set. Each replica checked `replaces` against its own copy. |
| A stalled `mute` landed after a later lift | The lift found nothing to lift, and so wrote no epoch that could get in its way. |
| `member revoke --again` took a newer key | With no newer key in its folder, the command fell through to a full revocation. |

The first two need agreement. The other two turned out not to.

## What was built

`hub/ledger/core.py` is a step function around the epochs' unchanged `Replica`. A command names a revision and a request id. An entry
holds every command that waits at its hub and does not conflict. `keeper.py` runs it on the links and the disk.

**The ledger decides, and the map still holds.** The first plan gave the chain its own file, pages and backup format, with a separate growing set
for restrictions. But that set needs all that the map's exchange already does: paging, recovery, reading a majority, copying to answering-only hubs,
backups and the check for rolled-back files. And a hub must speak the map's protocol anyway while 0.4.0 hubs remain. So entries are immutable items *in* the
map, and a saved entry writes its values there with the version `2 × number`. A restriction that can't wait takes an odd version, between two entries. That had three gains:

- There is no migration. An old file or backup is a map with an empty ledger, and the first entry's number is above all its versions.
- A restore still only merges. A backup of a lost chain is another branch, whose values keep their versions. So it gives back what was lost and undoes nothing later.
- No reader of orders changed.

The price is that marks, receipts and eras stay. See the last section.

**A revision is one number for the whole ledger, and conflicts are by key.** A revision for each key would make the caller know the keys, and a lift
or a token's revocation has several that only the hub can list. A write conflicts only where a key has *another* value since, so a simple caller's retry passes.

**The promise is stored without its holder.** After a restart the number is nobody's, which is a state that `merge` can reach anyway. Not storing the
promise at all nearly works, since a starting replica waits for all the others. It fails if the holder is wiped while its entry is still on the way.

**`written` is the highest whole entry in the map.** An entry exists only if its number was reserved, so holding it is as good as its writer's message.
So the `Replica` needs no state file, and a backup needs nothing new.

## Confirmations

A chain can't be erased, so a confirmation's entry only *claims* its key, and the hub then stores the value under that version. A hub can die between the
two. A simple caller then retries with no revision, and must get past the dead claim, though it looks just like a slow one.

| Option, on paper only | Why not |
|---|---|
| Count a claim as a write | The retry gets 409 for a confirmation that does not exist. |
| A digest of the value in the entry | Whoever knows the question could test for the diagnosis after an erasure. |
| The value as a draft beside the entry | More copies of the text to erase, some on hubs that are away. |
| Pass the claim if no value is in sight | The slow write is then acknowledged, and replaced by an earlier, abandoned one. |

The last was mended by having each write look for the other after it has shown itself to a majority. That costs one or two more round trips, with no fsync.

## Mutes

The plan was intent in the ledger, and a loop that moves the epoch toward it. But a stalled mute would still land, and be served until the loop ran. Now
an operator's mute or lift always makes an epoch. The stalled one then finds its parent gone, checks the ledger again, and is refused. That deleted three lines.

## What the checks found

`python -m tests.epoch.ledger_explorer` visits about 67,000 states in seven scopes. `python -m tests.epoch.ledger_simulation 1000` gave this, before the second reader's fixes below:

| Replicas | Acknowledged | Conflicts | Late copies | Given up | Removals | Lost disks | Restores | Violations |
|---|---|---|---|---|---|---|---|---|
| 3 | 6,838 | 20,709 | 34,508 | 7,489 | 15,173 | 2,485 | 2,126 | 0 |
| 5 | 8,032 | 24,647 | 34,508 | 7,325 | 15,294 | 3,168 | 1,732 | 0 |

The explorer catches four doctored ledgers, and the simulation seven. Neither has a test of the fsync rule: they keep it by construction.

- The first run of 1,000 seeds reported a stale write that got in. Its checker read only the chain. A stale removal passes as "no change" if a later removal is
  already in force but unsaved, which undoes nothing. The checker now knows of such removals, and reports nothing.
- The simulation caught a replica that votes without recovering only through the fork that followed, and stopped doing so when the dice changed. It now counts the disks at every step.
- **A pruning must stay out of the chain.** A restore holds a backup's pruning back until it knows that the backup is of the same history. The chain brought it in by the
  side door, and it deleted a fresh calibration. Three existing tests of restoring caught that. A pruning is now a claim, like a confirmation.
- A second reader found three holes, each now in `tests/epoch/test_late_grants.py`. The checks above missed them, since they judged only the chain.
  - A restriction first took the version just above its key's value, as it had under ballots. But an undecided grant is in an entry, and not yet in the map. So on healing, a refused
    lift beat a later bar at the same hub. A restriction now goes above every entry that its hub and its caller know. Revisions are even, so it also shuts out stalled grants.
  - A removal that found nothing made no entry, so a failed grant could land after it. It now claims the key before it says 404.
  - A late copy of a pruning counted the calibrations again, and pruned more. Its value is now stored once.
- One revocation first took 31.8 KB between hubs, against a test's limit of 20. It made an empty entry to cover the old versions, which a restriction does not need
  (21.0 KB). Its receipt went into its entry (20.5 KB), and reports of orders lost an echo that only confirmations use.

With real processes, `recorders/upgrading_orders.py` upgrades 0.4.0's hubs one at a time, with orders at old and new hubs between the steps, and then restores its backup.
`recorders/keeping.py` now names revisions, and sends late copies of confirmations. With `7 5 60` it passed every check, on 9,657 questions, before the second reader's fixes.
With `4511 40 300` it has no verdict yet. On eight busy cores it reached a limit of 500 s in its twelfth episode of 14, while a calibration was pacing itself.

## What it costs

A ballot took one round of fsyncs and the write another. An entry takes two, and its values a third. `benchmarks/orders.py` ran alternately, three times each,
with 3 hubs and 5 nodes on three cores of a busy machine:

| | Ballots | Ledger |
|---|---|---|
| One order, ms | 31, 48, 35 | 51, 53, 49 |
| Orders a second, 32 callers | 298, 204, 302 | 159, 170, 171 |
| One confirmation, ms | 22, 23, 22 | 35, 33, 32 |
| Confirmations a second, 32 callers over all hubs | 182, 180, 200 | 118, 146, 158 |
| The longest of those, s | 0.30, 0.25, 0.24 | 0.49, 0.43, 0.39 |

Neither is on a question's path, so that was accepted. A hub could reserve its next number ahead of time, and save a round. That was not tried.

The larger cost is size. At the limit of 500,000 confirmations with an entry each, the file grows from 69 to 182 MB, memory from 0.34 to 1.0 GB, opening from 2 to 11 s,
and an erasure from 1.6 to 3.9 s. That is one run, with no question texts.

## What stays, and why

Nodes still pin a *mark* of the map, and not the newest entry. A 0.4.0 hub compares marks as bytes, and takes one that it can't reach for a loss of disks. A new hub must
check the old marks that nodes hold, and read a stored era. So while upgrades start from 0.4.0, pins of entries would add a mechanism and remove none. Each entry now carries
its own receipt. Once 0.4.0 no longer links, the mark can become the saved entry's name, and a loss a pin that is not in the chain.

Entries were at first kept for ever. They are now [forgotten once saved](compacting-the-ledger.md), and restrictions are [held apart](holds.md).

A restriction with no revision can still land after a later lift. Refusing it would let a lost majority keep a stolen token alive.

### A second look at what could go

The plan had four more things deleted or replaced. Each was checked again against the code, and none can go while 0.4.0 must link.

| Part | What would break without it |
|---|---|
| The map | It no longer orders grants, which the ledger does. It is the ledger's store, and what 0.4.0 hubs exchange and backups hold. |
| Marks, for a pin of the newest entry | An upgraded hub must still tell 0.4.0 hubs of a revocation through the nodes, when no entry can be made at all. |
| Receipts | They now have a second job: since entries are forgotten, a receipt is how a copy of a request knows that it is saved. |
| Eras | "A loss is a pin that is not in the chain" needs the chain, which is no longer kept. Numbers follow the clock, so after a restore the next entry is above the lost pin, and would hide it. |

So the hope above was too large. Once 0.4.0 is gone, a mark's sum and checksum can give way to the entry's number, but receipts and eras will stay.

The operator's folder follows the ledger for the hubs' addresses. It still signs certificates with no hub in reach, on purpose, since hubs need theirs before they can start. The hubs judge what it signed: they refuse a revoked
key whoever signs it again. One gap is left. If one copy of the folder revokes a hospital by name, without knowing its key, another copy that knows the key can still renew it by hand. It is then linked, but no member of the next calibration.

### A last look, part by part

| Part | What is left | What needs it |
|---|---|---|
| Ballots | No code. A restore skips `ballot/` keys, and one stored value has the word. | Maps and backups of 0.4.0 hold both. |
| Marks | All | A 0.4.0 node pins a mark as bytes, and a 0.4.0 hub compares it. Every `orders.sqlite` has one under its checksum. |
| Marks with no receipts | Ten lines that replace one | A disk or backup from before 0.4.0, which would otherwise show no later loss. |
| Receipts | All | A 0.4.0 hub that can't count a mark's receipts declares a loss, and stops answering. They also make retries harmless. |
| Eras | All | `switch/era` is stored, and is the first eight bytes of every pinned mark. Without it, a consortium that once restored would never reach its nodes' marks. |
