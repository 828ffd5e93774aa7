# The audit record on a full disk

This is about the entries, with the nodes' replies. [audit-summaries.md](audit-summaries.md) says how the small part
later got its days, despite the wall clock.

## The problem

At 0.1.0 the record had no limit by default, and it shared a disk with the epochs. Three things went
wrong when that disk filled:

- The hub could no longer store an epoch. Once the other replicas moved on, it refused everything.
- The alert said "0 answers went unrecorded" while up to 20,000 waited in memory. The count was only
  of those beyond the 20,000.
- An orderly stop tried one more write, and dropped the waiting entries without a word.

Reading the code showed a fourth. A write that failed part of the way left a torn file, and each
retry began a new one. With `audit.files` set, such files could push out good ones.

## Retention

| Option | Why not |
|---|---|
| A number of days | It doesn't bound the disk: a day is 30 GB at 300 questions a second. It also trusts the wall clock, and a clock that jumps 20 years, as in `chaos`, would delete the whole record. |
| The existing `files`, set in new kits | Each start opens a file, so a hub that restarts often would push out its record with tiny files. |
| **A number of bytes** | Chosen. It needs no clock, and restarts don't change it. |

New kits say `keep_bytes` of 10 GiB, about 9 million answers. The default in the code stays "no
limit", so an upgraded hub deletes nothing.

## Room for epochs

Retention alone is not enough, since the disk may be smaller than the limit, and an upgraded hub has
no limit. The options were to delete old files when space runs low, to hold a ballast file that is
freed for an epoch, or to stop writing early.

Deleting would let any other program that fills the disk erase the record. A ballast file needs the
epoch store to know about it, and takes its space from the first day. So the record stops 1 GiB early,
or at half of a smaller disk, and the alert is raised while epochs can still be saved.

A stop may use half of that room. The 20,000 waiting entries are about 23 MB, so they are saved, and
a hub that keeps restarting still can't use the room up.

These were choices of design, and were not measured against each other. `tests/hub/test_audit_files.py`
fills a mounted 2 MiB file system where it may mount one, and an imitation of one for any user.
