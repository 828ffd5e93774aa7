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

The word guide's fit and its trusts are gone. Its search for a cautious bar went too, and came back as [the margin](#the-margin).
Guides for lists with no catalogue went too, since a table's rows are a catalogue's.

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

## The margin

If the liars gave the hardest fifth of the cases, they can teach the model those. The bar then comes from the next hardest. In the tests' network all patients
together fell to 88% or 89%, and to 92.5% with the floor. The word guide had held over 94%. Other hospitals' patients keep their 95%, by the proof.

No rank can mend this, since nothing secret is known of the liars' patients. Leaving out each giver's own table fails too: liars teach each other's cases, and a case may name no giver.
So the defence is a search again, in `shared_model/leaning.py`. It can only lower the bar, so the proof stands.

1. Find the budget of tables without which the hardest tenth of the teaching cases get least. That needs only the cells of each case's answer.
2. Fit the model without them, and see how far that tenth's mean log chance drops.
3. Lower each bar by 1.5 times what the drop has over 0.25.

| Tried | What it showed |
|---|---|
| `Trial.helpfulness` as the search | The liars' slopes were the lowest of all, from -2 to -39, since their lesson was already learnt. |
| The model without them, at the same weights | Honest pairs dropped by up to 1.1, and liars by 1.7 to 1.9. With the weights fitted again, that is 0.3 against 1.0 to 1.1, on the hardest twentieth. |
| The drop itself as the margin | Honest drops were 0.07 to 0.21, except 1.43 on Phenopackets, and 0.25 costs about 11% in size. Attacks dropped by 1.2 to 1.6, which only just gives 94%. |
| The hardest fifth, in place of the tenth | Phenopackets' 8.1 below became 5.4, but the uneven hospitals' 95.0% became 94.2%. |

The two numbers were set on three seeds of the tests' network, general seed 131, uneven seed 202 and the two public sets. Each cell below is the model's own coverage and mean size,
with the eight largest hospitals lying. In *hardest*, each one's table is five copies of the hardest fifth of the labelled cases.

| Data | Tables | No margin | With it |
|---|---|---|---|
| General, seed 202 | Honest | 97.0%, 9.97 | The same |
| | Silent | 97.2%, 13.25 | The same |
| | Hardest | 85.8%, 3.70 | 97.0%, 13.36 |
| Uneven, seed 303 | Honest | 96.8%, 2.63 | The same |
| | Silent | 96.8%, 2.90 | 98.2%, 3.24 |
| | Hardest | 92.9%, 1.93 | 95.0%, 2.11 |
| Phenopackets | Honest | 97.7%, 1.17 | 99.3%, 1.73 |
| | Silent | 97.8%, 1.58 | 99.4%, 8.05 |
| Banking77, at a floor of 1 | Honest | 96.9%, 4.92 | 97.0%, 5.30 |
| | Silent | 97.3%, 6.84 | 97.6%, 8.05 |

The search and its one further fit take 1 to 2 s of a build's 8 to 24. It is dear where a condition has only a few centres, since their honest tables look like such a lesson.
Liars who tune their lesson to stay under the 0.25, or who hide it in an honest table, have not been tried.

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
