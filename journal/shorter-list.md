# A shorter list within each set, and groups

**The problem.** A set of 18 was 18 lines with nothing to tell a clinician where to start, and five of them could be kinds of one disease. The order has no guarantee. An 80% list would have one.

## The shorter list

`experiments/shorter-list/options.py` gives these, for 40 general hospitals of 50,000 notes, on the tuning seed 79. The calm 95% set is 15.2. Sizes are before the list is cut down to the set.
Coverage is with 8 liars hiding the answer.

| Way | Build, core-seconds | Calm | 3 whole votes | 11 whole votes | Covered |
|---|---|---|---|---|---|
| The same votes, and a second exact table | 3.2 | 8.4 | 8.8 | 10.0 | 82.6% |
| The same votes, and certified planes | 6.8 | 8.5 | 8.9 | 10.1 | 83.2% |
| Those, with a hundredth of the work | 1.7 | 8.6 | 9.0 | 10.2 | 83.8% |
| Votes in line with the level, and those quick planes | 1.9 | 4.2 | 5.4 | 13.4 | 82.8% |
| Those votes, and trimmed sums | None | 4.9 | 6.3 | 17.7 | 85.6% |
| The same, missing only 15% | None | 6.5 | 8.4 | all | 89.9% |
| The same, less each node's usual vote | None | 6.5 | 8.5 | all | 90.0% |

The epoch's ramp is nearly a step, so it can't tell a likely condition from a possible one, and graded votes halve the list. That looked like the winner. But a list on other votes need not lie within the set.
Cutting it down to the set adds the set's 5% of misses to its own, so it may miss only 15%. Then it is hardly shorter on an ordinary day, and under attack it is the whole set.

On the same votes, the honest group's 80% set lies within its 95% set, so nothing is lost by the cut. A second table or planes would add seconds to every epoch, at every hub, for a field that most programs never ask for.
*Trimmed sums* need no search: the floor is a rank among the weakest group's totals, and a candidate is judged by its strongest group. **The same votes with trimmed sums were chosen.**

On a running consortium of that size, with seed 78, 4,000 cases and no liars, 2,000 sets held 19.4 conditions and covered 97.2%. Their shorter lists held 11.0 and covered 94.3%
(`benchmarks/reading_a_set.py`). So on a calm day the list is far safer, and longer, than its promise. If users want about 5, graded votes with a set that is widened to hold them are the way.

A guide's set need not contain the nodes' list, so there the list does miss only 15%. A long list with floors of its own gets no shorter list, which saves a floor for each band.

## Groups

The first plan was the catalogue's codes alone. But the catalogue in which five kinds of thoracic abscess were seen has ids such as G0412, and Phenopackets has OMIM's numbers. Neither nests.
So there are three sources: a `group` or `parent` column, or else ICD's categories and then names. The last is a guess. It was allowed since a group
hides nothing and changes no set, and a column overrides it. A name must keep two words, or every abscess and every syndrome would be one line.

The first run showed 3.3 lines for 19.4 conditions, which was too good. G0412 has the shape of ICD-10's G04.12, so a hundred unrelated conditions stood under "G04". A category now counts only if it has
a row of its own, or its conditions share a word.
