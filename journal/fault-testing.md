# Testing the promises on real processes

The explorer and the simulation cover the epoch protocol. They don't cover sockets, signals, TLS,
the replay check, muting or the client, so `concordance chaos` and `tests/faults/` break real
processes. All figures are from a 32-core AMD EPYC VM that other work kept at a load of 20 to 100.

## Choices

| Need | Chosen | Passed over |
|---|---|---|
| Partitions | A relay for each hub, with a port for each dialler. It holds bytes and closes, and delivers them on healing. | Firewall rules need root. Closing connections tells both ends at once, which a lost route does not. |
| Clock jumps | A small preloaded library, built with the package | Patching Python's `time` misses TLS, where a jump matters most. libfaketime would be one more thing to install for `make test`. |
| Who was silent | The injected faults | The hub's own `missing` list would let a hub excuse itself from P1 and P2. |
| P1 | A binomial test on distinct questions, and an exact test on each traced set | The binomial test alone needs coverage near 93% on 1,500 questions before it fires. The exact one fails on a single set that lacks a candidate which the honest nodes would keep. |
| Progress | Refusals that no fault explains, service after every episode, and half of the questions answered | The floor alone, which was the first guess. It measures how often the plan exceeds the budget more than it measures the system. |

## Every 40-node run

    concordance synth W --documents 600
    concordance chaos DIR --workload W --seed N --duration 175 [--hubs 5] [--liars 8]

Each ran at 300 questions a second with a 400 ms deadline. Live muting was on, but for seed 0, which
came before it. Coverage is of 1,500 distinct questions asked within the budget. The lowest epoch
is among those that judged at least 500. "Answered" is through the client library: the rest fell in
faults past the budget, or with every hub down, but for those under "Refused, no fault".

| Seed | Hubs | Liars | Seconds | Faults | Epochs | Answered | Refused, no fault | Sound node missing | Coverage | Lowest epoch | Slowest recovery, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 3 | 5 hide | 145 | 18 | 6 | 82% | 597 | 603 | 98.6% | 98.6% | 5.8 |
| 1 | 3 | 5 flood | 197 | 30 | 28 | 97% | 0 | 1 | 99.1% | 98.3% | 4.5 |
| 2 | 5 | 5 flood:zero | 177 | 35 | 17 | 96% | 0 | 0 | 99.4% | 99.1% | 3.0 |
| 3 | 3 | 8 plant | 188 | 42 | 21 | 88% | 0 | 58 | 98.9% | 98.4% | 5.0 |
| 4 | 3 | 5 split | 201 | 30 | 32 | 93% | 0 | 0 | 99.3% | 98.9% | 3.4 |
| 5 | 5 | 5 turns | 194 | 26 | 34 | 95% | 0 | 0 | 99.2% | 98.4% | 3.8 |
| 6 | 3 | 5 garbage | 181 | 33 | 15 | 85% | 0 | 0 | 99.3% | 99.0% | 3.2 |
| 7 | 3 | 5 stall | 188 | 49 | 19 | 88% | 0 | 0 | 99.3% | 98.9% | 2.2 |
| 8 | 5 | 5 hide | 182 | 34 | 26 | 87% | 0 | 0 | 99.1% | 98.8% | 3.0 |
| 9 | 3 | 8 flood | 191 | 37 | 31 | 85% | 0 | 0 | 99.1% | 98.2% | 1.9 |
| 10 | 3 | 5 flood:zero | 182 | 43 | 17 | 82% | 0 | 0 | 99.3% | 98.9% | 1.6 |

Seeds 1 to 10 add up to 31 minutes, 564,000 questions, 212 calibrations and 359 faults: 90 two-way
and 47 one-way partitions, 54 kills, 42 pauses, 45 clock jumps, 41 wipes and 40 rollbacks. The time
includes the repairs between episodes. 61,000 traced sets were checked against the rule.

No run broke a promise, but these need saying:

- **Seed 2 failed at first**, with P4: one honest node's scores changed within epoch 16. The node was
  down at that calibration, so the epoch muted it and named no snapshot for it. Then its disk was
  rolled back. No set used its scores, so the checker was wrong. It now exempts a muted node with no
  calibration support at all, and the same saved history passes.
- **Seed 0** ran at a load near 100. Its callers lagged by up to 4.5 s and then sent in bursts, which
  the hubs shed as `overloaded`, and nodes were late.
- The callers lagged in the other runs too: by 0.5 to 1.7 s at p99, and 7 s for seed 2. So the rate
  is an average, and these runs say nothing about waits.
- The code changed between runs. Seeds 0 to 3 came before the stale-hub episodes, and seeds 0 to 6
  before the fix for a stalled hub. So their seeds draw other faults today, or meet another hub.

## A second look at the checker

A model that had not written the checker went through each change that its author had made to it.

| Change | Verdict |
|---|---|
| P4 exempts a muted node with no calibration support | Kept: no set reads such a node. It had no test, and now one shows that either condition alone exempts nothing. |
| The floor on answers went from a half to a quarter | Undone. No 40-node run came under 82%. |
| Up to 5% of questions may fail with no fault to explain it | Kept, and tightened. Any cut between two hubs excused both, so one isolated hub excused all three. A cut now excuses only a hub that it leaves without a majority. Seeds 1 to 10 still show no such refusal, and seed 0 shows 632 in place of 597. |
| Four named tests got a new set-up | Kept. The tests that assert 95% coverage still calibrate on every question, rare ones included. |

## A second look at the tests that changed after 0.1.0

A model that had written none of the changes read each one, from 87e40e9 to 59941fc. Changes that
only follow a new name are not listed.

| Test | Change | Verdict |
|---|---|---|
| Every cluster's workload | Written with `plain=True` | The same. For 7 and for 40 hospitals, the files are those of 0.1.0, byte for byte. |
| `test_stale_hubs` | The rolled-back hub now refuses a calibration before it proposes, as it can't confirm its orders | As strict. The lagging hub still proposes, and needs its vote. The test fails if a replica votes without recovering, and if the fence is removed. |
| `test_changed_nodes` | The case of a new scorer gave way to a test in which the scores change too | **Weaker; restored.** It was the only test of a new fingerprint with the same calibration, the first fault below. With that fault put back, it fails again, but only once a node restarts, so it now does that. |
| `test_replay` | The return to an earlier calibration moved to the simulation, whose drift check is a stand-in | **Weaker; restored** in `test_drift`, on the real one. |
| `test_http_connection` | Rewritten for the new server | Stricter, but for a head that stops for good, where only a trickling one was left. **Restored**, with a silent body and an idle connection. |
| `test_recovery` | A failed fsync could give any refusal | **Weaker; restored**: it must be `not_saved`. |
| | The number after a restore need only exceed 2 | Kept. A restore now skips numbers, and a new test shows that none is used twice. |
| `test_store` | The clock is fixed while a damaged backup is restored | As strict. A restore reads the clock, and the bytes and steps are the same. |
| `test_watching` | 150 long lists in place of one, and 120 live questions in place of 40 | Kept. One long list no longer licenses any, so the old test could not ask. The calibration's mean length is now much nearer to the live one. |
| `test_slow_nodes`, `test_stalling_hub` | With spare places, a node may be missing if no budget is spent | Judged as strict, and was not: an unfinished node spends no budget. Both now check who is missing, and each set against the calm one. |
| `test_bad_nodes` | The set is compared with that of a node that fails, and not of one that is away | As strict: still equal sets and equal support. A node that took the question is now unfinished. |
| `test_channel` | A frame nested 60,000 deep may be skipped or refused | Kept. It fits Python 3.14's stack, and a new frame that fits none must close the link. |
| `test_answering` | Two tests of a private judgement on load are gone, with that code | Kept. A hub that stands still, and load that is shed, are now tested through what nodes receive. |
| `test_batching` | It compared a formula with its own constants | **Replaced.** It now watches what a node receives, and fails if the fan-out ignores the wait. |
| `test_live_muting`, `test_operations` | More calibration questions, or fewer, so that the operator's muting is possible and the only one | Kept. The second fails if a calibration ignores the newest epoch's mutings. |
| `test_policy` | Gone with the old policy: a flood of the hot questions alone is seen, and a framed node is released early | Not restored. The new policy gives no topic much weight, and tests that muted liars can't win their places back. Nothing now tests what a flood of hot questions costs. |
| The explorer and the simulation | Real epochs and orders in place of a stand-in host | Stricter, with the same seeds, scopes and numbers of faults. |
| The checker | P6, strata and orders; P5 compares answers only if their missing nodes have the same statuses | Stricter, with the same limits. A status is now part of a response. |

To see that the fixes since 0.1.0 have tests, 34 of them were undone in a copy, one at a time. Two were
noticed by no test that was tried: a calibration that ignores its pace, and a hub that scores two
spellings of a candidate apart. Each now has a test on real processes, which fails without it.

## A third look

Another model, which had written none of the changes, read each one from 640c9bc to 00167ac. Additions, and
changes that only follow a new name or field, are not listed.

| Test | Change | Verdict |
|---|---|---|
| `test_recalibration`, `test_changed_nodes` (d8d82b4) | With spare places, a node may be passed over under load | As strict. The old assertion runs with no spare places. With them, no node may be unfinished, and every answer must bear the whole budget. |
| `scenarios` (b14ed83) | It waits until no node is missing before the next scenario | Kept. The wait comes after the assertions, and fails if the nodes don't come back. |
| `test_connection_limit` | Rewritten for the client's own pool. A burst may use 25 connections, where it was 24. | As strict. The 25th is the probe's, which was opened before too. The count is still exact, and the real pool now runs. |
| `test_frames` | The reader is lazy, so the test drains it | Stricter: the same refusal on the header, and the frames before it must arrive. |
| `test_policy` (fc1a6e5) | Nodes that stop stalling got twice the questions in which to be released | **Weaker; restored** in 3008764. It failed with the old number, since holdups were remembered for 2,048 questions. With 1,024 it passes, and so do the new tests of slow traffic. |
| `test_pace` | The default pace rose | Stricter. The old limit still holds at the old pace. |

The [independent check](independent-check.md) was rewritten for silence, orders and upgrades. It checks much more,
but its load and faults had become lighter.

| Change | Verdict |
|---|---|
| 100 questions a second, 4,000 distinct, in place of 300 and 6,000 | **Weaker; restored**, with one in ten traced as before. The `lists` mode now also runs with fronts. |
| Three random mixes of faults in place of four; all hubs killed once in place of twice; a last window of 4 s in place of 6; 15 answers explained in each epoch in place of 30 | **Weaker; restored** |
| Any answer with a missing node may be inexact | **Too wide; narrowed** to epochs with spare places |
| A muted node in quarantine may be `absent` | **Weaker; restored.** The product now calls it `quarantined`. |
| Calls are ordered by their return (21ebd9c) | Kept. Nothing is awaited between a call's return and its stamp, so that is the order which the promise is about. |
| P6 is not checked while an honest node is quarantined beside 8 liars | Kept. That is outside the promise, and those sets are still held to `liars_tolerated`. |
| An audit entry is filtered by the caller's list before it is compared | Kept. Without a filter it is compared whole. |
| A forgery uses an acknowledged revocation | Kept. The first one broke no promise. |
| A paid rank is held only to an upper limit | Kept. A lower rank is safe, and sets are recomputed at the record's own. |

### What reading the new code found

Each was shown by a test or a script before it was fixed.

- **One question could strand a front's other callers.** A `min_epoch` of 2^64 is valid JSON, but does not fit
  MessagePack. The front then dropped every message of that turn, and nobody got a reply.
- **Familiar names in a new combination were profiled on a node's event loop**: 12 ms a question in place of 0.05,
  on 20,000 made-up notes. A profile depends on the longer names in its list, and the check for new work did not.
- **The client could hold every question for 10 s beside healthy hubs.** It retried the oldest waiting question,
  even if that asked for an epoch that would never come. It now retries the one that asks the least.
- **The client's own connections lacked three things.** A hub given by number waited for one of the program's
  threads, an error in connecting that was no `OSError` reached nobody, and a body that ends with its connection
  was taken for a broken one.

Over TLS, on asyncio and on uvloop, 14,400 exchanges with a server that reset, closed and cut replies short, a tenth
of them with a short time limit, gave no wrong reply and no hang. Once, uvloop logged a write to a socket that had just been reset.

The union bound behind the paid rank held. Its wording did not: [guarantees.md](../docs/guarantees.md#what-the-1-in-1000-counts)
now says what the risk counts. The rank is not monotone in the number of questions, since it spends what a whole-numbered
rank leaves over. With 8 of 40 muted it is 55 for 2,426 questions and 49 for 2,427. That costs size, and never coverage.

On 7 nodes with one upgraded hub and two of 0.1.0, all three had the same table checksum and the same 150 sets after each
change of muting. The rank went from 72 to 63 when the upgraded hub muted a node, and stayed there when an old hub muted a second.

## What the tests found in the product

**A node could stay missing for good after a recalibration.** Replay checks were filed under the
calibration's digest. A node whose fingerprint changed but whose scores did not, as after renaming
its scorer, gave a new epoch with the same digest. The check kept waiting for the old fingerprint.
Had all 40 done so, every question would have been refused. It is fixed, and
`test_p1_a_changed_node_is_missing_until_the_next_epoch[scorer]` covers it.

**A paused hub spent the budget on sound nodes.** No promise check fired, because it is rare: 59
answers in 150,000 over seeds 1 to 3 listed an honest node with no fault as missing. All followed a
hub's SIGCONT, and one of them lost the right answer. There were two causes:

1. The pause fell between the writes of one question to two nodes. The later nodes found it expired
   and dropped it, and the hub answered without them. On 7 nodes, 200 pauses gave 5 such answers,
   and the missing nodes were always the last in the order of sending.
2. After a long pause, the hub let its whole backlog in at once, and the slower nodes ran late.

The hub now asks again if it stalled during a question, and sheds the second case.
`test_stalling_hub.py` covers the first: it failed before the change and passes after it.

**A restarting hub held each question for 0.5 s** before it said `epoch_not_ready`, for as long as it
was building its first table. The benchmark below shows the cost.

**A link lost twice for the same cause was logged once.** The log's last word on that hub was then
"linked". The 40-node test of a paused hub waits for that line, and failed on a busy machine, where
its first pause lasted over 4 s. Each loss of an open link is now logged, and the test is unchanged.

## Can the tests fail?

Each of these bugs was put into a copy of the product, and run on 7 nodes.

| Bug | Named test | `chaos`, at most 60 s |
|---|---|---|
| Unconfirmed nodes count toward the fence | **Passed at first**; now fails | P3 and P4, with stale-hub episodes |
| No fence at all, in nodes or hubs | Not run | **Passed at first**; now P3 and P4 |
| A replica votes without recovering | Fails | Not run |
| Nodes answer from their newest snapshot | Fails | P4 |
| `missing` is always empty | Not run | P2 and P5 |

The first two were the lesson. A paused hub's sockets stay open for 4 s, so the nodes' news of the
new epoch was waiting in its buffers, and it refused for that reason and not for the fence. The
named tests now wait until the nodes have dropped that hub. And random faults almost never leave a
hub apart from its peers, but linked to the nodes, for a whole calibration. So every sixth episode
arranges it.

Four named tests also failed at first through their own set-up, and were corrected with their
assertions unchanged. A cutoff was zero because 300 calibration questions held several rare ones,
or because the night's new notes matched every question. One scorer could not be imported.

## Failover

    python benchmarks/failover.py W --repeats 2

It runs 40 nodes behind relays, with no liars, at 300 questions a second through the client
library. Each fault lasts 6 s of a 14 s run, which includes the restart. Both repeats are shown.

| Fault | Unanswered, of about 4,200 | p99, ms | Normal service after the fault ends, s |
|---|---|---|---|
| None | 0, 0 | 84, 28 | |
| A hub killed | 0, 0 | 584, 519 | |
| A hub paused | 0, 0 | 90, 152 | |
| Two of three hubs killed | 0, 0 | 1,032, 643 | |
| 14 nodes cut off | 1,805, 1,802 | | 0.08, 0.00 |
| 14 nodes paused | 1,901, 1,911 | | 0.36, 0.35 |
| 14 nodes killed, and started again | 1,989, 1,970 | | 0.57, 0.48 |

With 14 nodes gone, refusing is right. Normal means that no later question is refused or has a node
missing. The slow 1% with a killed hub come from its restart, not from its death.

The waits of over 500 ms came from a restarted hub, which held each question for half a second while it
built its table. It now refuses after 30 ms. This script was not run again; at full size, a minute with
a hub killed and restarted then had a p99 of 12 to 14 ms (`benchmarks/cluster.py`).

## A race in the rig

The short chaos run failed once in three runs on 2 cores: "0 s after the faults were undone, hub-1
answered nothing". The record had been cleaned away, so the cause is read from the code. The rig ends
a calm once each hub has answered a call listed since the calm began, and the checker counts only calls
stamped since then. A call is stamped before it is listed, so the rig could stop waiting too soon. It
now goes by the stamp too. The checker, the limits and the seed are unchanged.

## What `chaos` does in 0.5.0

Faults strike both hubs and nodes. `--answering-hubs N` adds [answering-only hubs](../docs/operator.md#answering-only-hubs), which
are asked, struck and checked like replicas.

| Fault | What is done |
|---|---|
| `kill`, `pause` | SIGKILL and a restart, or SIGSTOP and SIGCONT |
| `partition`, `one-way` | Relays hold back both directions of some links, or one, and deliver it all late. |
| `wipe`, `rollback` | The process is killed, and its data folder is deleted or replaced by an older copy. |
| `clock` | The wall clock jumps, by anything from 30 days back to 20 years on. |

The clock fault needs a small library, which `chaos` compiles with `cc` or `$CC`.

Faults come in *episodes* of up to three, often during a calibration or two racing ones. In every sixth
episode, some hubs miss an epoch and are then asked, at times after every node has restarted. No episode
loses more than a minority of hub disks, and the next one starts only when every hub votes and answers.
The seed fixes the episodes, but not their exact timing.

`--slack` plays other episodes, which test [P6](../docs/guarantees.md#p6-slack). Liars fill the whole budget and
play tricks with their load reports and their timing. Meanwhile honest nodes stall, crash, or fail on the
questions that they know best.

### The checks

Every call and fault is recorded in `history.json.gz`. One question in eight is traced, which records
every node's reply too. The checker reads only that history. If it finds any of the following, `chaos`
names it and exits with an error.

- **P1 coverage.** Coverage of distinct questions is under 95% in an epoch, in a stratum or overall, by
  more than chance would give in 1 run of 1,000. Only questions asked within the budget count. A traced
  set also fails if it lacks a candidate that the honest nodes alone would keep, whatever the missing ones would have sent.
- **P2 refusal.** An answer came while more than 8 nodes were silent, by the hub's account or by the
  injected faults. It is also a failure if a silent node is not listed, or if an error is not an
  explicit refusal.
- **P3 durability.** An epoch has two digests or two sets of scores, is lost by a replica, or is undone
  by a later muting. Or an older epoch is served after an acknowledgement.
- **P4 order.** An answer is in an older epoch than one seen before it was asked, or the library's
  answers go back an epoch. Or an honest node's scores for a question change within an epoch. That last
  check skips a node that is muted and gave no support at calibration.
- **P5 agreement.** Replicas' tables differ, or two replicas compute different answers from the same
  replies. Or a traced set is not the rule's.
- **P6 slack.** The checks of P1 fail on questions for which the liars and the missing nodes together passed the
  budget. Or the questions that liars chose are refused more often than others.
- **Standing orders.** A revoked token or a quarantined node is used after the order was acknowledged.
- **Progress.** Under half of the library's questions are answered, or over 5% fail with no fault to
  explain it. Or service is not back 60 s after the faults end, or a last calibration fails.

The report also counts answers that list a sound node as missing. A busy machine can cause those, so they
fail no run. The checker has tests of its own: `tests/faults/test_checker.py` feeds it a history that
breaks each check.

### Where each promise is tested

| Promise | What is tested | Under `tests/` |
|---|---|---|
| P1 | The rule against brute force, and the rank against exact fractions | `merge/test_exactness.py`, `merge/test_rank.py` |
| P1 | Each scripted lie, on 43 processes | `end_to_end/test_full_cluster.py` |
| P1 | Fast liars with slow honest nodes; the best-informed nodes late; scorers that overrun | `faults/test_slow_nodes.py` |
| P1 | The best-informed nodes cut off for each question | `hub/test_cut_off.py` |
| P1 | A hub that stalls while it sends a question | `faults/test_stalling_hub.py` |
| P1 | Changed nodes, and fingerprints that hide a change | `faults/test_changed_nodes.py` |
| P1 | Calibrating on cases whose misses nobody confirms, also after a muting | `hub/test_confirmed_cases.py` |
| P2 | Counting a question's replies | `hub/test_batch.py` |
| P2 | Eight and nine nodes dead, paused or failing | `end_to_end/test_full_cluster.py` |
| P2 | Malformed replies, second copies, a node that poses as another or connects twice | `faults/test_bad_nodes.py` |
| P2 | Calibration with eight and nine nodes down | `faults/test_recalibration.py` |
| P2 | Quarantine | `faults/test_quarantine_and_audit.py` |
| P3 | Every reachable state at small size, and a seeded simulation at full size | `epoch/test_explorer.py`, `epoch/test_simulation.py` |
| P3 | Failed syncs, damaged files, replaced replicas and backups | `epoch/test_recovery.py`, `epoch/test_operations.py` |
| P3 | Racing hubs, a cut-off hub, a hub that dies while saving | `faults/test_recalibration.py` |
| P3 | One replica rolled back, another lagging and the third cut off | `faults/test_stale_hubs.py` |
| P4 | The fence, in the explorer and the simulation | `epoch/test_explorer.py`, `epoch/test_simulation.py` |
| P4 | A hub paused across an epoch, also after all nodes restart and reach only it | `faults/test_stale_hubs.py` |
| P4 | Forged and foreign activations | `faults/test_bad_nodes.py` |
| P4 | Recalibration, and every node's roll-over, under load | `faults/test_recalibration.py`, `faults/test_changed_nodes.py` |
| P5 | An epoch's rule against brute force, on any number of threads | `merge/test_rule.py`, `merge/test_merger.py` |
| P5 | `explain` on a replica that never served the epoch | `faults/test_quarantine_and_audit.py` |
| P5 | Hubs of two releases, and epochs of the older rule | `faults/test_new_rule.py` |
| P6 | The rule against brute force, with planes and with tables | `merge/test_silence.py` |
| P6 | Liars that force retries at hubs that lack different nodes | `hub/test_forced_retries.py` |
| P6 | Stalls, crashes and failures, through a hub's wait | `hub/test_wait.py`, `hub/test_answering.py` |
| P6 | A reworded question at another hub, after a plug-in hangs, blocks or crashes | `faults/test_follow_ups.py` |
| P6 | Eight liars with stalled or dead nodes, failures that follow the evidence, and liars that time their replies | `faults/test_slow_nodes.py` |
| P7 | Any replies against a vote for everything | `merge/test_votes.py` |
| P7 | The choice of ramp, its price, liars that steer it, and `size_bound` | `hub/muting/test_ramps.py` |
| Audit | Killed, cut-off, wiped and rolled-back hubs, power cuts, full and stalled disks, wrong clocks, pruning and backups | `hub/test_audit_summaries.py`, `hub/test_audit_journal.py`, `hub/test_audit_copies.py`, `hub/test_referrals.py`, `faults/test_hung_disks.py`, `faults/test_audit_record.py` |

## Not covered here

- Power loss. A killed process keeps its unsynced writes, so that needs separate machines.
- Packet loss, and the back-off of real TCP after a long partition: a relay heals at once.
- Cuts between clients and hubs, other than by pausing a hub.
- Operator's orders during random faults. `chaos` gives them in rounds of their own, after its episodes.
