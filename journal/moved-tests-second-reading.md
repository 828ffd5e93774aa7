# A second reading of the tests that moved or changed

A test may [move to the simulation](test-lanes.md#the-tests-that-moved) only once a reader who didn't move it has seen both versions fail on one
planted bug. This is that reading. It also covers the other tests that changed after 07a395c5.

## The tests that moved

Each test differs from 07a395c5 only by its mark. The checker that they share got stricter: it now demands a bridge across a new catalogue too.
It also gained one narrow excuse: scores may come back unasked if only members that had given no reply changed. `test_checker.py` tests its edges.
Each version ran once, with the plant that its mark names, on the source of 0e0a7e1a. The real ones had 8 cores of a busy machine.

| Test, and its case | Both versions fail with | What shows that the plant did it, and not the machine |
|---|---|---|
| `six_fast`, cap 1 | Answers lack more nodes than the slack | On real processes, 2,046 of about 3,000 answers under load lack exactly 8 nodes. |
| `five_liars` | Every answer is a surprise, where 5% may be | A slow machine can't take a late node off `missing`. |
| `overrun_on` | Heavy questions are refused as `overloaded` | Real processes pass on the same cores with no plant. |
| `cannot_keep` | The checker finds scores unlike that node's others | No delay changes a score. |
| `p6_eight` | P2: hospital-10 was silent, and is not listed | As for `five_liars` |
| `begin_to_fail`, 7 liars | Every answer is a surprise | As for `five_liars` |
| `only_vary` | Refusals with `too_many_missing`. Real processes also gave `overloaded`. | The 100 questions that no liar chose each lack just one node, as they should if the one at 0.625 of the deadline is dropped. |
| `paused_again`, no cap | The node is missing from 5% of answers, or 10% on real processes, where over 25% is expected | The real hub's log shows it muted. |
| `paused`, cap 1 and 0.25 s | Answers lack more nodes than the slack | On real processes, all 105 answers that lack a node came within 73 ms of a pause's end. |
| `forty_nodes` | P2: hospital-04 was silent, and is not listed | Both runs' other violations follow too: scores that a node never gave, and a quarantined node that is not listed. |

So all ten may move. With no plant, on 06331b28, the same cases of `six_fast`, `five_liars`, `overrun_on`, `cannot_keep`, `only_vary` and `paused`
passed in the simulation, and those of `overrun_on` and `paused` on real processes. The others were not run without a plant.

The overrun test's plant was reworded after these runs, since its line changed. It still sets the node's concurrency to 1 where its capacity is worked out.

### What changed around them

- **A simulated pause between two writes** only adds places at which a pause can fall. It comes up to 5 ms later, and is no shorter.
- **The limit of 4,200 s of real time** decides no verdict. But it is for every simulated test, so one that hangs now holds CI for 70 minutes.
- **`tests/epoch/` loses nothing by not syncing SQLite.** Its world cuts no power, and SQLite's syncs never went through its failing `os.fsync`.
- **`tests/scheduling.py` fails the run** for a failure, an error in collection or in a module's teardown, a strict `xfail` that passes, a worker that
  exits with 0 in a test, and more deaths than xdist will replace. It misses an error in a *session* fixture's teardown, which now runs after
  the last report. Only `shared_cluster` has such a teardown, and that asserts nothing. A worker that dies while idle is replaced, and loses no test.

## Other changed tests

| Test | Verdict |
|---|---|
| `test_orders.py`, the step "2A + 1" | **Looser, and restored.** It took out the count of K − A too, so it no longer showed that the simulation notices the one step. It does notice. |
| `test_guide.py`, after a restore | **Looser, and restored.** It no longer gave shown cases with no option. They now keep the backup's guide, and the test checks that they teach no other. |
| `test_guided_rule.py`, the caution | It was briefly a known issue. `test_teaching_the_hardest_cases_gains_liars_little` now has the same fault and the same limit of 94%. |
| `guide/test_table.py` | Its mechanism is gone. Stored guides are in `test_word_guide.py`, and poisons and extreme input in `tests/shared_model/`. |
| `test_short_questions.py` | As strict. It draws more cases to get a calibration, and asserts the same. Its draws are still unseeded. |
| `test_gone_for_good.py`, `test_membership.py` | They follow the new promise, and each now stands one node short of it. |
| `rogue.py`, `test_second_copy.py`, `test_deposits.py` | Only the set-up changed. |
| Known issues that were removed | Each is an ordinary test with the same fault: reused numbers, the replica that missed a list, a retry across a catalogue, retold cases, short dates, a minus and `MR KHAN`. The first of those now fixes the clock while hubs start too. |

## Trying to break the retirement of a lost region

I found no break within P4's assumptions. On paper:

- Each earlier membership is counted with its own budget, and all must be closed, so two changes in a row add nothing.
- A node shows a pin as stored only once it is on disk. `hub resume --clear-pins` leaves the epoch's pin alone.
- Every other use of 2A + 1 on the path of an answer or an order also needs K − A. A hub of 0.6.0 lacks that for admins' requests, but the
  upgrade takes hubs first, and nodes of 0.6.0 don't count as stored.

In `tests/epoch/`'s world I played 150 random stories with 7 to 14 members. A replica or an answering hub was lost with its nodes. One to three
changes of members and budget followed, with bridges in half. Then the liars and A wiped nodes joined the lost hub, which was restarted, given an old disk
and resumed. In 96 the others reached a new epoch, and none broke P4 or an order. With A + 1 wiped nodes, 16 of 30 broke P4, so the stories can tell.
Restores from backups and peers of 0.6.0 were not played.

The weaker assumption also comes into force with a plain `calibrate` while a hub restarts, and nothing tells the operator that a word was missing.

## Two fixes that had no second reader

- **`hub/calibration/worsening.py` put its bug off by one night.** That is [mended](bugs/a-try-held-back-its-own-night.md).
- **`node/costly.py` reads as sound**, and came with no test of its own. If a plug-in's cost doesn't grow with its new candidates, a flood of small
  jobs that follows large ones is priced too low for a few calls. I did not measure that.
