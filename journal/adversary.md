# The adversary

**Decision:** one set of strategies, as pure functions of arrays, serves offline studies and live
liars. A flood prices each candidate from a few promising groups, with no cutoff table. Most of an
attacker's strength turned out to lie in how it calibrates.

Three figures in a row are for synthetic / Banking77 / CLINC150, with 40 nodes and 8 liars.

## Pricing a flood

A defence measured against a weak attack proves nothing, so the flood was measured against a bound.
A candidate's price is the least that each liar must give for some group to keep it. Buying the
cheapest first is then optimal among floods in which liars pay equal shares.

    python journal/experiments/adversary/exact_prices.py WORKLOAD

Mean set size under the bare rule, after calibrating with zeros, on 300 questions:

| Liars | Power 1 | Power 2 |
|---|---|---|
| Send true scores | 3.8 / 5.9 / 2.1 | 3.4 / 6.1 / 2.2 |
| Share their unit evenly, over the best number of candidates | 4.8 / 9.0 / 3.8 | 4.6 / 9.1 / 3.8 |
| Know the prices, but don't undo the hub's sharpening | | 5.6 / 10.9 / 4.9 |
| **The shipped flood** | 7.8 / 15.6 / 6.1 | 7.8 / 15.7 / 6.1 |
| Exact prices, by bisection on the table | 7.9 / 15.7 / 6.1 | 7.9 / 15.9 / 6.1 |

Against the third row, sharpening would have seemed to cut a flood by a quarter. It cuts nothing.

Exact prices would cost each live liar a 200 MB table and 3 core-seconds an epoch, and 11 searches a
question. The shipped flood finds the 96 lowest groups by a fit and local search, in 0.15 s. It adds
one group tailored to each candidate that has real support. Each price is certainly enough, since it
comes from a real group. Over five pairs of calibration and power it was within 2.5% of exact, and a
test holds it to 5%. It takes about 0.3 ms a question. Unequal shares were not searched.

## Live liars

| Problem | Tried or considered | Chosen |
|---|---|---|
| A node can't see the others' scores | Indexing all corpora again, which is slow at full size | Record once, with each node's own scorer and snapshot. Recording both files of questions took 75 core-seconds, so a lie now records only those that it needs. A slow scorer is cut short. |
| Colluding | A channel between liars | None. Strategies keep no state and draw no random numbers, so each liar computes the whole band's replies and sends its own. A folder holds the roster. |
| Passing a replay | A diary of the liar's own replies is wrong after an honest calibration. Reading the active epoch failed a test, because hubs replay a new calibration *before* they activate it. | A replay names its epoch, and the liar fetches that epoch's record. |

## Attacking the muting policy

The attacker read the policy's source and played it in `lab/timeline.py`, for 12 to 30 simulated
seconds on two draws of each data set. Sizes are multiples of the size with no liars.

| Round | Attack | Result | The policy's answer |
|---|---|---|---|
| 1 | Sly calibration, or flooding at calibration too | Muted at calibration; 1.0–1.2 | |
| 1 | A flood small enough to pass, on some questions or all, with equal or unequal shares | 1.0–1.7 | |
| 1 | `flood:cliff` | **Never muted in 6 of 6 runs; 1.6–3.3** | A second forecast that distrusts the nodes that calibrated best |
| 2 | `back:veil` | **Never muted in 5 of 6; 2.0–2.7** | The calibration's own check uses that forecast too |
| 3 | `nudge:haze` | Never muted in 4 of 6; 1.5–1.8 | None |
| 3 | A haze with one liar at full strength and seven at 30% | Never muted in 3 of 6; 1.6–1.8 | None |
| 3 | `frame`, scattering its change to look harmless | On CLINC150, 3 or 4 honest nodes muted and no liar; 1.2–1.3 | None |
| 4 | A haze of 35% at calibration and 45% live, expecting power 1 | **Never muted in 5 of 8 on the public sets; 1.8–2.1** | |
| 4 | The same with 50 to 70% at calibration | **Up to 2.8** | The calibration is searched at powers 1 and 2, with a lower bar |
| 5 | A haze of 30%, with a decoy for each liar | **Up to 2.1** | The nodes that calibrated best are tried with no other sign |
| 5 | Sly on 3.5%, then a flood with decoys | **Up to 2.1** | A sign that decoys don't dilute, and a lower bar for groups with no sign |
| 5 | A haze by only 3 of the liars | Those 3 muted; at most 1.4 | None |

Between rounds 3 and 4, hubs came to prefer power 1 on the public sets. The scripted cliffs expected 2,
so `nudge:haze` fell to 1.3 there, which said nothing for the defence. They now expect 1, and
`benchmarks/muting_limit.py` tries both. The later rows of rounds 4 and 5 come from such a search, with
one review of 768 questions. `haze`, `nudge` and `feint` are set near the limits that it found.
[The muting journal](muting-forecast.md) has the policy's side. Round 4's first attack, which is now muted:

    python journal/experiments/adversary/haze.py WORKLOAD

The first guess was that the danger lay in liars that look a little *less* useful than honest nodes.
It lay in liars that look far *more* useful. A cutoff is a low quantile, and the watch judged a node
by its mean support for hard answers. A *cliff* gives 96% of the answers a whole unit, and leaves
just enough totals low to set the rank. The true cutoffs fall, but the forecast's best group left such
strong nodes out, and so never saw their flood. Its share must be tight: leaving 4.2% of totals low,
not 3.8%, was caught in 5 of 6 runs.

The general weakness remains. The watch may not read the cutoff questions, so it works from a forecast,
and wherever forecast and rule differ there is room to hide. Coverage never depends on it.

## Fairness to rival rules

Each rival gets a flood priced against its own statistic, and every way of calibrating. The histogram
filter needed an attack of its own. It catches `hide`, whose histogram is extreme, and so looked safe.
`blend` gives answers exactly an average node's histogram, but puts the large values on the hardest
questions. The filter then drops honest nodes, and covers less than plain averaging on some data.

Two first versions were unfair, and were changed. Rivals left a missing node out live but counted it
as zero at calibration, which gave the trimmed mean sets of 28 under `stall`; it is now zero in both.
And the unscaled rule inflated even truthful replies, where now only a flood ignores the limit.

Naming each rule's worst attack from two draws went wrong too. The median often keeps everything, so
attacks tied, and the watch catches `nudge:haze` only sometimes. The strongest few now get ten more.

One run showed the honest nodes alone under 95% in 6 of 100 draws on Banking77, where the rank allows
1 in 1,000 epochs. It was the sample: with 1,500 held-out questions, 5,000 draws gave 2.2% on each
data set, about what sampling error predicts, and their first 100 were the same 6.
