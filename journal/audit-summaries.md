# Keeping who asked, and what came back

## The problem

The audit record was one set of files on the hub that answered. Replacing that hub lost it. Its entries named an open
epoch's conditions by their places in the catalogue, so `prune` made them unreadable. And at 3,450 bytes an answer,
the default 10 GiB held three hours at 300 a second. Nearly all of those bytes are the nodes' replies, which only
`explain` needs. So the record was split, and only the small part is copied and kept by date.

## How to store it

Bytes an answer, on made-up answers that reach three hubs at 300 a second. The last column is `benchmarks/audit.py
disk`, and the others are `experiments/audit-rows/rows.py`.

| The set | A SQLite row each, with places | Compressed blocks, with names | **Blocks, with steps between places** |
|---|---|---|---|
| 8 of 1,003 | 118 | 189 | 106 |
| 100 of 1,003 | 310 | 826 | 415 |
| All 1,003 | 4,122 | 1,265 | 141 |
| 8 from a list | 332 | 189 | 209 |

The middle column leaves out SQLite's own overhead. I expected rows to be far larger than blocks. For small sets they
are not, since the hash is 32 bytes that nothing compresses, and for sets of 100 they are smaller. Blocks won on the
bad day: when unfinished nodes fill every set with precautions, rows take 107 GB a day and blocks 3.6. They also give
replicas something to count, 30 a second in place of 300. The price is that a search by caller reads every block of
its period, at 290,000 answers a second for small sets.

Each volume starts with its own copy of the catalogue's names, and so needs no epoch. A shared table of catalogues
would be smaller, but would need its own copying and its own deleting.

The replies stayed in their files. SQLite would write each twice, and the old files must open anyway. Their index of
times moved from a file into memory, so the first search for an unknown id after a start reads every file again.

## How to copy it

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| The answer waits for a second disk | It puts two syncs and a round trip on every question, and a lone hub could no longer answer. |
| As standing orders | Those are all held in memory. |
| As blobs, like epochs | Replicas compare whole lists of names, and there would be millions. |
| A place in each other replica's log | A rollback makes the place wrong, and finding that out means reading everything. |
| **A count of blocks for each volume** | Chosen. A run of a hub never reuses a volume, so a wiped or rolled-back disk only has lower counts. |

Nothing in it depends on voting, so a hub that only answers could take part as it is.

The first version passed every block on at once. Among three hubs each was then sent up to six times, and summaries
cost 0.12 to 0.25 cores at 300 a second. Holding other hubs' blocks back for a second made that 0.09 to 0.13. It also
delayed a wiped hub's recovery, which two tests caught, so a new link is offered everything.

A test with a ruined database found that blocks in memory were not sent if the file could not be read. That is when
the other replicas matter most.

## Days, with clocks that jump

[The earlier design](audit-disk.md) refused to keep by date, since one clock that jumps 20 years would delete
everything. With copies there are several clocks. A replica deletes a day only if it is too old for every replica in
reach, and those are a majority. The same minimum settles differing `keep_days`. A single replica has no such guard.

Deleting six hours' blocks in one go took 16 s, under the lock that new blocks need. It now takes 2,000 a second.

## Backups that say what they lack

A hub that had never been given an order had no `orders.sqlite`, so a backup could not tell that from a lost file.
A hub now makes the file once it knows that it is current, and a backup requires it.

Whether a replica is behind is known only to the running hub, and `hub backup` has no token to ask it with. So the hub
keeps the reason in a file. Being behind is a warning and not a refusal: the last replica standing is cut off too, and
it is the one that most needs a backup.

## The size of summaries in 0.5.0

| The set | One summary | A day at 300 a second |
|---|---|---|
| 8 of 1,003 conditions | 106 bytes | 2.8 GB |
| 100 of them | 415 bytes | 10.7 GB |
| All of them, as precautions | 141 bytes | 3.6 GB |
| 8 from the caller's own list | 209 bytes | 5.4 GB |

Those are from `python benchmarks/audit.py disk`, on made-up answers. [Entries](../docs/results.md) are about 30 times as large.
With 6.5 million summaries, a wiped hub took 45 s to copy them, a backup 31 s and a restore 21 s. `audit --caller` reads every answer in its period, so give it a `--since`.

At 100 questions a second on one machine, the two disks add about 1.5 ms to an answer.
[The journal](way-in.md#a-second-look-most-of-the-cost-is-for-waking) has the method.

## A full disk and `calibrate`

The hub showed `voting: true` because its small state file still fitted, and because any small write cleared the error
of a large one. The protocol counts votes only on what the proposer's own disk holds, so that hub can't hand the epoch
on. The client moves the calibration instead. The others still wait 15 s for the full hub's table.
