# Attacks on the cap

The scripted liars priced their floods for the uncapped rule, so they could not judge a capped one. This is
what they learned, the two things that they then broke, and the repairs.

Figures are from `benchmarks/caps.py`, seed 0, one draw. *Big* and *mid* are 40 hospitals of 2 million and of 50,000
notes, from the general-hospital generator and the fitted prototype scorer, with 10,000 labelled questions. The
small sets are Banking77, CLINC150, Phenopackets and the synthetic one, in nine settings. All were used for
tuning. `experiments/votes/to_score_files.py` made the score files.

## Floods under a cap

A price over one vote is out of reach. That leaves most of a liar's unit unspent, so it now goes in whole votes to the
next likeliest candidates. Those get in where a hub uses floors, which keep more than any group would.

With that, a flood on big is within 0.1 of liars who leave every question unfinished, and those are the worst that P7 allows.

On mid, the liars run out of names, since a reply has only 50. They used to split into 2, 4 or 8 squads, and a squad of 4 can't lift a
candidate that needs 5 votes. Now each candidate gets the next few liars in turn. That took the flood from 69 to 89, and from 77 to 104
after zeros, with less code. It supposes that the best group holds all the liars, so it is a strong flood and not the best one.

Calibrations that study the scores need the cap before it is chosen. They run the hub's own choice on the honest scores.
`blend` is the exception. Capped totals tie at the top, which spoiled the histogram that it exists to copy.

## Liars could choose the cap

The hub took the caps that cost at most 1.28 times the uncapped size, after replacing nodes that stood out. On big,
the cap that it wants costs 1.19, so liars had only 8% to find. Two ways worked, with no node standing out:

| Calibration | Estimated cost of 3.15% and 1.6% | Cap chosen | Worst size | Now: cap, and worst size |
|---|---|---|---|---|
| Honest | 1.10, 1.19 | 1.6% | 13.5 | The same |
| `cliff` | 1.61, 1.74 | None | 1,003 | 1%, 14.3 |
| `steer` | 1.34, 1.33 | 4.5% | 1,003 (estimated) | 1.2%, 13.2 |

- `cliff` was not written for this. It backs every answer but the hardest few, counted under the cap. The uncapped rule
  has a higher rank and other hard questions, so it falls off the cliff and gets small sets. The capped one doesn't.
- `steer` lifts only candidates that are just short under the cap, and gives other wrong ones nothing. Its mean vote for near
  misses is an honest node's.

### What I tried

1. **Accept any cap whose bound is a small multiple of the uncapped calm size.** My guess was that liars can't forge the bound, if
   each candidate's 8 strongest supporters are the ones replaced by whole votes. That is so, but they can shrink the calm size.
   The multiple was 1.6 to 2.7 under attack, and 1.7 on honest mid at a cap that costs 1.44. No limit tells them apart.
2. **A sharper sign for standing out.** Not built. Liars can match any one mean, and 8% is only 1% for each of them.
3. **The least cost over all groups of 32.** The honest nodes are one of them, so liars can't raise it. A search needs hundreds of
   sizes, so it uses a plain sum (`hub/muting/plain_sum.py`). That also blurs the boundary that `steer` aims at. Under all 15
   lying calibrations, the least cost of 1.6% was at most 1.15, where the usual estimate reached 2.75. This shipped.

What went wrong on the way:

- A greedy search missed liars that back every answer, since each masks the others. It stopped at 3.2. Two more starts, without
  the 4 and the 8 strongest nodes, reach 1.14.
- The least cost can't replace the usual estimate. Chance pulls it down: honest caps that cost 1.37 showed 1.13. So it is only a second
  opinion, on caps that would halve the size under attack.
- I first judged that gain by the whole harm, which supposes up to 10 liars. The honest synthetic set then took a cap that cost 1.30
  to 1.37. Judged at 9 liars, all 11 honest workloads keep the cap that they had. I did not go down to 8, since liars
  could then leave the smallest cutoff just over 8 votes by the estimate, and under it by the floors.

### What is left

- An honest workload can now pay over 1.3 times, if a cap just past the limit halves its worst sets. Mid is near that: 1.2% costs 1.36,
  takes the estimated worst size from 1,003 to 100, and has a least cost of 1.23 against the limit of 1.2.
- The defence needs the honest nodes' least cost to be under 1.2 at a useful cap. On big it is 1.11 to 1.14.
- Where no cap halves the worst sets, liars can still steer. They gain less than twice at 9 liars, and can make a few unfinished nodes costly.
- The search is a heuristic. Fourteen more mixtures of `steer` with `cliff`, `sly` and zeros did not beat it, and none beat plain
  zeros, at 18.8. None left the smallest cutoff under 8 votes.

## Liars could move `size_bound`

**Down.** The search supposed that the liars are the nodes that vote least for near misses. `hush` votes for those, and gives weaker
candidates nothing. The search then took 8 honest nodes, and the bound was 14.3 where the real liars got 15.2. The candidates that decide
the bound are the weaker ones, so the search now looks at totals from an eighth to a half of the cutoff, and not from a third to all.
That gives 15.8. Honest bounds moved by 1% at most. Liars that hid from this band too could take off about a tenth.
No small made-up case showed the fault, so only the benchmark guards this.

**Up.** A flood at calibration counts on top of the 8 supposed liars. With zeros for the answer, it gave a bound of 52 for a real
worst of 18.8. That errs on the safe side, and I left it. It matters only where a hub acts on the bound, as in muting.

## Results

On big with no liars, the calm size is 8.3 to 9.4 for 0 to 3 absent. That costs 1.18 to 1.20 times, and three unfinished nodes add at most 12%.

| Calibration | Cap | Worst size, with 0 to 3 absent | `size_bound` | Least coverage, under hiding |
|---|---|---|---|---|
| `honest` | 1.6% | 11.0, 12.7, 13.2, 13.5 | 14.0 | 95.6% |
| `high` | 1.2% | 9.1, 10.1, 10.4, 10.6 | 11.1 | 95.6% |
| `zero` | 1% | 15.2, 17.1, 17.8, 18.8 | 21.0 | 96.6% |
| `cliff` | 1% | 11.9, 13.7, 14.0, 14.3 | 14.7 | 95.8% |
| `steer` | 1.2% | 10.9, 12.4, 12.8, 13.2 | 13.4 | 95.7% |
| `hush` | 2.25% | 11.6, 13.9, 14.5, 15.2 | 15.8 | 95.6% |

The liars and the absent nodes are drawn at random, where `size_bound` takes the worst that it finds.

On mid, the cap is 2.25% and the calm size 21.7 to 26.5, which costs 1.25 times. Three unfinished nodes make that 1.37 to 1.65 times larger.
Stalling liars still fill the sets, and `cliff` still gets no cap at all. The least coverage was 95.0%, after `high`, on 3,000 questions.
