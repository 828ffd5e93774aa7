# What a long history slows

`benchmarks/history.py` gives a small cluster a month of audit files or a year of epochs, and times the commands. The
times here are from a busy machine with a busy disk. [The results](../docs/results.md) has a quiet one for `explain`.

## Finding an audited answer

`explain` took 16 s behind five days of files, because the search read every block's header in every newer file. An
unknown id was the worst case, and the usual one: the client asks every hub, and only one has the answer.

| Option | Why not |
|---|---|
| Bisect the files by their first block's time | A clock that jumps back would hide answers, and no search could safely say "not found". |
| End each file with its span of time | A crash leaves none, files from 0.1.0 have none, and a search still opens 13,000 files. |
| Keep the spans in memory | The first search after each start pays in full. |
| One small file of spans, as a cache | Shipped. |

The writer notes a file's span when it starts the next one, which also covers a crash. A span counts only while its
file has the same size and date, so moving files about, or deleting the cache, can't hide an answer. Files with no
span are tried likeliest first, and noted as they are read. So the first search for an *unknown* id among files from
0.1.0 still reads them all, once.

## A year of epochs

I expected start-up to be the problem. With 36,500 records and 1.1 GB it took 1.3 s, since a hub only lists the names
and checks the files in the background. The trouble was elsewhere, wherever records were handled one at a time.

| Step | Cause | Change |
|---|---|---|
| `restore` took 147 s | Two fsyncs for each record, in turn | 16 files at once |
| A wiped replica's recovery | The same, and a round trip. Each arrival also sorted every name again for the inventory. | 24 records at once, and the names stay sorted |
| The first `prune` after a start took 18 s | A trip to a thread for each record | 100 in a trip |
| Every new epoch | Finding the newest parsed every name, on the event loop | The records stay sorted |

With the changes, 15,000 records took 26 s to restore and 36 s to copy to a wiped replica, so a year still takes a
minute or two. The change to `prune` has not been timed. A backup of the year took 15 s.

After the changes, `py-spy` shows a recovering replica in the file system's calls: creating, syncing and renaming. Going
much faster would take many records in one file, which is a new format. A running checksum for the inventory would
also be cheaper, but replicas of 0.1.0 compare theirs with it during an upgrade.
