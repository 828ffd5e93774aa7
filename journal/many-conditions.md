# The guide at 5,000 conditions

**Decision:** the dense model and its cap on features stay. Synonyms allow for noise, names lend by the words that matter, a model over its limit
loses its slightest postings, and a build works a few rows at a time. Stored models, their scoring and the tables are unchanged.

## The 3,605 did not recur

[The national check](national-check.md#the-guide) gave 3,605 of 5,008, and 3,506 from its one table alone. I made such a table, of 2 million notes and 9.7 MB, on general seed 131.
These are 0.7.0's sizes at 96.7%.

| Tables | Size |
|---|---|
| That table | 146 |
| 25 copies, on the teaching cases | 191 |
| That table, with its conditions shuffled | 3,725 |
| One of a million notes: with the cap of 8,000 features, and without it | 211, 206 |
| That one, with the limit on postings at 6, 4 and 2 million, where it needs 6.3 | 297, 872, 2,119 |

So **the cap on features is innocent**. Two things could give such a figure, and the run's files are gone, so neither is proven.

- A table whose rows are for another order of the catalogue gives nearly the same number. The benchmark's nodes gave their file whatever catalogue was asked for, and now refuse.
  A real node makes its table for the hub's catalogue.
- That run's model had 49 MB, so it was at the limit on postings. Past it, the rarest features lost all of theirs, and those say most. That is [a real bug](bugs/a-full-model-lost-its-best-findings.md),
  though my copies reached only 37 MB.

## Why honest sets were large

With 40 hospitals of 50,000 notes, they held over 300, where an oracle needs 8 at 95%. Each row adds to those above. These are on 3,000 cases that also fit the weights, and are good to about 8%.

| Change | Size at 96.7% |
|---|---|
| 0.7.0 | 329 |
| The generator's own synonyms, as a bound | 170 |
| With those, a ridge regression on the words of names, as what a condition with little family borrows | 146 |
| In their place, synonyms that allow for noise | 151 |
| Judged on the 1,500 best-known conditions | 143 |
| The likeness of names, learnt from conditions that have patients | 123 |

**No synonym was joined.** True swaps had cosines of about 0.6, against a bar of 0.7, while false ones with as much evidence stayed under 0.3. The cosine is now divided by how well each phrase repeats between two halves
of the tables. True swaps then have about 1.1, and false ones at most 0.6. Only the loose setting does so, and the teaching cases still choose. One table, or copies of it, can show little noise.
Raw counts separated no better. Dividing by each phrase's best match would join phrases that have no synonym. Bars of 0.7 and 0.8 were best at 5,000 conditions by 2%, but cost 9% at 1,000, so both are 0.9.

**Names lent by rarity alone.** "Acute renal cyst" was as like "acute renal injury" as "chronic renal cyst", and an eponym drowned the rest of a name. Adding the true families took 152 to 104, and learning gets about half of that.
Where few conditions have patients it learns nothing, and names lend as before. Small effects of the ridge regression doubled a model's bytes and gained nothing, so they are cut.

These gained nothing: 40 lenders, more weight for names or for the background, less borrowing, a lower stray rate, a steeper prior, and no cap on rows.

## Before and after

[`guide_alone.py`](experiments/guide_alone.py) gives each cell: the mean advice, with its margin and ceilings but no floor, under 0.7.0 and now. The attack is the worst of those named. Coverage was 96.0% to 99.7% throughout.
Seed 131 was tuned on, and nothing else was. Each is one draw.

| Data | Honest | Attacked | Attacks |
|---|---|---|---|
| 5,000 conditions, 20 hospitals of 200,000 notes, seed 909 | 55, 43 | 168, 74 | `silent`, `widen:1:1` |
| 40 of 50,000, seed 131 | 386, 156 | 633, 252 | `widen:1:1` |
| One of 2 million, seed 131 | 145, 69 | | |
| 1,000 conditions, 20 of 50,000, seed 909 | 11.4, 11.1 | 16.0, 14.5 | Those two, and `masked:0.5:5` |
| 40 of 50,000, seed 131 | 11.2, **12.3** | 12.9, 12.7 | Those, `widen:0.3:5` and `merge:1:1` |
| `synth --uneven`, 10,000 notes, seed 707 | 4.65, 4.69 | 4.65, 4.55 | `silent`, `widen:1:1` |
| Rare diseases, 10,000 notes | 110, 90 | | |
| Phenopackets, at a floor of 1 | 3.09, 3.15 | | |
| Banking77 | 21.4, 19.9 | | |
| CLINC150 | 38.5, 38.4 | | |

The 12.3 is a margin that those teaching cases happened to set: with none, 10.7 became 10.5. Over eight sets of teachers the mean drop that sets it was 0.14 before, and 0.15 now.
Under five aimed poisons at 1,000 conditions, the worst-hit victims in three bands kept 92%, 86% and 82% by the model alone, and now keep 94%, 87% and 85%. They were not tried at 5,000,
and no poison was written against the halves or the names' words.

## The build

Seconds are of one shared core, and good to about a fifth. Memory is the process's own, without mapped tables.

| Tables | 0.7.0 | Now |
|---|---|---|
| 5,000 conditions, 40 of 50,000 notes | 135 s, 3.6 GB | 74 s, 0.9 GB |
| With eight of the largest made-up tables | 153 s, 4.1 GB | 89 s, 1.3 GB |
| 250 copies of 2 million notes | 366 s, 6.4 GB, in the national check | 175 s, 2.6 GB |
| 1,000 conditions | 19 s, 0.8 GB | 15 s, 0.3 GB |
| With eight made-up tables | 35 s, 2.4 GB | 32 s, 0.9 GB |

Only the sums and two kinds of rate are whole matrices now, and evidence is computed from them as it is used. That alone gave the same loss to three places. One pool is held at a time.
Pooling no longer sorts cells, and a pool that the search has already tried is not made again: before those, the 250 tables took 258 s under the profiler.
A question took 43 to 45 µs and now takes 46 to 50. At 5,000 conditions that is 140 to 178, and 138 to 174. Models are up to 60% larger, within the same limit.

A new guide was encoded once for each other hub, in one turn of the loop. For 30 MB and five hubs that took 310 ms, and now takes 65.

## What stands in the way

- **Too few patients.** At 50,000 notes, half of the hardest twentieth of the cases have an answer with under 60 counted patients in all. Those conditions show a few cells or none, by the privacy floor.
  Many of the rest tell two common findings, or use a clinic's own short forms. Forty hospitals of 2 million notes were not made, for want of cores. Two, of 1 and 2 million, gave 45.
- **Ten trials** take 5 to 7 s each. The likeness of every pair of conditions is a quarter of that. Searching only the rows that teaching cases use would be quicker, but would not see a poison that misleads the lenders.
- **250 tables' cells** are 1.6 GB of that build's memory.
- The national check's other 8 minutes went to choosing the nodes' own rule on full sets. That and the floor's part of a set were not measured again, nor was a running hub of this size.
