# Checks that had been loosened

Release 0.7.0 loosened four checks, and a tester then found two of the outside check's to be wrong. Each is strict again.

| Check | Was | Is |
|---|---|---|
| The simulator's look at replicas | Every 2 s | Every 0.25 s. Seeds 1 to 4 and 1001 passed. |
| Replies across a change of fingerprint | Not compared, since the check's plug-ins read text and the built-in scorer gets findings | The plug-ins score the findings too. In one run 6,530 such replies were equal. |
| A restored node's exclusions | Only a list that replicas had saved | Also one that no hub has heard of, while none or one of three replies |
| Pasted lists | Without nested brackets, CRLF tables and a dozen other layouts | With them. [One more level of brackets was cut.](bugs/list-cut-inside-deep-brackets.md) |
| A retry keeps the earlier set | By the replies of any rule with the same scorers, in which a node might be absent | By those of the same rule, or else the answer's own |
| A bridge adds only its rules' sets | Excused past the budget, but counted no discounted node | Not excused, now that [the product is mended](bugs/one-silent-node-filled-a-bridges-sets.md) |

**The look costs little.** A seed tells another story at each rate, so times can't be compared seed by seed. Seeds 1 to 3 took 0.71 s of processor
for each simulated second, against 0.64, on a busy machine.

**A cohort's cases** are picked by scored words. The check counts those in the `reading` that a hub gives for each labelled question, and its
count equalled the product's for all 2,750. Counting written words differed for 1,922, and yet picked the same cases, since none was short. So
the workload now has ten that are long only as written, and the number of cases must be the record's. Taking the cases from
`/v1/epochs` would have been quicker, but a hub that dropped its hard cases would then pass.

**Short runs never had a rule that lacked more than the budget**, so the episode `earlier_rule_lacks_nine` makes one.

**What no test can require.** If a list was `NOT SAVED`, the whole node is restored, and a majority then reply, nothing anywhere knows of that list.
