# A muting's trial gives way

## The problem

The outside check's `outages` failed on calibrations that took over 60 s. One child process does a hub's slow work, and a calibration has about ten steps there. With liars flooding, each step
waited for the table of a muting that was then turned down. One hub built five such tables in one calibration. A new epoch's own build waited in the same way, at every replica.

| Option | Outcome |
|---|---|
| A second child for trials | On paper only. Two builds at once would not fit in 1.5 GB at 250 nodes. |
| Serve the calibration's steps first | On paper only. A trial would still begin between two steps, and each took up to 29 s. |
| No trials while a calibration runs | On paper only. Scoring can take an hour with a slow model, and a flood would stay unmuted at a lone hub. |
| **Kill the child, when a calibration or a new epoch needs it** | Shipped. Trials still run during the scoring. |

A new child must start and take the calibration again. A trial of the very table that the new epoch needs is spared, since all hubs tend to try one muting together.
A trial that gave way starts again unless a later epoch is written. Otherwise liars could flood only while a doomed calibration concludes.

Reading that code showed a second wait. If another hub's muting was saved first, the calibration chose its ramp again, which takes 22 s at 250 nodes. A calibration ends such mutings, so the choice was the same.
It is now repeated only if the muted nodes differ.

| 45 hospitals and 5 replicas on 8 cores | Before, beside another cluster | After, alone |
|---|---|---|
| A calibration with a chain dark | Over 60 s | 42 s |
| One with a region lost | Over 60 s | 27 s |
| The slowest recovery | Over 30 s | 7 s |

So not all of that gain is this change's, and the second run played only those two outages. Of the 42 s, 18 go on choosing the ramp, while the four other hubs' trials share the cores.

At 10 hospitals the whole part ran. Its calibrations passed, and the slowest recovery took 4.6 s. Two other checks failed, both by faults of their own, and pass on that record now:

- A hub was paused 69 ms after an answer, and killed in that pause. The answer's summary was on every replica, but its replies were lost, as a kill may do. The check counted its second of grace from the kill, and now counts from the pause.
- A forgery lowered the first epoch's rank. That epoch had a discount, where a lower rank is allowed. It now forges an epoch that leaves nobody out.

## Slow calibrations while a hub is paused

The pause is not the cause. A proposer waits for the tables only of replicas that it has heard in the last second, and saving needs only a majority. Above, the calibration with two hubs gone was the quicker one.
The slow ones on record had a node that set the pace for all, which [no longer happens](own-pace.md), or ran beside floods and their trials.

## The restored hub that refused for 10 s

I read everything between a restore and the first trusted token, for a wait that long. Dialling retries within 0.5 s, the protocols resend within 0.5 s, and a failed copy is retried after 2.
Only two waits last 10 s: a handshake with something that accepts and stays silent, and the retry of a disk that refused a write. Both need a fault outside the hubs.

But the recorder's 10 s ran from the start of the processes, and after a restore no hub trusts a token until *every* replica is up. `experiments/slow-restore/restores.py` timed the two parts apart, 30 times on one core.
The three hubs took 2.6 to 6.7 s to start, and trusted the token at most 0.5 s later. The two slowest starts had a test run beside them. The failure came on cores that were 79 to 98% busy.
So a slow start is the likeliest cause, and [a taken port](compacting-the-ledger.md) the next. Its logs were not kept, so neither is proved.

## Memory

With 250 nodes, `size_bound` held the whole sample's levels and several copies of its votes. It now takes a few questions at a time, in two passes, since the choice of liars rests on the whole sample. A forecast does the same.
Keeping the blocks between the passes would spare a second gathering, but they grow with the catalogue.

| The builder's peak, with 25,000 cases | Before | After | Result |
|---|---|---|---|
| `size_bound` | 593 MB, 1.1 core-seconds | 167 MB, 0.6 | The same |
| A forecast | 404 MB | 186 MB | The same bytes |
| Proving the planes | 361 MB | 354 MB | |

The whole hub still reached 1,406 MiB, as I had not looked at the guide, which a first calibration fits. Dropping its copies of the lifts took that fit from 671 MB to 515, with the same guide.
Looking each node's lifts up in turn gave only 579, and took 4 s longer.

## Power loss

Tables were never synced, as a torn one fails its check. On real machines, every hub lost power at once, and each then spent 7 to 9 s on its planes. Those are 56 kB, so files of up to 8 MB are now synced.
I first synced every table, in pieces. But a hub stops voting when any write takes 3 s, and 220 MB can take that on a sound disk.
