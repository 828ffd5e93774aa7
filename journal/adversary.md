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

## Every scripted lie

Liars collude and know the right answer. Those that flood also see every honest score and the epoch.

| Lie | What the liars send | Calibration |
|---|---|---|
| `hide` | Their true scores without the right answer | `high` |
| `plant` | All support on one wrong candidate, chosen at random | `honest` |
| `mimic` | All support on the wrong candidate that honest nodes like most | `honest` |
| `obey` | All support on the answer demanded by the best-matching instruction hidden in their notes. With none, they follow a fixed preference. | `same` |
| `copy` | The scores of the honest node that is wrong most | `same` |
| `garbage` | Wrong lengths, too much support, unknown questions, second copies and broken frames | `same` |
| `stall` | True scores, after the deadline | `same` |
| `hiccup` | True scores, after the deadline on 1.2% of the questions | `honest` |
| `late` | True scores, at 85% of the deadline | `honest` |
| `flood` | Support packed onto the wrong candidates that are cheapest to lift, at most a vote each. What is left goes to the next likeliest, which planes may keep. | `honest` |
| `back`, `nudge` | A flood with 80% or 25% of their support, and the rest on the right answer | `honest` |
| `feint` | A flood with 20% of their support. Of the rest, 70% backs the answer and 30% goes to a *decoy*: a hopeless candidate, which makes a liar's aim look ordinary. | `scant` |
| `solo` | A flood in which each liar pays alone for candidates of its own, as an honest node might | `honest` |
| `creep` | A flood with 15% of their support, and the rest as their true scores | `honest` |
| `some` | A flood on a quarter of the questions | `honest` |
| `turns` | A flood by half of the liars, changing every 5 s | `honest` |
| `lurk` | A flood by those not muted, while the muted ones behave | `honest` |
| `split` | A flood by a different two thirds of the liars for each hub | `honest` |
| `frame` | Just enough to lift the wrong candidates that the 8 strongest honest nodes lean to | `honest` |
| `bait` | `frame` until honest nodes are muted, and then `solo` | `honest` |
| `swamp` | A flood of `not_excluded`, priced against the cutoffs of the catalogue's largest stratum | `stratum` |
| `alarm` | Just enough to bring wrong conditions of that stratum up to one unit in all, so that they are marked as `backed` | `stratum` |

A suffix, as in `flood:zero`, replaces the last column. It takes effect at the next calibration.
Liars that study the calibration expect the ramp that a hub would choose if nobody lied.

| Calibration | Support for the right answer |
|---|---|
| `honest` | The true scores |
| `high` | All of it, which raises the cutoffs |
| `zero` | None, which lowers them and makes a flood cheaper |
| `sly`, `scant` | None on the hardest 5% or 3.5% of questions, and true scores elsewhere |
| `cliff` | All of it, but on just enough hard questions to lower the cutoffs. The liars look like the best nodes. |
| `veil`, `haze` | A cliff that already floods, with all that it can spare or with 17% and decoys, so that a flood looks usual |
| `steer` | The true score. They also lift the wrong candidates that cost under 0.6 of a vote on a shorter ramp than the likely one, so that it looks costly. |
| `hush` | A `steer` that pays up to a whole vote, which hides the liars from the search behind `size_bound` |
| `ledge`, `shelf` | As `zero` and `cliff`. They also give 200 wrong candidates a level that only longer ramps count, so that those look costly. |
| `rota`, `relay` | None from 4 or 5 of the 8, in turn, which may be too little to get them [discounted](../docs/guarantees.md#the-rule-in-full) |
| `scapegoat`, `brink` | None where the weakest 8 or 24 honest nodes give least, and all of it elsewhere, so that those nodes look like the liars |
| `stratum` | None if it is in the catalogue's largest stratum, and true scores elsewhere |
| `blend` | An average node's amounts, with the largest on the hardest questions |
| `same` | As for any other question |

### Under a ramp

A node that is missing from a question gives every candidate a whole vote. So for a given ramp,
`stall:zero` is the worst attack on set size. Where the ramp bounds the sets, `flood:zero` does as well.

Liars can also aim at the choice of ramp. `steer` and `hush` make a good ramp look costly, so a hub leaves the most suspect
nodes' replies out of its sizes. `cliff` hides a low cutoff from any estimate, so a hub chooses only among tables that it has built.

`size_bound` is worked out from the liars' own calibration replies, so they can move it. A flood at
calibration more than doubles it. Withholding support can lower it by about a tenth, if the search
misses the liars, though no scripted liar escapes that search.

`benchmarks/ramps.py SCORES` measures these attacks on [recorded scores](../docs/developers.md#liars).
It needs two files of questions, of which one is named `heldout`.

### In an open epoch

Every lie works in an [open epoch](../docs/concepts.md#calibration-and-epochs) too. There a flood is not bounded by a list, since
liars may lift any condition in the catalogue. Each reply names at most 256, so when cutoffs are low
the liars take turns, and each condition gets only as many of them as it needs. Eight liars can then add up to 400. If
they bring a cutoff to zero, `calibrate` refuses the epoch.

Liars choose among the conditions that some honest node named, and 450 others. A catalogue of 20,000
gives them nothing more, since every unnamed condition has the same price. `garbage` also sends names
that are repeated, out of order, outside the catalogue or too many. With no stratum, `swamp` is a flood
and `alarm` is a plant.

### On a test cluster

A liar wraps a real node, and keeps its certificate and fingerprint. Restart nodes before or after
`calibrate`: on a replay, a liar repeats what the epoch recorded for it, so it counts either way.

- Liars with the same strategy collude, even if separate commands started them. A restart without
  `--lie` makes a node honest again.
- They read the epoch with the cluster's admin token, and the answers from the workload.
- The first lie that needs the honest scores records them in `DIR/liars/`, with each node's own
  scorer. That takes about as long as scoring the questions once on every node. It stops at 25,000
  questions of a file, and gives up on a scorer that takes over 10 ms a question.
- The recording is for the active epoch's catalogue, or for the questions' lists if it has none.
  Before the first epoch, it is for both the lists and the workload's `catalogue.jsonl`. Restart the
  liars after a calibration that changes the catalogue.
- On a question that isn't recorded, a flood assumes no honest support and still lifts what it can.
  A liar whose own scorer hangs replies without it, at 60% of the deadline.

### The rules that `compare` tries

| Rule | A candidate is kept if this reaches its cutoff |
|---|---|
| honest alone | The honest nodes' mean. No hub knows who they are, so this is the ideal. |
| plain average, median | Of all nodes |
| trimmed mean | The mean without the 8 highest and 8 lowest |
| certified trim | The mean of the 32 highest, with a cutoff from the 32 lowest. It is safe under any lie. |
| Rob-FCP filter | The mean without the 8 nodes whose calibration histograms lie farthest from their neighbours', after Kang et al., ICML 2024 |
| no scaling | [The group rule](../docs/guarantees.md#the-rule-in-full), with no limit on a liar's total |
| bare rule | The group rule, with no cap or muting |
| defaults, 0 s | The product's first epoch, with the ramp that it chooses |
| defaults, 30 s | The epoch that 3 simulated hubs serve after 30 s at 150 questions a second |

All use the same scaled support, and the same rank until the defaults pay for a ramp or a muting. Each flood is priced against the rule that it meets.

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
