# Three documents said more than was true

**Found by** the review that opened the round. This entry was written later, from the commits. The product did not change.

**The tutorial** said that only times, ports and ids would differ, but six figures did. Its test runs the commands and checks coverage, and does not compare the
figures, so a change to the scorer outdates them unseen. They were generated again in `efdcf43`, and after more fixes in `840c497`. On a fresh clone of `b002c96`
with 2 cores, `make demo` and the tutorial's commands gave every figure as shown, apart from times, rates, dates, ports and ids.

**recovery.md** said that a restored consortium serves the backup's epoch. That needs the nodes to have its snapshots, which the nightly timers remove.
Since `22d1220` the page says so, and that questions are then refused until its step 3.

**results.md** gave figures of earlier commits as if they were current. Since `0d3ef39` each section names the commits that recorded it, and the page says
which kinds of figure the round's fixes may have changed. Most were not measured again.
