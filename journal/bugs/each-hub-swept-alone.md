# Each hub had a restarted plug-in repeat every case

**Found by** a tester of [the sweep](restarts-lost-answers-unseen.md), who also left the two leads below.

**How it showed.** Two of five unchanged plug-ins of 40 ms were restarted, with 3 hubs and 2,000 cases. Nothing was answered for 319 s, against 14 s on 0.5.0.

**Cause.** Each hub asked all the cases by itself.

**Fix.** Each hub asks in its own random order, and sends the replies to the others, which judge them as their own and don't ask those cases.
No hub waits for another, so one that is cut off, or beside hubs of 0.5.0, just asks more. A hub that finishes records a *pass* for that process
and row. Hubs merge passes as they do catches, so one that comes late, or with an empty disk, asks only its 64.

**Tests.** `tests/hub/test_passes.py`, and `test_a_restarted_plug_in_scores_each_case_about_once_for_all_the_hubs`, in which real hubs had made 3,000 calls for 1,000 cases.

**Measured** on that case again, with old and new side by side on four busy cores. The first node was back after 247, 247 and 251 s, and now after 87, 87 and 86 s.
The `lists` part of the outside check was not run again.

## Two processes that were excused wrongly

| How it showed | Cause | Fix |
|---|---|---|
| A plug-in that restarted with a lost answer, during or just after its scoring, counted | Each hub guessed that whichever process was linked before the activation had given the row | The hub that scores records a pass, for a process that ran throughout. The guess is gone. |
| A changed process that was scored before any replay caught it counted after `revert` | A process was cleared for every row at once | A pass names its row. At first a process had another's rows if they shared one, [which was unsound](a-trial-excused-a-changed-plug-in.md). |

Both were shown on played nodes only. A row with no passes, as from 0.5.0, still goes by the process that the hub last cleared.

**A catch during a calibration forces a full replay.** By the code it does, if the new calibration lacks the failed cases. That stays: the node
may have changed halfway through its scoring, and only a full replay shows that the row is all of one scorer.

## Weighed, and not built

| Idea | Why not |
|---|---|
| Tell other hubs only which cases passed | A lean, or a noisy node's change, shows only in many replies together, and each hub would see a third of them. |
| The node remembers its replies | A doubt needs a fresh reply, and nodes of 0.5.0 would gain nothing. |
| Ask a sample | 750 cases take 30 s at 40 ms, and miss one lost answer of 2,000 in five restarts of eight. |
| Count the node early if the hub would otherwise refuse | The budget is then spent, so a changed node would cost coverage. |

**What is left.** To rule out a change on any one stored case, someone must ask each once. So the node is still missing for the cases times its time
for a question, over the number that it scores at once. [A reserve](../reserve.md) now shortens the outage that this causes.

**Cost.** Hubs have two more messages, which 0.5.0 is not sent, and `replays.json` has one more field. After a calibration at a hub of 0.5.0, a plug-in
that no newer hub has yet cleared repeats every case.
