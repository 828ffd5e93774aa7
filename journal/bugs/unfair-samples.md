# Ordinary commands left a cutoff with an unfair sample

**Found by** two testers of the core's answers, on real processes with no liar. Their patients were made up to show each effect, so these are not real rates.

| Commands | Coverage | Cause |
|---|---|---|
| A second file, with the guide on | 85.5% | Each new "chest pain" took a stored one's cohort. That cohort then taught whole, and set no bar. |
| `--add longer.jsonl --new-guide` | 65.7% | The word limit was a quartile of all cases, but only the long ones set the bar. |
| Longer extra cases | 79.7% | The same, for a stratum's floors. |
| A map that merges a condition into a stratum | 67.1% | A stratum had not grown if any one predecessor was in it. |
| Extra cases with too broad a code | 86.1% | Only the main file's were stored and charged. |
| One long wording in three rows | 93.5% | Every count was divided by three, so common complaints became copies. |

## The fix

Five came from totals that were kept twice, for ordinary and extra cases. `hub/cases/case_list.py` now has one list, and `terms_of` gives one word limit and one charge.
I first meant to work out each cutoff's own. But terms that hold for *every* part of the cases can't forget one, and hubs of 0.5.0 compute the same sets from them.
The price is that a broad extra case lowers the main rank too.

The suggested "largest quartile" was not enough: a quarter of long cases can still take the shortest questions past 5% misses. The limit is now the longest drawn case,
but for up to 19 stray ones, which cost one rank together. A case keeps a stored one's cohort only by its id, or if whole files match.
A stratum has grown if any condition, or any name that led nowhere, now leads into it.

Older calibrations don't say what happened to their cases. `hub/epochs/doubts.py` looks for what each bug would have left, hubs refuse such an epoch, and `mending.py` replaces it from the same scores.
Three of those signs are estimates. They miss thinning in a file of mostly long wordings, longer drawn cases whose lengths don't pile up, and a guide whose teachers are within two standard errors of fair.
With a few hundred thinned cases, the charge leaves a rank of at least 1, and so pays for less than the worst thinning.

## Tests

`tests/hub/test_fair_cases.py` plays seeded sequences of commands, and checks every claim on fresh patients. Its nodes are all alike, so no slack hides a fault.
It also plays each of the six. `test_mending.py` opens six such calibrations that 0.5.0 made, shows that each covers too little, and that the mended one holds.

## What failed

- The property test first found only three of the six. One population can't show them all: vague rare patients set a floor so low that it hid a merge.
- Six new fields in `Unasked` changed the digests of old calibrations, since past 15 fields the map's header grows even if they are left out. They are now one nested field.
- A tester broke the first mending four ways. It trusted any file with 20 long wordings. An export ended its charge. It took all of a small, sound calibration's rank, and so stopped every hub. And it took typed cases for drawn ones if they named a giver. Also, `revert` could go back to a doubted epoch, and is now refused.

## Cost

One draw each of the tests' made-up clinic, with 25 conditions. Sizes are calm, and then the size bound. Without a guide that bound is nearly the whole catalogue in both releases, so it shows little.

| Commands | 0.5.0 | Now |
|---|---|---|
| One plain file | 1.0, 25 | The same |
| A second file, with a guide | 0.9, 1.0 | 3.8, 4.0 |
| Longer cases for a new guide | 0.8, 1.1 | 1.0, 1.1, and a limit of 32 words for 8 |
| Longer extra cases | 1.0, 25 | The same, with that limit |
| A merge | 1.0, 24 | The same, once new extra cases are given |
| Broad extra cases | 1.0, 25 | Refused |
| One stock phrase | 0.9, 25 | 2.7, 25 |
