# Which confirmations expire

**Decision:** hubs keep the last 500,000 confirmations of answers that were not sampled, by the order in which they were given. Draws, their
confirmations and erasures stay. `hub/ledger/expiry.py` has the rule.

At 300 questions a second and 1% confirmed, the map was full on the second day, and hubs then refused all but sampled answers.

| Option | Outcome |
|---|---|
| A number of days | At that rate, 90 days are 23 million entries in memory. A fast clock could also drop them all. |
| A horizon in the answers' times | Diagnoses come days later. Once the horizon is a day or two back, nearly every new one would be refused as too old. |
| Dropping an entry unless `sampled/ID` is held | A wiped replica may hear of the confirmation first, drop it, and report that it has everything. |
| Keeping unsampled ones outside the map | A second store, with its own copying, backups and erasures. Not built. |
| **A horizon in the ledger's versions, and the entry itself says whether it was sampled** | Built. |

No calibration or estimate of coverage reads an unsampled confirmation, so the sample is not biased and no epoch loses a case. An earlier
worry was that a map's summary must only rise. That is so for the standing orders, but this map makes no mark.

A replica of 0.6.0 keeps the horizon as an entry that it doesn't know, and drops nothing.

## What still grows

- The sample adds at most about 800 entries a day, and erasures one each.
- The map's log keeps a few pointers for each write until the hub restarts. That is about 10 MB a day at that rate, by arithmetic.
