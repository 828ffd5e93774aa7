# An independent check of the promises

The project's own fault tests share their authors' reading of the design. This check was written by
models that read only the design, the docs and `--help`, and never the source, the tests or the
`chaos` checker. It uses the command, the HTTP API, the public clients and a test cluster's files.
The source was read only to diagnose runs 11 to 13, which added `muting_fills_no_sets`.

It is in `tests/outside/`, and [its README](../tests/outside/README.md) says how to run it. Until 0.5.0 it was in this journal's `experiments/` folder, beside a `run.sh` that installed old releases.

[The check of 0.6.0](promises-checked.md) has its own page. [The next section](#the-last-check-of-050) has the runs of 0.5.0. [A later one](#every-promise-on-9a362e7) is the last here with a verdict on every promise. That and all the rest,
[the method](#method) included, are about earlier commits.

## The last check of 0.5.0

A model that wrote none of the product brought the check up to date. It also read the source.

| Change | Why |
|---|---|
| Sets and ranks are recomputed with each node's own step. A new episode makes half of the scorers too sure, and two forgeries ignore the steps. | The checker knew one ramp for all nodes, so six checks failed a sound run. Hubs chose steps there on 10 hospitals that had the same scorer. The docs don't give the steps' share of the risk, so it is taken to be the 52nd that the ramps leave. |
| `edges.py` asks questions that are shorter than drawn cases (C13). It also ages a certificate, has the node renew it with a replica down, and revokes the node (T9). | Neither promise was listed. |
| A node that was down but not muted counts as a change when it is scored. | Such nodes are new. No run had one. |
| Checks run four at a time. | Checking was slow. The output for one record was compared, and is the same. |
| An admin request may get 429, if its detail says that the hub shed it. Any other 429 is still a violation, which a new forgery shows. | A starved hub so refused a revoked token five times, where questions got `overloaded`. The reference gave only one meaning for that code, and now gives both. **This asks for less.** A second reader accepted it, since a shed request is never acted on. |

### The last runs

| Part | Hospitals, at questions a second | Seed | Commit | Verdict |
|---|---|---|---|---|
| `upgrade-open` | 10 at 15 | 9104 | `5a9833d9` | 34 of 35 checks passed. The other failed on the 429s that are now allowed. The old library got all 1,330 promised answers. |
| `refused-lift`, `upgrading`, `upgrading-orders`, `reporting`, `readiness`, `protocol-liars`, `stale-hubs` | Their own | 9101 | `5a9833d9` | Passed. |
| `changes`, without the new episode | 10 at 25 | 5400 | `4a86e934` | All 36 checks passed on its saved record. |
| `open` | 40 at 300 | 7301 | `fc51b334` | Four of 41 checks **failed** at first. With the checker mended as below, all passed on the same record of 166,729 questions. |
| `keeping` | 40 at 300 | 8811 | `fc51b334` | Passed. |
| `upgrade-open`, `upgrade-lists`, `guide`, `outages` | 10 at 25 | 7341, 7351, 7331, 7371 | `fc51b334` | Passed. |
| `chaos-slack`, `chaos-five`, `chaos-answering` | 20 at 50 | 7381, 7391, 7401 | `fc51b334` | Passed. |
| `lists`, `changes`, `edges` | 10 at 25 | 7311, 7361, 7321 | `fc51b334` | One check **failed** in each. |

No other part has a verdict on this code.

- **`open`.** Some liars were measured as noisy, so hubs lowered their levels, and sets were larger than the checker's. It now lowers them too, for liars only. My first try lowered trimmed cases twice, and failed
  the other way. One forgery was no fault, since no retried set had needed its precautions. The check now says so.
- **`lists`.** The library got 701 of 702 promised answers. It returned one hub's `too_many_missing` without asking another. Every hub had refused just before, so its allowance of failovers was probably spent. That is not mended.
- **`changes`.** The script expected a calibration while one node was paused. Both liars gave other scores when asked again, which made three down against a budget of 2. The refusal is right, and the script is not mended.
- **`edges`.** Its new last case uses a token that an earlier case revoked. It passes when run alone, and the order is not mended.

## Changed hospitals, guides and outages

A model that wrote none of the product read the check's last changes, and extended it. It also read the source, but took each rule from the docs. Two facts were missing there,
and were added: a guide has half of the risk, and a change counts as a new calibration if a stratum's rank would halve.

### A second reading

| The check had come to | Now |
|---|---|
| Take a ramp's share of the risk from the record, and allow a quarter for each of five ramps | `ranks.py` derives each share from the docs, and reads none. Two forgeries alter the record's share with its rank. The looser check also failed a sound epoch of 0.4.0. |
| Skip any trace without levels, in every mode | Only the old library's traces may lack them. They come from its audit entries, and must give the support that the caller saw. |
| Skip P6 in an upgrade that kept within the budget | The upgrade pauses honest nodes beside all the liars, with old nodes and with new. P6 always runs. |
| Leave out whichever nodes a record discounts | They must be at most half, fixed by the calibration, as `status` says, and none with a given cap or a guide. |
| Compare a node's scores only within one release | That stays, since the new release changes large hospitals' scores. |

The earlier changes were sound: the order of episodes, the muting in `edges.py`, the old epoch's tables, the restored epoch, and no copies of writes that got 429.

These changes of its own ask for less, and have had no second reader:

- An upgraded hub may give an epoch of 0.4.0 another `size_bound`, as it may another table. It never answers in that epoch.
- Once the new epoch is saved, the last old hub may refuse a correction, or add a remark to a revocation. The token must still fail at every hub.
- A changed node may count again in an epoch that names its new scorer, and an upgrade of nodes may make epochs. Hubs now score such nodes by themselves.
- Liars rest between their own upgrade and the next calibration. The scripted ones of 0.5.0 send only levels, so one whose fingerprint stayed was missing for good, and `may-stop` rightly let no other node go.
- In a short run, a forgery of coverage empties more sets. One in 15 of 1,434 questions could not be told from chance.

It still can't tell whether a ramp is one of the 20, or work out a guide's advice, since the docs define neither. It holds the advice to being frozen, and its bar to the rank.

### The runs

Unless a row says otherwise, there were 10 hospitals and 20 or 25 questions a second, with two clusters at once on two or three cores. **No run had a wrong set, an older epoch or a lost order.**
The product was that of `9c5252e5` (A), or of a quarter of an hour later, with the client's fix below (B).

| Part | Product | Result |
|---|---|---|
| `upgrade-open` from `d181029` | `712a1e88` | The old library was answered all 1,298 times that service is promised, and all old data opened. Two checks were stale, and pass on that record now. |
| `upgrade-lists` | B, five minutes later | The old library was answered all 1,255 times. Two checks failed, and were stale: an old epoch's bound, and a step that 0.4.0 refuses too. |
| Four more runs of those two | B | **No verdict.** `may-stop` held them up, because a scripted liar was missing: a new one sent levels, or an old one had crashed. Liars now go first and then rest, and no whole run has had that. |
| `guide-lists` | B | Passed, on 3,682 questions. 14 of 786 cases missed the bar, at a rank of 15. |
| `upgrading`, `upgrading-orders` | A, B | Passed, the second once it was mended as above. |
| `changes` | A | Passed, on 7,094 questions and 14 epochs. Both liars were discounted, and two bad nights were held back and paid for. Shorter lists covered 91% or more. |
| `guide` | A | All 40 checks pass on its record, after two were taught about guides. 13 of 749 cases missed the bar, at a rank of 14. Guided epochs covered 96.1% or more. |
| `lists`, with 15 of its 29 episodes | B | Passed, on 5,457 questions. |
| `open`, with its first 14 episodes, 40 hospitals, 120 a second and 8 cores | A | 24 checks found nothing in 28,624 questions, with no forgeries tried. The tester deleted the hubs' data before the last step, by mistake. Two more failed on that step alone, and the rest have no verdict. |
| `keeping`, with 20 hospitals at 100 a second | B | Passed, on 26,720 questions. |
| `outages` | A | **Failed:** a calibration took over 60 s, and the rig kept a killed node's pause in its ledger, which is mended. All else passed. Hubs refused within 0.04 s of a question, and answered within 1 s of the nodes' return. A second run ran out of time. |
| `outages`, with 45 hospitals and planes, on 8 cores beside `keeping` | B | Stopped after its load. 25 checks found nothing in 8,657 questions, with no forgeries tried. **Two failed:** two calibrations took over 60 s, and one recovery over 30 s. |
| `chaos-slack`, `chaos-answering` (20 hospitals), `refused-lift` | B | Passed. The last now cuts its hub off just after a lift. By the clock it had met no lift in 72 tries. |
| `reporting`, `readiness`, `protocol-liars`, `stale-hubs`, `full-disks` | A | Passed. |
| `edges` | A, B | It found the bug below, and then crashed on a fault of its own. That case and the remaining ones passed on B. |

**Not run:** 250 hospitals, `general`, `sharing`, `chaos-five`, and the episodes `random_faults` and `last_calibration`.

### Finds

**The client could miss a hub's pause for 2 s.** `edges.py` got `Unreachable` after 12.06 s. If an answer overtook a probe and the hub then stopped, the watch waited out the probe,
and sent no question elsewhere meanwhile. It now looks again for as long as the probe hangs. Noticing such a pause took 2.10 s, and takes 0.11 s. The test is in `tests/client/test_liveness.py`.

**A paused hub does not slow a calibration.** The others drop it after 4 s, before the scoring ends. At 40 hospitals that calibration took 11 s, and four others 10 to 13 s.

**Trials of mutings do.** One child process does a hub's slow work, a piece at a time, so each step of a calibration can wait for a trial's table. With a node dark and liars flooding,
one hub built five such tables in one calibration, at 4 to 7 s each on its starved cores. The calibration waited 19 s before it asked anything. With planes, a trial took 24 to 29 s.
Holding trials back while a calibration runs would end that, but would leave a flood unmuted meanwhile. It is not changed.

**The restored hub that refused for 10 s** did not recur. Its [likeliest cause](compacting-the-ledger.md) is still the rig's.

## Whole votes, the ledger and two disks

For 0.5.0, a model that had read only the docs brought the check up to date.

### What was replaced

| Before | Now | Why it is as strict |
|---|---|---|
| The honest set was required within the budget and 3 spare places, and only of the honest nodes that were counted. | `honest_set_is_contained` takes every traced set, and gives each missing honest node a whole vote. | That is the most that the node could have sent, so the set that the honest nodes would give lies inside it. A new forgery takes away the precautions, as a hub that ignored missing nodes would. |
| `p6_coverage` took answers with up to 3 more nodes missing, and none with an honest node quarantined. | It takes all that are past the budget. | It takes more. |
| `together.py`, `plug_in_votes.py` and `absence_does_not_follow_questions` checked which missing nodes got a whole vote. | All do, so `p5_sets_are_the_rule` needs no status. `retries_keep_the_honest_set` checks the set of each reworded retry. | The same troubles are caused, and the set is checked, where a label was. Restarts of slow plug-ins during their replay check are no longer caused: they are only missing now. |
| A set with a node missing could be inexact, and have too few precautions. | It must be exact, and all that the plain rule drops must be a precaution, and come last. | It asks more. |
| A summary could be lost within 1 s of its hub's kill, or with a hub that was cut off. | Only if it is newer than a restored backup, or in `keeping.py` if two disks go at once. A new episode cuts a hub off and wipes it. | It asks more, and covers `kills_lose_no_summary`. |
| No question could get `not_saved`. | It may, at a hub that a fault has parted from another in the last 10 s. | This is new behaviour. A forgery puts one elsewhere. |
| Orders named no ballot. | Lifts and switches name a revision. `late_lifts` sends a held-up lift, one with no revision and a late copy to each hub, after a later quarantine. | It is new. |
| The upgrade was from 0.2.0, with a calibration after every 4 nodes. | It is from 0.4.0, as the changelog says. Nodes must count again with no calibration, and with the same scores. | Old hubs' answers are held to the honest set within the budget, but no longer recomputed by their own rule. |

**A new refusal nearly blinded three episodes.** They cut a stale hub off from the others, to see whether it answers without an order. Such a hub now refuses anyway, since it has no second disk,
so a broken fence would have passed. They now part all three hubs, which lets each answer alone, and so does one case of `edges.py`. The episodes of `keeping.py` were not changed in this way:
there, only the admin requests still press a cut-off hub's fence.

`HOSPITALS` scales the budget, the stalls and each episode's numbers, so that two cores can run the whole check.

### The runs

**One run lost three summaries, and none had 40 hospitals.** All ran on two cores, mostly two clusters at a time, with seed 9901. The large rig had `HOSPITALS=10 RATE=25`,
which gives a budget of 2, two liars and one stalled node. So the scaled numbers were tried, and those for 40 were not. Commits are those of the product that was checked.

| Part | Commit | Took | Result |
|---|---|---|---|
| `open`, 23 of its 29 episodes | `52efbef` | 8 min | 9,422 questions. **36 of 37 checks passed**, and every forgery was caught. All 674 traced sets held the honest set, 489 of them with honest nodes missing. So did every reworded retry. Only 3 summaries were lost, all newer than the restored backup. |
| `open`, its other 6 episodes | `aa24aa3` | | **No verdict.** It was stopped in the second of them, after a calibration beside `keeping.py` had passed 60 s. |
| `upgrade-open`, from `d181029` | `aa24aa3` | 7.5 min | 5,850 questions. **32 of 33 passed**, and all 33 once one was mended. The old library answered all 999 where service is promised. |
| `edges.py` | `52efbef` | 7.5 min | **65 of 66 passed.** The other passed once it was mended, on `aa24aa3`. |
| `upgrading.py` | `52efbef` | 2 min | **15 of 16 passed.** All 639 questions were answered. |
| `readiness.py`, the refused lift | `52efbef` | 3 min | All passed. None of 72 bars was undone, after 34 refused lifts. |
| `protocol_liars.py` | `aa24aa3` | 4 min | All passed. |
| `keeping.py` | `aa24aa3` | 11 min | 14,361 questions. **4 checks failed**, from the two causes below. |

**A hub that was cut off and then removed lost three summaries, which breaks U2.** It is [fixed](audit-journal.md#silence-was-taken-for-no-other-hub), and did not recur. The three questions reached an answering-only hub 1 to 1.7 s after it was cut off from the other hubs.
They waited, and were all answered in the same millisecond, 3.5 s after the cut and 0.7 s before `hub remove` returned. The replicas were linked to each other throughout. A guess is that the
removal ended the nodes' word of a hub with two disks. The earlier check excused this loss.

**Four confirmations ended with a diagnosis that no acknowledged or doubtful write had given.** In the three that were read, it was that of a write that got 429. The rig also sent late copies of such writes, and
one of those would rightly be saved. The record does not name what each copy held, so that is not proved. The rig no longer copies them, and it did not recur.

**After those two changes, `keeping.py 9903 10 60` ran once**, on 16 cores, with the source of `0127b1b`: 9,480 questions in 3 minutes. It lost no summary or confirmation, and **one check failed**.
Just after a restore, one of two racing calibrations was refused with `too_many_missing`, for 3 of 10 nodes at a budget of 2. Nothing was lost, since the refusal was explicit. The cause is not known, and the run was not repeated.

**Not run:** `lists`, `upgrade-lists`, `general`, the three of `chaos`, `upgrading_orders.py`, `sharing.py`, `reporting.py`, `stale_hubs.py` and `full_disks.py`. In `open`, no checked run had the low cap or the mixed liars,
and only a first trial had hiding liars and a rollback beside a lagging hub.

The other failures were the rig's. The last three changes have had no second reader.

| Failure | Cause | Now |
|---|---|---|
| Two racing calibrations were refused, with 3 of 10 nodes missing. | The episodes had been chosen out of order, so a revoked liar already used a place of the budget. | Chosen episodes play in their own order. |
| A quarantined node was not in `missing`. | The hubs' logs show that they had muted it for staying down, so it was in `muted`. | That case turns muting off. |
| An epoch of 0.4.0 had two table checksums. | Every old hub showed one, and every upgraded hub the other. Those never answer in that epoch. | For such an epoch alone, each release's hubs must agree. A new forgery alters an old hub's. |
| A restored epoch of 0.4.0 had no successor after 10 s. | The check had just been changed to expect one, wrongly. No node was up, and the hubs logged that they wait for the nodes. In a separate trial it came 5 s after they started. | It expects the backup's epoch again, as it did before. The failed run had that epoch's number. It was not run again. |

A first trial, with two large rigs on the two cores, had calibrations of over 60 s in both releases. They took 7 to 23 s in the run of `open` above.

Two things broke no promise, but cost size:

- **The upgrade took the mean set from 12 to 268**, of 375 conditions. Muting was off, one liar was quarantined, the other flooded and one node was stalled. After a calibration it was 57, and with the quarantine lifted 47.
- Hubs named both flooders within seconds, but declined six times in 50 s to mute them, as the sets or their bound would be too large. Once they did, sets fell from 40 to 15. They muted no honest node.

The restored hub that once refused for 10 s was not seen again. The paused hub's calibration took 21 s.

## Every promise, on `9a362e7`

[PROMISES.md](../tests/outside/PROMISES.md) lists the 100 promises. This checks them on a checkout that has its `.venv`, where `OLD` is a checkout of `932df4e`:

    OLD_PYTHON=OLD/.venv/bin/python tests/outside/all.sh CHECKOUT FOLDER 9801

Every part ran once, with that seed, on 14 cores of their own. The large clusters got 300 questions a second, one after another. To fit into an hour, the small recorders ran three at a time
beside the last steps of `open` and `lists`, and each record was checked beside the next load. The host's steal was 0.3%. The tester was a model, and also read the source.

**85 promises held, 15 are broken, and none went wholly unchecked.** *Held* means that nothing in these runs broke the promise. One that a known issue breaks is *broken*.
**The README lists all 15.** One step of one part failed, and [its cause is not known](#the-step-that-failed).

A name in italics is an earlier tester's script. Those ran on `b002c96`, 25 commits earlier. The known issues' tests ran on `c5868ec`, one commit earlier: 35 cases failed as expected,
and one of `test_floods.py` that needn't always fail passed. Later commits changed how a backup is refused and how excluded patients are found. No part ran on them.

| Verdict | Promises | Evidence |
|---|---|---|
| Held | B2, B7, R1, R2, R3, R4, S4 | No set came with 9 nodes silent, and 15,899 came with exactly 8. `missing` was true in all 379,754 answers of `open` and `lists`. `plug_in_votes.py`. |
| Held | B9, G2, Y2, Y3 | The library answered all 17,021 questions where service is promised. |
| Held | B3, D1, D2, D3, D4, D5, D6 | 25 acknowledged calibrations were each on a majority of disks. `keeping.py`, `full_disks.py` and *restore_on_the_survivor_reuses_numbers*. |
| Held | B4, O1, O2, O3, H1 | Every answer, against all that had returned before it was sent. `stale_hubs.py`. |
| Held | B5, B6, A1, A2, A3, A4, C1, S3, Z1, Z2 | 3,000 sets were recomputed by the checker's own search. Replicas agreed in 3,753 explanations. |
| Held | C2, C3, C4, C5, C6, C8, C9 | Coverage was 96.7% or more under each lie, also in the spare places. The lowest in an epoch was 95.7% of 441. `edges.py` and `reporting.py`. |
| Held | S2 | 3,360 reworded retries |
| Held | Z3, Z5, Z6 | `open`, `lists`, `full_disks.py` and *slow_fit_muted*. But see [the honest nodes that were muted](#honest-nodes-are-still-muted-for-swelling). |
| Held | T3, T4, T5, T8 | `open`, `lists`, `keeping.py` and `edges.py` |
| Held | F3, F4, F5, F6, F7, F8, H2, H3 | `keeping.py` and `edges.py`. After an edition with new codes, all 518 confirmations were saved truly. |
| Held | K1, K2, K3, K4, K5, K6 | `open`, `lists`, `keeping.py`, `edges.py` and five scripts of backups, restores and prunes. A removed case can return after a restore, but a removal is no order or erasure. |
| Held | U2, U3, U4, U5 | Killed hubs whose disks survived lost none of 2,937 last summaries. `edges.py` and `reporting.py`. |
| Held | G3 | The slowest recovery in `open` and `lists` took 20.9 s. *stuck_fit* and *builder_killed_wedges_the_hub*. But see the step that failed. |
| Held | G4, G5, L3, L4, Y4, V2, V3, I1, I2, I4, X3 | `open`, `edges.py`, `reporting.py`, `readiness.py` and `full_disks.py` |
| Held | X1, X2 | Upgrades from 0.2.0 and `932df4e`, on 10 hospitals, answered all 1,152 and 1,078 questions. The backup of 0.2.0 was restored. For the other, see the step that failed. |
| Held again | B8, C7 | Changed nodes in `open`, `lists` and `edges.py`, *drift_tolerance* and *drift_within_a_vote* |
| Held again | F2 | `keeping.py`, and `full_disks.py`, which now passes |
| Held again | T2 | No quarantined or revoked node counted in any trace. In the first run, all 2,653 traces after a revocation by serial number had that node as `quarantined`, which takes no spare place. It was also muted. |
| Held again | Y1 | No answer went back. Beside a cut-off hub in an older epoch, neither did any of 72 calls of `status()`. |
| Broken | B1, S1 | They held under every lie and fault here. `test_absence.py`, `test_forced_retries.py`, `test_indexed_cases.py` and `test_first_checks_at_new_hubs.py` fail. The README also lists hidden splits. |
| Broken | T1, T7, F1 | They held here. In `test_orders_at_once.py`, an abandoned write with no ballot lifts a later bar. A confirmation is written in the same way, but no test shows that. |
| Broken | T6, H4 | `test_orders_at_once.py`: two revocations at once leave no admin token, and of two changes of hubs one is lost. |
| Broken | U1 | `test_lost_disks.py`. In `keeping.py`, 5 summaries were lost with their hubs' disks, and 139 with a hub that was cut off and removed. `open` and `lists` lost 589 within a second of a kill, none of them where the disk survived, and 446 that were newer than a restored backup. |
| Broken | G1 | `test_lone_replica.py` |
| Broken | L1, L2 | `test_floods.py` and `test_slower_plug_in.py`. `sharing.py` passed. |
| Broken | Z4 | `test_cut_plug_ins.py` and `test_slower_plug_in.py`: a broken link or one token can get an honest plug-in taken for a staller. |
| Broken | V1, V4, I3 | `test_questions.py`, `test_headings.py`, `test_two_snapshots.py`, `test_lost_disks.py` and `test_record_numbers.py` |

Of the 14 that were broken on `513d878`, 5 now hold. T1, T6, T7, F1, H4 and Z4 are newly called broken, since known issues now show it.

**Not tried:** what 0.1.0 stored (X1), a zero cutoff (C8), and a power cut. Full disks, HTTPS and liars that break the protocol met only 10 hospitals.

| Part | Result |
|---|---|
| `open` | 229,352 questions. All 39 checks passed. Calibrations that had to succeed took 11 to 31 s, of the 60 allowed. |
| `lists` | 222,089 questions. All 37 passed. Those calibrations took 12 to 32 s. |
| `keeping.py` | 97,679 questions on 40 hospitals. All passed. |
| `chaos` with `--slack`, with 5 replicas and with answering-only hubs | All passed. Their callers lagged by 0.2 to 0.4 s at p99. |
| `edges.py`, the refused lift, `sharing.py`, `reporting.py`, `readiness.py`, `plug_in_votes.py`, `protocol_liars.py`, `stale_hubs.py`, `full_disks.py` and the upgrade from 0.2.0 | All passed. |
| The upgrade from `932df4e` | **14 of 15 passed.** |

`p2_errors_are_explicit` passed in both modes of both runs. It would still fail if the calibration for which the rig pauses a hub took over 30 s. In these four it took 17 to 19 s.

### The step that failed

`upgrading.py` ends by deleting every hub's disk, restoring the old release's backup and starting the hubs. **After its fixed 10 s, a hub still answered 503**, to a good token and to a revoked one.
That is a refusal, and G3 allows 60 s. But the recorder keeps no logs, so nobody knows whether the hub would have recovered.

The cores were 79 to 98% busy, with other clusters, and steal was under 0.1%. Other tests on the machine could also have taken a port while the hubs were down.
A copy of the recorder then timed that step 74 times on this commit, and 4 times on `b002c96`. Each took 1.5 to 2.7 s. The failure stands as unexplained.

### Honest nodes are still muted for swelling

Under the mixed liars of `open`, hubs muted 8 honest nodes for swelling at one time or another. Five of them had the built-in scorer. Near the end, hubs swapped muted nodes in 5 epochs within 27 s,
and released real liars to make room. Coverage was over 99% in those epochs, and no more than 8 were chosen at once, so no numbered promise is broken.
[The earlier fix](bugs/honest-nodes-muted-with-liars.md) is therefore not complete, and there was no time to find the cause. Honest nodes that the rig kept pausing were also muted for stalling, as before.

### A first run, on `b002c96`

Its seed was 9701. `open` and `lists` ran alone on the 14 cores, and it was stopped as `keeping.py` began. So that and `chaos` did not run. The small recorders and the scripts ran on the other cores, which were overloaded.

| Part | Result |
|---|---|
| `open` | 221,122 questions. **37 of 39 checks passed.** |
| `lists` | 216,805 questions. **35 of 37 passed.** |
| `full_disks.py` | **58 of 59 passed.** |
| The other small recorders, and the upgrade from `932df4e` | All passed. |
| 39 earlier scripts | **38 passed.** *changing_bad_nodes* covered 93.3% with other liars for each question. The README says that the 8 must stay the same. |

The other failures were the rig's, and were mended before the second run. Steal was under 0.3% during those of `open` and `lists`. No limit, timing or seed changed. A second reader found that the docs support them, but that the lift's check took any exit status of 1. It now reads the refusal too, and that has not been run.

| Failure | Cause | Now |
|---|---|---|
| `distrusted_nodes_stay_out`, on 8 and 6 answers. It also missed a forgery that it had put into one of them. | A revoked node's status is now `quarantined`. While the revocation was on its way, the check took that for an ignored lift. | It allows that status from the moment that the revocation is sent. On both saved records it finds no violation, and all three forgeries. |
| `operators_get_the_documented_outcome`, once in each mode | The rig lifted the muting of a node that it had cut off during the last calibration. muting.md says that this is refused. | It must be refused for such a node, and succeed for any other. |
| `full_disks.py` | It added a condition without `no_splits`, which hubs now ask for. | It says so. |

### Other changes to the checks

- **`together.py` was read again**, for the three gaps that [an earlier reader found](#togetherpy-is-mended). Each is closed and has a forgery. It caught all 13 forgeries in each of the four records, and was not changed.
- **`plug_in_votes.py` is new.** It checks which plug-ins get a whole vote during their replay check, which `together.py` can't tell. Its first trial failed, with 3 answers to judge where it needs 10.
  All three were right. Each answer waits a second for a slow node, so it now has 8 callers.
- **The `chaos` checker is again that of `932df4e`**, with [no excuse for a repeated calibration](bugs/checker-took-a-retry-for-a-muting.md).

## Every promise, on `513d878`

Every part of `all.sh` ran, with seed 9501. The large clusters got 300 questions a second, one after another, on 14 cores of their own. Each began beside the last steps
and the checking of the one before. The small recorders and scripts ran on the other 18 cores, which were shared and overloaded. This tester also read the source.

**86 promises held, 14 are broken, and none went unchecked.** *Held* means that nothing in these runs broke the promise. One that a known issue breaks is *broken*: the 16 cases
in `tests/known_issues` all failed as expected. Of the 21 that were broken on `fe13a63`, 10 now hold. T2, G1 and Y1 are newly called broken. A name in italics is an earlier tester's script.

| Verdict | Promises | Evidence |
|---|---|---|
| Held | B2, B7, R1, R2, R3, R4, S4 | No set came with 9 nodes silent, and 18,384 came with exactly 8. `missing` was true in all 484,847 answers of `open` and `lists`. |
| Held | B9, G2, Y2, Y3 | The library answered all 16,846 questions where service is promised. |
| Held | B3, D1, D2, D3, D4, D5, D6 | 28 acknowledged calibrations were each on a majority of disks. `keeping.py`, `full_disks.py` and *restore_on_the_survivor_reuses_numbers*. |
| Held | B4, O1, O2, O3, H1 | Every answer, against all that had returned before it was sent. `stale_hubs.py`. |
| Held | B5, B6, A1, A2, A3, A4, C1, S3, Z1, Z2 | 3,000 sets were recomputed by the checker's own search. Replicas agreed in 4,944 explanations. |
| Held | C2, C3, C4, C5, C6, C8 | Coverage was 97.0% or more in each epoch and under each lie, also in the spare places. C8's zero cutoff was not tried. |
| Held | Z3, Z4, Z5 | No node was muted under one token's costly questions. But see [the honest nodes that were muted](#honest-nodes-that-were-muted). |
| Held | T3, T4, T5, T6, T7, T8 | `open`, `lists`, `keeping.py` and `edges.py`. A refused lift undid none of 72 bars. |
| Held | F1, F3, F4, F5, F6, F7, F8, K1, K5, K6, H2, H3, H4 | `keeping.py`, `edges.py` and `full_disks.py` |
| Held | U2, U3, U5 | Killed hubs whose disks survived lost none of 2,959 last summaries. |
| Held | G4, G5, L3, L4, Y4, V2, V3, I1, I2, I4 | `open`, `edges.py` and `reporting.py`. The new `readiness.py` tried `/health/ready` and a killed `node index`. |
| Held | X1, X2 | Upgrades from 0.2.0 and `932df4e`, on 10 hospitals, answered all 1,186 and 1,120 questions. What 0.1.0 stored was not tried. |
| Held again | S2 | 4,476 reworded retries. The crash that a hub's restart follows was tried only by `test_follow_ups.py`. |
| Held again | C9 | `reporting.py`. `evaluate` also followed a `--map`, and gave the same result 8 times beside a cut-off hub. |
| Held again | T1, K3, K4 | `edges.py`, and eight scripts of lost orders and restores. A removed case can still come back after a restore, but a removal is no order. |
| Held again | U4, K2 | *record-pending-summaries* and *last-pending-summaries*, with a full disk and with a slow clock, and two scripts of backups. No power was cut. |
| Held again | G3, Z6, X3 | *stuck_fit*, *second-old-restore-stops-every-hub*, *slow_fit_muted* and `reporting.py`. The slowest recovery in `open` and `lists` took 16.2 s. |
| Broken | B1, S1 | They held under every lie and fault here. `test_absence.py`, `test_indexed_cases.py` and `test_splits.py` fail. After 0.3.0's `calibrate` command, *tcases-word-limit* covered 64.5% of short questions. |
| Broken | B8, C7 | `test_slow_plug_ins.py`. Three scripts of drifting nodes passed. |
| Broken | U1 | `test_lost_disks.py`. In `keeping.py`, hubs that lost their disks lost up to 0.11 s of summaries. |
| Broken | L1, L2 | `test_floods.py` and `test_slower_plug_in.py`. In *plug_in_threads_collapse*, on busy cores, the other token got 228 of 300 answers. |
| Broken | V1, V4, I3 | `test_questions.py`, `test_headings.py`, `test_two_snapshots.py` and `test_lost_disks.py`. Four earlier scripts passed. |
| Broken | F2 | A replica that restarts on a full disk answers a confirmation with 500, and not with `not_saved`. So does `932df4e`. The library moves on, and nothing is lost. |
| Broken | T2 | A node that is revoked by its serial number alone takes a spare place. After a hub's restart it can also go together with stalled nodes, and get a whole vote. With `?member=`, it does neither. |
| Broken | G1 | If two replicas die while a change of members waits, the third refuses every question until both are back: *tlate-lone-hub-stuck-in-a-change*. recovery.md says so. |
| Broken | Y1 | No answer went back. But beside a cut-off hub, one client gave an answer in epoch 4, and then `status()` of epoch 1 in 2 of 6 calls. |

The last four were not among the README's known issues on that commit.

| Part | Result |
|---|---|
| `open` | 281,287 questions. **36 of 39 checks passed.** Calibrations that had to succeed took 12 to 45 s, of the 60 allowed. |
| `lists` | 281,481 questions. All 37 passed, once `together.py` was mended. Those calibrations took 12 to 50 s. |
| `keeping.py` | 86,913 questions on 40 hospitals. All passed. |
| `chaos` with `--slack`, with 5 replicas and with answering-only hubs | All passed. Their callers lagged by 0.4 to 0.6 s at p99. |
| `edges.py`, the refused lift, `sharing.py`, `reporting.py`, `readiness.py`, `protocol_liars.py`, `stale_hubs.py` and two upgrades | All passed. |
| `full_disks.py` | **58 of 59 passed.** The other is F2, and failed again in a second run. |
| 38 earlier scripts | 32 passed. Three are named above, under B1, L2 and G1. Two were outdated, and once mended one passed and one showed Y1. *drawn_cases_terse_questions* ran out of time. |

Two of the failures in `open` are T2: 65 answers named the revoked node as unfinished. The third is `p2_errors_are_explicit` again. All its 585 timeouts were at the hub that the rig
kept paused through a calibration of 41 s. In `open`, every calibration of over 31 s had been slowed because a node "fell behind". That was an honest node in some, and a liar in others.

The pace was fixed afterwards. On `9aa070b`, one run of the first 10 episodes of `open` had calibrations of 36, 28 and 27 s, where these had taken 41, 41 and 45 s.
None of its 58,139 calls failed `p2_errors_are_explicit`. No other check ran on it.

### Honest nodes that were muted

Leaving aside those that were cut off during a calibration, all were muted as the mixed liars began or later, in epochs with no useful bound. Coverage held.

- In `open`, one was muted for swelling twice, each time in a group with real liars.
- Four honest plug-ins were muted for stalling in each mode. The rig pauses a node for at most 1.5 s at a time.
- In `open`, so was a node with the built-in scorer, 5 s after two pauses of 1.6 s in all.

### `together.py` is mended

It had replaced a clause of `silence_is_named_truly`, and was not as strict. No limit, timing, workload or seed of the rig has changed.

| It passed | Now |
|---|---|
| One cut-off node that was unfinished beside three unfinished scorers | Over 3 must have had cause to go: a fault in the ledger, or a link that the hub's log says it dropped for garbage. |
| Nodes that went together and were left absent, in an answer with no trace or in an upgrade | Every answer is checked. A hub that is not yet upgraded is held to the earlier rule. |
| Any handling of a useful `size_bound` | The first by name must fill the spare places, and no more may be absent. |

Seven forgeries are new. The earlier version missed all seven, and this one catches all 12 in both modes. It finds 289 answers in the record of `1c7bdcc` that left the spare places free,
as that commit still did. The earlier version did not know that exception, so it wrongly failed `lists` 584 times and `open` 134 times, all in epochs with a useful bound. The mended one was written
before those records were read, and run on them afterwards. It has not run on the record of an upgrade. It still can't tell a paused plug-in that is in doubt from one that has just gone.

A reviewer then found that an epoch whose bound no hub had shown was held to neither rule in full. Such an answer must now keep one of the two, and there is a 13th forgery.
That was tried on 13 made-up answers, and on no saved record.

## Three parts, on `1c7bdcc`

`all.sh` ran `open`, `upgrading` and `keeping` once each, with seed 8401, at 300 questions a second on 14 cores. The last two began when the load of `open` had ended,
and shared the cores with its last steps.

| Part | Result |
|---|---|
| `open` | 238,586 questions. **36 of 38 checks passed as they stood, and 38 of 39 once one was replaced.** Coverage was over 97% in each epoch and under each lie. No set came with 9 nodes silent. |
| `keeping.py` | 57,452 questions. All passed. |
| `upgrading.py` | From `932df4e`, on 10 hospitals. All passed, and all 1,217 questions were answered. |

**`p2_errors_are_explicit` still fails.** 357 calls timed out at 30 s, all at the hub that the rig pauses for a whole calibration. That one took 37 s. It was slowed twice, each time
as an honest node came back from a stall of 0.6 or 1.1 s. This is the cause that was found on `fe13a63`, and the check is unchanged. Calibrations that had to succeed took 8 to 50 s, of the 60 allowed.

**`silence_is_named_truly` failed on 1,471 answers, because it held the earlier rule**: a node that never got the question is not unfinished. [Nodes that go together](../docs/operator.md#slow-nodes-and-heavy-load)
now are. That clause gave way to `together.py`, and the rest of the check keeps both its forgeries. The new check, written before the record was read, fails an answer if:

- such a node is unfinished when no more than 3 nodes are, or is quarantined or revoked;
- a fault has kept it away since an answer that its hub gave over a second before;
- in a trace, more than 3 nodes that the hub counted within the last second are absent, or any is while others went together.

On the saved record it found the same number of such answers, 1,471, and no violation. It caught 5 of 5 forgeries. It times the second from answers, starting a deadline after the fault,
so a hub that ran up to about 0.4 s over would pass. It has not run in the other modes. No question was refused with `not_saved`, so the allowed refusals are unchanged.

**No verdict changes.** Those that held in these three parts held again. L1 and L2 lose one piece of evidence, since no ordinary question got 429. The slowest recovery grew from 7.8 to 21.4 s,
of the 30 allowed. It followed the restore of every disk, where the replicas voted after 14.5 s.

**Not looked at:** `lists`, `chaos`, `edges.py`, the refused lift, `sharing.py`, `reporting.py`, `protocol_liars.py`, `stale_hubs.py`, `full_disks.py`, the upgrade from 0.2.0, the scripts of fixed bugs and the
known issues' tests. So none of the 21 broken verdicts was tried again, though fixes for many have landed, and neither was any verdict that rests on those parts alone. No disk was full, so the new `not_saved` is unchecked.

## Every promise, on `fe13a63`

[PROMISES.md](../tests/outside/PROMISES.md) lists the 100 promises. This repeats the check on a checkout that has its `.venv`,
in about 90 minutes on 16 cores:

    OLD_PYTHON=OLD/.venv/bin/python tests/outside/all.sh CHECKOUT FOLDER 8401

Each large cluster got **300 questions a second**. The tester had 16 of 32 cores, and ran one 40-hospital cluster at a time. Smaller clusters
and the checkers ran beside it. Unlike the first testers, this one also read the source.

79 promises held, 21 are broken, and none went unchecked. *Held* means that nothing in these runs broke the promise. A promise that one of the README's
known issues breaks is *broken*. Their tests ran too: 36 cases failed as expected, and one passed. A name in italics is the script of a fixed bug.

| Verdict | Promises | Evidence |
|---|---|---|
| Held | B2, B7, R1, R2, R3, R4, S4 | No set came with 9 nodes silent, and 16,979 came with exactly 8. `missing` was true in all 408,938 answers of `open` and `lists`. |
| Held | B9, G1, G2, Y2, Y3 | The library answered all 17,047 questions where service is promised. The slowest recovery there took 11.2 s. |
| Held | B3, D1, D2, D3, D4, D5, D6 | 24 acknowledged calibrations were each on a majority of disks. `keeping.py`, `full_disks.py` and *restore_on_the_survivor_reuses_numbers*. |
| Held | B4, O1, O2, O3, Y1, H1 | Every answer, against all that had returned before it was sent. `stale_hubs.py` pressed the fence to its edge. |
| Held | B5, B6, A1, A2, A3, A4, C1, S3, Z1, Z2 | 3,000 sets were recomputed by the checker's own search, and 3,318 by replicas. |
| Held | C2, C3, C4, C5, C6, C8 | Coverage was over 97% under each lie, also in the spare places. Lists of 2 to 40 were covered 98% of the time or more, and one of 41 was refused. No zero cutoff was sent. |
| Held | Z3, Z4, Z5 | No more than 8 were chosen for muting, and none under one token's costly questions. But see [the leads](#leads). |
| Held | T2, T3, T4, T5, T6, T7, T8 | `open`, `lists`, `keeping.py`, `edges.py` and `stale_hubs.py`. A refused lift undid none of 72 bars. |
| Held | F1, F3, F4, F5, F6, F7, F8, K1, K5, K6, H2, H3, H4 | `keeping.py`, `edges.py` and `full_disks.py` |
| Held | U2, U3, U5 | Killed hubs whose disks survived lost none of 2,450 last summaries. Those that lost their disks lost up to 0.32 s, where the docs say 0.1 s and a sync. |
| Held | G4, G5, L3, L4, Y4, V2, V3, I1, I2, I4 | `open`, `edges.py` and `reporting.py`. `/health/ready` and a killed `node index` were not tried. |
| Held | X1, X2 | Upgrades from 0.2.0 and `932df4e`, on 10 hospitals, answered all 1,073 and 1,174 questions. What 0.1.0 stored was not tried. |
| Broken | B1, S1, S2 | They held under every lie and fault here. `test_absence.py`, `test_questions.py`, `test_indexed_cases.py` and `test_reused_ids.py` fail. |
| Broken | B8, C7, C9 | `test_what_a_hub_forgets.py`. On plain files, `evaluate`'s verdicts matched the record. |
| Broken | T1, K3, K4 | `test_orders.py` and `test_restores.py`. Each takes the loss or rollback of most disks. |
| Broken | U1, U4, K2, F2 | `test_power_cut.py`: a power cut, or a kill and then a full disk or a slow clock |
| Broken | G3 | `test_orders.py` and `test_stuck_work.py` |
| Broken | L1, L2 | `test_stuck_work.py`, `test_absence.py` and `test_plug_in_threads.py`. In `open`, ordinary questions also got 429. |
| Broken | V1, V4, I3 | `test_questions.py`, `test_two_snapshots.py` and `test_reading.py` |
| Broken | Z6 | In *slow_fit_muted*, `calibrate` still stops waiting and mutes the node. It now says so, and the hub takes the node back by itself. |
| Broken | X3 | New. For a hub that is turned away, the logs name both versions, but `status` names neither. |

| Part | Result |
|---|---|
| `open` | 238,629 questions. **36 of 38 checks passed.** Calibrations that had to succeed took 12 to 38 s. |
| `lists` | 247,357 questions. All 36 passed. Those calibrations took 11 to 46 s. One that may end in any way passed 60 s. |
| `keeping.py` | 84,911 questions on 40 hospitals. All passed. |
| `chaos` with `--slack`, with 5 replicas and with answering-only hubs | All passed. The first and last shared their cores with the test suite, and their callers lagged by 1.1 and 1.7 s at p99. |
| `edges.py`, the refused lift, `sharing.py` and two upgrades | All passed. |
| `full_disks.py`, `protocol_liars.py` and `stale_hubs.py` | All passed. |
| `reporting.py` | **34 of 35 passed.** The other is X3. |
| 17 scripts of fixed bugs | 16 passed. *operator-last-admin-tokens-both-revoked* overlooked a third admin token, and passed once it was mended. |

### The two checks that failed in `open`

- **Ordinary questions got 429 `rate_limited`**, for taking more than their token's share of the hub's time. Seven plain calls failed
  `p2_errors_are_explicit`, one failed `identifiers_are_refused`, and 148 library calls ended in `RateLimited`. It lasted one second, 4 s after
  a hub and all 40 nodes had restarted. That refusal comes from `hub/http/turns.py`, which `932df4e` lacks. On 10 hospitals, bursts of 900 after a pause or
  a restart did not repeat it, even on a starved core.
- **148 calls timed out at 30 s**, which also failed `p2_errors_are_explicit`. The rig had paused their hub for a whole calibration, which took 33 s. It was
  slow because the rig stalled an honest node for 1.15 s, which the pace took for a lack of capacity. The rate ended at 53 a second. That arithmetic is as in `932df4e`.

So `operators_get_the_documented_outcome` and `service_goes_on`, which failed on overloaded cores, pass at the full rate when there are cores enough.

### Other finds

None changes a set or loses data.

- A node that dies early in a calibration is missing for 1.5 to over 11 s after it returns, "as the stored cases hold identifiers". None does. The
  replay check draws 64 questions, and takes it for that cause if the node answered none of them.
- `calibrate` says that the stored extra cases were dropped when the same ones are given again.
- A hub needs no restart to log a revoked token as a stranger's. It is enough that it checked no token between the issue and the revocation.

### New recorders

Each has 10 hospitals. `traffic.py` gives the last three a light load, and checks its record.

| Recorder | What it does |
|---|---|
| `reporting.py` | Lists of several lengths, `evaluate`'s verdicts, the logs, which hub takes an action, and a node and a hub that claim another protocol |
| `full_disks.py` | Over HTTPS, it fills the disks of one, two and three hubs, and of every node. It restarts a hub and two nodes on full disks. |
| `protocol_liars.py` | Two liars forge epochs and orders, reply and send receipts ahead, flap, and feign queues. |
| `stale_hubs.py` | Liars ignore their pins beside a hub that missed an epoch, an order, or a change of members or budget. With one liar past the budget, O1, T1 and T2 fail, as they must. |

The first draft of `full_disks.py` expected a refusal with two hubs full, but the calibration was saved: hubs delete their tables to make room.
It now takes that room too, and looks for an acknowledged epoch on the disks.

### The rig is as strict as it was

- `all.sh` asks 300 questions a second again. It runs one part at a time, and its time limit is for each part.
- The forged audit entry is drawn as on `932df4e` again. A caller's list could hide that forgery, so the check now recomputes about 100 such
  entries by the rule, and a third forgery is always hidden. On the saved record of `open`, it found no violation and caught all three.
- `audit_files_hold_every_answer` still excuses the nodes' replies of a hub's last second before a kill, of which 155 and 160 were lost. They have no guarantee.

### Leads

- Under the mixed liars, hubs muted honest nodes for swelling: one in `open`, and three in `lists`. They also muted honest plug-ins for stalling, two and three.
  Coverage held. The first is [fixed](bugs/honest-nodes-muted-with-liars.md), and the second is as documented.
- Full disks, HTTPS and liars that break the protocol have not met 40 hospitals at 300 a second. Power loss is still not tried from outside.

## Every promise, on `932df4e`

`all.sh` then ran four parts at once: `open` and `lists`, the scripts in `recorders/`, and `chaos` with `--slack`, with 5 replicas and with answering-only hubs.
With seed 5201 it took 21 minutes on 12 busy cores. To fit, each cluster got **60 questions a second, and not 300**. `RATE` sets that.
The records hold about 170,000 questions. Under that load, the two last `chaos` runs played only one seeded episode each, so
they now use 20 hospitals. 37 of the scripts behind the known bugs ran too, through `CASES`, of which one crashed for want of a port. A name in italics below is one of those.

64 promises held, 30 were broken and 6 were not checked. *Held* means that nothing in these runs broke the promise. "Another tester" marks a find of the same days that this check did not repeat.

| Verdict | Promises | Evidence |
|---|---|---|
| Held | B2, B7, R1, R2, R3, R4, S4 | No set came with 9 nodes silent, and 3,544 came with exactly 8. `missing` was true in all 95,326 answers of `open` and `lists`. |
| Held | B3, D1, D3, D5, D6 | 19 acknowledged calibrations were each on a majority of disks. Proposers were killed, and calibrations raced. |
| Held | B4, O1, O2, O3, Y1 | Every answer, against all that had returned before it was sent |
| Held | B5, B6, A1, A2, A3, A4, C1, S3, Z1, Z2 | 3,000 sets were recomputed by the checker's own search, and 1,962 by replicas. |
| Held | C2, C3, C5, C6, C8, S1, S2 | Coverage was over 97% under each lie, also in the spare places. The stratum excluded little, so C3 was not pressed. No zero cutoff was sent. |
| Held | Z3, Z4, Z5 | No more than 8 were muted, and none under one token's costly questions. *reindexed_plug_in_is_muted* did not repeat, in 5 calibrations. |
| Held | T3, T4, T5, T8, F5, F6, F8, U2, U3, K1, H2, H3, H4 | `open`, `keeping.py` and `edges.py`. In `keeping.py`, a kill lost up to 0.15 s of summaries. |
| Held | G1, G2, G4, G5, L3, L4, Y2, Y3, V2, V3, I2, I4 | The same. `/health/ready` and a killed `node index` were not tried. |
| Held | X1, X2 | An upgrade from 0.2.0 on 10 hospitals answered all 1,203 questions. What 0.1.0 stored was not tried. |
| Broken | B1 | It held under every lie and fault. But *wider_catalogue* gave 92.2%, *map_skips_confirmed* 92.5%, *new_default_list* 93.9% and *refusals_shape_the_sample* 91.2%. |
| Broken | B8, C7 | *drift_tolerance* gave 5.9%. Nodes that differed on one call in four were caught, but counted 90% of the time. With all 10 so, coverage was 93.9%. |
| Broken | D2 | *restore_on_the_survivor_reuses_numbers* |
| Broken | Z6 | *slow_fit_muted* |
| Broken | T1, T7, H1, K3 | A refused lift undid 9 of 72 acknowledged bars. *failed_order_undoes_a_later_one*, *answering_hub_ignores_orders_after_a_restore*. Another tester broke K3. |
| Broken | F1, F2, F4, F7 | *refused_confirmation_undoes_a_later_one*, *confirming_gets_404_for_a_kept_answer*, *erased_text_stays_in_the_live_file*, *moved_entries_overwrite_summaries* |
| Broken | F3, U4 | With one replica cut off, `audit` listed an erased diagnosis and gave no warning, in `edges.py`. |
| Broken | U1 | Killed hubs whose disks survived lost 36 of the 495 summaries that they made within 1 s of the kill. |
| Broken | K2, K5, K6 | *backup_of_a_failing_disk_gives_no_warning*, *backup_races_prune*, *lost_disk_after_hub_move*, *prune_leaves_calibrations* |
| Broken | G3 | *builder_killed_wedges_the_hub*, *damaged_summaries_stop_the_hub* |
| Broken | L1 | *starved_hub_does_not_shed*, on busy cores: 46,458 of 67,500 calls had no reply in 5 s. |
| Broken | L2 | *plug_in_threads_collapse*: the other token got 130 of 300 answers. With the built-in scorer it got all. |
| Broken | V1, V4, I1, I3 | *labelled_identifiers_pass*, *catalogue_reads_one_patient*, *index_not_repeatable*, *excluded_patients_return* |
| Broken | D4, T2, T6, K4 | They held in these runs. Another tester broke each. |
| Not checked | B9 | 40 hospitals were never asked 300 questions a second. |
| Not checked | C4, C9, U5, Y4, X3 | Of C4, only the refusal of a long list was tried. Of U5, only that no token is in a log. |

In each of `open` and `lists`, one calibration that had to succeed took over 60 s, which failed `operators_get_the_documented_outcome`.
Four clusters shared the cores then. The limit was left as it is.

The same tester then read the core's source, and showed two losses that no numbered promise names. A second `calibrate --extra`
replaced the stored extra cases. And files given by `--add` displaced a third of the stored short cases, though coverage stayed at 97%.

### A second run, on `4efddca`

That commit has some of the fixes. The seed was 6301, and the machine's load reached 260. It gives no verdict for each promise.

- **`open` and `lists` ran out of time** at 24 minutes, after their loads had ended. 21 of the checks then ran on their 143,163 questions, with no forgeries.
  Coverage, refusal, order, the rule's sets, saving on a majority and the standing orders held in both.
- Both failed `operators_get_the_documented_outcome`, `service_goes_on` and `p2_errors_are_explicit`. Calibrations took over 60 s, recoveries over 30 s,
  and 1,984 calls got no explicit reply. A node had also been muted as down where the rig wanted to unmute it. Nobody has told the load's share in this from that of the fixes.
  In `open`, one honest node was muted as down, and the hubs' own attempts to take slow nodes back failed four times under the faults.
- `lists` also failed `p3_never_changes` and `p5_replicas_agree`. The violations that were read date from the moment at which the time limit killed its hubs.
- `edges.py`, the refused lift, `sharing.py` and the three `chaos` runs passed. So did an upgrade from `932df4e`, which answered all 1,174 questions.
- `keeping.py` found no free port at first. On 20 hospitals it failed one check: killed hubs whose disks survived lost 2 of 56 summaries.
- The three finds above were gone. Nodes that differed on one call in four were never counted, and no extra or short case was lost.

### A third run, on `cb83d55`

That commit has all but a few small later fixes. The seed was 7301. Four clusters shared 16 cores, at **80 questions a second each, and not 300**,
while tests ran on the other 16. The fixers' lead ran it, with the checkers unchanged. It gives no new verdict for each promise.

- `keeping.py` on 40 hospitals, `edges.py`, the refused lift, `sharing.py`, the three `chaos` runs and the upgrade from `932df4e` passed.
- `open` and `lists` recorded 85,317 and 87,766 questions. Their checking ran past the time limit, and was run again on the saved records.
  35 of 38 and 33 of 36 checks passed, among them coverage, refusal, order, the rule's sets, saving on a majority and `kills_lose_no_summary`.
- **Both failed the same three as in the second run.**
  - `operators_get_the_documented_outcome`: 2 and 3 calibrations took over 60 s. On `932df4e`, under a lighter load, one did in each.
    Whether the fixes made calibrations slower under such load is not known.
  - `p2_errors_are_explicit`: 486 and 467 calls timed out. In `lists`, the first of them went to a hub that the rig had paused for one of those
    calibrations. The rest were not read.
  - `service_goes_on`: 3 questions of about 2,200 went unanswered in each, and one recovery took over 30 s.

### Changes to the check

- `audit_files_hold_every_answer` could forge an answer whose list hid the change, or whose loss a kill excused. It now picks one with neither.
  Both forgeries were caught in both modes. The record in which one was missed was not at hand, so which cause it had is not known.
- `kills_lose_no_summary` is new, and `keeping.py` has its like. A killed hub whose disk survives may lose no summary.
- `edges.py` asked a replica to calibrate before it had dialled the others again, and crashed on the refusal. It now asks again while it gets `not_saved`.

## Method

The cluster has 40 hospitals of about 3,000 synthetic notes and 3 hubs. The settings are production's:
a privacy floor of 5, a support step of 8, a budget of 8, 3 spare places, a chosen cap and automatic muting. Each
calibration uses a fresh draw of 1,200 of 2,500 labelled questions. Every link between two processes
passes through a loopback relay.

The same 8 nodes lie throughout: `flood`, then `hide`, then a mix of `split:zero`, `swamp`, `garbage` and
`stall`. One to three honest nodes are paused at any moment, for 0.05 to 1.5 s each. Those stalls rest
only while an episode needs the whole budget. Muting is off for 25 s of `hide`, so that the spare places
bear liars and stalls alone. It is also off for 10 s of `flood` under a fixed cap of 0.02, and while plug-ins fail.

One process asks 6,000 held-out questions in turn, 300 a second, open loop. Of every nine, three go
through `AsyncClient`, one through `Client`, three by plain HTTP and two by plain HTTP with `min_epoch`.
One in ten is traced. It also tries 13 admin tokens 30 times a second, while the episodes revoke them.
Three more questions a second hold an identifier, a quarter of them in their list.
A ledger records when each fault was certainly in force, so no check rests on the hub's own account.

In the `open` mode a quarter of the questions bring a list as a filter. A tenth are about rare
conditions, and calibrations have 250 extra rare cases.

| Faults on | Episodes, in `episodes.py` |
|---|---|
| Nodes | 8 killed, then a ninth, and back on old or empty disks. 9 paused. 9 unheard by every hub. 12 cut off from one hub. 4, 8 and 9 quarantined. 2 with changed settings. |
| One hub | Paused across an epoch. Restarted on an empty disk, and on an old one. Killed and wiped while it calibrates, and as it saves. |
| A stale hub | It misses an epoch, then all 40 nodes restart and reach only it. It keeps 8 nodes while the other two hubs race to calibrate. |
| Orders | A token is revoked and a node quarantined while a hub is paused or cut off. The hub that took them is rolled back beside one that missed them, or is wiped and restarts alone. The same for a revoked certificate. Orders are given with no majority, and with 12 nodes and a hub cut off. |
| Plug-ins | One question hangs the plug-in of 8 nodes, takes its service down, holds its GIL or crashes it. The question is then reworded, for every hub. One node of each kind stays so for 32 s, past the hubs' replay checks. |
| Several hubs | One rolled back, one lagging and the third dead, with all nodes restarted. Two killed, then all three. One alone through 23 node restarts. Every disk lost, then a backup restored. |
| Both | Four seeded mixes of pauses, kills and cuts during a calibration |

After the load, it backs up copies of a disk whose orders, summaries or calibration are missing or damaged. It then prunes
all but one calibration, wipes one more hub, and lists the audit summaries on each replica and through `concordance audit`.

Sets are recomputed from each epoch's raw calibration replies, with the checker's own cap and
search. `scan.c` builds no table of cutoffs: it counts, for each group, the calibration questions whose
total is at most the candidate's. It is first compared with a literal reading of the rule on 2,000
decisions at 11 nodes.

### The upgrade

Version 0.2.0 founds the cluster, with lists or with a catalogue. It calibrates twice, mutes, quarantines,
issues and revokes tokens, and takes a backup. One node scores with a plug-in. The load uses the old
client library throughout, with the same liars and stalls. Then `upgrade.py` does this:

1. It stops each hub, and starts it with the new code on the same kit and data. The orders must stay as they were,
   no new epoch may be needed, and `status` must say to calibrate.
2. It upgrades the nodes four at a time. Each must be missing until the `calibrate` that follows. That must use all
   1,200 stored questions, give 3 spare places, and keep the operator's muting.
3. The old commands run against the new hubs. Every Python block of the old docs runs with each
   library, and so do the old `ask.sh` and `cds_hooks.py` with theirs.
4. The new code opens an old `Merger`, signs and renews in an old operator's folder, explains old
   answers and lists their summaries, and opens an epoch with a catalogue on the old snapshots and plug-in.
5. Every hub's disk is deleted, and the old backup is restored. Its epochs must come back byte for
   byte, with its orders and questions.

The checks below then run on the whole record, old epochs and new.

### The general hospitals

The `general` mode uses the same cluster, relays, load and stalls on `make_general_hospital.py`'s workload, at 50,000 notes
a hospital and with no list. Eight nodes lie through a calibration on all 10,000 cases, and then on the 20,000 held-out
questions. Each question counts once, and a refusal counts as a miss. Nine of the checks below run on that record.
So does `muting_fills_no_sets`, which fails if every set with some number of nodes absent is the whole catalogue after a
muting, and was not before it.

## The promises and their checks

Each check also runs on one to four doctored copies of the record. It fails unless it objects to
every one, and it fails if it had nothing to look at.

| Promise | Check in `checks.py` | It fails if |
|---|---|---|
| P1: 95% coverage within the budget | `p1_coverage` | Distinct questions in any epoch, or under any lie, are covered under 95% beyond chance (0.001 in all). It counts answers with at most 8 unmuted nodes lying or missing. |
| P6: the same with 3 more missing | `p6_coverage` | The same, on the answers past that budget. It counts questions answered, which is stricter than questions asked. |
| The set contains the honest nodes' own, and `liars_tolerated` is true | `honest_set_is_contained` | A traced set lacks a candidate that they would keep. |
| Every set contains the plain rule's | `plain_set_is_contained` | A set with missing nodes lacks one of its candidates, or calls it a precaution. |
| P5: sets are the epoch's rule's, and `exact` is true | `p5_sets_are_the_rule` | Any of up to 1,500 sets lacks a candidate, or says `exact` and has one more. |
| The order of a set | `sets_are_in_order` | It is not by assured support and then text. |
| The rank pays for muting and for the choice of cap; the budget and spare places; at most 8 chosen mutes | `p1_epoch_settings` | A record differs, or its rank is too high for the union bound. |
| The cap is the one reported, and only an operator's goes unpaid for | `cap_is_as_reported` | A report, a status and a record differ, or a new epoch has a power. |
| P7: no set is larger than whole votes would make it | `p7_inside_whole_votes` | An exact set has a candidate that the checker's rule drops when the liars vote for everything. Or a replica drops one, once the liars in its audit entry are made unfinished. |
| `size_bound` limits the mean, and hubs never raise a useful one by muting | `p7_size_bound_holds` | An epoch's mean with up to 8 bad nodes and 3 absent is over it by 4% and four standard errors, replicas differ on it, or a muting raises it. |
| Absence does not follow recent questions | `absence_does_not_follow_questions` | A node that one question stopped is not unfinished on a retry, or on any other question, from 50 ms after that answer. |
| A stratum is covered by the two lists | `stratum_coverage`, `stratum_is_not_excluded` | Rare questions are covered under 95%, or the lists lack a condition that the stratum's own rule keeps. |
| P2: refusal past 8 missing | `p2_refusal` | A hub answers while the ledger has 9 or more nodes silent to it. |
| `missing` is true; nothing is cached; a reply spends at most 1,024, on 50 conditions | `p2_missing_is_true` | A dead, paused, cut-off, changed or quarantined node is counted or not listed, or a trace has under 32 valid replies. |
| Absent and unfinished mean what they say | `silence_is_named_truly` | A node that can't have had the question is unfinished and can't be in doubt, or the answer's fields disagree with its trace. |
| Refusals are explicit | `p2_errors_are_explicit` | An error is not a documented 503 or a `ConcordanceError`, or a running hub gives no reply. |
| P3: saved on a majority | `p3_on_a_majority` | Just after an acknowledgement, fewer than 2 data folders hold the record and its calibration. |
| An epoch never changes and is never lost | `p3_never_changes` | Any two sightings differ by hash, or a hub lacks an epoch at the end. |
| It holds what was sent, and no muting undoes it | `p3_holds_what_was_sent` | Its questions differ, or a later epoch returns to an earlier calibration. |
| P4: never an older epoch | `p4_order` | An answer is older than its `min_epoch`, or than any answer or acknowledgement that anyone had before it was asked. |
| The library never goes back | `p4_library_never_goes_back` | `AsyncClient`'s epochs fall, in the order that calls return. |
| No answer mixes epochs, and a list filters | `p4_answer_fits_its_epoch` | Its `muted`, `coverage` or candidates don't fit its epoch and question. |
| Scores survive restarts, upgrades and lost disks, and ignore candidate order | `honest_scores_never_change` | An honest node gives one question two different replies, live or at calibration. |
| P5: replicas agree, and `explain` reproduces an answer | `p5_replicas_agree` | A replica recomputes other lists from the same replies, or table checksums differ. |
| No hub acts without an acknowledged order | `revoked_tokens_stay_out` | Any hub accepts a revoked token, or rejects one that nobody has revoked. |
| | `distrusted_nodes_stay_out` | Any hub counts a quarantined or revoked node, gives a quarantined one a spare place, or ignores a lift. |
| An order says when it is not in force, and a hub says 401 only when it knows | `partitioned_orders_say_so` | With 12 nodes cut off, `token issue` or a repeated `mute` exits with 0 or gives no reason. Or a hub says 401 to a new token. |
| Summaries outlive lost hubs, a restore and a prune | `summaries_outlive_hubs_and_prunes` | A replica or `audit` lacks one, or has another caller, time, epoch, hash or set. Only answers within 1 s of their hub's kill, or since the restored backup, may be lost. |
| A backup is whole, or it fails | `backups_are_whole_or_fail` | One of a harmed disk succeeds or changes the earlier file, or others may read it. |
| Identifiers are refused | `identifiers_are_refused` | One is answered, its kind is not named, or its words reach a reply, a log, an audit entry or a plug-in. |
| Every answer is in the audit record | `audit_files_hold_every_answer`, `audit_holds_answers` | In the files or through the API, an entry differs, or is absent with no kill within 1 s. |
| Support is rounded, and logs and audit entries hold no question | `privacy_defaults_hold` | One does not. |
| Questions go on with 8 nodes or 2 hubs down, and all recovers by itself | `service_goes_on` | The library answers under 99% in such a window, recovery takes over 30 s, or a process dies by itself. |
| Calibration, orders, limits and the upgrade behave as documented | `operators_get_the_documented_outcome` | A call that must succeed fails, or one that must be refused is not. |
| The load was as stated | `load_was_on_time` | Questions leave over 1 s late at p99. |

## Promises that are not checked

This list is of `open` and `lists` alone. The [recorders](#new-recorders) cover some of it.

- **Power loss.** A killed process keeps its unsynced writes, so a missing fsync would go unseen.
- **Liars that break the protocol**, by ignoring their pin, forging an activation or posing as another
  node. Only the shipped liars ran, so the fence's margin of 8 was not pressed.
- **Coverage at its edge.** Muting and honest slack keep it well above 95%, so containment is the sharper
  test. The docs don't say how the rank's risk is shared out, so only an upper limit on the rank is checked.
- **Liars that time their replies**, and the cases that the docs list in which absence can still follow a question.
- **`size_bound` at its edge.** The liars are drawn at random, and are not the worst 8.
- **Narrow races.** A few dozen faults in a run can't stand in for the model checker.
- Lists of several lengths, the strict rule, five hubs, changes of members or budget, moving a hub,
  pruning under load, and sizes past the table.
- Clock shifts, full or damaged disks, HTTPS, expiry of certificates and tokens, and the HTTP limits.
- How cases are counted and which are refused, how the cap is chosen, and how tokens share the nodes' time.
- The privacy floor's rules, indexing, how notes are read, alerts, metrics and the clinician's page.
- Waits, when hubs mute or release, and every figure in docs/results.md.
- That a muting adds at most 4% to sets unless it ends a stall, and that it never takes the smallest cutoff to zero, outside `general`.
- That questions are answered throughout a calibration. In runs 11 and 13, the library answered every one during those that had to succeed.
- That a kill loses only about 0.1 s of summaries. The check allows 1 s. In runs 11 and 13, 30 of 36 losses were within 0.13 s, and the longest was 0.57 s.
- That racing calibrations keep each other's `--add` and settings, and how long a calibration may take.
- Spot checks, the 90 days for which summaries are kept, and how the client chooses a hub.

## Runs

Runs 1 to 10 ran on a 32-core VM, three or four at once, at a load of 50 to 70. Runs 11 to 14 had 18 of its cores to themselves,
and were recorded one at a time. The checker of run 11 shared them with most of run 12. The seed was 2711, and 7 for the trials, which asked
60 questions a second. A commit is the product's.

| Run | Mode | Commit | Result |
|---|---|---|---|
| Trial | `upgrade-lists` | `a337de1` | All 30 checks passed, on 21,983 questions. |
| Trial | `open` | `a337de1` | 35 of 37 passed, on 43,142. **`identifiers_are_refused` failed**, and `partitioned_orders_say_so` wrongly. Every forgery was caught. |
| 1 | `lists`, `open` | `fbe125b` | The recorder crashed in `lists`, and `open` was stopped, for a fault of the check. |
| 2 | `upgrade-open` | `fbe125b` | 234,861 questions. The first 23 checks passed, and the checker was stopped before the rest. |
| 3 | `open` | `0c768f8` | Stopped after 372,102 questions, before its last four episodes. **Five checks failed**, as told below, and 24 passed. Those that recompute sets by the rule were stopped, and no forgery was tried. |
| 4 | `lists` | `0c768f8` | Its load ran to the end, but it was not checked. |
| 5 to 9 | `general` | `fbe125b`, `dc7c54e` | **The hub hung up on `calibrate`** each time. The last of them also sent its load 3.4 s late, and had a **muting that filled every set**. |
| 10 | `general` | `c8e7267` | All passed |
| 11 | `open` | `6438e90` | 36 of 37 passed. **`operators_get_the_documented_outcome` failed**, on [a slow calibration](#slow-calibrations). |
| 12 | `general` | `6438e90` | All 9 passed. **`muting_fills_no_sets`, which was written afterwards, fails** on its record. |
| 13 | `lists` | `6438e90` | All 35 passed |
| 14 | `general` | `0224ffd` | All 10 passed. It muted another liar than run 12 did, and that fault had not been fixed. |

In run 3, four calibrations that must succeed took over 60 s. One of them kept a hub paused for longer than callers wait,
which failed `p2_errors_are_explicit`. Two windows had 803 of 932 and 134 of 138 questions answered. The other two failures were
the identifier below, and a fault of the check. None of the five came back in run 11, where those calibrations took 15 to 29 s.

| | Run 11, open | Run 13, lists |
|---|---|---|
| Questions; answers | 271,465; 224,984 | 248,438; 205,152 |
| Epochs | 21 | 20 |
| Coverage within the budget, under each lie | 98.1–99.8% | 98.1–99.9% |
| Coverage past it but within the spare places, under each lie | 98.1–98.8% | 98.2–99.1% |
| Sets that contained the honest nodes' own | 22,107 | 19,876 |
| Questions with 9 or more nodes silent, and how many got a set | 13,244; 0 | 13,468; 0 |
| Tries of a revoked token, and how many got in | 17,312; 0 | 16,087; 0 |
| Recomputations by replicas, all agreeing | 1,695 | 1,650 |
| Library questions answered where service is promised | 8,546 of 8,546 | 8,461 of 8,461 |
| Slowest recovery after the faults ended | 14.2 s | 15.3 s |
| Send lag at p99 | 53 ms | 65 ms |
| Forgeries caught | All | All |

### Slow calibrations

Under the mixed liars, run 11's four calibrations took 56 s, 42 s, and twice over 60 s. Two in run 13 also took over 60 s. The
reports that came said that a liar fell behind, and that the rate dropped to about 70 or 110 a second. The docs let one
node lower it to 25, at which 1,450 cases take 58 s before any table is built. Those four calibrations may end in any way.

But the rig hung up on the last at 60 s, and asked the same hub for another 5 s later. That one had to succeed, and got
409, `this hub is already running a calibration`. A hub runs a calibration to its end once the scoring is over, which the
docs don't say. The rig was wrong to take it for ended. Recovery now also needs every hub to be done calibrating, within
the same 30 s. Only run 14, which hangs up on no calibration, has used that change.

### The general hospitals

The chosen cap was 1, which is none, and `size_bound` was all 1,000 conditions. With no liars, the expected size was 165.

| Run | Liars | Coverage of answers, with its 95% interval | Of the 20,000 asked | Mean size |
|---|---|---|---|---|
| 10 | `hide` | 96.25% (95.98 to 96.51) of 19,991 | 96.21% | 159 |
| 10 | `flood` | 97.86% (97.64 to 98.05) of 19,506 | 95.44% | 685 |
| 12 | `hide` | 96.23% (95.96 to 96.49) of 20,000 | 96.23% | 154 |
| 12 | `flood` | 97.79% (97.58 to 97.99) of 19,766 | 96.65% | 655 |
| 14 | `hide` | 96.14% (95.87 to 96.40) of 20,000 | 96.14% | 151 |
| 14 | `flood` | 96.78% (96.52 to 97.01) of 19,976 | 96.66% | 497 |

Under the flood, the hubs muted one liar for being slow. That took sets from 537 to 722 in run 10, and from 518 to 705 in
run 12, but from 501 to 494 in run 14. Run 12's 234 refusals were all `overloaded`, to plain HTTP, from a hub that was building a table for a muting.

### Faults in the product

- **An open epoch repeated an identifier in the caller's list**, as a name that is not in the catalogue. `201af5f` fixed it.
  Run 11 refused 2,260 identifiers, about a quarter of them in lists, and repeated none.
- **A hub closed the connection of a running `calibrate`.** Eight liars each fetched the new calibration, of 67 MB, with the
  admin token. That token's connections passed 256 MiB, and the least recently used one was closed. The first guess was the
  hub's standing still for 7 s, which was real, and which `dc7c54e` cut to 1 s. Downloads alone then showed it on 7 nodes. `c8e7267` fixed it.
  On `6438e90` with 7 nodes, `calibrate` outlasted 60 unread downloads of 16 MB. With that commit reverted, the hub hung up.
- **A muting filled every set.** Eight flooding liars were slow, and were muted for stalling. Sets went from 541 to all 1,000
  conditions, even with nobody missing. `37552e8` fixed that case, and in run 12 the hubs refused to mute 2, 5 and 7 liars.
- **A muting filled every set that had 3 nodes absent**, in run 12. Muting one liar took the rank from 430 to 387, and the smallest
  cutoff from 12 to 8. But the smallest floor with 3 absent went from 10 to 0, and `6438e90` looks only at the cutoff. Before,
  none of 1,662 such sets was whole, and their mean was 483. Afterwards all 5,972 were. With fewer absent, sets stayed near 490.
  Coverage and `size_bound` can't show this, so all nine checks passed.
- **A killed hub's worker left a `BrokenPipeError` traceback** in the log, three times in run 11. It did no other harm.

### Faults in the check

- **Recovery was too easy.** Three hubs that were all still building their cutoffs counted as being in one epoch. They must now
  serve one. So the earlier times for recovery, below, may be too short.
- **`mute` in a partition** had to use the words of an order's remark. It must now exit with 1 and give a reason.
- **A fixed cap** was taken for a chosen one if the rig had given up on its calibration.

## Runs on version 0.2.0

The check then had no cap, summaries, plug-in faults or identifiers, and its upgrade began at 0.1.0. It found two faults in the
product and five in itself. All runs used seed 101, on a 32-core VM that was shared with other work, at a load of about 20 to 60.
Runs 1 to 8 were lighter than the check is now: 4,000 questions at 100 a second, with no fronts.
[fault-testing.md](fault-testing.md#a-third-look) lists what was restored.

| Run | Mode | Commit | Result |
|---|---|---|---|
| 1 | `open` | `baef9ae` | **Nodes stayed missing, and `service_goes_on` failed.** The recorder crashed after the load, so no replica was questioned. |
| 2 | `upgrade` | `baef9ae` | **`status` gave no advice.** The recorder crashed in its last steps. |
| 3 | `lists` | `00e66da` | No violation. One forgery went unnoticed. |
| 4 | `upgrade` | `00e66da` | As run 2, and complete |
| 5 | `upgrade` | `3d16246` | All passed |
| 6 | `lists` | `3d16246` | All passed |
| 7 | `open` | `ee80426` | **`p4_library_never_goes_back` failed**, wrongly. The same record passes the mended check. |
| 8 | `upgrade` | `ee80426` | All passed |

Runs 3 and 4 were recorded before the rank paid for muting. `p1_epoch_settings` was then rewritten for the
paid rank, and rejects both records, as it should.

| | Run 6, lists | Run 7, open | Run 8, upgrade |
|---|---|---|---|
| Questions; answers | 34,288; 27,148 | 43,699; 35,773 | 13,267; 13,190 |
| Epochs | 21 | 22 | 7 |
| Coverage within the budget, under each lie | 98.8–99.8% | 99.0–99.7% | 98.7% |
| Coverage past it but within the spare places, under `hide` | 97.4% of 3,814 | 97.7% of 3,792 | |
| Coverage of rare conditions by both lists, under each lie | | 99.3–100% | |
| Sets that contained the honest nodes' own | 5,172 | 6,783 | 852 |
| Sets with missing nodes that contained the plain rule's | 1,376 | 1,327 | 1,437 |
| Sets that said `exact`, all equal to the checker's | 1,235 | 1,201 | 1,302 |
| Other sets: equal to the checker's; larger | 38; 227 | 57; 242 | 120; 70 |
| Questions with 9 or more nodes silent, and how many got a set | 2,097; 0 | 2,443; 0 | |
| Tries of a revoked token, and how many got in | 4,689; 0 | 5,542; 0 | 638; 0 |
| Recomputations by replicas, all agreeing | 810 | 891 | 231 |
| Audit entries lost, all within 1 s of a kill | 66 | 37 | 0 |
| Library questions answered where service is promised | 1,995 of 1,995 | 1,964 of 1,964 | 2,504 of 2,504 |
| Slowest recovery after the faults ended | 5.7 s | 8.2 s | 2.5 s |
| Forgeries caught | 42 of 42 | 44 of 44 | 36 of 36 |

### Faults in the product

**A node that was down at an open calibration never came back.** In run 1, two hubs calibrated with 8 nodes
cut off. When the links healed, `status` said of each that "its replay check has not finished", and did so
until the next calibration, over 6 minutes later. The whole budget was in use with all 40 nodes connected,
so every stall meant refusals. The docs say that such a node's replies count toward the 32. Epochs with
lists were not affected. Seven nodes are enough to show it: pause one, calibrate, and resume it. `7ea74ab` fixed it.

**After an upgrade, `status` did not say to calibrate or to index again.** That had not been built yet,
and came with `afab9a2`.

Two gaps in the docs were closed too. P6 did not say that a quarantined node must be one of the 8 liars,
and the audit record's version was out of date. Two oddities remained at the last run. A node that is both
muted and quarantined is `absent` in a trace. A node that was down at calibration is said to have a new
snapshot. Neither changes a set.

### Faults in the check

No limit, timing or seed changed. Later runs pass the mended checks.

- **A quarantined honest node.** Three sets lacked a candidate of the honest nodes while the rig had
  quarantined an honest node beside 8 liars. That is a ninth liar to the hub, and `liars_tolerated` said so.
  Those moments are now outside P6's checks, but are still held to `liars_tolerated`.
- **A muted node in quarantine** was required to be called `quarantined`. For runs 5 to 8 it could be `absent`,
  since it is in no group either way. `7ea74ab` changed the product instead, so the rule is back.
- **Filtered answers.** An audit entry holds the set before the caller's list filters it. The check now
  applies the list before it compares.
- **The order of the library's answers** was taken from the order of lines in the record. But a line that
  waits for its audit entry is written late. In run 7 an answer in epoch 21 returned 51 ms before one in
  epoch 22, and was written after it. Calls are now sorted by the time at which they returned.
- **One forgery** let in a token whose revocation had never been acknowledged, which no promise forbids.
  It now uses an acknowledged one.

## Runs on version 0.1.0

These used an earlier form of the check, with lists only, a privacy floor of 1 and 300 questions a second.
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
That was [cured later](hedging.md#three-kinds-of-outage): the same run makes 60 requests a second, on under a
quarter of a core.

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

**After the final runs.** A second reader checked the exemption for changed nodes that the epoch mutes with no fingerprint. It
is as narrow as described, but it rests on such a node never being unmuted, and that was false: muting
it by hand replaced the cause `down`, after which `mute --lift` let its unchecked scores into sets.
Its calibration support is all zero, so that could add candidates and not lose one. `lift` now refuses
a node with no fingerprint. The exemption also applies to the two P2 ledger checks.

That fix, and one to `consortium renew`, came after the final runs. Each has its own test. The whole
check was then run once more, on `7077d4f` with seed 101: 75,522 questions, 17 epochs, and all 19
checks passed.

## With levels, ramps and the new scorer

The checker turned levels into votes by itself. It took a ramp's share of the risk from the record, and only checked that it was at most a 26th.

| Part | Result |
|---|---|
| `keeping`, seed 4202, 40 hospitals at 300 a second | Every check passed, on 76,522 questions. |
| `open`, seed 4203, likewise, with its first 16 episodes | 29 checks passed, on 79,322 questions. A forgery crashed the checker, and six checks have no verdict. |
| `upgrade-open`, seed 4204, 10 hospitals at 25 a second | 31 checks passed, and **two failed**. |

The upgrade gave no wrong answer, but service did not go on. The new scorer changes a node's fingerprint, so it needs a new epoch, where the check expects none.
The check does not calibrate after each few nodes, as the changelog now says to. While it upgraded the first ones, 59 of the library's questions were refused.

Hubs took the others back by themselves, but for one. That epoch would have taken calm sets from 12.5 to 24.8, and the bound from 375 to 124. The guard against a bad night refused it
each time, and the node stayed missing. The likely cause is that the choice flipped to another ramp, since the guard goes back to the old one only when the bound rises. That is not mended.
