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
