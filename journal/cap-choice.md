# The cap's choice, once a missing node is a whole vote

There are 40 nodes and a budget of 8. Caps are in 1,024ths. [results.md](../docs/results.md) has today's figures.
The choice was tuned on the first 300 held-out questions of the 2 million notes and of the public sets, on 50,000 notes of seed 79, and on
3,000 synthetic notes. The reported sizes are for the last 1,000 held-out questions, and for other seeds at 400,000 and 50,000 notes.

## The problem

The old choice took the cap that did best against liars among those that cost at most 1.28 times with no attack, and its list ended at 2.
A missing node cost nothing then. Now 3 stalled nodes and 8 liars are 11 whole votes, and a set is full as soon as some group's cutoff is
11 votes or less. `experiments/cap-choice/every_cap.py` builds every cap's table. These are its sizes for 2 million notes:

| Cap | Honest calibration: 0, 3 and 11 whole votes | Liars calibrate zero: the same | Lowest cutoff then, in votes |
|---|---|---|---|
| 1 | 13.6, 14.4, 17.7 | 16.1, 17.5, 25.2 | 16 |
| 2 | 12.8, 13.6, 17.0 | 15.2, 16.6, 25.3 | 15 |
| 4 | 12.0, 12.8, 16.9 | 14.3, 15.6, 29.3 | 13 |
| 6 | 11.6, 12.4, 17.9 | 13.7, 15.2, 40.9 | 11.5 |
| 8 | 11.2, 12.2, 19.3 | 13.2, 14.9, all | 10.4 |
| 16 | 10.6, 12.2, all | 12.3, 14.9, all | 7.2 |
| None | 9.7, all, all | 11.1, all, all | 0.2 |

So the best cap lies next to a cliff, and liars move the cliff. The old choice, of about 10, is over it.

## What is minimised

| Tried | What happened |
|---|---|
| Size with 3 times size with 11, and the calm size only where 3 fill the sets | Not built. It has a cliff of its own at "fill", which liars could push a hub across. A product whose factors stop at half of the candidates does the same with no threshold. |
| Calm, times 3, times 11 | By the table above it takes 4 after a zero calibration, and 29.3 for 25.3. So the attack counts twice. |
| That, with 11 counted as at most four times the best size with 3 | At 50,000 notes every cap ties on the attack. It took 8, where 3 stalled nodes gave 80 after a zero calibration, and a cap of 3 gives 68. With the liars muted, 8 gives 123 and 4 gives 99. |
| That, times the size with the liars muted and 3 whole votes | **Kept.** What is left to muting has a price too. It takes 2 to 4 there. |
| Always the lowest cap at 50,000 notes | With the same 3 nodes stalled after muting, a cap of 1 looks best: 84 against 99. That is luck of whole numbers. With 3 cut off for each question it gives 123, even at the higher rank of a fixed cap, and a cap of 3 gives 109. |
| Adding a stratum's `not_excluded` to the set's size | Not built. A stratum that is always full adds a constant, which would hide the differences in calm size. Each stratum and each band of long lists is a factor instead, to the power of its share. |

On the public sets every size with 3 whole votes is over half of the candidates, so the calm size decides, and there is no cap.
Banking77 had a cap of about 16 before. Losing it takes calm sets from 43 to 34, and sets with 3 missing from 50 to all 77.

## Liars that steer it

**Making a cap look costly.** Liars flood the labelled questions' near misses. The old defence was a test for nodes that stand out, and then a second
search over groups with plain sums. Now the 8 most suspect nodes' replies are always replaced, by whole votes or by ordinary nodes' replies. There is no
threshold to stay under: a liar that is not among the 8 floods less than an honest node seems to. `steer` and `hush` never raised the cap on the general hospitals.

**Making a cap look cheap.** After a `cliff`, only groups with all the liars have a low cutoff, and no sampled search finds them. An estimate can only be
too small in that way. So it serves as the bound of a branch and bound: build the cap with the best estimate, and go on while another's estimate is 15%
better than the best that was built. Hiding then buys liars builds, 14 at most, and not the choice.

A test that fools every estimate found two leaks in my first version, which I had thought sound:

- The limit of four times the best size came from the estimates. With those near zero, no attack counted. It now comes from the built tables.
- The size after muting was only ever estimated. Its table is a seventh of the size, so it is now built too.

A margin of 25% took a cap that was 15% worse with 3 stalled, for want of a second build. Where no table fits, floors are looser than any estimate, so
every cap would seem worth building. There it stops at three, and liars have more room.

**Which nodes are stalled.** I first took the three next most suspect. Those vote most, so their whole votes add least. With the 8 best-informed hospitals lying at 400,000 notes, that
chose 2, where a real attack gave 66. It now takes the three that vote least, and chooses 1, for 60. I found this on the reported seed, and ran everything again.

**Still open.** At 50,000 notes `sly` liars hide the answer only on the hardest questions, and get a cap of 6. Once they are muted, 3 missing nodes give 918, where a cap of 4 gives 109.
My guess is that they are not the 8 suspects, so the hub prices the muting of weaker nodes. Where every cap loses to 11 whole votes, preferring the highest cutoff in votes might mend it. I did not try that.
With seed 77 no cap helps: after muting, the lowest cutoff is 3 votes at caps of 1, 2 and 4. That needs nodes to name more conditions.

## Builds that take minutes

The table's build drops the questions that are too easy to set a cutoff. If nearly every answer has nearly every vote, it can drop none.
I resampled the 2 million notes without their hardest questions, at a cap of 1:

| Cutoff of all the nodes, over the median answer's total | Build, core-seconds |
|---|---|
| 28 of 40 | 2.5 |
| 34 of 40 | 3.9 |
| 28 of 32, with 8 calibrating zero | 5.0 |
| The next step, without 450 of the hardest questions in place of 200 | Stopped at 60 |

So a cap is passed over where that ratio is above 0.88. A fixed 32 votes would have been wrong both ways: it bars the 34, and liars who calibrate
zero lower the top to 32. Liars can raise the ratio by backing only hard answers. But that raises the cutoffs of their groups, so a higher cap then holds.
An operator's `--cap` is not checked. Dropping questions that every node gave a whole vote, in the build itself, would be exact, and was not tried.

## Its cost

A choice takes 3 to 13 s on busy cores, where the old one built nothing. The chosen table is then built again by every replica, as before.
