# A phrase under the floor, and the time of a reply

**Decision:** pairs are looked up in the index's table of features before any note is read. A longer phrase is sought in notes that don't depend on who has it.

## The problem

[Rare words were already hidden](bugs/reply-time-shows-a-rare-word.md). But a new candidate of common words took more work if one note had them in a row. So in a list epoch, a caller could
have tested for "baker cyclist".

## The options

| Option | Verdict |
|---|---|
| A table of every phrase that reaches the floor | Not built. Names run to 64 words, templates make most long phrases common, and the floor is chosen after indexing. It would need a new snapshot, and an old one would still leak. |
| Pad the time of new candidates | Not built. The pad must cover the slowest profile, and a list may have 50 new names. |
| Drop each spelling that has a rare pair | It changes scores where "type II" and "type 2" reach the floor together, and so every fingerprint. |
| **Ask the existing table about the whole name** | Kept. It counts each word's and pair's patients, and is in memory. |

A name whose rarest features can't add up to the floor is treated as if no note had it. Two more cases needed care. A phrase such as "tall twin sailor" may be rare though both
its pairs are common, and a comma hides a pair. Those are sought in the notes of a common feature, which are the same notes either way, and the search now stops at one place if it found too
few patients. And a large index stops taking new pairs, so a pair that it lacks must be sought by its words. There a rare pair is sought in that way too. Skipping it would have been the leak again, in reverse.

## Measured

`benchmarks/reply_time.py` gives how often a candidate that one note has is the slower of a pair. Chance gives 50 ± 1.5%. These are three alternating runs on a busy machine.

| Phrase | Version 0.4.0 | Now |
|---|---|---|
| Two words | 53.9, 55.1, 54.8 | 49.4, 52.0, 50.1 |
| With a comma | 55.5, 54.3, 53.3 | 52.0, 49.4, 51.0 |
| Three words | 55.7, 50.9, 49.8 | 50.7, 49.1, 50.0 |

The count of calls is now equal, which `tests/search/test_privacy.py` requires. Scores [have the same digests](settled-layouts.md) on nine workloads.

**Cost.** A new candidate took 532 to 924 µs of processor time in three runs on a general hospital, and 549 to 863 before. The noise hides any difference.

**What is left.** The native search does a few more instructions for a match. The table counts a patient once for each way in which they negate a pair, so two to four patients can pass it.
They then meet the search that stops early. In a full index, a negated form that came too late is not counted, so a name with a cue inside it could be taken for rare and sought by its words. With the index made full at 8,000 features
in place of 3 million, four workloads still had the digests of version 0.4.0.
