# The shared model's mathematics

**Decision:** naive Bayes over findings, from one round of counts, in which any fifth of the tables has at most a fifth of each
condition's weight. [The guide](shared-guide.md) says how hubs use it, and [the tables](tables.md) what a hospital sends.
[Results](../docs/results.md#set-sizes) has the current figures. [Later work](smaller-sets.md) replaced the handicap, and found stronger poisons.

## The problem

A typical hospital has no patients for many answers, so it votes for everything. With 50,000 notes a hospital, the unshared rule
gave 16 stalled and 28 attacked, where an oracle gives 4. *General* below is 40 such hospitals and 1,000 conditions.

Our own synthetic hospitals were alike, so `synth --uneven` came first. On seed 303 with 50,000 notes, release 0.6.0 gave 5.5 stalled and
8.3 in the worst of four ways of calibrating. It covered 86% of the rarest tenth of the answers, and 67% once liars hid them. That is far easier
than the 38 and 75 that were seen on other uneven consortia: its 500 conditions have clues of their own, and the model alone needs 1.5 of them.
It is a hard test of the tail, and not of size. A first version, with fuller questions, needed only 1.1.

## What each part gains

Each figure is the model's own mean size, on general seed 202 with today's tables, and with only that part taken out. `parts.py` in
[the experiments](experiments/shared-model) gives them.

| Without | Size | Rare answers covered |
|---|---|---|
| Nothing | 10.2 | 92.6% |
| Borrowing from look-alikes | 64.5 | 89.6% |
| The allowance for cells that floors hide | 26.5 | 94.9% |
| Synonyms | 13.5 | 92.6% |
| The fitted weights | 11.2 | 88.2% |
| The cap on rows | 9.8 | 90.4% |
| The handicap | 9.6 | 88.9% |
| Dropping tables, under a strong poison | 20.7, against 13.8 with the liars dropped | 90.5% |

Earlier, on seed 131 at exactly 95%, and before tables were blurred:

| Change | Size |
|---|---|
| The first version | 6.26 |
| With no synonyms; with swaps alone; with whole phrases alone | 6.73; 6.21; 6.31 |
| With no term for how many findings a condition has | 6.61 |
| An age as a feature apart from pulses and doses | 5.90, from about 6.2 |
| A finding also weighed by the condition's look-alikes | 5.90, from 6.06 with the cap |
| Eleven more kinds of evidence, such as squares and rates | 5.79, and not kept |

The bar is not at 95%. Its rank is for four fifths of the cases, at a quarter of the risk, so it covers about 96.7%. That alone takes 6.0 to 8.5.

## Blurred tables cost more than any attack

Tables first held rounded counts, and gave 9.5 stalled and 10.7 under the worst of 11 poisons, with the floor. A trained snooper then read them too well,
so cells are now rounded by lot in steps of 20. A row of under 30 patients is then worth one toss of a coin. The same hospitals now give 10.5 and 14.5,
and that is after two changes:

- **Looser synonyms.** Noise makes two wordings look less alike, and joining them averages it away: 9.41 to 8.66 on 20 hospitals of seed 131. A fixed loose bar cost 5% on
  clean tables, and two poisons then passed their tests' limits. So the teaching cases choose between a strict and a loose one.
- **A smaller handicap.** Its limit was eased after seed 202 gave 14.0 and 18.1, with rare answers at 95%, where the unshared rule has 90.5%. The price of dropping a table was also raised
  after that seed lost ten honest tables. So seed 202 is not wholly fresh.

More borrowing, fewer lenders and a higher stray rate did nothing. The worst attack is now the eight largest hospitals' silence, or any lie that gets them dropped.

## Chosen victims

Broad poisons show in the teaching cases, and those tables are dropped. A poison aimed at a rare condition may meet no teaching case, so
the benchmark assumes that it is never noticed. The 80% floor is little help there: it covers half of the rare answers on general hospitals, and 5% on uneven ones.

The first idea was to give each cell the benefit of the doubt, by not believing the nodes that fall furthest short of its rate. It cost 10% in size at one
standard deviation, and at two or three it hardly helped, since eight liars each get the slack. The guess that a tight cap would waste the large hospitals was wrong.
Seed 131, before blurring, with the worst of the aimed poisons:

| The 8 largest rows' share of a condition | Size | Common, middling and rare victims, from about 99%, 97% and 94% |
|---|---|---|
| A half | 8.51 | 80%, 55%, 33% |
| A third | 8.48 | 85%, 74%, 63% |
| A quarter, with doubt, and a tighter cap on how usual a feature is | 8.51 | 94%, 91%, 83% |
| A fifth, likewise | 8.54 | 96%, 92%, 88% |
| A fifth, with no doubt | 8.49 | 96%, 92%, 88% |

So the doubt went. A trimmed count of each condition's findings added up to 5 points for rare victims, and went too, with the pass over every node that it needed.
The cap costs 5% on uneven hospitals and 13% on Banking77 at a floor of 1.

**It is not enough where few hospitals know a condition.** If the liars are half of its centres, nothing tells their rows from the true ones, and they can give its findings
to its look-alikes. On uneven hospitals such victims lose well over 10 points, as they do with no guide. `tests/known_issues/test_chosen_victims.py` shows it.
A bar on each condition's likelihood, and not on its share of all of them, would stop the look-alikes' part. It was not tried.

## Rare answers

One bar for all leaves most misses to rare conditions: on uneven hospitals the rarest tenth were covered 71% of the time, against 85% unshared. A handicap of prevalence
to some power mends that. No one power fits, since 1.0 suits uneven hospitals and would double the general ones' sets. A thousand teaching cases have too few rare
answers to choose it, so the model's own expected misses do. Taking the handicap off after the chances are normalised gave 5% smaller sets than before.

## Cost

One hub builds in floating point, so only scoring must be exact, and that is in integers. It took 14 µs a question for 500 conditions and 42 for 1,000, and the models had
2 and 7 MB. A build took 16 to 23 s of one core for 40 tables. It uses dense arrays of at most 40 million rates, so 5,000 conditions get 8,000 features.
With the general tables repeated to 250 hospitals and 5,000 conditions, a build took 150 s and 4.2 GB. That model had 23 MB, and took 120 µs a question on a busy core.

## Not done

- Sizes were not measured for 400,000 and 2 million notes, or for 250 hospitals with 5,000 conditions. [A running cluster](../docs/results.md#speed) was measured only at 50,000 notes, with no poisoned table.
- At a floor of 5, Banking77's and CLINC150's tables have only tens of cells, and their sets are larger than with the word guide of 0.6.0,
  which asked the nodes' scorers. Counting three quarters of the teaching cases as one more hospital took their sets from
  37 to 18 and from 47 to 31, before blurring. The model would then hold those cases' words, so an erasure would have to end it.
- Rows could be weighed by how many steps they have, which is what their noise now depends on.
