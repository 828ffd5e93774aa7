# A running hub that lost its disk lost its last summaries

**Found by** the review that opened the round, and left by [the first fix](answer-before-record.md), whose answers wait for one disk.

**How it showed.** At 300 questions a second, killing and wiping the hub lost 10 to 33 summaries in each of six trials. By reading, a
confirmation at the answering hub could also be acknowledged while only that hub had the summary. It would outlive the disk, but `audit` would not list it and
nobody could correct it.

**What can't be had.** A hub that reaches no other must go on answering. Its summary is then on one disk when the answer leaves, and is lost with that disk.
A hub can't tell a cut link from a slow peer, so the same holds for any bounded wait. `test_a_cut_off_hub_that_loses_its_disk_loses_no_summary` shows it.

**Fix.** While a replica is linked, an answer waits until any one of them has the summary's block on disk, so one paused peer holds nothing up.
After 0.25 s it leaves, and no answer waits until that block is copied. A block is packed at once for a lone answer, and after 20 ms for overlapping ones.
A confirmation needs a majority anyway, so it always waits for the copy, and is refused with `not_saved` after 3 s. No format or message changed.

**Measured** with `benchmarks/audit.py live`, cut to 15 s and spread over three hubs, on 7 hospitals of 2,000 notes. It had 18 shared cores, at a load average
of 50 to 70, so the waits are mostly the scheduler's.

| | Median, ms | p99, ms | Bytes an answer | One at a time, ms | Lost in a wipe |
|---|---|---|---|---|---|
| Before, six runs | 9 to 65 | 65 to 257 | 88 to 92 | 9, 21 | 16, 10, 24, 32, 32, 33 |
| After, four runs | 120 to 188 | 256 to 446 | 96 to 103 | 12, 15 | 0 in all six |

Each hand-over to a thread took 13 to 30 ms at a load of 108, and a copy had three. Two were then removed for small blocks. The only pair of runs after that was at a load
of 139, with medians of 101 ms before and 441 ms after. So it is not known what that saved, and a starved hub does pay the whole 0.25 s.

**Wrong guess.** The disk was not the cost: on a memory file system the medians were 9 and 120 ms.

**Not tried.** Sending summaries to the peer's journal would keep blocks large, but needs a new message. Resting for some seconds after a late
copy would spare a starved hub the wait, and lose summaries just when hubs are in trouble.

**Cost.** The waits above, and about twice as many blocks at that rate.

**Tests.** `tests/hub/test_audit_copies.py`.

## The cost on the main job

`932df4e` and `eabc5a4` ran in turn, three times each, on a machine of 32 cores that ran nothing else. Its host kept the first three runs waiting for cores.
The job was `benchmarks/cluster.py WORKLOAD open honest --seconds 20 --seed 1 --slow`, on 40 hospitals of 50,000 notes at 300 questions a second.
The difference is that of all the round's fixes. Before this one, [the median was 23 to 28 ms](answer-before-record.md#the-cost-with-the-sync).

| | p50, ms | p99, ms | Cores | Of those, hubs | Answered | Coverage | Mean size |
|---|---|---|---|---|---|---|---|
| `932df4e` | 11.5, 16.2, 8.9 | 96, 131, 33 | 8.0, 8.3, 7.8 | 2.7, 2.8, 2.6 | All | 98.4% | 1.80 |
| `eabc5a4` | 141, 63, 86 | 391, 134, 166 | 8.5, 8.2, 8.8 | 3.2, 3.3, 3.4 | All | 98.2% | 1.63 |

Later, `37c6a36` was timed against the release in the same way. All questions were answered, with the same coverage and sizes as above.

| | p50, ms | p99, ms | Cores | Of those, hubs |
|---|---|---|---|---|
| `932df4e` | 10.8, 9.2, 9.2 | 36, 35, 31 | 8.4, 7.9, 7.9 | 2.9, 2.7, 2.7 |
| `37c6a36` | 112, 95, 89 | 181, 171, 165 | 9.0, 8.7, 8.7 | 3.5, 3.5, 3.4 |
