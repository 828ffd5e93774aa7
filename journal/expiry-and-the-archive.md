# Expiry waits for the archive

**The problem.** Only one replica may have the archive, but each hub deletes its own copy. They [deleted days](bugs/archive-lacked-what-hubs-deleted.md) that it had yet to be sent.

These options were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| The archiving hub claims a longer `keep_days` while it is behind | It can't be behind on what it has not heard of. It also holds up the replies. |
| It tells one day, before which all is archived | An old volume can turn up later, from a restore or a slow clock, and would be deleted on a stale word. |
| It tells a count for each volume | Counts stop at a gap, and segments beyond one would never be proven. |
| Each volume goes as soon as it is archived | While an older day waits, later ones are still wanted, so hubs would send each other what they had just deleted. |
| **It tells the runs of blocks that the archive holds** | Chosen. |

Each hub compares those runs with what it holds, in the same call that deletes. So no deletion rests on another hub's idea of what exists. It tells
the first day that it can't prove, and every hub goes on wanting and sealing that day. That brings the day back to the archiving hub, even if that one has deleted it and restarted.
Only days that may expire by tomorrow are told, from the receiver's oldest on, which is usually two days' volumes.

A tail of names alone is never sealed, so it would have held up expiry for good. It needs no proof.

**The mark.** A hub could write it at first use, and need no upgrade step. But a share that is first mounted late would leave that mark in the mount point. Existing segments prove nothing either,
since 0.7.0 may have put them there.

A hub of 0.7.0 ignores the new fields and tells of no archive, so it behaves as before until it is upgraded.
