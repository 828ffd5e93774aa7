# A recovery of 21 s after a restore: no needless wait was found

**Found by** [the outside check](../independent-check.md), whose slowest recovery rose from 7.8 to 21.4 s. Nothing was changed. This is from that run's record.

| Seconds after the hubs were started | |
|---|---|
| 4.8 | Every hub serves the backup's epoch. From then on, about 300 questions a second were answered. |
| 14.5 | The replicas vote. Two empty ones have each copied 12 calibrations, of 51 MB in all, while they answered and 21 MB of summaries were to be copied too. |
| 21.4 | The rig has seen every honest node counted at every hub. |

A replica must hold every past epoch before it votes. In a later run, the times of the files showed a steady copy, of 0.1 to 0.9 s for each calibration, with no gap as long as
a retry's 2 s. So it takes longer with more history and busier hubs, and `prune` shortens it. That run's slowest recovery was 11.5 s.

The last 7 s are probably the rig's: it had one honest node paused for 2.7 s of them, in three stalls, and others in turn. The record does not say which node it waited for.
