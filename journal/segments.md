# A long history, in segments

## The problem

At 300 answers a second, 0.6.0 kept 26 million summaries a day in one SQLite file. Callers had no index. A wiped replica was sent one page
for each round trip. Every backup copied everything, and a restore unpacked it all before the hub could start. Replies were kept by size,
which came to hours, and `disk_low` came less than a day before the disk was full.

## The design

**A segment is a range of one volume's blocks, as a Parquet file.** A replica's count of each volume still says all that it holds, so rounds,
lag and retention are as they were. Only each volume's *tail*, of at most 16 MiB, stays in SQLite.

**Every hub seals its own copy**, in a child process that lives only for that. So no summary crosses a link twice, and a hub loads PyArrow only
when somebody searches a segment. The same step converts what 0.6.0 stored. Cuts depend only on the blocks, so replicas mostly make the same
files and can share an archive or a folder of backups. Nothing depends on that.

**Names are the index by time, and row groups' statistics the index by caller.** Parquet's own checksums cover only pages' contents, and a
flipped bit in a statistic would hide a caller's rows in silence. So the name has a checksum of the footer, and the footer one of each row group.

**Reports offer segments, and the replica pulls them**, three at a time from each hub, with 2 MiB of each in flight.

**A restore copies segments after the hub may start**, and the hub notices them in its folder.

## Measurements

`benchmarks/history.py` made one day at 300 answers a second: 25.9 million summaries in 150 files. Three hubs, seven nodes, the caller and the
relays that added 64 ms shared three cores and one disk of a busy VM, and every file was in the page cache. The figures for 0.6.0 were not
measured beside these. They are scaled from a run with 5 million.

| | 0.6.0, scaled | Segments |
|---|---|---|
| Bytes a summary | 105 to 120 | 71.1 |
| From a restore's start to an answer | 114 s | 5.7, 4.6, 5.3 s |
| And to its end | The same | 7.7, 6.5, 8.1 s |
| A wiped replica answers | | 3.1, 3.2, 3.5 s |
| And has it all, 64 ms away | 15 min | 18.1, 21.5, 18.7 s |
| The first backup | 210 s | 7.3 s, 1,844 MB |
| The next, 1,500 answers later | 210 s | 4.1 s, 1.2 MB |
| One caller's day, of 1,500 or 3,200 answers | 270 s | 2.4 s, which loaded PyArrow, and 1.6 s |
| Of 13,000 answers | 270 s | 3.6, 3.7, 3.6 s |

Sealing takes 23 µs of a child's time for each summary, which is under 1% of a core at 300 a second. The last row misses its target of 2 s.
The search itself takes 1.7 s of it, mostly about 8 ms for each file. The rest is three rounds between hubs, and 220,000 conditions in JSON.

For 90 days, 22,680 files of one byte stood in for segments. The store opened in 0.5 s, a backup with nothing new took 0.9 s, and a restore let the
hub start after 1.4 s, in one run each.

A question's path has no new code. `benchmarks/audit.py live`, with seven nodes on those three cores, gave a p50 of 32.1, 26.9 and 24.8 ms before, and
22.6, 22.3 and 21.7 after, in turn. The p99 was 75, 81 and 56 ms before, and 129, 49 and 53 after, and hubs took 1.12 to 1.16 cores in all six. So any
difference is lost in the noise. No segment was sealed, fetched or searched in those runs, and waits during that work were not measured.

With 0.6.0 as the third replica, and wiped, all three hubs listed every answer, and none sealed. After its upgrade all three did, and `explain` gave an
answer that 0.6.0 had stored. That was one run by hand, on real processes.

## Options that lost

| Option | Why |
|---|---|
| No blocks at all: each ended file of the journal becomes a segment, as [first planned](one-lost-disk.md) | Not built. Confirmations and `audit` need every replica to have a summary within a second, and a hub of 0.6.0 takes only blocks. So the exchange would have stayed, and every hub would have loaded PyArrow and merged files. The price is that there are two forms on disk, and the source grew. |
| The answering hub seals, and the others fetch | Not built. It saves two thirds of the sealing, but sends every summary twice, and somebody else must seal for a lost hub. |
| Turning segments back into blocks for a hub of 0.6.0 | Not built. It needs a column of block numbers for good. Hubs wait to seal until every replica says that it reads segments. |
| The hub fetches from the backup after a restore | Not built. An operator who unmounts the backup when the command ends would lose history. |
| Conditions' names in the rows | Not built. Each row group would repeat the catalogue. |
| Stronger compression | On one segment, zstd at levels 1, 6, 12 and 17 gave 70.8, 70.9, 71.4 and 70.9 bytes a summary. Brotli gave 70.9 and gzip 71.6. |

Of those 71 bytes the question's hash takes 32, the set 24.5, the id 12 and the time 2. The first three can't go below 32, 21 and 8.

## Wrong guesses

- A first measurement gave 69.3 bytes, with made-up ids that were six digits shorter than real ones.
- It seemed harmless to look only in the tails for what the journal holds, since a search lists each answer once. But a backup then counted
  answers twice.
- A tail that ended inside the volume's second segment was never deleted, since only its start was compared. New blocks could not follow it, and a
  restore dropped them. Such a tail is now sealed at once, and a restore first brings the segments that cover it.
- A hub deleted blocks as soon as it saw their segment's name, which its child might not have synced yet. It now checks and syncs the file itself.

## Disks

Replies are what can be spared, so the oldest make way whenever under 4 GiB is free. New kits can then keep seven days of them with no bound in
bytes. The days that are left come from the disk's own room, read each hour, and not from a model of what the hub writes. That counts logs, epochs
and other programs too. A window of exactly one day hides the daily deletion. The readings are in memory, so a hub says nothing for seven hours
after a start.

## Not built

**Confirmations did not expire** ([they now do](expiring-confirmations.md)), though [an erasure no longer rewrites them all](erasing-from-disk.md#shelves). They are a map whose summary must rise with
every change, so dropping an entry needs a *floor* in the map: a time before which unsampled confirmations and their erasures are dropped, and are
ignored in a merge. The floor must rank above the sum of versions in the summary, readers of the log must allow for keys that are gone, and no floor
may be set beside a hub of 0.6.0. Even then, 90 days would not fit the limit of 500,000 if more than 5,500 were confirmed a day. So unsampled
confirmations probably belong outside the map.

**A node's record is still bounded by size alone.**

**Erasure codes for deposits** would make nodes' room last several times longer, but a hub that is alone for long enough must still drop replies or refuse.
