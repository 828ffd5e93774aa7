# The bytes of the replies

**Decision:** from 64 members and 1,000 cases, a chosen cap of 1/64 or less ends at a chance of 1/1,024, or at a quarter of the cap if that is less.
Nothing else about a reply changes. No format or message does, since a record can hold any ramp's table, and nodes already name only what gets a vote.

## The problem was smaller than we had written

Three entries say that 250 replies are 190 kB. That is the most that they can be: 256 names of three bytes each. I set out to cut it to a fifth, and found that it is seldom sent.

| A reply, with the ramp that the hub chose | Reach | Bytes | For 250 |
|---|---|---|---|
| `national.py`'s scorer, in a running cluster's audit entries | 84 | 115 | 29 kB |
| The built-in scorer, 1,000 conditions, 40 hospitals of 50,000 notes, 4,000 cases | 76 | 66 to 76 | 18 kB |
| The same, with 300 to 900 cases | 96 or 108 | 175 to 245 | 44 to 61 kB |
| 5,000 conditions, 50,000 notes, 5,000 cases | 92 | 372 | 93 kB |
| 5,000 conditions, one hospital of 400,000 notes, at a reach that I assumed | 88 | 100 | 25 kB |
| `national.py`'s scorer, with a cap of 1/512 | 153 | 757 | 189 kB |

So the benchmark's scorer is fair for large hospitals, and three times too light for small ones with so many conditions. The last cluster's own tables agree: a hub moved 17 MB/s for 83 answers,
where 190 kB in, out and in again would be 47. The questions are the larger part, at 200 to 360 bytes for each of 250 nodes.
At 1,500 a second a hub moved 320 kB for each answer, against 205, while the nodes moved less. That growth is not replies: I put it down to further copies of entries whose first copy lagged.

## What reads a reply

| Reader | What it needs |
|---|---|
| The rule of each cohort, stratum and bridged epoch, and the shorter list | Every level that gets a vote. An epoch's *reach* is the longest of those ramps. |
| The order, and a stratum's `backed` | The high chances. Cutting at level 81 moved the answer's mean reciprocal rank by at most 0.0004. |
| Muting, the waits, and a guide's floor | Votes |
| Reasons | Levels, clipped at the reach |
| `explain`, traces, and the refill of a node's record | Each reply just as it came |
| Calibration and replays | Whole replies, which they ask for themselves |

So only the ramp can shorten a reply for free. A step ends four levels past its middle, but a cap's votes go on halving for 80 levels, down to 1/1,024 of a vote.

## What the cut gains

[low_caps.py](experiments/reply-bytes/low_caps.py) fixes the cap, here at 1/512, and uses the real rule. Each cell is the whole ramp and then the short one. *Attacked* is a budget of whole votes, beside the stalled.
The first row has 250 nodes and 500 questions. The others repeat their nodes up to 80, so they have more ties than 80 real ones would. Nothing was tuned on seed 808.

| Data | Bytes | Calm | Stalled | Attacked | Reciprocal rank |
|---|---|---|---|---|---|
| `national.py` | 757, 156 | 32.4, 32.8 | 35.0, 35.4 | 47.8, 47.4 | 0.559, 0.559 |
| General hospitals, seed 79 | 414, 139 | 18.1, 18.2 | 20.0, 20.0 | 28.9, 28.6 | 0.724, 0.724 |
| Seed 808 | 401, 132 | 18.4, 18.3 | 19.8, 19.7 | 27.6, 27.2 | 0.708, 0.708 |
| 5,000 conditions | 629, 345 | 267, 252 | All | All | 0.603, 0.603 |
| Sparse, uneven hospitals | 463, 283 | 299, 294 | All | All | 0.745, 0.745 |
| Phenopackets | 632, 502 | 114, 114 | 124, 124 | 156, 156 | 0.735, 0.735 |
| Banking77 | 231, 213 | 60.8, 61.0 | 61.4, 61.5 | 63.5, 63.6 | 0.580, 0.580 |
| CLINC150 | 444, 375 | 113, 115 | 118, 119 | 127, 127 | 0.666, 0.666 |

With caps of 1/128 and 1/256, the worst change was an attack 6% larger, at a cap that a hub would not have chosen. Calm sets grew by at most 2%.

**It gains only where a hub chooses such a cap, which is seldom.** Of six draws with 40 or 80 general hospitals and 1,500 cases or more, one did, and went from 429 bytes to 147.
On `national.py`'s scores the cap of 1/512 is rated within 5% of the step that wins. So this removes a near miss that would cost five times the bytes, and leaves the benchmark's figures as they were.

## What lost

| Option | Result |
|---|---|
| Cut every cap | High caps are chosen where hospitals are sparse, and there the slight votes are the signal. Calm sets went from 190 to 211, and once grew by 53%. |
| Cut at any number of members and cases | With 9 to 30 nodes, sets grew by up to 26%, nearly all with under 1,000 cases. With 1,500 or more, by up to 4%. With 80 nodes and few cases the choice flipped either way by a quarter. |
| End at an eighth of the cap | 55 kB for 39, and no steadier |
| At most 128 names, or fewer | Vague questions fill the replies, and set the cutoffs. With 128, stalled sets at 5,000 conditions went from 413 to all, for 42% fewer bytes. With 64, so did attacked sets at 1,000. |
| A denser encoding | Of 461 bytes: 312 with steps between places, 328 with one list of places and a bitmap for each node, 296 by compressing the table, and 392 by compressing the entry. A third, for new formats in the pump, the habits and two records. |
| Offer both lengths of each cap | On paper. Every rank would pay for the further ramps. |

## What stands in the way

- Small hospitals with 5,000 conditions send 370 bytes, and every name gets a vote.
- One cohort with few cases takes a reach of 96 to 145, and every question is then asked at it. That is about 1.5 to 3 times the bytes. A batch has one reach, so mending it needs one for each question,
  in the habits and the node's record too. Using the batch's longest would make a set's order depend on the questions beside it.
- An operator's `--cap` keeps its whole tail.
