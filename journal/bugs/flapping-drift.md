# A node that was wrong on only some calls kept being let back in

**Found by** the core's tester.

**How it showed.** Ten nodes came back with one call in four on another model. They were counted in 92% of seats, and
coverage was 93.9% of 3,918.

**Cause.** A catch was forgotten as soon as four probes passed, which they did 32% of the time, once a second. The node
then counted for 15 to 30 s.

**Fix.** A member that was caught must repeat 64 probes in a row, over all its links, and twice as many after each relapse,
up to 1,024.

**Test.** `test_p1_a_node_that_was_caught_stays_out_while_one_call_in_five_is_wrong` in `tests/hub/test_drift.py`.

**Cost.** A mended node answers 64 replays before it counts, in place of 4.

## Before a hub's first catch

The README's known issues listed the rest: each hub kept its record in memory, and a first check was four probes. So such a node
counted at a restarted hub until it was caught again, which could take several checks, 15 to 30 s apart.

**Fix.** Each link of a plug-in's node is asked 64 probes. It counts only after them, or after 0.25 s if it is slow. It is then
asked the rest at a tenth of its time. A hub also keeps each catch in `suspects.json`, so a slow node that was caught owes its whole run
after a restart. Storing alone would not have helped a hub that had never caught the node, and sharing catches would need a new message.

**Tests.** `test_p1_a_restarted_hub_counts_no_node_that_is_wrong_on_one_call_in_five` and the one after it.

**Cost.** A plug-in's node is back up to 0.25 s later, and a new calibration serves up to that much later. The built-in scorer is asked as before.

**Left.** A slow plug-in that no check at this hub has caught counts while it is asked its 64.

## A slow plug-in

**Fix.** A process now counts only after its 64. A node names its process in `Standing`, and each hub keeps in `suspects.json` the one that has passed. So
only a node's own start costs the wait. A hub does not switch to a new calibration while too few have passed, for up to 16 deadlines.

The known issue's test had three cases, and with under four no run of 64 was asked at all. It now is. The tests are in `tests/hub/test_slow_plug_ins.py`.

**Cost.** After its start, a plug-in's node is missing for 16 rounds of four calls, where it was for 0.25 s. By arithmetic that is 2.4 s at 150 ms a call, and 32 s at 2 s.
A node of 0.3.0 names no process, so it pays on each link. A backend that changes behind a running process is still found only by the later replays.

## Nodes that were still being checked used the budget

**Found by** the core's tester. After a cut of 2 s, a hub answered without three slower plug-ins that it was still replaying to, and beside three liars covered 80 to 88%.
The refusals during the cut had made them look long gone. The fix above would have made that last longer.

**Fix.** Once more nodes are absent than there are spare places, those plug-ins count as having gone together, and get whole votes. Refusing was dropped, since
a liar can stay unchecked for ever. The test is `test_p1_nodes_that_the_hub_is_still_checking_use_no_budget`.

**Cost.** With no useful bound, sets can be full for as long as that lasts. With no spare places nothing changes, since the plain rule gives no whole votes.

## Replays that got no scores

A tester read that these counted as a pass for another 15 to 30 s, and they did. They are now tried again after ten times as long as they took, and at least 1 s.
The test is `test_p1_replays_that_get_no_scores_are_soon_tried_again`. The node counts meanwhile, since a failed call shows no drift.

## Nodes that were being checked were muted

**Found by** the tester of the coverage fixes, in the fix above. Two of ten 2-second plug-ins restarted together. Sets went from 6 to 47 of 50, and after
16 s a hub muted both for stalling.

**Cause.** They were reported as going together for the whole check, and 12 reviews of that mark a flickering liar.

**Fix.** A process that replaces one that had passed is plainly absent. The script's sets are now back at 5.5 to 5.9 while the check goes on, and nobody is muted.
Other checks keep their whole votes, and are not blamed for 16 deadlines, once for each node and start of a hub. The test is `tests/hub/test_nodes_being_checked.py`.

**Dropped.** Whole votes only for a process that has passed: a hub's first check of slower plug-ins would spend the budget again. No blame at all: liars could fill sets for ever.

**Cost.** Restarts beyond the spare places use the budget until they pass. Liars can fill sets unblamed for those 16 deadlines. Slow plug-ins of 0.3.0
name no process, so a second long check of more than the spare places can still get them muted.

## With no spare places

**Found by** the same tester. With 5 hospitals and one liar, a hub whose links came back answered without a slower plug-in, and covered 86.8%.

**Fix.** The plain rule has no whole votes, so such a hub waits up to a deadline for the check. The script now covers 97.1% of 1,395, with nobody missing.
Refusing was dropped, since one broken plug-in would then stop answers after each cut. The test is in the same file.

**Cost.** Questions that come just after a cut or a hub's start wait up to one deadline more.

**Left.** A first check takes 16 calls, and with no spare places its node uses the budget meanwhile. Waiting for that was not tried.

## A first check with no spare places

**Found by** the fixer of the last section, which left it.

**Fix.** A hub finishes preparing an epoch with no spare places only once no linked node is still unchecked, or after 16 deadlines, or 2 minutes.
The wait also ends once a node shows the epoch's activation. So it runs only while the earlier epoch serves, and a liar can't use it to stop a hub.
With 5 hospitals, one liar and one slower plug-in, the first 480 answers after a first calibration covered 77.7% without the wait, and all lacked that node.
With it they covered 96.0%, and none did. The tests are in tests/hub/test_first_checks.py.

**Cost.** With no spare places, a liar can delay each new calibration or list of members by that wait, which is 6.4 s at the default deadline.

**Left.** A hub that first checks a plug-in in an epoch that is already served, such as a new hub, waits only one deadline. A check that outlasts the wait
also uses the budget. Two other rules were weighed and not built. Waiting or refusing in a served epoch lets a liar stop a hub for 16 deadlines at each start.
Counting the node during its check would count one that has drifted, and overstate `liars_tolerated`.

## A second long check of nodes that name no process

**Found by** reading the code, and confirmed on played nodes: after a second cut, two nodes in their check were reported as having gone together, which muting
counts as stalling. The muting itself was not run.

**Fix.** The 16 deadlines start again when a hub regains a quorum of links. Nodes within the budget can't take that away by themselves.
The test is in tests/hub/test_nodes_being_checked.py.

That left such nodes blamed if they linked again together while the hub kept its quorum. The next section has the rest.

## Slow plug-ins that link again

**How it showed.** Ten real nodes of 0.3.0 ran 1.2-second plug-ins under three new hubs, with a deadline of 4 s and 15 questions a second. Two lost their links for 0.3 s.
The hubs muted both 13 s later, and sets stayed near 9, against 6.5, for the remaining 110 s.

**Causes.** The 16 deadlines ran by the clock from a node's first check, so a second check had none. And they excused only absent nodes. A slow plug-in nearly always holds a
question when its link breaks, so it is in doubt and never absent, and each of its whole votes counted as a holdup.

**A wrong guess.** I first fixed only the former, which is all that played nodes had shown. The real nodes were muted as before, at their first cut.

**Fix.** The 16 deadlines are spent only during checks, come back at one in 100, and cover nodes in doubt. No node's status or vote changes. With cuts at 5 s and 85 s,
nobody was muted, and sets were back at 6.3 to 6.8 after each check. That is one run of each. The tests are in tests/hub/test_nodes_being_checked.py.

**Cost.** That epoch had no useful bound, so its sets were full for the 20 s of each check, where muting had ended that after 13 s. Upgraded nodes need no such check after a cut.
Liars that pose as plug-ins gain a hundredth of the time, and can now use their 16 deadlines singly. Nodes whose checks take longer than that are still blamed, on purpose.

**It is only less frequent.** The next tester of the core had such nodes of 0.3.0 muted after one 0.4 s cut in 1 of 2 runs at 15 questions a second, and in 2 of 2 at 22.
Today's nodes were not muted in 2 runs, but one was after a kill. The excuse needs an open link, so the questions held at the break, and those before the new link, still count.
`tests/known_issues/test_cut_plug_ins.py` shows that. It was left, since excusing those would give the same allowance to liars that hang up. In those runs the muting
ended the full sets early: 4.8 conditions, against 4.2 with nobody muted.

## Restarts that a hub missed

**Found by** the tester of the late fixes. Two slow plug-ins of ten restarted one at a time while a hub was down. On its return it took both as plainly absent.
With 2 liars, 511 answers had `liars_tolerated` 1, and covered 92.8%.

**Cause.** Any process but the one that this hub had cleared counted as a restart, however long ago the hub had seen that one.

**Fix.** It counts only if the hub saw the cleared process go, and has not had to regain a quorum of links since. The script's 800 answers now all bear 2 liars,
and cover 98.5%. The script of the joint restart still mutes nobody, with sets of 5.5 to 5.9 during the check. The test is in tests/hub/test_nodes_being_checked.py.

**Cost.** Such nodes get whole votes during their check, so with no useful bound that hub's sets can be full meanwhile. By the code, so do nodes whose restart
took the hub's quorum away, came before its first question, or replaced a link that was still open.
