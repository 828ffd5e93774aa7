# A second reading of segments

The [design](segments.md) was read for the places where two mechanisms meet. Each suspicion became a test before any fix, and all but those named below
were seen to fail first. The sound path held. Nearly every fault needs a segment that is missing or damaged, or a restore that has yet to end.

## Found and fixed

Nine faults could lose or hide summaries or replies, and have [their own file](bugs/segments-that-went-missing.md). The tests of the empty archive, of the
slow clock and of `unread_hubs` were written with their fixes, and never ran without them. Three more faults:

- **A gap that every replica shared starved older days.** Counts stop at a gap, so the segments beyond it were offered for good, and could fill all 256
  places. Half of each offer now goes through the rest in turn.
- **A new replica without PyArrow never recovered**, since it was offered no segment. Copying needs no PyArrow, so it is now offered them.
- **A restored hub could trust a wrong clock.** Retention begins its paced time from the days on disk, but counted none that had a gap, and a restored hub
  may start with none. It now counts any, and a restore first brings the newest segment.

## Not fixed

Each has a test in `tests/known_issues/test_lost_segments.py`.

| Fault | What is left to try |
|---|---|
| A segment that rots in a folder of backups keeps its size, so no backup replaces it. A restore names it. | Each backup could read a thirtieth of them, which is three times a day's copying. |
| With no other replica, the loss of a finished volume's last segments shows no gap. | Keep each volume's end in SQLite. |
| With all of a volume's segments gone, its tail has no names for its conditions, and a search that reaches it fails. | Keep the blocks of names for as long as there is a tail. |

By the code, and not tested: a tail beyond a gap that every replica shares is copied only once it is sealed, and its answers can't be confirmed.

## "Went back to calibration scores"

Seed 202 had failed so while hubs sealed every 2 s. The code has changed since, and the seed now passes with the same sealing. But the alarm can be had at will:
calibrate while a node is down, and start it again. The hubs take it back unasked, it gives its earlier scores, and the epoch has the scores of the last but one.
That undoes nothing, so the checker was wrong. It is likely, but not shown, that seed 202 was this case.

The checker now passes an unreported return only if every row that changed had held no reply, nobody is newly muted, and only those members are unmuted.
`test_p3_only_scores_of_a_node_that_had_none_may_come_back_unasked` fails it for one more row, a muting or a lift. A node that is taken back with an older
snapshot would still raise the alarm, since the API shows no fingerprints.

## Tests that the redesign changed

- `test_a_liar_cannot_bring_back_a_summary_that_is_past_its_retention` takes for its liar the first node that holds a deposit, and no longer node 0. Its
  assertions are the same, and it fails if no node holds one. It is as strict.
- The `story` harness also runs the sealer, the archiver and the forecast, with the child process's work in a thread. No assertion changed, and each story now meets
  more. A kill there can't cut a seal short, so that is left to `tests/simulation/test_segments.py`.
- Promise U3 is weaker in one way, which it now states: on a nearly full disk the oldest replies go early, where 0.6.0 dropped the newest.

## Runs

- Seeds 1 to 4, 300 to 302 and 320 passed before these fixes. Seeds 303 and 304 passed with sealing every 2 s, and all but the last touches of the fixes.
  Seeds 1 to 4 kept their traces afterwards. A story lasts about two minutes and fills no segment, so only those with such sealing test segments.
- On real processes, one hub of 0.6.0 gave two answers and was backed up. Its store was sealed, a segment was deleted, and the backup was restored. This release
  then listed both answers unchanged, and `explain` gave the same sets. That was one run.
- Only read, and not run beyond their own tests: the shelves of confirmations, a full disk with `prune`, a removed hub, deposits, an S3 archive and a rolling upgrade.
