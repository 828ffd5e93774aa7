# An upgrade that was held back, and what a dropped try costs

[one-row-alone.md](one-row-alone.md) has the design that this mends.

## The upgrade

The outside check upgraded 10 hospitals, with a budget of 2 and one quarantined. The library got answers to 1,312 of 1,391 questions, and service twice did not return within 30 s.
An earlier run had shown the first cause. The others came from reading what else could keep a sound node out.

| Cause | Now |
|---|---|
| A new ramp took calm sets from 12.5 to 24.8 and the bound from 375 to 124. The guard called that worse, and tried the old ramp only if the *bound* rose. | Larger sets pass if the bound falls by as many times. The old ramp is tried whenever the new one would be refused. |
| A missing node's return was judged against sets with nobody missing. Staying put is worse than those. | It is refused only if a hospital's support fell, or calm sets reach the old bound, which liars could do live anyway. |
| Every turn scored *all* nodes that lacked their scorers. So one liar with a new fingerprint could have every turn refused. | A turn scores only its own nodes. After a refusal, each has its next turn alone. |
| Once the rank could not afford another row, all members were scored again, under load and with the budget in use. | The rows stay, and the epoch counts as a full calibration. Honest rows would have come out the same. |
| Nothing said when the next node might go. The check did not wait for its liars, and they too use the budget. | `member may-stop` |

With `may-stop` before each node, the same seed had 1,187 of 1,187 answered. Each of the 6 changed nodes counted about 5 s after its turn began.

Three other signals were weighed, and not built. A lease from the hubs would stop two hospitals going at once, but needs a majority and an expiry. A node that refuses SIGTERM would
fight its service manager. Running the old and the new release side by side would take no place in the budget at all, but doubles a hospital's memory, and hubs allow a name one link.

## Does dropping a try cost risk?

Yes. The hope was a proof that it needn't: the guard looks at sizes, and not at coverage. But high cutoffs give both small sets and poor coverage, so the guard keeps just the unlucky
tries. Liars can do better, by spoiling every night but one. With k tries on one share, the risk can be k shares.

`revert` by itself is free, since it serves a pair of scorers and share that was already counted. The changes after it used the undone ones' shares again.

| Where to count a try that leaves no epoch | Verdict |
|---|---|
| A hub's memory | A restart or another replica forgets it. |
| An epoch that changes only the count | A bad night should change nothing. |
| Reserved epoch numbers | Gaps already mean a contest or a restore. |
| The clock, at a share for each hour | Nothing limits the tries in an hour. |
| **A standing order for each calibration** | Chosen. It is written only when something is dropped. |

A night that scores every member and is held back is counted apart, as is any unattended epoch that is reverted. That is so that a liar's refused turns can't lower the rank of the next full night.

**What is still not paid.** Each full calibration on the same cases has a risk of its own, as it always had, and liars can choose when the count of rows runs out. The order is written after the
refusal, so a hub that loses its majority just then, and restarts, forgets one try. And a hospital whose support fell is taken up later than the others, which is an order that follows its scores.
