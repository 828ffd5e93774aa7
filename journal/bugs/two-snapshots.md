# Two snapshots that differ by one patient: still open

The review that opened the round asked whether the snooper's 36% of 320 was a real miss of the 33% target. It is: on 4,000 patients,
with lists, 932df4e gave 35.5%, with a standard error of 0.7. Chance is 20%. A rounded count or a threshold shows whoever tips it.

## Noise was tried, and is worse

`experiments/fitted/thinned_nights.py` leaves a tenth of each group out of its profile, by lots that change with each snapshot. Hospitals
index every night, so the snooper also averages several snapshots from before and after. On 600 patients, good to about 4 points:

| No noise | One night | 4 nights | 16 nights |
|---|---|---|---|
| 35.1% | 29.4% | 35.5% | 38.8% |

It would pass the benchmark and leak more in use, since noise that is averaged away takes the rounding with it. It was not shipped. Fitted
models do draw such lots, and were not attacked over many nights. Holding new patients back until several have come would need the
last snapshot's state, and a node that loses its disk could then not rebuild its scores. That was not built.

`tests/known_issues/test_two_snapshots.py` shows the leak.

## One exact count was found and closed

A name borrows from its three rarest words, and takes its family from the rarest. Those were ranked by exact counts. So a made-up
name could compare a diagnosis's count with any other word's, and notice one patient at any count. I found it by reading. They are now ranked
by rounded counts, which changes the fingerprint at any floor over 1. The test is `test_a_made_up_name_cannot_compare_two_words_exact_counts`.

A trial with another string in the fingerprint redrew the fit's lots, and the test of a village's postcode then failed by 0.02. Over 100
draws its two cases differ by 0.009 on average, and each spreads by 0.07. So that was noise, and a later change of fingerprint may meet it again.

## Two more ideas, weighed and not built

Leaving out the same patients every night can't be averaged away. But it protects only those whom it leaves out, and sets would pay for
the lost notes. Counting only a group's first 5, 10 or 20 patients hides a newcomer at the end of an export, but one in the middle
displaces another, so that two patients show. Any scorer that depends only on its snapshot, and that learns at all, has a patient who tips it.
