# Services: several records under one number

## The problem

An epoch had one calibration. So typed questions and charts could not both have the guarantee, a catalogue of drugs would
have replaced the diagnoses, and four kinds of question needed four consortia.

## The record

| Option | Why not, or why |
|---|---|
| A line of epochs for each service | Ballots, pins, fences, roll calls and restores would all multiply, and P3 and P4 would need new proofs. |
| A record with a shared part and a part for each service | The cleanest on paper. But some 70 files read a record, and each would have had to take two arguments. |
| An epoch that names each service's last record by its digest | It is small, but a change of members must write several records at once, and pruning must follow the references. |
| **Whole records, stored together** | Chosen. A record still means one rule, so the rule, the tables, muting and fitting know nothing of services. |

The price of the last is that each record repeats the members, which is 3 KB at 40 hospitals. `fits_beside` checks at each save that
they agree. The repeats turned out to be needed: a node that is down for one service's calibration has no fingerprint there,
and must keep its row in the others. A single record is stored just as before, so release 0.6.0 still reads a muting.

`ServiceEpochs` shows the line of epochs as one service sees it. A record's `changed_in` says when its service last changed, so a
muting that was worked out for epoch 7 still applies after another service has made epoch 8.

## Snapshots

A node keeps one snapshot in use, so services must agree on its fingerprint. Letting each have its own would have needed no
followers for a night's changes, but up to eight open snapshots at a node, and followers anyway for a change of members.

The first design had every calibration take the newest snapshots, as it does with one service. Then `calibrate FILE --service B`
would change A's sets whenever some hospital had indexed since the last night. So a calibration that brings cases keeps the
snapshots that the other services use. It can't where a snapshot is barred for holding excluded patients, and then the others follow.

A member that has spent its share of unattended tries in one service is passed over in all. Otherwise one liar that changed its
fingerprint each night could make the service with the fewest cases hold back every night for good.

## The service is in the answer's id

Entries, summaries, Parquet segments, deposits, draws, confirmations and erasures all have the id. With `NAME~` before it, none of
those seven formats changed, and a default answer's id is as it was.

## What was shared by accident

Each of these was one value where it had to be one for each service. None would have shown with questions to one service at a time.

| What | With two services |
|---|---|
| The audit's open volume | Each change of catalogue began a volume and stored all its names again. |
| The numbering of usual candidates | Each change of service sent up to 128 KB to every node. Now services take parts of one list. |
| The nodes' reply timers | A quick service's timers had a slow one pass over sound nodes, which changed its sets. |
| A token's share of the hub and the nodes | While it flooded one service, none of its 10 questions to another was let in. Now all 10 are. |
| The epoch before which to prune | A service that was seldom calibrated would have kept another's removed cases on disk, or lost its own history. |

## What is still shared

With two large tables of cutoffs among four services, a hub reached 1,680 MB while all followed a removal. So an epoch has one, and the
[peak is 1,300 MB](../docs/results.md#services). On the same cases, planes took a service's mean set from 3.00 to 3.15.

A flood of one service still raises another's p99 far more than the target of a half. The hub then runs at its full throughput, with long
gaps between batches, and lets a question queue for 30% of its deadline. A throttle that watched other services' waits would be a
new control loop, and could keep a busy service slow for good. It was not built. The default rate of a token did not help on four cores,
and a lower one was not tried.

The questions that were lost ended as `unreachable`. The benchmark's flood and its steady caller share an address, and the door can't know a new
connection's token or service. So when longer waits make the steady caller open more connections, those wait in the flood's line, and are shed with it.
That is the known issue of `test_crowded_door.py`, and it would explain why a token's rate did not help. The client [took that refusal for a broken
connection](bugs/door-refusal-looked-stray.md), which is mended. This comes from reading, and from a trial of the door alone. The flood was not run again,
so run it next from a second address. The client's restraint is not the cause: it is kept for each service, and raises only `Overloaded`.

## Wording tags

A tag told charts from other findings within one epoch. The service's name now does that, and has the days in it, so that
charts which are read in another way meet no service and claim nothing. An operator can calibrate a service on the wrong cases,
which the tag prevented. That is as true of every other service.
