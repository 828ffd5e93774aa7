# Trying to break the ledger

A reader who had not written [the ledger](ledger.md) went through its code and the promises, and then ran what looked weak. The scripts are in
[experiments/breaking-the-ledger](experiments/breaking-the-ledger). Real clusters had 5 hospitals and 3 replicas, on two cores of a busy machine.

No acknowledged write was lost or undone inside the chain. Every find lay at its edge, in a write that never reaches it. The explorer and
the simulation judge the chain, so they could not see those.

## What broke

| Find | Shown by | Outcome |
|---|---|---|
| A refused lift or `issuer add` beat a later bar or removal at the same hub, if that had no majority. 0.4.0 put a failed grant in the map, where the restriction saw it. The ledger leaves it in an undecided entry. | The real classes, on a simulated network | Fixed. `tests/epoch/test_late_grants.py` |
| A stalled lift ended a later quarantine that had no majority, since it lists the holds only when it arrives. | `late_grants.py` | The same fix |
| A removal that found nothing said 404 and made no entry, so a stalled `member add` landed after it. | `late_grants.py` | Fixed |
| A late copy of a pruning counted the calibrations again, and pruned more. | The real classes | Fixed |
| An answering-only hub's redirect escaped the query twice. A bar of `ada%40north` that followed it would bar another name, and be acknowledged. The client library builds its own URL, so only raw HTTP met it. | A real hub's `Location` | Fixed. `tests/faults/test_answering_hubs.py` |
| A refused lift that only one hub holds still beats a later bar with no majority at *another* hub. | The real classes | Fixed, by [holds](holds.md) |

No version can mend the last. The second hub can't tell an earlier entry that it has missed from a later one. Each bar would need a key of its own, which a lift
must name, as quarantines have. An issuer's removal would need the same.

## What held

- `losing_disks.py 1 60`: four callers corrected diagnoses, and two issued and revoked tokens. They gave up on many requests after 20 ms, and sent 576 late copies.
  There were 16 kills, pauses, wipes, rollbacks and restarts of everything. Of 576 acknowledged writes, none was found undone when it was read back, and all replicas voted again within 6.4 s.
- It then lost every replica's disk, restored an old backup, revoked a token, and restored a newer backup that had issued that name again. The revocation stood, and did not hide the loss.
- After the fixes, seed 2 ran three times, once with only wipes and restarts of everything. One run passed. In two, the cluster did not settle after a restart. The second of those kept its logs:
  another test cluster on the machine had taken the answering-only hub's port while it was down. The first fits that too, but left no log. So run it alone.
- `old_clients.py`: both releases' commands revoked tokens at each step of an upgrade from 0.4.0, with a disk wiped halfway and one put back from before it.
  0.4.0's `quarantine --lift` and `member remove` get 409 from upgraded hubs, as the changelog says. A hub that was put back to 0.4.0 afterwards crashed as it started.
- 90 first confirmations from 48 threads, over three hubs, were all acknowledged.
- During an upgrade a restriction takes its version from `highest_version`, which looked as if it could lag the map. Four seeds did not show that.

## Rough edges that lose nothing

- Of three equal first confirmations that were sent at once with no request id, one was acknowledged, in 30 trials of 30. The others got 409 or 503, though their value stood.
- An abandoned write can land between a later one's revision and that write. The later one then gets 409, and must be sent again. That befell 13 of 443 corrections that reached a verdict.
- A repeated confirmation makes an entry too. So a caller that sends 10,000 again each night reaches the million writes in 100 nights, after which no hub takes a correction. This was read, not run.

## Distant replicas

A replica outbids another's number after 50 to 100 ms, which is less than a distant round trip. `distant_hubs.py` simulates confirmations at three replicas, and
`patience.patch` waits two measured round trips instead. Each cell has the range of three seeds, in seconds. No write was refused.

| Round trip | A second | Median | With the patch | Longest | With the patch |
|---|---|---|---|---|---|
| 80 ms | 2 | 0.5 to 0.6 | 0.5 | 1.3 to 1.5 | 1.0 |
| 80 ms | 20 | 1.0 to 1.1 | 0.9 | 2.6 to 3.1 | 3.2 to 5.0 |
| 200 ms | 2 | 2.8 to 3.3 | 1.6 to 1.7 | 4.9 to 8.5 | 3.0 to 4.7 |
| 200 ms | 20 | 3.4 to 3.5 | 2.3 to 2.5 | 7.6 to 10.6 | 6.7 to 8.3 |

The patch was left out. It lengthens one tail, and is another control loop. Passing waiting commands to the replica that holds the number would end the contest itself.

The first run showed refusals, and was wrong. The test rig's clock stands still, so replicas kept reserving the very same number.
