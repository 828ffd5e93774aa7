# A note's heading seemed to mark out every condition

Found by `test_demo.py`, before release.

**How it showed.** `demo --small` gave sets of 26.5 where 0.7.0 gave 21.7, and its test allows under 25. The guide's size under the worst attack was 30.4, and had been 25.7.

**Cause.** [Fillers now come from the hospital's sample](../fillers-and-the-floor.md). That sample ended before a verdict's heading, while most cases end after it.
So "Assessment" or "Impression" was in nearly every case and in no usual note. In 0.7.0 it was a filler, which hid that.

**Fix.** The sample keeps the heading. The guide's size is 26.0.

**Wrong guesses.** The new cohorts, which proved to be the same as the old. Then the number of uses that a filler needs: a half and a quarter of it gave 30.1, and a tenth 35.3.
Taking words out of 0.7.0's fillers, group by group, found the headings. Keeping the verdict's first sentence too gave 26.9.

**Test.** `test_p1_the_demo_covers_where_averaging_fails_and_can_be_kept`.

**Cost.** None was seen. The heading's words pass the floor as all others do.
