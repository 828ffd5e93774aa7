# A killed hub lost the summaries of its last answers

**Found by** the review that opened the round. At 300 questions a second, six kills each lost 14 to 38 summaries of
answers that callers had received, though the disk survived.

**Cause.** Summaries waited in memory for the next block, every 0.1 s.

**Fix.** An answer waits until its summary is written to a journal (`audit_journal.py`), in batches, on a thread of its
own. The next start gives the store what it lacks. A write that fails or takes 0.25 s releases the answers and raises
the alert. A hub whose background task crashes now closes its record too, which was seen only by reading and has no
test of its own.

**Measured** with `benchmarks/audit.py live`, cut to 15 s and without the wipe: 3 hubs, 7 nodes, 4 cores of a VM whose
load average was 75 to 140. Other work moved the figures far more than the change did.

| | Median, ms | p99, ms | Lost in each kill |
|---|---|---|---|
| Before, two runs | 35.6, 36.2 | 106, 244 | 38, 19, 24, 29, 30, 14 |
| Written, two runs | 38.9, 39.8 | 226, 118 | 0 in all six |
| Written and synced, two runs | 68.9, 16.5 | 150, 51 | 0 in all six |

**Tried and dropped.** Syncing each batch would cover a power cut too. Its two runs settle nothing about its cost.
It was dropped because it ties every answer to the device's speed, and there was no quiet machine to test that on. So a power cut still loses about 0.1 s.
Writing a block of the store for each batch was not tried: blocks of one answer compress and copy badly.

**Cost.** The wait above, and a new kind of file, which older hubs ignore. No change of protocol.

**Tests.** `test_a_hub_that_is_killed_as_it_answers_loses_no_summary`, and five in `tests/hub/test_audit_summaries.py`.

## What its tester found

A hub whose clock was 100 days slow lost 15 of 363 summaries after a kill, since recovery filed them under their own date, and they
expired. They are now filed under today's at the earliest. After a start on a full disk, recovery waited for a 30 s timer, and now follows
the first write that succeeds. The last two tests of `tests/hub/test_audit_summaries.py` show both. While that disk stays full, the other
replicas still say 404 for those answers.

The next tester showed that both are half fixes. A clock that is still slow at the restart loses them all the same, since recovery comes before
the links. And a disk that is only nearly full sets no error, so recovery waits for the timer, with no alert. The next section closes both.

## Waiting for a disk

**Fix.** The journal is now synced, in the same batches. Its files are filled with zeros ahead, so that most syncs change no metadata. If the
journal fails or stalls, an answer waits for the store or for a second replica. Packing had shared a lock with the store's write, so a stalled
disk had stopped the copying too, and they are now apart. With no disk in 2 s the answer is refused with `not_saved`, and so is every question
until that summary is safe, which needs no probe. The 2 s are counted in steps, or a paused hub would refuse all that it had in hand.

Both half fixes came from a recovery that wrote straight to the store. It now packs what the store lacks and offers it like any new block, so it
is searched from memory, copied, retried and alerted on by the ordinary path. A file's name holds the replicas' date, for a clock that is still
slow. Backups read the journal. A replica that can't copy now says so in `GET /v1/audit`. Opening the store no longer writes to it.

Reading afterwards showed that a replica whose disk *stalls* raised no error, so it said 404 for answers that it had yet to copy. It now says `not_saved`.

**The false log line** was real. At a stop on a full store, `close` counted as unrecorded the summaries that the journal held, and the next start
found them. No answer can go unrecorded now, so the counting is gone. Closing the record after a crash has a test.

**Considered and dropped.** Committing each batch to the store, with no journal, needs no recovery. But it makes about ten times as many blocks,
and a sampled confirmation reads ten minutes of them. Answering on with an alert when no disk takes anything is what 932df4e did, and it loses
what can't be replaced.

**Cost.** A hub that reaches no working disk refuses, and so do all hubs if all their disks are full. No change of protocol. The journal's
format is the same, and 0.3.0 ignores it. A backup taken under load may count a few summaries twice. A running hub that loses its *disk* still
loses its last 0.1 s: waiting for a second replica each time would stop answers with two hubs down. [A later fix](second-copy.md) waits when it can.

If the store can't even be read at a start, up to a minute of summaries is stored twice. Searches list each once, and a backup counts both.

**Measured** with `benchmarks/audit.py live`, cut to 12 s, alternated, on 16 cores with a load average of 60 to 150. The load hides any cost of the sync itself.
The wait costs more, since it takes several turns of a busy loop. One synced append alone took 1.4 ms, 13 ms at p99 and 35 ms at most, of 2,000.

| | Median, ms | p99, ms |
|---|---|---|
| Synced | 110, 243 | 633, 1,371 |
| Written and not synced | 157, 525 | 500, 1,267 |
| No wait | 58, 141 | 252, 814 |

The testers' three scripts, with a slow clock, a nearly full disk and a full one, now find none lacking, of 323, 318 and 303.

**Tests.** `tests/hub/test_audit_journal.py`, and `test_a_hub_that_can_record_nothing_refuses_and_clients_move_on`. They replace two tests
that asserted the old choice, that answers go on unrecorded.

## The cost on a quiet machine

`benchmarks/cluster.py WORKLOAD open honest --slow --seconds 20`, on 40 general hospitals of 50,000 notes at 300 questions a second, on 32
idle cores. 932df4e and 1c122a7 ran alternately, three times each. That compares all of this round's fixes. This one is the likeliest cause of
the longer waits, but it was not timed alone.

| | p50, ms | p99, ms | Cores | Coverage | Mean set |
|---|---|---|---|---|---|
| 932df4e | 9.6, 10.0, 7.7 | 32.5, 35.4, 27.3 | 7.1 to 8.1 | 98.4% | 1.80 |
| 1c122a7 | 19.8, 19.0, 18.3 | 68.6, 62.4, 60.1 | 7.7 to 7.9 | 98.4% | 1.64 |

## The cost with the sync

`932df4e` and `efdcf43` ran in turn, three times each, on a machine of 32 cores that ran nothing else. The job was
`benchmarks/cluster.py WORKLOAD open honest --seconds 20 --seed 1 --slow`, on 40 hospitals of 50,000 notes at 300 questions a second.
The difference is that of all the round's fixes, and the sync's own share was not measured.

| | p50, ms | p99, ms | Cores | Answered | Coverage | Mean size |
|---|---|---|---|---|---|---|
| `932df4e` | 9.1, 9.8, 8.0 | 32, 37, 28 | 7.7, 7.9, 7.2 | All | 98.4% | 1.80 |
| `efdcf43` | 28.4, 22.7, 25.9 | 91, 69, 78 | 8.3, 8.0, 8.1 | All | 98.3% | 1.64 |
