# One lost disk loses nothing

## The problem

In 0.6.0, four things were on one disk alone.

| What | Lost with |
|---|---|
| The nodes' replies, which `explain` needs | The answering hub's disk |
| The summaries of a hub that could reach no other | That hub's disk, or its forced removal |
| The keys to the last callers' names in nodes' records | The hub's disk |
| The last 10 s of a node's own record | The node's power |

Each had its own path to its disk, and [those paths had nearly doubled the wait](cost-of-the-fixes.md). Long histories and a faster writer
need the same files, so all three are designed here together.

## The design

**One write on a question's path, at each of two hubs.** An answer's summary carries its entry, which has the replies, as one more field. So the
frame that already goes to two journals holds everything, and one sync at each covers it. No other file, thread or wait is on the path. A hub of
0.6.0 skips the field, so the link needs no new message.

**The journal is a write-ahead log, and everything else is made from it afterwards, in bulk.** A file ends after 30 s or 16 MiB. Its summaries
have gone into blocks by then. Its entries are compressed into the files of entries, and it is deleted.

**A hub that reaches no other uses the nodes as its second disk.** It seals the frame, sends it to 2A + 1 members, and waits for A + 1 to sync it.
Any hub that has a partner then collects such deposits, puts them in two journals, and lets the node delete them. So the way back is the same
whether the lone hub returned, lost its disk or was removed, and nobody needs to find out which.

**A node asks for what its record lacks**, once on each link. It names the hub's last process, whose key to callers' names the hub derives from
the shared secret. After an unclean stop it names the stretch of time that it may have lost, and hubs send its replies from their entries.

## Two ways to keep the replies

Both were built. The loser is in [experiments/replies-from-nodes](experiments/replies-from-nodes), as a prototype whose fetching reads nodes' files with no link.

- **Frame.** The replies go to the second hub.
- **Digests.** The second hub gets a keyed tag of 4 bytes for each reply, and one answer in 100 is copied whole. `explain` fetches lost replies from the nodes'
  records. One digest of them all would not do: with one reply withheld it can check no other, and can name nobody.

`measure.py` there puts 300 made-up answers a second on record at one of three real hubs, open loop, with no nodes. The three shared three cores and one disk of a busy VM.
Each cell has three runs, made in turn, of 17 s with 40 nodes and 5 s with 250. The time is all three hubs' for an answer. About 580 µs of it is spent with no record at all.

| | 40 nodes: hubs' time, µs | p50, ms | p99, ms | 250 nodes: hubs' time, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 0.6.0 | 2,949, 2,778, 2,449 | 3.2, 3.0, 2.4 | 13.0, 13.8, 8.7 | 3,248, 3,435, 3,412 | 4.9, 7.3, 4.0 | 85, 124, 17 |
| **Frame** | 2,160, 1,967, 2,024 | 2.4, 2.1, 2.2 | 7.4, 7.5, 7.4 | 5,498, 5,028, 5,514 | 6.9, 5.8, 8.5 | 31, 62, 63 |
| Digests | 2,457, 2,220, 2,149 | 3.2, 2.4, 2.4 | 11.6, 7.6, 8.0 | 3,818, 3,571, 3,695 | 5.2, 5.5, 5.4 | 86, 76, 30 |

| | Frame | Digests |
|---|---|---|
| Replies' bytes to the second hub, at 40 and 250 nodes | 3,700 and 193,000 | 160 and 1,000, and the sample |
| After a lost disk, `explain` reaches back | As far as before it | As far as the shortest record: 4.4 and 1.1 hours at the default size |
| One liar, or one node that is away | Changes nothing | Is named, but the set can't be computed again |

**The frame was kept.** With 40 nodes it is the cheapest, since hashing 40 replies in Python costs more than sending them. With 250 it takes about 45% more of the hubs' time than digests, and **about 60% more
than 0.6.0**, since two hubs now compress 58 MB a second. But digests fail just when `explain` is wanted, which is after an attack. Smaller replies are the cure for that cost. The runs at 250 are too short and noisy to rank the p99.

**A wrong guess.** Work that is off the path seemed free. But moving a whole 16 MiB file at once took about 130 ms of a thread, and p99 was then 34.5 and 23.5 ms, against 17.0 and 13.5 for 0.6.0. An 8 s run had
hidden that, since no file ended in it. The move now rests for 10 ms after each 128 KiB, unless it is behind.

**Not built:** keeping the journal's files as the files of entries, which would write each byte once. Every 30 s would then leave a file with its own copy of the catalogue, and nothing would be compressed.

## A node's record

These are a node's µs for a lone question, from three runs of `benchmarks/node_wakes.py` with the variants side by side. Each node got only some tens of batches a second, so a flush is shared by far fewer than at 300 questions a second.

| | µs | An idle second, µs |
|---|---|---|
| 0.6.0 | 572, 624, 567 | 3,373 |
| The file kept open | 491, 541, 481 | 3,441 |
| **And flushed every 0.2 s** | 542, 596, 535 | 3,966 |
| No record | 412, 449, 409 | 3,275 |

So an open file halves the record's cost, and at that low rate the flushes take back over half of the gain. Each line still looks at the file's name, so that a file which is moved away loses nothing.

| To refill a gap | Verdict |
|---|---|
| Flush before scores leave | [Tried twice, and undone](bugs/power-cut-lost-the-nodes-record.md) |
| Each hub keeps each link's last seconds in memory | Not built. It would give back every score, but adds to the path, takes 200 MB with 250 nodes, and is lost if the hub restarts before the node does. |
| **Hubs read their entries** | Chosen. It costs nothing until it is needed. It gives only replies to answered questions, so the rest of the last 0.2 s is still a known issue. |

A node writes an empty frame every 10 s, or a gap after a quiet night would have hubs read the whole night. It asks after any unclean stop, since nothing portable tells a kill from a power cut.

Keys to names first seemed to need no asking, with one tree for each hub and its leaves numbered by the time. But a clock that is set back would then use keys that nodes already have.

## Deposits

| Option | Verdict |
|---|---|
| Send callers to a hub that has two disks, as 0.6.0 did | Deleted. It could not help a hub that was truly alone, and refused callers who reached no other. |
| The lone hub releases its deposits once they are copied | Not built. A lost or removed hub needs collecting anyway, and that covers this case too. |
| Send to just A + 1 | Not built. With 8 liars of 40, nine in ten answers would wait for a second round. |
| Erasure codes | Not built, and the next fix to try. Replies would cost 2.5 copies and not 2A + 1, which is 19 MB an answer with 250 nodes. But a collector must then line up pieces from many nodes, in bounded memory. |

So a deposit drops its replies when the line or the nodes' room is short, and that is still a known issue. A lone hub's wait was not timed on real processes.
A consortium of one hub makes no deposits, since no second hub could ever release them.

A first version released a file after reading as many pages as it would take, whole or not. A test of the largest answer led to that before it was used.

## What comes next, and where it fits

Neither is built.

**Segments.** The step that empties a journal file is the only writer of history, so segments replace only that step and its readers.

1. Write each ended file's summaries to an immutable Parquet file, sorted by caller and time, with its range of times in its name. An id holds its time, so names
   are the index by id, and row groups' statistics the index by caller. Merge an hour's files into one. Until then the journal answers searches, as it does for entries.
2. Write its entries to a second file of that name, so that replies can age out sooner. Only the hub that answered should keep them once another has copied that file.
3. Copy whole files between replicas by name, with a window. That replaces `exchange.py`, `blocks.py` and the SQLite store, whose volumes convert one way.
   It also gives replies a second disk again after one is lost, which nothing does today. Backups and archives then copy only new names.
4. An hour's file for 40 nodes at 300 a second has about 1 million entries. Seven days of replies need columns by node, and the smaller replies of a live question.

**A native writer.** `Journal` has one operation: write these bytes at this offset of an open file, sync, and report. A thread in C can take that over with no change of format.
Files are made, and room is checked, only as one begins or grows.
