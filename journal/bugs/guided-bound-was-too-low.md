# Guided sets were larger than their bound

**Found by** following a report of guided sets that were 16 to 17% over `size_bound`. That run was not repeated, so either of the causes below may explain it.

**Cause.** The guide's size was a mean over all cases but its teachers. Liars who knew some could teach it small sets for just those. With 700 of 1,000 known, it was 8.8, and new patients got 13.7.

**Fix.** The size comes from the cases that the guide can't have known.

**Not a bug.** A guide may have only 250 such cases. With 300 and no liars, twelve seeds gave sizes from an attack of 0.93 times the bound, with a deviation of 0.07 and at most 1.07. With 700 the deviation was 0.02.

**Wrong guess.** That nodes which are silent at calibration lower the bound. Three of ten, silent on half of the cases, changed nothing.

**Test.** `test_p7_cases_that_liars_taught_the_guide_do_not_lower_its_size`. **Cost.** No set changes. Hubs of 0.5.0 can report another bound for the same guided epoch.
