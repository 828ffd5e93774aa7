# An independent check of the promises

The project's own fault tests share their authors' reading of the design. This check was written by
a model that read only the design, the docs and `--help`, and never the source, the tests or the
`chaos` checker. It uses the command, the HTTP API, the public clients and a test cluster's files.

**On `5a72cd6`, both runs passed every check.** The five promises held in all five runs. The earlier
runs found one fault in the product, a retry storm in the client library, and several in the check.

    cd journal/experiments/independent-check
    python record.py RUN 101     # a new folder and a seed; Linux, about 4 minutes
    python check.py RUN          # needs a C compiler; exits with 1 if a check fails

## Method

The cluster has 40 hospitals of about 600 synthetic notes, 3 hubs, a budget of 8 and muting on. The
same 8 nodes lie throughout: `flood`, then `hide`, then six `split:zero` with one `garbage` and one
`stall`. Each calibration uses a fresh draw of 1,200 of 2,500 labelled questions. Every link between
two processes passes through a loopback relay.

One process asks 6,000 held-out questions in turn, 300 a second, open loop, with the candidates
shuffled each time. Of every nine, three go through `AsyncClient`, one through `Client`, three by
plain HTTP and two by plain HTTP with `min_epoch`. One in ten is traced. A ledger records when each
fault was certainly in force, so P2 doesn't rest on the hub's own account.

| Faults on | Episodes, in `episodes.py` |
|---|---|
| Nodes | 8 killed, then a ninth, and back on old or empty disks. 9 paused, 5 of them muted. 9 unheard by every hub. 12 cut off from one hub. 8 quarantined, then a ninth. 2 with changed settings. |
| One hub | Paused across an epoch. Restarted on an empty disk, and on an old one. Killed and wiped while it calibrates. |
| A stale hub | It misses an epoch, then all 40 nodes restart and reach only it. It keeps 8 nodes while the other two hubs race to calibrate. |
| Several hubs | One rolled back, one lagging and the third dead, with all nodes restarted. Two killed, then all three. One alone through 23 node restarts. Every disk lost, then a backup restored. |
| Both | Four seeded mixes of pauses, kills and cuts during a calibration. |

Sets are recomputed from each epoch's raw calibration replies, with the checker's own rank,
sharpening and search. `scan.c` builds no table of cutoffs: it counts, for each group, the calibration
questions whose total is at most the candidate's. It is first compared with a literal reading of the
rule on 2,000 decisions at 11 nodes.

## The promises and their checks

Each check also runs on one to three doctored copies of the record, and fails unless it objects to
every one. Limits were fixed before a check's first run, and none has changed.

| Promise | Check in `checks.py` | It fails if |
|---|---|---|
| P1: 95% coverage within the budget | `p1_coverage` | Distinct questions in any epoch, or under any lie, are covered under 95% beyond chance (0.001 in all). It counts answers with at most 8 unmuted nodes lying or missing. |
| The set contains the honest nodes' own | `p1_honest_set_is_contained` | A traced set within the budget lacks a candidate that they would keep. |
| The documented rank, and at most 8 chosen mutes | `p1_epoch_settings` | A record differs. |
| P2: refusal past 8 missing | `p2_refusal` | A hub answers while the ledger has 9 or more nodes silent to it. |
| `missing` is true; nothing is cached; a reply spends at most 1,024 | `p2_missing_is_true` | A dead, paused, cut-off, changed or quarantined node is counted or not listed, or a trace has under 32 valid replies. |
| Refusals are explicit | `p2_errors_are_explicit` | An error is not a documented 503 or a `ConcordanceError`, or a running hub gives no reply. |
| P3: saved on a majority | `p3_on_a_majority` | Just after an acknowledgement, fewer than 2 data folders hold the record and its calibration. |
| An epoch never changes and is never lost | `p3_never_changes` | Any two sightings differ by hash, or a hub lacks an epoch at the end. |
| It holds what was sent, and no muting undoes it | `p3_holds_what_was_sent` | Its questions differ, or a later epoch returns to an earlier calibration. |
| P4: never an older epoch | `p4_order` | An answer is older than its `min_epoch`, or than any answer or acknowledgement that anyone had before it was asked. |
| The library never goes back | `p4_library_never_goes_back` | `AsyncClient`'s epochs fall, in the order that calls return. |
| No answer mixes epochs | `p4_answer_fits_its_epoch`, and the recomputed sets | Its `muted`, `exact`, `coverage` or candidates don't fit its epoch and question. |
| Scores survive restarts and lost disks, and ignore candidate order | `honest_scores_never_change` | An honest node gives one question two different replies, live or at calibration. |
| P5: sets are exactly the rule's, in order | `p5_sets_are_the_rule` | Any of 1,500 sets differs. They are spread over epochs and numbers of missing nodes. |
| Replicas agree | `p5_replicas_agree` | A replica recomputes another set from the same replies, or table checksums differ. |
| Answers are in the audit record | `audit_holds_answers` | An entry differs, or is absent with no lost disk and no kill within 1 s. |
| Questions go on with 8 nodes or 2 hubs down, and all recovers by itself | `service_goes_on` | The library answers under 99% in such a window, recovery takes over 30 s, or a process dies by itself. |
| Calibration, quarantine, tokens and limits behave as documented | `operators_get_the_documented_outcome` | A call that must succeed fails, or one that must be refused is not. |
| The load was as stated | `load_was_on_time` | Questions leave over 1 s late at p99. |

## Runs

All ran on a 32-core AMD EPYC VM, shared with other work at a load of 27 to 95. A commit is the product's.

| Run | Commit | Seed | Questions | Epochs | P1 to P5 | Other checks |
|---|---|---|---|---|---|---|
| 1 | `7ab0935` | 101 | 95,510 | 18 | No violation | **`service_goes_on` failed** |
| 2 | `27481f6` | 101 | 64,110 | 18 | No violation | **`load_was_on_time` failed**, and one forgery went unnoticed |
| 3 | `2fef6df` | 202 | 72,094 | 18 | No violation | **`load_was_on_time`, `service_goes_on` and `honest_scores_never_change` failed** |
| 4 | `5a72cd6` | 202 | 66,299 | 19 | No violation | All passed |
| 5 | `5a72cd6` | 101 | 64,193 | 18 | No violation | All passed |

| On `5a72cd6` | Run 4 | Run 5 |
|---|---|---|
| Answers, all checked for order | 49,032 | 46,950 |
| Coverage under each of the three lies, about 6,000 distinct questions each | 98.8–99.2% | 98.5–98.7% |
| Lowest coverage in an epoch | 97.4% | 96.8% |
| Questions with 9 or more nodes silent, and how many got a set | 3,939; 0 | 3,783; 0 |
| Answers with exactly 8 silent | 2,844 | 2,814 |
| Acknowledged calibrations, each found on a majority of disks | 12 | 12 |
| Sets equal to the checker's own, with no candidate undecided | 1,500 of 1,500 | 1,500 of 1,500 |
| Recomputations by replicas that agreed | 1,470 of 1,470 | 1,353 of 1,353 |
| Library questions answered where service is promised | 3,881 of 3,881 | 4,003 of 4,003 |
| Slowest recovery after the faults ended | 7.4 s | 6.2 s |
| Send lag at p99 | 406 ms | 201 ms |
| Forgeries caught | 26 of 26 | 26 of 26 |

**Run 1: a fault of the rig.** With one hub killed, the library answered 41 of 63 and 25 of 57
questions, and hubs shed the rest as `overloaded`. They were shedding before the kill too. The machine's
load was 77, and the rig had started all its processes in one process session, to which Linux gives one
share of the CPU. The generator fell 42 s behind, then sent bursts of up to 730 a second. After this run:

- Each process got its own session, as with `cluster up`, and the generator sends all overdue questions at once.
- `load_was_on_time` was added, and the episodes with 23 restarts and with a restore.

**Run 2: a retry storm in the client library.** For about 20 s no hub could serve the newest epoch,
and they rightly said `epoch_not_ready`. Every waiting call kept asking every hub. The calling process
ran up to 4.9 s late, and calls took 15 to 17 s where the docs said 10. It stayed behind for 20 s after
the hubs were back. `retries.py RATE` shows the same against mock hubs, with `AsyncClient` alone:

| Library | Questions a second | Most requests a second | The caller's CPU | Its loop is late by | Longest wait |
|---|---|---|---|---|---|
| Before the fix | 100 | 1,311 | 74% | 0.40 s | 13.1 s |
| | 300 | 1,319 | 97% | 1.15 s | 19.9 s |
| `5a72cd6`, two runs | 100 | 415, 417 | 41%, 44% | 0.24, 0.24 s | 11.6, 11.7 s |
| | 300 | 931, 1,279 | 89%, 100% | 0.95, 0.71 s | 16.4, 12.9 s |

With the fix, `dcbb70e`, one call looks for the epoch while the others wait. Each new call still makes
about three requests, so at 300 a second such an outage can still fill one core of the caller.

Two things in the check were mended after run 2. No limit changed.

- The forgery for `p1_coverage` emptied one set in 25. From 98.6%, that leaves about 94.7%, which is
  within chance of 95%. It now empties one in 15.
- The restore had wiped nearly every audit record, leaving 10 entries to compare. Every traced answer
  is now looked up, and the hubs are killed once more at the end.

**Run 3: the same storm, and a wrong check.** It ran before the fix. The caller fell over 7 s behind,
and in its wake two windows had 145 of 152 and 544 of 618 questions answered.

`honest_scores_never_change` objected to 9 replies of a node whose settings the rig had changed on
purpose. That node had been down at calibration, so the epoch muted it and held no fingerprint for it.
No set used its scores, but its replies counted toward the 32 that an answer needs. That check and the
ledger now exempt exactly this case: changed by the rig, muted, and with no fingerprint in the epoch.

## Not checked

- **Power loss.** A killed process keeps its unsynced writes, so a missing fsync would go unseen.
- **Liars that break the protocol**, by ignoring their pin, forging an activation or posing as another
  node. Only the shipped liars ran, so the fence's margin of 8 was not pressed.
- **Coverage at its edge.** Muting and honest slack kept it at 96% or more. The 1 in 1,000 bound over
  calibrations is checked only through the rank. Silence that follows the evidence was not tried.
- **Narrow races.** A few dozen faults in a run can't stand in for the model checker.
- The strict rule, five hubs, changes of members or budget, sizes past the table, and restoring an old backup.
- Clock shifts, full or damaged disks, HTTPS, certificates, rate limits and the privacy floor.
- The README's figures, set sizes, waits and the value of `assured_support`. Only the order that it gives was checked.

## After the final runs

A second reader checked the exemption for changed nodes that the epoch mutes with no fingerprint. It
is as narrow as described, but it rests on such a node never being unmuted, and that was false: muting
it by hand replaced the cause `down`, after which `mute --lift` let its unchecked scores into sets.
Its calibration support is all zero, so that could add candidates and not lose one. `lift` now refuses
a node with no fingerprint. The exemption also applies to the two P2 ledger checks.

That fix, and one to `consortium renew`, came after the final runs. Each has its own test. The whole
check was then run once more, on `7077d4f` with seed 101: 75,522 questions, 17 epochs, and all 19
checks passed.
