# A ledger that forgets its entries

## The problem

[The first ledger](ledger.md) kept every entry as an item of the map, and the map can't drop a key. So 500,000 confirmations took 1.0 GB, and hubs refused corrections after a million writes.
An entry that lasts for ever can't hold a question's text either. So a confirmation only claimed its key, stored its value afterwards, and read a majority twice more to catch a rival between the two.

## Options

| Option | Outcome |
|---|---|
| Drop old entries from the map at a checkpoint | Not built. A map's summary is a sum that must only rise, and 0.4.0 hubs compute it too. Stale disks and backups would bring the keys back. |
| Ballots again, for confirmations alone | Not built. It is a second protocol, and a first confirmation with no revision still needs a claim for each key. |
| Reserve the next number ahead of time | Not built. Clients spread their writes over the hubs, and each would wait for another's unused number. |
| **One item, which holds only the entries that may be unsaved** | Built. |

Paxos needs only the highest accepted value. So `ledger/head` is one key, whose version is the highest entry's number. Saving an entry writes its values, and leaves a head with none. Nothing is ever dropped from the map,
and there is no compaction to schedule. Three things followed.

- **A head must not travel ahead of its values**, or a replica would decide on a map that lacks saved writes. The receiver keeps it aside until the sender's last page. The simulation fails without that.
- **The chain no longer remembers request ids.** An order already left a receipt with a random name, so that name now comes from the request's id. A confirmation leaves none: its copy is saved if the value is there, written since
  its revision. The price is that one which was saved and at once corrected can be told `conflict`, if its own hub missed the moment between.
- **An entry can hold the confirmation itself.** Of two first confirmations exactly one is now acknowledged, where both could be refused. A reader settles any undecided entry, since its writer may have died just after acknowledging it.
  A file is scrubbed for every new erasure, and again when a head that held an erased text is replaced.

The explorer and the simulation keep the whole chain on the side, and judge it as before. They also check that a disk whose head has passed an entry holds that entry's values.

## What it gained

`experiments/breaking-the-ledger/full_store.py` confirms 500,000 answers with no texts, each in its own entry. This is one run. The other columns are from [the earlier one](ledger.md#what-it-costs), by another script.

| | Ballots | Every entry | The head |
|---|---|---|---|
| Memory on opening, GB | 0.34 | 1.0 | 0.37 |
| File, MB | 69 | 182 | 76 |
| Opening, s | 2 | 11 | 4.5 |
| An erasure, s | 1.6 | 3.9 | 2.4 |

`benchmarks/orders.py` ran alternately, with 3 hubs and 5 nodes on two cores of a busy machine:

| | 0.4.0 | Every entry | The head |
|---|---|---|---|
| One confirmation, ms | 30, 38, 27 | 45, 46, 47 | 47, 40, 43 |
| A second, from 32 callers | 112, 107, 164 | 81, 119, 94 | 120, 116, 113 |
| One order, ms | 57, 84, 58 | 90, 84, 89 | 96, 96, 87 |

**It was hardly faster, though it waits for two rounds of fsyncs in place of three.** The guess that fsyncs were the cost was wrong: one write of the file takes 1.7 ms, and 1.3 ms with its connection kept open.

A trace then showed 11 writes and 57 messages for each confirmation. The map of confirmations kept a mark that nothing reads, and without it there are 8.4 writes. No longer sending a page back to its sender took the messages from 52 to 47.

Shorter writes also let a busy replica reserve its next number at once, so that another could only outbid it. A test's second writer was starved for half a second in 4 runs of 20. A replica now stands back for 30 ms after its own entry
if another was waiting, and 20 runs passed. With all three changes, alternately:

| | 0.4.0 | Now |
|---|---|---|
| One confirmation, ms | 35, 25, 26 | 33, 43, 28 |
| A second, from 32 callers | 169, 150, 178 | 132, 198, 163 |
| One order, ms | 44, 69, 49 | 87, 78, 65 |
| A second, from 32 callers | 164, 193, 199 | 115, 83, 121 |

## Two refusals that had no known cause

**A racing calibration was refused with `too_many_missing`.** That had nothing to do with the race or the restore before it. With 10 hospitals the budget is 2, and the recorder pauses up to 3 for up to 1.5 s.
A calibration gave up after 40 refused questions in a row. `stalled_calibration.py` pauses three nodes, and three of four calibrations failed, one of them on a pause of 0.7 s.

The first fix was incomplete. It slowed down for questions that can't be sent, which end at once, and let a calibration start beside stalled nodes. Its unit test passed, but the script then failed four times of four, and the recorder failed again.
The main cause was that more than 40 questions are in flight when the nodes stall, and they all reach their deadline together. A calibration now gives up after 9 s of refusals, however many those are. The script then passed four times of four.

**A restored hub still refused after 10 s.** This was not reproduced. `slow_restores.py` plays that step in 150 orders of starting, and the slowest took 0.13 simulated seconds. The recorder did have a hole that gives this very symptom.
Its restarted hubs held no mark on their ports, so another test cluster could take one while they were down. One hub that can't start keeps the others from trusting any token. That is not proved to be what happened. The recorder now keeps the ports, and prints the hubs' logs.
