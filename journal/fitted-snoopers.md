# Snoopers on a fitted model

The older attacks in `benchmarks/snooping.py` use lists, or catalogues so small that no model is fitted. So they could not see what a fit
leaks. A blind guess is right 20% of the time. The limits were 29% with one snapshot and 33% with two.

## Reading the weights out

The snooper asks single words, pairs, and the note less each clause, beside the disease's usual findings so that rounding hides little. It
averages three fits, which it gets by adding a useless entry to the catalogue. I expected this to be the weak point, and it was not. No such
question did better than 25%, and a classifier trained on all of them got about 25%. With an earlier snapshot too, it got 28.9% at 4,000 notes.
At 50,000 notes it got 32.6%, where profiles gave 26.6%, on 1,200 patients.

## Choosing the groups

An admin chooses what the model is fitted to, and any phrase that five patients share is a condition. Two attacks use that.

- **The village.** The catalogue has the patient's village, and one form of the disease. The village's postcode marks the village out. If
  the patient has that form, their note teaches the fit that the postcode can mean something else, and its weight falls. That reads a count of one.
- **Two clubs.** Both have the same 15 patients with the disease, and the first has the target too. The snooper asks each diagnosis, and sees
  where the first club leads.

Each row has 240 patients in hospitals of 4,000 notes, and is good to about 6 points.

| Rule, on the first fitted scorer | Village | Clubs |
|---|---|---|
| None | 63% | 39% |
| Rounded counts, no corrections for small groups, and 15% of a small group left out | 55% | 44% |
| That, and what is usual ignores counts under 3 | 48% | 44% |
| That second row, and a note teaches only features that 3 of its own group's patients have | 20% | 40% |
| Both of the last two | 22% | 38% |
| Those, and who is left out is drawn afresh for each set of patients | 24% | 31% |

So the leak across conditions was in the descent, and not in the counts. Keeping a note to its group's features closes it.

Leaving patients out of small groups only was not enough: clubs of 50 then gave 40%. It is the small count that leaks, whatever the group's size.
With patients left out of every group, these were tried on 960 and 480 patients:

| | Clubs of 15, 4,000 notes | Clubs of 50, 20,000 notes |
|---|---|---|
| 15% left out | 33% | 35% |
| 40% left out | 31% | 34% |
| A random threshold for each feature | 32% | 34% |
| A feature needs 5 patients, unless 30% of the group have it | 33% | 36% |
| That, with 30% left out | 31% | 32% |
| Profiles, at 057839a | 27% | 32% |

**None reaches 29%, and profiles don't either.** A random threshold fails because a diagnosis is several features, whose lots average out. Any
rule that turns a count of 2 or 3 into a weight shows the patient who tips it. The attack needs two common names that differ by exactly the
patient, and the benchmark plants those. How often real notes have such a pair was not measured. [A later rule](refitting.md#two-clubs) takes that patient out.

[results.md](../docs/results.md) has the figures for the scorer that ships.
