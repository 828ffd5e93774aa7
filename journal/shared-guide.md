# The shared model as the guide

## The problem

A typical hospital has no patients for many of the answers, so the group rule has to let it vote for nearly everything. With
uneven hospitals, attacked sets held 75 to all 1,000 conditions. A model of the summed counts does far better, and the plan was to hand it back
to the nodes. Each would blend three quarters of it with a quarter of its own chances, and the group rule would stay.

## Where the model lives

| Design | What it takes | Against it |
|---|---|---|
| Nodes blend | Megabytes to each node by digest, a model in each fingerprint, two sets of levels in each reply, two tables of 220 MB | Every hospital, and so every liar, reads the sums. Liars' and missing nodes' whole votes act on the model's part. A node of 0.6.0 is missing. |
| The hub blends for each node | Replies with a longer reach, a second table and a second tally, which grow with the nodes | The same whole votes |
| **The hub uses the model alone, beside the floor** | One evaluation for a question, whatever the number of nodes | A node's live knowledge, such as a language model's, counts only through the floor |

The last is what the old guide already did, so advice passes through bridges, the audit record, `explain` and `bench` unchanged. The floor is
the epoch's one table, at another rank. Replies and questions are as they were, and the only new messages pull a table. A calibration
builds both rules and takes the smaller, so a consortium whose scorers know more than the counts keeps its own rule.

The word guide's fit, its trusts and its search for a cautious bar are gone. That search protected a hacked hospital's own patients, for whom nothing
was promised. The floor now gives them 80%, by a proof. That is a loss in one attack. If the liars gave the hardest fifth of the cases and teach those, the
search held all patients at over 94% in the tests' network. The model alone gives 88% to 89% there, and 92.5% to 93.1% with the floor. It is a known issue, and the
fix to try is the same search, by `Trial.helpfulness` on the hardest teachers. Guides for lists with no catalogue went too, since a table's rows are a catalogue's.

The first and the last were [compared offline](experiments/shared-model/blend.py), on 40 general hospitals of 50,000 notes, with the same floor and with honest tables
that were not yet blurred. Each cell is the mean size with 3 nodes stalled, and with whole votes from the liars too. Coverage was about 97% in each.

| The liars' calibration | The hub's model alone | Nodes blend in a quarter of their own |
|---|---|---|
| Honest | 8.9, 9.6 | 9.4, 10.3 |
| Nothing for the answer, with a slightly worse model in both columns | 9.9, 10.0 | 10.8, 12.0 |

## The floor

A record's `floor` changes only the miss rate that `rank_in` uses, so ramps, discounts, mutings, cohorts and reverts needed no other change.
Strata keep the nodes' cutoffs at 95%, since a bar for a stratum could be poisoned as the set's can. An advised candidate is no precaution, or most of a set would be.

The choice first compared the guide's attacked size with a mean of the other rule's stalled and attacked sizes. That refused a guide that took 18.6 and 40.2 to
8.7 and 25.4. Both sides now use the same mean.

It also went by all the cohorts together. In the demo, a cohort of brief questions kept all 250 conditions under either rule, so 56 became only 53 and the
guide was refused. The choice now reads the main cohort, and asks only that the whole bound doesn't rise. Teachers had also come from every cohort, which left
the brief ones no rank. With teachers from the main cohort alone, "chest pain and fever" keeps 19.

## Secrecy

- **Saving the model first.** No epoch exists at a first calibration, so the model travels with the record of shown cases, in pieces. A hub waits for a
  majority to have both on disk before it sends a case. It also hears from a majority before it believes that nothing was ever shown. A first trial waits too.
- **Renewal.** A model that has no secret cases is stored as the `successor`, and all the cases of the time are its teachers. So a file of 10,000 known cases
  doesn't sit among a window's 1,000 and drag the bar to its 0.3% point. Promotion takes only windows that begin after the freeze, and saves
  nothing unless the bound falls.
- **The operator's word** is kept, since a consortium with no confirmations has no other way. It is now checked: a new case that shares 70% of its words with a
  stored one is taken as known. That cost 1 of 700 new cases in the tests' network. It can't see the cases of trials or of pruned calibrations.
- **A model outlasts its teachers**, since it keeps only a few weights from them. That brought back an old trap. In a new file, stock complaints take the ids
  of teachers that read alike, and would set no bar. So if some teachers have gone and other cases have come, the rest count as known cases instead.

Never sending the bar's cases to the nodes was considered, and would keep them secret for good. But the choice between the two rules needs
their replies, and each further model that is tried on them takes the risk again.

## What is left

- A consortium whose callers share one token has no secret confirmed cases, since the largest givers are set aside.
- Hubs don't mute by themselves while a guide is in use, though that would shrink a flooded floor.
- A set is still ordered by the nodes' assured support, which is zero for much of the advice.
