# One silent node made a bridge's sets the whole catalogue

**Found by** a tester who checked a record of clients' requests. The outside check had flagged such sets, and the fault was put down to the check.

**How it showed.** With 2 of 10 members removed and one more silent, sets held 375 of 375 conditions for a minute. Whole votes from all three would
keep 7. That breaks P7, and costs only size. Most such sets in the record had a second cause: the earlier rule was within its budget, but its strata, which
also count discounted members, were not.

**Cause.** `Rule` refuses to judge with more than the budget missing, and `widened` took that for "it can rule nothing out". But only the *plain* rule, which marks
precautions, needs that limit. Whole votes are sound for any number, and an earlier rule marks nothing.

**Fix.** `widened` asks an earlier rule and its strata to go `past_budget`.

| Option | Why not |
|---|---|
| Catch the strata's error apart | It leaves the first cause. |
| Stand in a reply that names every candidate | The whole catalogue is then judged one by one, and strata look backed. |
| Do so in every epoch | `explain` would say that a set which 0.7.0 recorded differs, and replicas would disagree in an upgrade. So a bridge keeps its full sets until a calibration by 0.8.0. |

A rule that counts nobody still keeps everything, since it may stand in for one with another catalogue. So does a guide with no floor.

**Tests.** `test_p7_an_earlier_rule_that_lacks_more_than_its_budget_adds_only_what_whole_votes_do`, and the outside check's episode `earlier_rule_lacks_nine`.
A simulated test had required the full sets. It now requires the earlier sets to be kept, and the answer to be explained and recomputed.

**Cost.** None was measured. Sets only shrink.
