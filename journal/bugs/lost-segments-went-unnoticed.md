# Lost and rotted segments went unnoticed, or cost more than they held

**Found by** [a second reading](../segments-second-reading.md), which left them as known issues.

| How it showed | Cause | Fix |
|---|---|---|
| A segment that rotted in a folder of backups stayed so | Only its size was compared | Each backup reads a random thirtieth of them and 1 GiB more. A small record is read whole. |
| With no other replica, a day's last segments could go with no alert | The files' names were the only list | SQLite keeps where each volume's segments end. A lost whole day shows too, and a backup warns. |
| With all of today's gone, `audit` failed | Only they had the conditions' names | The tail gets stand-ins. It is not sealed with those until it is about to expire, since a file may return. |
| Answers beyond a gap that all replicas share were not copied, and could not be confirmed | Counts stop at a gap | The writer begins a new volume, and the old tail is sealed at once. Hubs tell how far such volumes go, and a confirmation goes by that. |

The last one's test showed a fifth fault. With a volume's first segment gone, the child process that seals called the sound `summaries.sqlite` damaged, and never sealed its tail.

**What I did not do.** The reading had proposed keeping the blocks of names in SQLite. A replica that fetched its segments never had those, and a quiet hub would store each catalogue twice.

**Tests.** `tests/epoch/test_lost_segments.py`.

**Cost.** A backup to a folder reads more: about 7 GB for a record of 170 GB, by arithmetic. A rotted segment in so large a folder is found after 25 backups on average. Sealing writes one more row.
