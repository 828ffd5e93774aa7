# The ramp's choice

[The cap's choice](cap-choice.md) still gives the method: estimate every option, build the best, and go on while another's estimate is clearly better.
This entry is about what [levels](levels.md) changed. Unless it says otherwise, figures are for seed 79 and the old fit, with 40 nodes and 10,000 cases.

## The price in the rank is small

I expected the rank's price to be much of the gap between calm and attacked sets. [weights.py](experiments/ramps/weights.py) estimates one step at several prices, at 400,000 notes:

| Parts of the risk | 3 stalled | Attacked, after a zero calibration |
|---|---|---|
| 1, as if the ramp were given | 22.6 | 38.8 |
| 8 | 23.0 | 39.7 |
| **26** | 23.0 | 40.2 |
| 67 | 23.1 | 40.6 |

So the whole choice costs 2 to 4%, and a third as many ramps would save 1%. A step that is 4 levels too short costs 20%, or everything.

| Way to pay | What became of it |
|---|---|
| Half of the risk for no cap, 1/26 for six ramps, and 1/67 for 18 more | My first. Few cases could afford only some ramps, and the dearer ones were those that large hospitals need. |
| **A quarter for no cap, and 1/26 for each of 19** | One price, and 199 cases still buy a choice. |
| Choose on a tenth of the cases, and take cutoffs from the rest at the full risk | On paper the rank is 4.3% of the cases, against 4.1%. But liars who know the other cases steer the choice by them, so it proves nothing. |

## Liars made for ramps

**`ledge`** calibrates zero, and gives 200 wrong candidates a level just past the likely ramp. It took the attacked size from 47 to 66, by getting a step that was 4 levels too short.
I guessed that the flood made longer ramps look costly. It was the other way round. Suspects were found for each ramp, and their replies replaced.
On the long ramps those were the liars. On the short one the liars were silent, so 8 weak honest nodes were replaced by better ones, and its forecast was 55 for a true 69.

| Tried | `ledge` |
|---|---|
| Suspects for each ramp: those that vote most for near misses | 66 |
| Stand-ins' votes scaled by what the suspect gives hard answers | 67 |
| **That, and one set of suspects for all ramps: the oddest in either direction, on any of them** | 47 |

The same look found an older fault. Stand-ins came from the middle of the order of suspicion, which is where liars of zeros sit. So the calm forecast was 18.3 for a true 24.2.

## What is minimised

| Tried | What happened |
|---|---|
| The attack counts as at most four times the best size with 3 stalled | That suited caps, which could bound nothing at 50,000 notes. With 10 nodes it chose full sets over a bound of 51. Removed. |
| No size is limited to half of the candidates | On lists of 18, it took a ramp that bounded the attack at 9, under which the muting policy could not tell the liars. Sets stayed at 6.3, where muting gives 2.5. |
| Only the attack is so limited | After a `cliff`, it took a ramp that bore a stalled node, but whose sets were twice as large once the liars were muted. |
| **All but the calm size are so limited**, as before | A `cliff` then gets no cap on those lists. One liar carried under half as much as its fellows and went unmuted, so any node with 4 times the median's share is now a suspect. |
| The attack counts twice | On the new fit at 50,000 notes, it took a step that gave 49.9, since the next was 8% larger in each of the other sizes. |
| The forecast cuts off other nodes for each candidate | Both steps' forecasts rose by about 7%, and the choice stayed. Not kept. |
| **The attack counts four times** | 45.8. After an honest calibration, the choice stayed. |

The three limits at half were judged by the muting tests' made-up scores, so those tests are no independent check of this choice.

## Few cases

With 300 cases, one node's change could move an epoch between a useful bound and none. I guessed that the choice was at fault, and meant to make it prefer the last ramp.
In 128 consortia of 10 nodes, each one swap from the last, it never passed over a useful bound. The bound goes when as many cases as the rank get no votes, and at 300 cases a 26th of the risk buys a rank of 2.

So under 1,000 cases there are five ramps at a fifth each, which buys a rank of 4. They were picked on seed 79 and the public sets. With 1,200 cases, a list of four gained only 0 to 11%.
[few_cases.py](experiments/ramps/few_cases.py) gives the calm size, `size_bound`, and the useful bounds among 12 draws, on seed 78:

| Notes, and cases | 20 ramps | Five, with steps at 64 and 92 | **At 92 and 104** |
|---|---|---|---|
| 50,000, 300 | 108, 538, 4 | 70, 474, 4 | 69, 387, 5 |
| 50,000, 600 | 52, 148, 12 | 41, 131, 12 | 43, 119, 12 |
| 400,000, 300 | 46, 79, 11 | 29, 127, 8 | 31, 58, 12 |
| 400,000, 600 | 23, 39, 12 | 21, 36, 12 | 21, 36, 12 |

The middle column lost bounds, so catalogues of 750 or more get the last. That was also the best list on the tuning data, but I went back for it only after seeing this table.

## Still open

- With 300 cases and small hospitals, whether any ramp has a useful bound is still luck.
- On Banking77, a step gave 55 of 77 with 3 stalled, for about the same calm size. Both that and 77 are over half, so it isn't chosen.

## Lists, where every attack is near half

On lists of 50, `brink` took the best ramp's attack from 19 to about 20. One whose sets it could fill counted as only 25, and won by its calm sets of 6.5. These are estimates, on seed 78, since no other lists were recorded.

| Tried | The worst of 18 attacks: random liars, and the best-informed | What else happened |
|---|---|---|
| An attack of over half counts as all | 23, 50 | Liars took every ramp just past half. |
| It counts as its size | 25, 27, with a wider search for discounts | Seven small hospitals' calm sets went from 3.6 to 9.6 once it was also doubled, as they did under the last. |
| **That, but only among ramps whose ordinary sets are near those of the first choice** | 23, 30 | |

So small hospitals can still get a ramp with no bound, where one with a bound would more than double their calm sets. Two muting tests now name the ramp that their liars aim at, since the liars' guess had followed this choice.

**It is only lessened.** With real tables, a fresh split and other liars, `brink` still got 35.3 of 50, where an honest calibration gives 18.5. On the bound's own cases it got 35.7, against a `size_bound` of 34.8. Neither was traced.

Six kinds of made-up scores gave `brink` at most 1.26 times an honest calibration's size, as did 36 more with other noises, within 1.3 times.

It shows once hospitals overlook candidates: `tests/known_issues/test_steered_ramp.py` goes from 6.7 of 50 to all 50. There the lies give every ramp a bound of 50, with or without the liars discounted, as some band could fill the sets.
Hubs then choose by the calm sets, and take 3.9 over 5.0, though the true liars would get only 8.5 under the second. No promise breaks, since the bound says 50. Judging ramps by several bands, as discounts are judged, was not tried.
