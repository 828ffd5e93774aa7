# Attacks in an open epoch

## The problem

The liars, `compare` and the simulation all worked on one array of questions × nodes × candidates.
With a catalogue of 20,000 that is 6.4 GB for 4,000 questions. And an attack that was only ported
might be weaker than what a real liar could do, which would flatter every figure.

## One set of strategies

| Option | Result |
|---|---|
| A column for every condition | Too large, and a live liar would price 20,000 columns for each question |
| Sparse versions of all 18 strategies | Not built: each lie would be written twice |
| Only the best 100 or so of what was named | Not built: with low cutoffs the rule keeps more, so sizes would be wrong |
| **A working list for each question** | Chosen |

A working list is the answer, all that any node named, and 450 spare conditions: more than 8 liars can
name. One more column of zeros stands for everything else. A test checks that its sizes equal those of
a real open epoch, also when a cutoff is zero.

Live liars that have no recording see only their own scores, so their working lists differ. Ties
therefore go by a condition's place in the catalogue, and not by its column. Otherwise eight liars
would each pay an eighth of the price of different conditions.

I expected working lists of a few hundred. With 20,000 conditions they reach 2,250, because a node
that can't profile a condition still gives it a little weight. A `compare` worker then needs 4 GB.

## What a liar gains

Mean set sizes for one draw, from `journal/experiments/open-attacks/floods.py`. The floods meet the
bare rule, and `hiccup` meets the first epoch of the defaults. Phenopackets is at a privacy floor of
1, and the synthetic data at 5.

| Lie | Phenopackets, 230 | Padded to 20,000 | Synthetic, 500 | Padded to 20,000 |
|---|---|---|---|---|
| `flood` | 34.1 | 38.1 | 12.8 | 12.9 |
| `flood:zero`, in equal shares | 60.6 | 60.2 | 17.8 | 17.8 |
| `flood:zero`, in squads | 67.9 | 67.7 | 17.8 | 17.8 |
| `hiccup` | 29.2 | 307.8 | 9.6 | 217.6 |

**From naming only 50.** With lists, all liars pay an equal share of each price. Here that stops at 50
conditions, with support left over. Squads that each pay more for conditions of their own get past
it. The flood tries 2, 4 and 8 squads on the questions where names ran out, and keeps the best. That
gained 12% on Phenopackets, and nothing where cutoffs are high. In a test with a cutoff of 12, three
liars lift 150 in place of 50.

**From a large catalogue.** My first guess was that a flood would grow with it. It doesn't: a flood is
bounded by the liars' support, and every unnamed condition has the same price. The gain is elsewhere.
Unfinished nodes get a full unit for every condition, so a few of them keep the whole catalogue.
`hiccup` does that on 1.2% of questions, under the 2% at which the watch then muted for stalling. It
adds 1.2% of the catalogue to the mean: under 1 with a list of 50, and over 200 here.

**From strata.** A stratum's cutoffs come from its own hard questions, so they are lower. `swamp` prices
its flood against them, after hiding only that stratum's answers at calibration. `alarm` buys the
`backed` mark, which is what a clinician sees first. Neither changes the guarantee.
On the synthetic data at a floor of 5, `alarm` took the conditions marked `backed` from 0.1 to 8.3 for each
question. It makes `answers` no larger, so hubs don't mute for it.

## Should `evaluate` send a file's lists?

In an open epoch a list only filters, so sending it gives smaller sets than a clinician with no list
would see. Dropping it silently would ignore what the file says. `evaluate` sends it, says how many sets
were filtered, and has `--no-lists`.
