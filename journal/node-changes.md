# What a node serves while things change under it

Figures are from `journal/experiments/node/`, on a shared 32-core machine. They run at the commit that
added this page.

## Catalogues

An open epoch's catalogue can be 32 MiB, and a link's frames are at most 4 MiB. The node pulls it, one
piece at a time. A push would have needed flow control of its own, and all three hubs would have sent it.
With a pull, a question waits behind one piece at most, and a download that
loses its hub goes on from the same offset at another.

A hub says what it wants, and does not say when to forget. If a node dropped a catalogue with the link,
a network blip would leave it missing for the seconds that preparing takes. So a hub's last word stands
until that hub speaks again. A restarted hub may at first want nothing, so the node also keeps what the
pinned epoch last asked for.

### Old plug-ins

A plug-in with only `score` is handed all the texts, and the node picks the best 50. Our first version
did that with `heapq`, to keep NumPy out of the node. It cost more than most scorers do:

| CPU time for one reply, without the scorer's own | 500 conditions | 10,000 | 20,000 |
|---|---|---|---|
| `heapq`, and the usual check of every weight | 0.15 ms | 2.8 ms | 5.9 ms |
| NumPy's `partition` (shipped) | 0.05 ms | 0.22 ms | 0.37 ms |
| A scorer with `for_catalogue` | 0.02 ms | 0.02 ms | 0.01 ms |

Such a plug-in never runs on the event loop, even if it says `inline`: it promised a millisecond for 50
candidates, and not for 20,000. While a thread is inside it, list questions queue too, since it may not
be safe in two threads.

There is a trap in `hasattr(scorer, "for_catalogue")`. A plug-in that extends the built-in scorer, or
forwards unknown names to it, has that method without knowing. Calling it would skip the plug-in's own
`score`, which may be where a hospital hides a sensitive diagnosis. So the node uses `for_catalogue`
only if it is defined at least as close to the object as `score` is.

## A change of scorer

Settings are part of the fingerprint, so a consortium that moved to a new scorer was down from the
ninth restart until the next calibration. Snapshots already rolled over without that, and the fix is to
treat settings the same way. The difficulty is that settings change across a restart.

| Option | Why not |
|---|---|
| Reload the configuration on a signal | A crash before the calibration still loses the old settings |
| A `[previous_scorer]` table that the operator writes | It is down by default |
| Record every setting that was ever opened | Ten edits would load ten models |
| Record only what the pinned epoch uses (shipped) | |

Serving old settings must not delay a privacy fix. A higher floor and coarser rounding are plainly
stricter. We also count a move from a plug-in to the built-in scorer, since that is what an operator
does when `doctor` says that the plug-in leaks. The price is that such a node is missing until the
calibration. A plug-in's own options can't be ranked, so the log says how to stop the old ones.

## A deleted snapshot

The node remembered snapshots by path, and mapped files outlive their names. An operator deleted a
wrong snapshot and indexed again, the new one got the same number, and the node calibrated on the
deleted notes. Never reusing numbers would not have been enough: the whole folder can be deleted, and
deleted notes should stop serving even if nothing replaces them. A snapshot is now known by its
manifest's inode and time, and one that has gone is dropped even while the epoch uses it.

The folder is looked at twice a second, as the certificate is. File notifications would need another
dependency, and don't arrive for changes that another host makes on a network disk.

## A scorer that fails

A node that takes a question and gives no scores is costly, since the rule must assume the worst of it.
`retries.py` asks a 1 ms scorer 300 questions a second, with a deadline of 400 ms. Each cell has the
share of questions lost, and the calls made for each question.

| Policy | Fails 10% at random | 50% at random | Always, on 5% of questions | Down |
|---|---|---|---|---|
| No retry | 11.2%, 1.0 | 47.7%, 1.1 | 5%, 1.0 | 100%, 1.0 |
| Until the deadline | 0%, 1.1 | 0%, 2.0 | 5%, 11.8 | 100%, 12.4 |
| Up to 7 retries | 0%, 1.1 | 0.5%, 2.0 | 5%, 1.4 | 100%, 8.0 |
| Up to 7, earned by successes (shipped) | 0%, 1.1 | 0.5%, 2.0 | 5%, 1.4 | 100%, 1.2 |

Retrying until the deadline is the literal reading of "while there is time". It lets one question in 20
fill every thread, and the hub waits out the deadline for a failure that was certain. Earning retries
keeps a service that is struggling from getting eight times its load.

A failed batch is halved, and not repeated whole. Otherwise one question that the scorer can't bear
fails 31 others, and one caller decides which nodes are missing for everyone.
