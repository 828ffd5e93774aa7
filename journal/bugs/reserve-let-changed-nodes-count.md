# The reserve for restarted nodes gave retries 92.5%, and let a changed node count

**Found by** a review of the promises, against the brief's "never returns a set with a weaker guarantee".

**How it showed.** With `reserve_for_restarts`, a plug-in that had changed on a stored case outside the sample counted until its sweep reached that case.
No bridge joined an epoch with a reserve to its parent, so a retry across one had only 92.5%. A hub that had not heard of a failed sample counted the rest, outside the proof.

**Cause.** The option traded the guarantee for a shorter outage. [Its design](../reserve.md) has the numbers.

**Fix.** It is removed, with its sample, its verdict and its duty. A stored epoch that has a reserve still opens and gives the same sets, but no node counts early in it,
and it lasts until `calibrate`. The chaos checker no longer excuses a missing bridge at its ends.

| Option | Why not |
|---|---|
| Bridge both ends | The earlier rule counts none of the restarted nodes, so sets would hold everything for a minute, which is most of the outage. |
| Save each failed sample on a majority | It closes only the third gap, and needs a new kind of order. |
| Keep the duty that ends a stored reserve | It is code for an epoch that lasts about a minute, under an option that was off. |

I first took the key out of the settings too. But 0.7.0 wrote it into every kit, as `false`, so no upgraded hub would have started.

**Cost.** Whoever had turned it on now waits for the whole sweep if more than the budget of slow plug-ins restart together. That was measured earlier as 100 s against 17 to 31, at 40 ms a question.

**Tests.** `tests/hub/test_restarts.py`. The two known issues of `test_reserve.py` are its second test, which now passes. The tests of the sample went with it.
The story of a restart during a suspension is kept, and now waits for the sweep.
