# A missing or damaged segment cost more than its own summaries

**Found by** [a second reading](../segments-second-reading.md), before any release had segments.

| What happened | Cause | Fix |
|---|---|---|
| A damaged segment was moved away, and a backup from before its sealing was restored, as the manual says. The summaries did not come back, and the restore counted them as restored. With no segment in the backup it failed instead. | Blocks could only continue a tail. | Those that can't are written as segments. |
| A restore onto an old disk dropped the backup's newest blocks, if the backup had lost the segment that covered the disk's tail. | The same | The same |
| A backup said nothing of a lost segment just before a tail. | It looked for gaps only between segments. | It counts the tails too. |
| With all of a volume's segments gone, every backup failed, and called the sound `summaries.sqlite` damaged. The manual would have had that moved away too. | A tail that began late passed for damage. | In format 2 that is a gap, which the backup names. |
| A segment that was cut short in a folder of backups, or in an archive, spoilt every later backup in silence. | Only its name was looked for. | Its size is compared, and a write replaces a damaged copy. |
| A running hub whose last segment was moved away dropped each new block, and its journal grew until a restart. | Its blocks no longer continued its count. | Its own blocks may follow a gap, and the journal waits only for those that it has yet to save. |
| `audit` gave a short list with no warning during a restore, or with segments missing. Replicas that copied from the restored one knew of no gap if whole volumes were still to come. | Only the restored hub's alert told of it. | Reports say that a hub is restoring, and the page names the gap in `unread_hubs`. |
| An archive stayed empty with no alert, if a hub with under 16 MiB a day could not seal. Its summaries were then deleted at their time. | Small days raised no alert. | They do if there is an archive. |
| Replies that a slow clock had dated were deleted within a day of its correction. | Their days were counted from the answers' own times. | A block's latest time is never before the paced day. |

**Cost.** A `stat` for each segment in a backup, and one field in a report. No change of format on disk.

**Tests.** The last five in `tests/epoch/test_incremental_backups.py`, the last five in `tests/hub/test_segments.py`, the last in
`tests/simulation/test_segments.py`, two in `tests/hub/test_archiving.py`, and `test_replies_that_a_slow_clock_dated_are_kept_for_their_days`.
