# Leads on the rule, and its sizes

`experiments/rule_leads.py` has the trials, each named below. Those on scores use 40 general hospitals of 2 million notes, from seed 77 and an older scorer.

## Sizes before and after the fixes

`benchmarks/ramps.py SCORES --seed 11 --questions 2000 --no-flood`, with no guide. Release 0.5.0 and the fixed code gave the same figures in every cell.

| Liars calibrate | Calm | 3 stalled | Worst attack | On the bound's cases | `size_bound` | Least coverage |
|---|---|---|---|---|---|---|
| `honest` | 12.7 | 13.6 | 18.5 | 18.2 | 18.6 | 96.5% |
| `zero`, `sly` | 17.7 | 19.6 | 20.4 | 19.9 | 51.1 | 97.5% |
| `scapegoat` | 16.8 | 18.1 | 25.5 | 24.7 | 24.8 | 97.1% |
| `brink` | 14.8 | 15.8 | 22.0 | 21.5 | 21.5 | 96.9% |
| `hush` | 12.7 | 13.6 | 18.5 | 18.2 | 18.3 | 96.5% |

## Coverage

| Lead | Outcome |
|---|---|
| A drift that 13 nodes share | Not reproduced (`shared_drift`). With a noise of 5 levels paid for, a fall of 10 on the hardest eighth took the honest group from 96.8% to 96.3%, and to 95.5% at all 32. The rank's margin covered that, and no proof does. |
| Liars move the cut for confirmed cases | **Real, and small** (`moved_cut`). If honest nodes' lags differ, liars pick the period's start between them. With every honest score in hand and 1,000 starts to pick from, they take a lone choice's risk from 0.07% to 0.44%. With 20 starts it is 0.085%. A fix was [built and undone](bugs/liars-moved-the-cut.md). |
| Two cases of one patient under a guide | Not run. It is the known issue of a case that nodes saw in other words. |
| A hospital whose support fell is rescored later | Dismissed by reading. Its first try took its number before any score was seen. A later try of the same rows has a lower rank, so it fails only if the first would have. Rows that only the delay brings together are still covered by the stated assumption alone. |
| The quadratic proof was hardly tested | Dismissed (`quadratic`). Alone, and aimed over the truth, it raised 39 of 40 floors, and none past that of a search of every group. `tests/merge/test_quadratic.py` also has this. |
| `steadied` ignores bands | Dismissed by reading. It drops a discount beside bands, and each band's floors take their own rank for the kept ramp, in `terms_of_floors`. |
| Hospitals with one scorer get steps | Dismissed by reading. The rank pays for steps whoever gets them, so this can cost only size. |
| `revert` forgets a catch; a lean is not saved; hubs don't share catches; extra cases are not replayed | [Fixed before](bugs/caught-nodes-were-let-back.md). |
| Lacking extra cases are not stored, or outlive their file; `--add` thins short complaints | Fixed before: see [later commands](bugs/later-commands-spoilt-the-cases.md), [unfair samples](bugs/unfair-samples.md) and [copies](bugs/guesses-about-copies.md). Not run again. |
| `Rare` beside `rare` | Dismissed by reading. A file's reader joins them. Sent through the API they are two strata, and each has the guarantee. |

## Sizes

| Lead | Outcome |
|---|---|
| An expected size over the bound | Reproduced (`expected_size`: 2.71 beside 2.63), and [fixed](bugs/expected-size-over-its-bound.md). |
| Liars hide from the bound's search | Not reproduced (`bound`). A climb of 250 swaps among all bands of 11 ended 1 to 3% under `size_bound`, after `honest`, `brink`, and the weakest nodes' `hush` and `high`. Held-out attacks above were at most 2.8% over it, within the stated 4%. |
| On lists, `brink` gets 35.7 against a bound of 34.8 | That is 2.6%, so the bound's promise holds. The steering to a poor ramp is real, and breaks none. Its scores were not at hand. On lists of 50 cut from these (`lists`), `brink` got 18.3 and `scapegoat` 20.0, against 17.3 after an honest calibration, and at most 2.7% over the bound. |
| A flooded calibration's bound is far too high | Seen again, as 51 for 20. The guarantees say so: the discounted nodes might be honest. |
| `sly` fills the sets once it is muted | Not reproduced. All 8 were discounted, and with 3 missing, sets held 19.6. It was first seen at 50,000 notes, whose scores were not at hand. |
| Honest small hospitals are discounted; with few cases a failed node stays counted | Both are as documented, and cost only size. Muting a node that declines for free is unsound, since liars' load can make an honest node fail. |
| Unchanged noisy nodes are flagged | Seen again (`false_alarms`): 2 of 60 with one scoring, and 3 with two. The flag only makes a node missing. Open. |
| A slow plug-in is muted during its first replays | It now has two minutes, whatever the deadline. |
